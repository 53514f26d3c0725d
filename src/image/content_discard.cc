#include "base/hooks.h"
#include "image/content.h"

namespace atsfs {
namespace {

constexpr size_t extents_per_zeroing = 64;

}  // namespace

Task<Status> Content::truncate(uint64_t size) {
  CO_TRY(check_range(size, 0));
  auto permit = co_await appending_.acquire();  // an append has chosen its offset before it waits
  Ticket ticket(ranges_, 0, max_file_bytes, RangeLock::Mode::exclusive);
  while (!ticket.is_granted()) co_await ticket.wait();
  CO_TRY(check_extension(size));
  CO_TRY(co_await prepare_step({}));
  written_at_ = session_.runtime().wall_time();
  const bool grows = size > root().size;
  if (size != root().size) commit({.change = Change::resize, .value = size});
  if (grows || root().mapped_end <= block_at(size)) co_return co_await acknowledgeable();

  // The size goes first, which makes this atomic: after a crash the next writer scrubs the rest.
  Status status = co_await context_.journal.flush(Lane::metadata);
  if (status) status = co_await clear_beyond_end();
  if (!status) {
    scrub_due_ = true;
    touched_ = false;
  }
  co_return status;
}

Task<Status> Content::scrub() {
  if (!scrub_due_) co_return ok();
  reached("scrubbed_beyond_end");
  Ticket ticket(ranges_, 0, max_file_bytes, RangeLock::Mode::exclusive);
  while (!ticket.is_granted()) co_await ticket.wait();
  if (scrub_due_ && root().mapped_end > block_at(root().size)) {
    CO_TRY(co_await context_.journal.flush(Lane::metadata));
    Status cleared = co_await clear_beyond_end();
    // No checkpoint need follow, and the part that succeeded must not outlive the lease.
    if (!cleared && guard("failed_scrub_is_flushed")) {
      CO_TRY(co_await session_.barrier(Lane::metadata));
    }
    CO_TRY(cleared);
  }
  scrub_due_ = false;
  co_return ok();
}

// The caller has the whole file locked.
Task<Status> Content::clear_beyond_end() {
  const uint64_t size = root().size;
  const LogicalBlock end = block_after(size);
  CO_TRY(co_await zero_part_of_block(size, offset_of(end)));
  CO_TRY(co_await discard(end, logical_end, true));
  map_.amend_root().mapped_end = std::min(root().mapped_end, end);
  // The zeros must be durable before a later record can make the file longer again.
  co_return co_await context_.journal.flush(Lane::metadata);
}

Task<Status> Content::zero(uint64_t offset, uint64_t length, ZeroMode mode, bool keep_size) {
  CO_TRY(check_range(offset, length));
  if (length == 0) co_return ok();
  written_at_ = session_.runtime().wall_time();
  const uint64_t end = offset + length;
  if (mode == ZeroMode::reserve) {
    CO_TRY(co_await zero_in_place(offset, end));
    co_return co_await reserve(offset, length, keep_size);
  }
  const LogicalBlock first_whole = block_after(offset);
  const LogicalBlock end_whole = std::max(block_at(end), first_whole);
  CO_TRY(co_await zero_in_place(offset, std::min(end, offset_of(first_whole))));
  CO_TRY(co_await discard(first_whole, end_whole, false));
  if (offset_of(end_whole) < end) {
    Ticket ticket(ranges_, offset_of(end_whole), offset_of(end_whole + 1),
                  RangeLock::Mode::exclusive);
    while (!ticket.is_granted()) co_await ticket.wait();
    if (end >= root().size) {  // the rest of the block is past the end, and zeros already
      CO_TRY(co_await discard(end_whole, end_whole + 1, true));
    } else {
      CO_TRY(co_await zero_part_of_block(offset_of(end_whole), end));
    }
  }
  if (!keep_size) CO_TRY(co_await extend(end));
  co_return co_await acknowledgeable();
}

Task<Status> Content::zero_in_place(uint64_t begin, uint64_t end) {
  while (begin < end) {
    const LogicalBlock logical = map_.skip_absent_pages(block_at(begin));
    begin = std::max(begin, offset_of(logical));
    if (logical >= root().mapped_end || begin >= end) break;
    const bool partial = begin % block_bytes != 0 || end - begin < block_bytes;
    const LogicalBlock stop =
        partial ? logical + 1
                : std::min({logical + extents_per_zeroing, page_end(logical), block_at(end)});
    const uint64_t step_end = std::min(end, offset_of(stop));
    Ticket ticket(ranges_, round_down(begin, sector_bytes), round_up(step_end, sector_bytes),
                  RangeLock::Mode::exclusive);
    while (!ticket.is_granted()) co_await ticket.wait();
    if (partial) {
      CO_TRY(co_await zero_part_of_block(begin, step_end));
    } else {
      CO_TRY(co_await map_.load(logical));
      std::vector<Extent> extents;
      for (MapEntry entry : map_.entries(logical).first(stop - logical)) {
        if (entry.is_live()) extents.push_back({first_sector(entry.block()), block_sectors});
      }
      if (!extents.empty()) CO_TRY(co_await session_.zero(extents, Lane::data));
    }
    begin = step_end;
  }
  co_return ok();
}

// The caller has the sectors locked.
Task<Status> Content::zero_part_of_block(uint64_t begin, uint64_t end) {
  if (begin >= end) co_return ok();
  CO_TRY(co_await map_.load(block_at(begin)));
  const MapEntry entry = map_.entries(block_at(begin))[0];
  if (!entry.is_live()) co_return ok();

  const uint64_t middle = std::min(round_up(begin, sector_bytes), end);
  const uint64_t tail = std::max(round_down(end, sector_bytes), middle);
  static constexpr SectorBytes zeros{};
  for (auto [from, to] : {std::pair(begin, middle), std::pair(tail, end)}) {
    const iovec edge = as_iovec(std::span(zeros).first(to - from));
    if (from < to) CO_TRY(co_await write_within(entry.block(), from, {&edge, 1}));
  }
  if (middle == tail) co_return ok();
  const Extent extent{first_sector(entry.block()) + middle % block_bytes / sector_bytes,
                      (tail - middle) / sector_bytes};
  co_return co_await session_.zero({&extent, 1}, Lane::data);
}

// A page at a time, so that a trim of the whole disk holds up little of it at once.
Task<Status> Content::discard(LogicalBlock first, LogicalBlock end, bool locked) {
  bool any = false;
  for (;; first = page_end(first)) {
    first = map_.skip_absent_pages(first);
    if (first >= std::min(end, root().mapped_end)) break;
    const uint32_t count = std::min(end, page_end(first)) - first;
    std::optional<Ticket> ticket;
    if (!locked && guard("discard_drains_io")) {
      ticket.emplace(ranges_, offset_of(first), offset_of(first + count),
                     RangeLock::Mode::exclusive);
      while (!ticket->is_granted()) co_await ticket->wait();
    }
    CO_TRY(co_await prepare_step(first));
    uint64_t live = std::ranges::count_if(map_.entries(first).first(count), &MapEntry::is_live);
    if (live == 0) continue;
    commit({.change = Change::discard, .logical = first, .count = count, .value = live});
    pages_with_discards_.insert(page_start(first));
    if (!std::exchange(any, true))
      context_.tidy_queue.add(root().file, session_.beat_interval() / 8);
    co_await session_.runtime().yield();
  }
  if (!any) co_return ok();
  context_.tidy_queue.add(root().file, session_.beat_interval() / 8);
  co_return co_await context_.tidy_queue.announced();
}

Task<Status> Content::discard_everything() { return discard({}, logical_end, false); }

Task<Result<std::vector<Discarded>>> Content::collect_discarded(LogicalBlock& cursor,
                                                                size_t limit) {
  freeable_.clear();
  std::vector<Discarded> found;
  while (found.size() < limit) {
    auto next = pages_with_discards_.lower_bound(cursor);
    if (next == pages_with_discards_.end() || root().discarded_blocks == 0) {
      cursor = logical_end;
      break;
    }
    const LogicalBlock page = *next;
    CO_TRY(co_await map_.load(page));
    bool any = false;
    for (LogicalBlock logical = page; MapEntry entry : map_.entries(page)) {
      any |= entry.is_discarded();
      if (entry.is_discarded() && !reviving_.contains(logical)) {
        found.push_back({logical, entry.block()});
        freeable_.insert(logical);
      }
      ++logical;
    }
    if (!any) pages_with_discards_.erase(page);
    cursor = std::min(page_end(page), logical_end);
    co_await session_.runtime().yield();  // guests share this thread
  }
  co_return found;
}

Task<Status> Content::free(Discarded discarded, HeldRegion& region) {
  CO_TRY(co_await prepare_step(discarded.logical));
  if (freeable_.erase(discarded.logical) == 0) co_return ok();
  if (!region.is_used(discarded.block)) {
    co_return fail(Code::damaged,
                   "block {} is in a file, but free in its region; run 'atsfs check'",
                   discarded.block);
  }
  commit({.change = Change::free, .logical = discarded.logical, .block = discarded.block}, &region);
  ++context_.blocks_freed;
  co_return ok();
}

Task<Status> Content::free_map_block(uint32_t index, HeldRegion& region) {
  CO_TRY(co_await prepare_step({}));
  const Block block = root().map_blocks[index];
  ATSFS_ASSERT(root().live_blocks == 0 && root().discarded_blocks == 0);
  if (!region.is_used(block)) {
    co_return fail(Code::damaged,
                   "block {} holds a map, but is free in its region; run 'atsfs "
                   "check'",
                   block);
  }
  const LogicalBlock logical = first_logical({index * leaves_per_map_block});
  commit({.change = Change::free_map_block, .logical = logical, .block = block}, &region);
  co_return ok();
}

}  // namespace atsfs
