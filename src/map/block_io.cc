#include "map/block_io.h"

namespace atsfs {
namespace {

// A smaller one costs the core less to send than to pass to a worker and get back.
constexpr uint64_t least_bytes_for_a_worker = 32 * KiB;

bool fits_in_its_block(uint64_t offset, uint64_t length) {
  return offset % block_bytes + length <= block_bytes;
}

}  // namespace

BlockIo::BlockIo(ImageContext& context, FileIndex file)
    : session_(context.session),
      label_(label_of(file)),
      share_(context.neighbours, file),
      workers_share_(context.through_workers, file) {}

ThreadId BlockIo::carrier_of(uint64_t offset, uint64_t length) const {
  const bool is_worth_it =
      thread_ != the_core && length >= least_bytes_for_a_worker && is_whole_sectors(offset, length);
  return is_worth_it && session_.device().channel(thread_).takes_reads(0) ? thread_ : the_core;
}

Task<Status> BlockIo::read(Block block, uint64_t offset, Buffers into) {
  const Sector first = sector_of(block, offset);
  const uint64_t length = total_bytes(into);
  ATSFS_ASSERT(fits_in_its_block(offset, length));
  const ThreadId carrier = carrier_of(offset, length);
  auto turn = co_await share_of(carrier).take(length);
  if (is_whole_sectors(offset, length))
    co_return co_await session_.read(first, into, {Lane::data, carrier});

  const uint64_t head = offset % sector_bytes;
  Bytes sectors(round_up(head + length, sector_bytes));
  CO_TRY(co_await session_.read(first, sectors, Lane::data));
  scatter(std::span(sectors).subspan(head, length), into);
  co_return ok();
}

Task<Status> BlockIo::write(Block block, uint64_t offset, Buffers from) {
  const Sector first = sector_of(block, offset);
  const uint64_t length = total_bytes(from);
  ATSFS_ASSERT(fits_in_its_block(offset, length));
  const ThreadId carrier = carrier_of(offset, length);
  auto turn = co_await share_of(carrier).take(length);
  Status status;
  if (is_whole_sectors(offset, length)) {
    status = co_await session_.write(first, from, {Lane::data, carrier}, label_);
  } else {
    status = co_await write_part_of_sectors(first, offset % sector_bytes, from);
  }
  flush_due_ = true;
  co_return status;
}

Task<Status> BlockIo::write_part_of_sectors(Sector first, uint64_t head, Buffers from) {
  const uint64_t length = total_bytes(from);
  Bytes sectors(round_up(head + length, sector_bytes));
  const uint64_t last = sectors.size() / sector_bytes - 1;
  if (head != 0 || last == 0) {
    CO_TRY(co_await session_.read(first, std::span(sectors).first(sector_bytes), Lane::data));
  }
  if (last > 0 && (head + length) % sector_bytes != 0) {
    CO_TRY(co_await session_.read(first + last, std::span(sectors).last(sector_bytes), Lane::data));
  }
  gather(from, std::span(sectors).subspan(head, length));
  co_return co_await session_.write(first, sectors, Lane::data, label_);
}

Task<Status> BlockIo::zero(Block block, uint64_t begin, uint64_t end) {
  ATSFS_ASSERT(begin < end && fits_in_its_block(begin, end - begin));
  const uint64_t middle = std::min(round_up(begin, sector_bytes), end);
  const uint64_t tail = std::max(round_down(end, sector_bytes), middle);
  static constexpr SectorBytes zeros{};
  for (auto [from, to] : {std::pair(begin, middle), std::pair(tail, end)}) {
    const iovec edge = as_iovec(std::span(zeros).first(to - from));
    if (from < to) CO_TRY(co_await write(block, from, {&edge, 1}));
  }
  if (middle == tail) co_return ok();
  const Extent extent{sector_of(block, middle), (tail - middle) / sector_bytes};
  co_return co_await zero_sectors({&extent, 1});
}

Task<Status> BlockIo::zero(std::span<const Block> blocks) {
  if (blocks.empty()) co_return ok();
  std::vector<Extent> extents;
  for (Block block : blocks) extents.push_back({first_sector(block), block_sectors});
  co_return co_await zero_sectors(extents);
}

Task<Status> BlockIo::zero_sectors(std::span<const Extent> extents) {
  auto turn = co_await share_.take(0);
  Status status = co_await session_.zero(extents, Lane::data, label_);
  flush_due_ = true;
  co_return status;
}

Task<Status> BlockIo::flush() {
  auto turn = co_await share_.take(0);
  co_return co_await session_.flush(Lane::data);
}

}  // namespace atsfs
