#include "volume/stray_data.h"

#include "base/task_group.h"
#include "layout/envelope.h"
#include "layout/marks.h"

namespace atsfs {
namespace {

constexpr uint64_t whole_mebibytes = 16;  // are read before the sampling begins
constexpr uint64_t samples = 256;
constexpr uint64_t sample_sectors = 8 * KiB / sector_bytes;

constexpr uint64_t most_bytes_to_read = 16 * GiB;
constexpr size_t commands_at_once = 32;

Task<Status> require_zeros(Device& device, Extent extent) {
  Bytes bytes(extent.sectors * sector_bytes);
  const iovec buffer = as_iovec(bytes);
  const Status status = co_await device.read(extent.first, {&buffer, 1}, Lane::metadata);
  if (failed_with(status, Code::io)) {
    co_return fail(Code::exists,
                   "this LUN cannot be read near sector {}, and may hold data there; check the URL "
                   "and the array, or destroy it with --force",
                   extent.first.value);
  }
  CO_TRY(status);
  if (is_all_zeros(bytes)) co_return ok();
  co_return fail(Code::exists,
                 "this LUN holds data near sector {}; check the URL, or destroy it with --force",
                 extent.first.value);
}

Task<Result<bool>> is_being_qualified(Device& device) {
  SectorBytes tag{};
  const iovec buffer = as_iovec(tag);
  const Status status =
      co_await device.read(trial_tag_address(device.info().sectors), {&buffer, 1}, Lane::metadata);
  if (failed_with(status, Code::io)) co_return false;
  CO_TRY(status);
  co_return std::equal(trial_tag_words.begin(), trial_tag_words.end(), tag.begin());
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

std::unexpected<Error> too_much_to_read() {
  return fail(Code::exists,
              "samples of this LUN are blank, but over {} of it may hold data, which is too much "
              "to read; check the URL, and give --new-lun if nothing has ever used it",
              format_size(most_bytes_to_read));
}

struct Search {
  uint64_t blocks_left = most_bytes_to_read / block_bytes;
  Status verdict;
};

// Reads all of it that the array does not call unmapped.
Task<Status> search_whole(Device& device, uint64_t at, uint64_t end, Search& search) {
  while (at < end && search.verdict) {
    Status status = too_much_to_read();
    if (search.blocks_left > 0) {
      --search.blocks_left;
      status = co_await require_zeros(device, {{at}, std::min<uint64_t>(block_sectors, end - at)});
    }
    if (search.verdict) search.verdict = status;
    at += block_sectors;
    CO_TRY(co_await pass_unmapped(device, at, end));
  }
  co_return ok();
}

}  // namespace

Task<Status> refuse_stray_data(Runtime& runtime, Device& device, bool is_said_to_be_new) {
  const uint64_t sectors = device.info().sectors;
  if (sectors <= 2 * block_sectors) co_return ok();
  // A qualification leaves data while it runs. format_volume() has better words for that.
  CO_ASSIGN(const bool is_a_trials, co_await is_being_qualified(device));
  if (is_a_trials) co_return ok();

  const uint64_t end = sectors - block_sectors;
  const uint64_t stride = round_up(sectors / samples, block_sectors);
  // An array may speak for only a GiB at a time, so the strides are surveyed side by side.
  std::vector<uint64_t> unmapped_until(end / stride + 1);
  TaskGroup group(runtime);
  for (uint64_t i = 0; i < unmapped_until.size(); ++i) {
    unmapped_until[i] = std::max<uint64_t>(i * stride, block_sectors);
    co_await group.wait_until_fewer_than(commands_at_once);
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
    CO_TRY(co_await require_zeros(device, place));
    at += is_whole ? block_sectors : stride;
  }
  if (is_said_to_be_new) co_return ok();

  if (!device.info().is_thin && sectors * sector_bytes > most_bytes_to_read)
    co_return too_much_to_read();
  Search search;
  for (uint64_t i = 0; i < unmapped_until.size(); ++i) {
    co_await group.wait_until_fewer_than(commands_at_once / 4);
    group.spawn(search_whole(device, unmapped_until[i], std::min(end, (i + 1) * stride), search));
  }
  CO_TRY(co_await group.join());
  co_return search.verdict;
}

}  // namespace atsfs
