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

// One MiB of an origin, on its way into a block.
struct Copy {
  HostSession& session;
  const std::shared_ptr<Origin> origin;
  const LogicalBlock logical;
  const std::function<bool()> goes_on;
  Bytes piece = Bytes(pages_per_piece * page_bytes);

  Task<Status> read(uint32_t first) {
    if (!goes_on()) co_return fail(lease_is_changing());
    while (!origin->is_loaded(logical)) CO_TRY(co_await origin->load(logical, Lane::background));
    auto sources = origin->sources(the_core, logical, {first, first + pages_per_piece}).value();
    const iovec all = as_iovec(piece);
    co_return co_await read_scattered(session.runtime(), std::move(sources), first * page_bytes,
                                      {&all, 1}, std::bind_front(read_part, std::ref(session)));
  }

  // The first page of the first piece that is not all zeros, which is then in `piece`.
  Task<Result<std::optional<uint32_t>>> find_data() {
    for (uint32_t first = 0; first < pages_per_block; first += pages_per_piece) {
      CO_TRY(co_await read(first));
      if (!is_all_zeros(piece)) co_return first;
    }
    co_return std::nullopt;
  }

  Task<Status> write_to(Block target, uint32_t first_with_data) {
    for (uint32_t done = 0; done < pages_per_block; done += pages_per_piece) {
      const uint32_t first = (first_with_data + done) % pages_per_block;
      if (!goes_on()) co_return fail(lease_is_changing());
      if (first < first_with_data) std::ranges::fill(piece, 0);
      if (first > first_with_data) CO_TRY(co_await read(first));
      CO_TRY(
          co_await session.write(sector_of(target, first * page_bytes), piece, Lane::background));
    }
    co_return ok();
  }
};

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
  Copy copy{context.session, map.origin(), logical, std::move(goes_on)};
  CO_ASSIGN(const std::optional<uint32_t> first_with_data, co_await copy.find_data());
  if (!first_with_data) co_return ok();  // a hole reads the same once the origin has gone
  CO_TRY(co_await map.prepare_step(logical, Plane{}));
  while (!map.has_page(logical)) {
    if (!map.add_map_block(logical)) co_return fail(pool_is_dry());
  }
  const bool has_a_block = context.pool.would_lend() || context.pool.source();
  if (!has_a_block || !context.lets_grow(map.root().file)) co_return fail(pool_is_dry());
  const std::unique_ptr<Loan> loan = context.pool.lend_any();
  CO_TRY(co_await loan->fill(copy.write_to(loan->block(), *first_with_data)));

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
