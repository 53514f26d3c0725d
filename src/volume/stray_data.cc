#include "volume/stray_data.h"

#include "base/task_group.h"
#include "layout/envelope.h"
#include "layout/marks.h"

namespace atsfs {
namespace {

constexpr uint64_t whole_mebibytes = 16;  // are read before the sampling begins
constexpr uint64_t samples = 256;
constexpr uint64_t sample_sectors = 8 * KiB / sector_bytes;

// What cannot be read is lost already, and counts as blank.
Task<Result<Bytes>> read_or_zeros(Device& device, Extent extent) {
  Bytes bytes(extent.sectors * sector_bytes);
  const iovec buffer = as_iovec(bytes);
  const Status status = co_await device.read(extent.first, {&buffer, 1}, Lane::metadata);
  if (failed_with(status, Code::io)) co_return Bytes(bytes.size());
  CO_TRY(status);
  co_return bytes;
}

// Moves `at` to the first sector that may have data, or to `end` or beyond.
Task<Status> pass_unmapped(Device& device, uint64_t& at, uint64_t end) {
  while (at < end) {
    CO_ASSIGN(const uint64_t unmapped, co_await device.count_unmapped({at}));
    if (unmapped == 0) break;
    at += unmapped;
  }
  co_return ok();
}

}  // namespace

Task<Status> refuse_stray_data(Runtime& runtime, Device& device) {
  const uint64_t sectors = device.info().sectors;
  if (sectors <= 2 * block_sectors) co_return ok();
  // A qualification leaves data while it runs. format_volume() has better words for that.
  CO_ASSIGN(const Bytes tag, co_await read_or_zeros(device, {trial_tag_address(sectors), 1}));
  if (std::equal(trial_tag_words.begin(), trial_tag_words.end(), tag.begin())) co_return ok();

  const uint64_t end = sectors - block_sectors;
  const uint64_t stride = round_up(sectors / samples, block_sectors);
  // An array may speak for only a GiB at a time, so the strides are surveyed side by side.
  std::vector<uint64_t> unmapped_until(end / stride + 1);
  TaskGroup group(runtime);
  for (uint64_t i = 0; i < unmapped_until.size(); ++i) {
    unmapped_until[i] = std::max<uint64_t>(i * stride, block_sectors);
    co_await group.wait_until_fewer_than(32);
    group.spawn(pass_unmapped(device, unmapped_until[i], std::min(end, (i + 1) * stride)));
  }
  CO_TRY(co_await group.join());

  for (uint64_t at = block_sectors, reads = 0; at < end;) {
    const uint64_t end_of_stride = std::min(end, (at / stride + 1) * stride);
    at = std::max(at, unmapped_until[at / stride]);
    CO_TRY(co_await pass_unmapped(device, at, end_of_stride));
    if (at >= end_of_stride) continue;
    const bool is_whole = reads++ < whole_mebibytes;
    const Extent place{{at}, std::min(is_whole ? block_sectors : sample_sectors, end - at)};
    CO_ASSIGN(const Bytes bytes, co_await read_or_zeros(device, place));
    if (!is_all_zeros(bytes)) {
      co_return fail(
          Code::exists,
          "this LUN holds data near sector {}; check the URL, or destroy it with --force", at);
    }
    at += is_whole ? block_sectors : stride;
  }
  co_return ok();
}

}  // namespace atsfs
