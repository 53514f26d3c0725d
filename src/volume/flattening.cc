#include "volume/flattening.h"

#include "lease/file_records.h"
#include "map/flatten.h"
#include "map/headroom.h"
#include "map/origin.h"

namespace atsfs {
namespace {

using State = FlatteningProgress::State;

constexpr uint32_t most_blocks_in_a_look = 32 * 1024, blocks_between_yields = 256;

// Moves `logical` to the next MiB that has yet to be copied. False if it has found none.
Task<Result<bool>> find_uncopied(Runtime& runtime, JournalledMap& map, LogicalBlock& logical) {
  for (uint32_t seen = 1; seen <= most_blocks_in_a_look; ++seen, ++logical) {
    logical = map.origin()->skip_holes(logical);
    if (logical >= logical_end) break;
    if (seen % blocks_between_yields == 0) co_await runtime.yield();
    while (!map.is_loaded(logical)) CO_TRY(co_await map.load(logical, Lane::background));
    if (depends_on_its_origin(map, logical)) co_return true;
  }
  co_return false;
}

Task<Status> check_can_go_on(ImageContext& context, JournalledMap& map, LogicalBlock& logical) {
  CO_TRY(co_await map.load_index());
  for (const SnapshotRow& row : map.epochs().table().snapshots) {
    if (row.state != SnapshotState::clonable) continue;
    co_return fail(Code::not_permitted,
                   "its snapshot '{}' has been cloned; flatten or delete those clones, and delete "
                   "that snapshot",
                   row.name);
  }
  CO_ASSIGN(const bool needs_a_block,
            co_await find_uncopied(context.session.runtime(), map, logical));
  if (!needs_a_block) co_return ok();
  if (context.growth_gate) {
    const GrowthGate::Watch watch = co_await context.growth_gate->watch(map.root().file);
    CO_TRY(co_await context.growth_gate->wait_for_room(map.root().file, 1));
  }
  const Status fits = co_await make_room_for_snapshots(context, 1);
  co_return failed_with(fits, Code::not_ready) ? ok() : fits;
}

// The holder may have died, or the job may have been lost with a daemon that was killed.
Task<Status> see_that_it_goes_on(ImageContext& context, FileId file, Incarnation writer) {
  const bool is_a_peers = writer && writer != context.session.self();
  if (is_a_peers) CO_TRY(co_await context.registry.refresh(writer));
  if (is_a_peers && !context.registry.has_ended(writer)) {
    context.registry.need(writer);
  } else if (!context.tidy_queue.jobs().contains(file)) {
    context.tidy_queue.add(file);
  }
  co_return ok();
}

}  // namespace

Task<Result<FlatteningProgress>> look_at_flattening(ImageContext& context, FileId file,
                                                    uint64_t position) {
  HostSession& session = context.session;
  CO_ASSIGN(const FileRecords records, co_await read_file(session, file));
  if (!records.is_linked()) co_return fail(file_is_gone());
  if (records.inode.kind != FileKind::regular) co_return fail(Code::is_directory, "a directory");
  if (records.lease.damaged) co_return fail(map_is_incomplete());
  CO_ASSIGN(const auto root, co_await read_root(session, file, records.lease.has_root));
  const uint64_t size = root.page.size;
  FlatteningProgress progress{State::flat, size, size, root.page.live_blocks * block_bytes};
  if (!root.page.has_origin() && !root.page.is_flattening) co_return progress;

  progress.state = root.page.is_flattening ? State::copying : State::not_begun;
  if (root.page.has_origin()) {
    JournalledMap map(context, root, {});
    LogicalBlock logical = block_at(std::min(position, size));
    const Status can_go_on = co_await check_can_go_on(context, map, logical);
    if (!can_go_on) {  // unless it has ended meanwhile, and the origin has gone
      CO_ASSIGN(const FileRecords now, co_await read_file(session, file));
      if (now.lease.origin == records.lease.origin) CO_TRY(can_go_on);
    }
    progress.may_have_clones = map.epochs().table().may_have_clones();
    progress.position = std::min(offset_of(logical), size);
  } else if (!is_all_zeros(records.lease.readers)) {
    progress.state = State::awaits_readers;
  }
  if (root.page.is_flattening)
    CO_TRY(co_await see_that_it_goes_on(context, file, records.lease.writer));
  co_return progress;
}

}  // namespace atsfs
