#include "map/flatten.h"

#include "base/hooks.h"
#include "lease/lease.h"
#include "map/fill.h"
#include "map/origin.h"
#include "map/scattered_read.h"

namespace atsfs {
namespace {

Task<Status> read_part(HostSession& session, Block block, uint64_t offset, Buffers part) {
  Bytes bytes(round_up(part[0].iov_len, sector_bytes));  // an origin can end at any byte
  CO_TRY(co_await read_twice(session, sector_of(block, offset), bytes));
  std::copy_n(bytes.begin(), part[0].iov_len, static_cast<uint8_t*>(part[0].iov_base));
  co_return ok();
}

Task<Status> copy_pieces(HostSession& session, std::shared_ptr<Origin> origin, LogicalBlock logical,
                         Block target, std::function<bool()> goes_on) {
  Bytes bytes(pages_per_piece * page_bytes);
  const iovec all = as_iovec(bytes);
  for (uint32_t first = 0; first < pages_per_block; first += pages_per_piece) {
    if (!goes_on()) co_return fail(lease_is_changing());
    while (!origin->is_loaded(logical)) CO_TRY(co_await origin->load(logical, Lane::background));
    const uint64_t offset = first * page_bytes;
    auto sources = origin->sources(the_core, logical, {first, first + pages_per_piece}).value();
    CO_TRY(co_await read_scattered(session.runtime(), std::move(sources), offset, {&all, 1},
                                   std::bind_front(read_part, std::ref(session))));
    CO_TRY(co_await session.write(sector_of(target, offset), bytes, Lane::background));
  }
  co_return ok();
}

}  // namespace

bool depends_on_its_origin(JournalledMap& map, LogicalBlock logical) {
  const Versions versions = map.loaded_versions(logical);
  PageMask inherited;
  auto add = [&](const Sight& sight) {
    for (const PageSource& source : resolve(versions, sight, PageRun::whole())) {
      if (source.kind == PageSource::Kind::origin)
        inherited = inherited | PageMask::of(source.pages);
    }
  };
  add(map.epochs().images_sight());
  for (const Viewer& viewer : map.epochs().viewers().others) {
    if (guard("flattening_serves_snapshots")) add(viewer.sight);
  }
  const auto sources = map.origin()->sources(the_core, logical, PageRun::whole()).value();
  return std::ranges::any_of(sources, [&](const PageSource& source) {
    return source.kind == PageSource::Kind::block &&
           !(inherited & PageMask::of(source.pages)).is_empty();
  });
}

Task<Status> copy_from_origin(ImageContext& context, JournalledMap& map, LogicalBlock logical,
                              std::function<bool()> goes_on) {
  CO_TRY(co_await map.prepare_step(logical, Plane{}));
  while (!map.has_page(logical)) {
    if (!map.add_map_block(logical)) co_return fail(pool_is_dry());
  }
  const bool has_a_block = context.pool.would_lend() || context.pool.source();
  if (!has_a_block || !context.lets_grow(map.root().file)) co_return fail(pool_is_dry());
  const std::unique_ptr<Loan> loan = context.pool.lend_any();
  CO_TRY(co_await loan->fill(
      copy_pieces(context.session, map.origin(), logical, loan->block(), std::move(goes_on))));

  CO_TRY(co_await map.prepare_step(logical, Plane{}));
  if (!map.entries(logical)[0].is_hole())
    co_return fail(Code::damaged, "MiB {} of a clone has a stray block; run 'atsfs check'",
                   logical);
  map.commit({.change = Change::map, .logical = logical, .block = loan->block()}, loan->spend());
  reached("origins_block_was_copied");
  co_return ok();
}

Task<Status> begin_flattening(ImageContext& context, Content& clone) {
  if (!clone.root().has_origin()) co_return ok();
  clone.map()->amend_root().is_flattening = true;
  context.tidy_queue.add(clone.root().file);
  co_return co_await clone.publish();
}

}  // namespace atsfs
