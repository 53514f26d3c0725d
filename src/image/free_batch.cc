#include "image/free_batch.h"

#include "base/hooks.h"

namespace atsfs {

void note_wanted(TidyQueue::Job& job, RegionIndex region) {
  if (job.wanted_in_pass.size() >= regions_wanted_at_once) return;
  reached("free_waits_for_region");
  job.wanted_in_pass.insert(region);
}

FreeBatch::FreeBatch(ImageContext& context, Freeing& freeing, TidyTurn& turn, TidyQueue::Job& job,
                     std::vector<Discarded> blocks, Free free)
    : context_(context),
      freeing_(freeing),
      turn_(turn),
      job_(job),
      blocks_(std::move(blocks)),
      free_(std::move(free)),
      is_visited_(blocks_.size()),
      unvisited_(blocks_.size()),
      visitors_(context.session.runtime()) {
  std::ranges::sort(blocks_, {}, &Discarded::block);
  next_ = first_in(freeing_.last_visited + 1);
  freeing_.batches.push_back(this);
}

size_t FreeBatch::first_in(RegionIndex region) const {
  auto region_of = [&](const Discarded& each) { return context_.geometry().region_of(each.block); };
  return std::ranges::lower_bound(blocks_, region, {}, region_of) - blocks_.begin();
}

RegionIndex FreeBatch::next_region() {
  ATSFS_ASSERT(!is_complete());
  next_ %= blocks_.size();
  while (is_visited_[next_]) next_ = (next_ + 1) % blocks_.size();
  return context_.geometry().region_of(blocks_[next_].block);
}

std::span<const Discarded> FreeBatch::take_blocks_in(RegionIndex region) {
  const size_t first = first_in(region);
  size_t end = first;
  while (end < blocks_.size() && !is_visited_[end] &&
         context_.geometry().region_of(blocks_[end].block) == region) {
    is_visited_[end++] = true;
  }
  unvisited_ -= end - first;
  return std::span(blocks_).subspan(first, end - first);
}

Task<Status> FreeBatch::free_all(ChorePace::Step step) {
  TaskGroup visits(context_.session.runtime());
  while (step && goes_on()) {
    visits.spawn(visit(next_region(), std::exchange(step, nullptr)));
    if (is_complete()) break;
    if (auto next = co_await freeing_.pace.begin_step()) step = std::move(*next);
  }
  step.reset();
  co_return co_await leave(visits);
}

Task<Status> FreeBatch::free_for(Duration limit, std::optional<Pass> awaited) {
  Runtime& runtime = context_.session.runtime();
  if (awaited) awaited_.emplace(std::move(*awaited));
  std::vector<ChorePace::Step> more_steps;
  while (more_steps.size() + 1 < blocks_.size()) {
    ChorePace::Step step = freeing_.pace.try_step();
    if (!step) break;
    more_steps.push_back(std::move(step));
  }
  TaskGroup visits(runtime);
  for (const Instant end = runtime.now() + limit; runtime.now() < end && goes_on();) {
    visits.spawn(visit(next_region(), {nullptr, {}}));
    co_await visits.wait_until_fewer_than(1 + more_steps.size());
  }
  co_return co_await leave(visits);
}

Task<Status> FreeBatch::leave(TaskGroup& visits) {
  freeing_.batches.remove(this);
  (void)co_await visits.join();
  while (!visitors_.is_empty()) co_await visitors_.emptied().wait();
  awaited_.reset();
  co_return status_ ? context_.session.alive() : status_;
}

Task<> FreeBatch::visit(RegionIndex index, [[maybe_unused]] ChorePace::Step step) {
  freeing_.last_visited = index;
  std::vector<Share> shares;
  for (FreeBatch* batch : freeing_.batches) {
    if (batch != this && !guard("frees_are_gathered")) continue;
    const auto blocks = batch->take_blocks_in(index);
    if (!blocks.empty()) shares.push_back({batch, blocks, batch->visitors_.enter()});
  }
  Result<RegionPointer> region = co_await freeing_.regions.borrow(index);
  Status status;
  if (!region) {
    status = fail(region.error());
    if (failed_with(region, Code::damaged) && context_.session.damage_watch()) {
      for (const Share& share : shares) share.batch->job_.met_a_damaged_region = true;
    }
  } else if (!*region) {
    for (const Share& share : shares) note_wanted(share.batch->job_, index);
  } else {
    for (const Share& share : shares) co_await share.batch->free_blocks(share.blocks, **region);
    status = co_await freeing_.regions.give_back(std::move(*region));
  }
  for (const Share& share : shares) {
    if (share.batch->status_) share.batch->status_ = status;
  }
}

// A failure here is this file's alone.
Task<> FreeBatch::free_blocks(std::span<const Discarded> blocks, HeldRegion& region) {
  for (const Discarded& discarded : blocks) {
    auto pass = turn_.step();
    if (!pass) break;
    const Status freed = co_await free_(**pass, discarded, region);
    if (freed) continue;
    status_ = freed;
    break;
  }
  awaited_.reset();  // the array may take long to unmap them, and that needs no lease
}

}  // namespace atsfs
