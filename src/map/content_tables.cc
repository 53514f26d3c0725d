// Changes of a qcow2 image's tables, which must not be torn: see qcow2_tables.h.
#include "base/hooks.h"
#include "map/by_block.h"

namespace atsfs {

Task<Status> Content::read_unlocked(uint64_t offset, std::span<uint8_t> into) {
  const uint64_t length = std::min(into.size(), root().size - std::min(offset, root().size));
  const iovec whole = as_iovec(into);
  auto piece = [this](uint64_t at, Buffers part) { return read_piece(at, part); };
  CO_TRY(co_await in_parallel(runtime(), offset, {&whole, 1}, length, piece));
  co_return ok();
}

Task<Result<RangeLock::Ticket>> Content::lock_for_a_write(uint64_t offset, Buffers from) {
  const uint64_t length = total_bytes(from);
  const uint64_t begin = round_down(offset, page_bytes),
                 end = round_up(offset + length, page_bytes);
  const bool may_share = is_whole_pages(offset, length) || !guard("partial_page_is_exclusive");
  for (;;) {
    if (!tables_.is_known()) CO_TRY(co_await tables_.learn());
    const bool shares = may_share && !tables_.concerns(offset, from);
    auto locking = shares ? ranges_.shared(begin, end) : ranges_.exclusive(begin, end);
    RangeLock::Ticket ticket = co_await locking;
    if (tables_.is_stale() || (shares && tables_.concerns(offset, from))) continue;
    if (!shares) tables_.note_write(offset, from);
    co_return ticket;
  }
}

// Beyond the end there is nothing to lose.
bool Content::may_have_tables(uint64_t begin, uint64_t end) const {
  return tables_.may_be_in(begin, end) && begin < root().size && !map_->epochs().has_a_draft() &&
         guard("qcow2_table_is_compared");
}

Task<Status> Content::write_over_tables(Block block, uint64_t offset, Buffers from) {
  const uint64_t end = offset + total_bytes(from);
  auto is_table = [&](uint64_t at) {
    return at % page_bytes == 0 && at + page_bytes <= end && may_have_tables(at, at + page_bytes);
  };
  std::list<std::vector<iovec>> runs;
  TaskGroup group(runtime());
  for (uint64_t begin = offset, stop = offset; begin < end; begin = stop) {
    const bool is_compared = is_table(begin);
    do {
      stop = std::min(round_up(stop + 1, page_bytes), end);
    } while (stop < end && is_table(stop) == is_compared);
    const Buffers run = runs.emplace_back(slice(from, begin - offset, stop - begin));
    group.spawn(is_compared ? io_.rewrite(block, begin, run) : io_.write(block, begin, run));
  }
  co_return co_await group.join();
}

// A first write under a snapshot goes to a new place, but overwrites the pages that are there.
bool Content::has_a_private_table(uint64_t begin, uint64_t end) {
  if (!may_have_tables(begin, end)) return false;
  for (uint64_t at = round_down(begin, page_bytes); at < end; at += page_bytes) {
    const Location page = locate(Intent::write, block_at(at), 0, PageRun::around(at, page_bytes));
    if (page.is_block() && may_have_tables(at, at + page_bytes)) return true;
  }
  return false;
}

Task<Status> Content::write_page_by_page(uint64_t offset, Buffers from, Starved& starved) {
  const uint64_t end = offset + total_bytes(from);
  for (uint64_t begin = offset, stop = offset; begin < end && !starved; begin = stop) {
    stop = std::min(round_up(begin + 1, page_bytes), end);
    const std::vector<iovec> page = slice(from, begin - offset, stop - begin);
    CO_TRY(co_await write_piece(begin, page, starved));
  }
  co_return ok();
}

}  // namespace atsfs
