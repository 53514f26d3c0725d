#include "image/freeing.h"

#include "base/hooks.h"
#include "image/tidy_turn.h"

namespace atsfs {
namespace {

constexpr size_t parallel_regions = 16;
// Others wait for a file that is in use to be tidied, so its batches are small and have gaps
// between them. A deleted file's are large, so that each visit to a region frees more.
constexpr size_t batch_blocks = 2048;
constexpr size_t orphan_batch_blocks = 64 * 1024;
// One release is a migration, and must not wait. A run of them is a program that keeps opening
// and closing the file.
constexpr uint32_t turns_that_give_way = 3;

// What is done in one turn.
struct Turn {
  Image& image;
  TidyTurn& tidy_turn;
  Regions& regions;
  TidyQueue::Job& job;

  Task<Result<Tidied>> tidy(TidyTurn::Kind kind);
  Task<Status> free_batch(size_t limit, TidyTurn::Release release);
  Task<Result<RegionPointer>> borrow(Block block);
  Task<Status> free_in_region(std::span<const Discarded> blocks, std::shared_ptr<Pass> awaited);
  Task<Result<Tidied>> remove_orphan();
};

Task<Result<Tidied>> Turn::tidy(TidyTurn::Kind kind) {
  const std::shared_ptr<Content> content = image.content();
  const bool orphan = kind == TidyTurn::Kind::orphan;
  {
    CO_ASSIGN(Pass pass, tidy_turn.step());
    CO_TRY(co_await (orphan ? pass->discard_everything() : pass->scrub()));
  }
  if (job.cursor == LogicalBlock{}) job.wanted_in_pass.clear();
  const bool insists = kind == TidyTurn::Kind::shared_with_users &&
                       job.turns_cut_short >= turns_that_give_way &&
                       guard("releases_do_not_starve_frees");
  auto release = insists ? TidyTurn::Release::waits : TidyTurn::Release::goes_first;
  do {
    job.pending_blocks = content->root().discarded_blocks;
    CO_TRY(co_await free_batch(orphan ? orphan_batch_blocks : batch_blocks,
                               std::exchange(release, TidyTurn::Release::goes_first)));
  } while (job.cursor < logical_end && kind != TidyTurn::Kind::background);
  job.pending_blocks = content->root().discarded_blocks;
  if (job.cursor < logical_end) co_return Tidied::more;

  job.cursor = {};
  Result<Tidied> outcome = job.pending_blocks == 0 ? Tidied::done : Tidied::blocked;
  if (orphan && outcome == Tidied::done) outcome = co_await remove_orphan();
  job.wanted = job.wanted_in_pass;
  co_return outcome;
}

Task<Status> Turn::free_batch(size_t limit, TidyTurn::Release release) {
  std::shared_ptr<Pass> awaited;
  if (release == TidyTurn::Release::waits) {
    CO_ASSIGN(Pass pass, tidy_turn.step(release));
    awaited = std::make_shared<Pass>(std::move(pass));
  }
  const std::shared_ptr<Content> content = image.content();
  Discards& discards = content->discards();
  std::vector<Discarded> blocks;
  uint64_t published = 0;
  {
    CO_ASSIGN(Pass pass, tidy_turn.step());
    CO_ASSIGN(blocks, co_await discards.collect(job.cursor, limit));
    if (blocks.empty()) co_return ok();
    published = discards.last_discard();
    if (guard("discard_is_published_before_free")) CO_TRY(co_await pass->publish());
  }
  if (release == TidyTurn::Release::goes_first && tidy_turn.gives_way())
    co_return fail(lease_is_changing());
  // Each raise makes readers on other hosts start again.
  if (!discards.are_collected_hidden()) {
    CO_TRY(co_await tidy_turn.raise_reuse_count());
    discards.note_hidden(published);
  }

  std::ranges::sort(blocks, {}, &Discarded::block);
  const Geometry& geometry = image.context().geometry();
  TaskGroup group(image.context().session.runtime());
  for (auto first = blocks.begin(); first != blocks.end() && tidy_turn.step();) {
    auto end = std::find_if(first, blocks.end(), [&](const Discarded& other) {
      return geometry.region_of(other.block) != geometry.region_of(first->block);
    });
    if (group.running() >= parallel_regions) awaited.reset();
    co_await group.wait_until_fewer_than(parallel_regions);
    group.spawn(free_in_region({std::exchange(first, end), end}, awaited));
  }
  awaited.reset();
  co_return co_await group.join();
}

Task<Result<RegionPointer>> Turn::borrow(Block block) {
  const RegionIndex index = image.context().geometry().region_of(block);
  CO_ASSIGN(RegionPointer region, co_await regions.borrow(index));
  if (!region && job.wanted_in_pass.size() < regions_wanted_at_once) {
    reached("free_waits_for_region");
    job.wanted_in_pass.insert(index);
  }
  co_return region;
}

Task<Status> Turn::free_in_region(std::span<const Discarded> blocks,
                                  std::shared_ptr<Pass> awaited) {
  ATSFS_ASSERT(!blocks.empty());
  CO_ASSIGN(RegionPointer region, co_await borrow(blocks[0].block));
  if (!region) co_return ok();
  Status status;
  for (const Discarded& discarded : blocks) {
    auto pass = tidy_turn.step();
    if (!pass) break;
    status = co_await (*pass)->discards().free(discarded, *region);
    if (!status) break;
  }
  awaited.reset();  // the array may take long to unmap them, and that needs no lease
  CO_TRY(co_await regions.give_back(std::move(region)));
  co_return status;
}

Task<Result<Tidied>> Turn::remove_orphan() {
  const auto map_blocks = image.content()->root().map_blocks;
  if (image.content()->root().live_blocks != 0) {
    co_return fail(Code::damaged, "its map and its count of blocks disagree; run 'atsfs check'");
  }
  // A replay must not write to leaves in a block that has been reused.
  if (image.content()->root().map_block_count() > 0) CO_TRY(co_await tidy_turn.renew());

  bool blocked = false;
  for (uint32_t index = 0; index < max_map_blocks; ++index) {
    if (map_blocks[index] == Block{}) continue;
    CO_ASSIGN(RegionPointer region, co_await borrow(map_blocks[index]));
    blocked |= !region;
    if (!region) continue;
    Status status = fail(Code::not_ready, "the lease was released");
    if (auto pass = tidy_turn.step()) {
      status = co_await (*pass)->discards().free_map_block(index, *region);
    }
    CO_TRY(co_await regions.give_back(std::move(region)));
    CO_TRY(status);
  }
  if (blocked) co_return Tidied::blocked;
  CO_TRY(co_await tidy_turn.destroy());
  co_return Tidied::done;
}

// A writer that died took the time of its last writes with it. This needs no lease, and counts as a
// time that was set, so that no later sweep does it again.
Task<Status> move_time_on(ImageContext& context, const FileRecords& records, const RootPage& root) {
  const InodeRecord& seen = records.inode;
  const bool is_due = context.records_times && records.is_linked() && root.unclean &&
                      context.registry.has_ended(records.lease.writer) &&
                      !seen.has_a_set_time(root.written_at);
  if (!is_due) co_return ok();
  Claim<InodeRecord> inode(context.session, context.geometry().inode(root.file.index),
                           Lane::background);
  co_return co_await inode.load_and_update([&](InodeRecord& next) {
    if (next.generation != seen.generation || next.modified != seen.modified)
      return Decision::leave;
    next.modified = context.session.runtime().wall_time();
    next.modified_basis = root.written_at;
    next.note_change(next.modified, true);
    return Decision::write;
  });
}

}  // namespace

Task<Result<Tidied>> tidy_once(std::shared_ptr<Image> image, Regions& regions,
                               TidyQueue::Job& job) {
  HostSession& session = image->context().session;
  if (!image->is_writer()) {
    // Most files that a sweep brings need nothing, and their leases are wanted elsewhere.
    CO_ASSIGN(FileRecords records, co_await read_file(session, image->id()));
    if (records.lease.damaged) co_return Tidied::done;
    CO_ASSIGN(auto root, co_await read_root(session, image->id(), records.lease.has_root));
    CO_TRY(co_await move_time_on(image->context(), records, root.page));
    // Taking the lease starts the time that a dead holder's successor has.
    const bool awaits_release = records.lease.awaits_release &&
                                image->context().registry.has_ended(records.lease.writer) &&
                                guard("sweep_starts_successors_time");
    if (records.is_linked() && !needs_tidying(root.page) && !awaits_release) co_return Tidied::done;
  }
  TidyTurn tidy_turn(*image);
  const Result<TidyTurn::Kind> kind = co_await tidy_turn.begin();
  Result<Tidied> outcome = Tidied::blocked;
  if (kind) {
    Turn turn{*image, tidy_turn, regions, job};
    outcome = co_await turn.tidy(*kind);
    const bool cut_short = failed_with(outcome, Code::not_ready) || !tidy_turn.step();
    job.turns_cut_short = cut_short ? job.turns_cut_short + 1 : 0;
  } else {
    outcome = fail(kind.error());
  }
  // Nobody else wants a deleted file, so its lease and its map are kept between turns.
  if (kind == TidyTurn::Kind::orphan && outcome) co_return outcome;
  CO_TRY(co_await tidy_turn.end());
  co_return outcome;
}

}  // namespace atsfs
