#include "image/tidier.h"

#include <spdlog/spdlog.h>

#include "base/hooks.h"

namespace atsfs {
namespace {

constexpr uint32_t max_jobs = 8;
constexpr size_t parallel_regions = 16;
// Others wait for a file that is in use to be tidied, so its batches are small and have gaps
// between them. A deleted file's are large, so that each visit to a region frees more.
constexpr size_t batch_blocks = 2048;
constexpr size_t orphan_batch_blocks = 64 * 1024;
constexpr Duration gap_between_spells = 100ms;

}  // namespace

Tidier::Tidier(ImageContext& context, Images& images, Regions& regions)
    : context_(context),
      session_(context.session),
      queue_(context.tidy_queue),
      images_(images),
      regions_(regions) {}

void Tidier::start() { session_.background().spawn(run()); }

Task<Status> Tidier::finish(Duration limit) {
  const Duration deadline = context_.deadline(limit);
  while (!queue_.jobs().empty() && !context_.has_passed(deadline)) {
    CO_TRY(co_await session_.sleep(10ms));
  }
  update_bulletin();
  co_return ok();
}

Task<> Tidier::run() {
  while (!context_.closing) {
    const Duration now = context_.heartbeat.healthy_time();
    Duration rest = session_.beat_interval();
    std::vector<FileId> due;
    for (auto& [file, job] : queue_.jobs()) {
      if (job.running) continue;
      if (job.not_before > now) {
        rest = std::min(rest, std::max<Duration>(job.not_before - now, 1ms));
      } else if (running_ + due.size() < max_jobs) {
        due.push_back(file);
      }
    }
    for (FileId file : due) session_.background().spawn(work(file, queue_.jobs().at(file)));
    update_bulletin();
    if (!co_await session_.wait(queue_.changed(), rest)) break;
  }
}

void Tidier::update_bulletin() {
  Bulletin& bulletin = context_.heartbeat.bulletin();
  std::set<RegionIndex> wanted;
  bulletin.pending_frees = 0;
  for (const auto& [file, job] : queue_.jobs()) {
    bulletin.pending_frees += job.pending_blocks;
    wanted.insert(job.wanted.begin(), job.wanted.end());
  }
  const bool was_content = bulletin.wanted.empty();
  bulletin.wanted.assign(wanted.begin(), wanted.end());
  bulletin.wanted.resize(std::min(wanted.size(), max_wanted_regions));
  bulletin.tidying = !queue_.is_idle();
  if (was_content && !wanted.empty()) context_.heartbeat.announce_soon();
}

Task<> Tidier::work(FileId file, Job& job) {
  ++running_;
  job.running = true;
  co_await session_.runtime().yield();
  const uint64_t additions = job.additions;
  Result<Outcome> outcome = co_await take_turn(file, job);
  job.running = false;
  --running_;
  if (!outcome) spdlog::debug("cannot tidy file {} now: {}", file.index, outcome.error().message);

  const bool may_pass = failed_with(outcome, Code::busy) || failed_with(outcome, Code::damaged);
  if (may_pass && !std::exchange(job.retried, true)) {
    // A holder will do it, and our flag stays up until it has had time to raise its own. Damage
    // may have been only a run of bad reads.
    job.not_before = context_.deadline(2 * session_.beat_interval());
  } else if (failed_with(outcome, Code::busy) || failed_with(outcome, Code::stale) ||
             failed_with(outcome, Code::damaged) || outcome == Outcome::done) {
    if (failed_with(outcome, Code::damaged)) {
      spdlog::error("cannot free blocks of file {}: {}", file.index, outcome.error().message);
    }
    if (job.additions == additions || !outcome) queue_.jobs().erase(file);
  } else {
    Duration delay = outcome == Outcome::more ? gap_between_spells : session_.beat_interval() / 2;
    job.not_before = std::max(job.not_before, context_.deadline(delay));
  }
  queue_.changed().notify_all();
}

Task<Result<Tidier::Outcome>> Tidier::take_turn(FileId file, Job& job) {
  std::shared_ptr<Image> image = images_.get(file);
  if (!image->is_writer()) {
    // Most files that a sweep brings need nothing, and their leases are wanted elsewhere.
    CO_ASSIGN(FileRecords records, co_await read_file(session_, file));
    if (records.lease.damaged) co_return Outcome::done;
    CO_ASSIGN(auto root, co_await read_root(session_, file));
    if (records.is_linked() && !needs_tidying(root.page)) co_return Outcome::done;
  }
  Result<Image::Spell> spell = co_await image->begin_tidying();
  Result<Outcome> outcome = Outcome::blocked;
  if (spell) {
    outcome = co_await tidy(*image, *spell, job);
  } else {
    outcome = fail(spell.error());
  }
  // Nobody else wants a deleted file, so its lease and its map are kept between turns.
  if (spell == Image::Spell::orphan && outcome) co_return outcome;
  CO_TRY(co_await image->end_tidying());
  co_return outcome;
}

Task<Result<Tidier::Outcome>> Tidier::tidy(Image& image, Image::Spell spell, Job& job) {
  const std::shared_ptr<Content> content = image.content();
  const Tenure tenure = content->tenure();
  const bool orphan = spell == Image::Spell::orphan;
  {
    CO_ASSIGN(Image::Pass pass, image.tidy_step(tenure));
    CO_TRY(co_await (orphan ? pass->discard_everything() : pass->scrub()));
  }
  if (job.cursor == LogicalBlock{}) job.wanted_in_pass.clear();
  do {
    job.pending_blocks = content->root().discarded_blocks;
    CO_TRY(co_await free_batch(image, tenure, orphan ? orphan_batch_blocks : batch_blocks, job));
  } while (job.cursor < logical_end && spell != Image::Spell::background);
  job.pending_blocks = content->root().discarded_blocks;
  if (job.cursor < logical_end) co_return Outcome::more;

  job.cursor = {};
  Result<Outcome> outcome = job.pending_blocks == 0 ? Outcome::done : Outcome::blocked;
  if (orphan && outcome == Outcome::done) outcome = co_await remove_orphan(image, job);
  job.wanted = job.wanted_in_pass;
  co_return outcome;
}

Task<Status> Tidier::free_batch(Image& image, Tenure tenure, size_t limit, Job& job) {
  std::vector<Discarded> blocks;
  {
    CO_ASSIGN(Image::Pass pass, image.tidy_step(tenure));
    CO_ASSIGN(blocks, co_await pass->collect_discarded(job.cursor, limit));
    if (blocks.empty()) co_return ok();
    if (guard("discard_is_published_before_free")) CO_TRY(co_await pass->publish());
  }
  CO_TRY(co_await image.raise_reuse_count(tenure));

  std::ranges::sort(blocks, {}, &Discarded::block);
  const Geometry& geometry = context_.geometry();
  TaskGroup group(session_.runtime());
  for (auto first = blocks.begin(); first != blocks.end() && image.tidy_step(tenure);) {
    auto end = std::find_if(first, blocks.end(), [&](const Discarded& other) {
      return geometry.region_of(other.block) != geometry.region_of(first->block);
    });
    co_await group.wait_until_fewer_than(parallel_regions);
    group.spawn(free_in_region(image, tenure, {std::exchange(first, end), end}, job));
  }
  co_return co_await group.join();
}

Task<Result<RegionPointer>> Tidier::borrow(Block block, Job& job) {
  const RegionIndex index = context_.geometry().region_of(block);
  CO_ASSIGN(RegionPointer region, co_await regions_.borrow(index));
  if (!region && job.wanted_in_pass.size() < max_wanted_regions) {
    reached("free_waits_for_region");
    job.wanted_in_pass.insert(index);
  }
  co_return region;
}

Task<Status> Tidier::free_in_region(Image& image, Tenure tenure, std::span<const Discarded> blocks,
                                    Job& job) {
  CO_ASSIGN(RegionPointer region, co_await borrow(blocks[0].block, job));
  if (!region) co_return ok();
  Status status;
  for (const Discarded& discarded : blocks) {
    auto pass = image.tidy_step(tenure);
    if (!pass) break;
    status = co_await (*pass)->free(discarded, *region);
    if (!status) break;
  }
  CO_TRY(co_await regions_.give_back(std::move(region)));
  co_return status;
}

Task<Result<Tidier::Outcome>> Tidier::remove_orphan(Image& image, Job& job) {
  const auto map_blocks = image.content()->root().map_blocks;
  if (image.content()->root().live_blocks != 0) {
    co_return fail(Code::damaged, "its map and its count of blocks disagree; run 'atsfs check'");
  }
  // A replay must not write to leaves in a block that has been reused.
  const bool has_map_blocks = std::ranges::count(map_blocks, Block{}) < max_map_blocks;
  if (has_map_blocks && guard("map_blocks_freed_in_new_tenure")) CO_TRY(co_await image.renew());

  const Tenure tenure = image.content()->tenure();
  bool blocked = false;
  for (uint32_t index = 0; index < max_map_blocks; ++index) {
    if (map_blocks[index] == Block{}) continue;
    CO_ASSIGN(RegionPointer region, co_await borrow(map_blocks[index], job));
    blocked |= !region;
    if (!region) continue;
    Status status = fail(Code::not_ready, "the lease was released");
    if (auto pass = image.tidy_step(tenure))
      status = co_await (*pass)->free_map_block(index, *region);
    CO_TRY(co_await regions_.give_back(std::move(region)));
    CO_TRY(status);
  }
  if (blocked) co_return Outcome::blocked;
  CO_TRY(co_await image.destroy());
  co_return Outcome::done;
}

}  // namespace atsfs
