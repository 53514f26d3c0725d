#include "check/repair/mark.h"

#include "base/hooks.h"
#include "base/task_group.h"

namespace atsfs::check {
namespace {

constexpr int max_looks = 16;
// Past any version that a lost superblock had, so that no backup of that outranks a later note.
constexpr uint64_t leap = 1 << 20;

Task<Status> write(Device& device, Sector first, std::span<const uint8_t> bytes) {
  const iovec buffer = as_iovec(bytes);
  co_return co_await device.write(first, {&buffer, 1}, Lane::metadata);
}

// Only a write of a whole physical sector makes it readable. What could not be read still counts as
// damage afterwards, in case the repair is cut off.
Task<Status> heal_page(Device& device, Sector address, const SectorBytes& desired) {
  constexpr uint8_t no_record = 0xFE;
  const Sector first{round_down(address.value, page_sectors)};
  Bytes page(page_bytes);
  CO_TRY(co_await read_sectors(device, first, page));
  for (uint64_t index = 0; index < page_sectors; ++index) {
    const auto sector = std::span(page).subspan(index * sector_bytes, sector_bytes);
    if (is_unreadable(sector)) std::ranges::fill(sector, no_record);
    if (first + index == address) std::ranges::copy(desired, sector.begin());
  }
  co_return co_await write(device, first, page);
}

// A plain write that is cut off may ruin the seven records that share its physical sector. So it
// is only for a sector that cannot be read, and therefore not compared.
Task<Status> swap(Device& device, Sector address, const SectorBytes& found,
                  const SectorBytes& desired) {
  const bool can_compare = !is_unreadable(found) && guard("repair_spares_neighbours");
  if (!can_compare) {
    const Status written = co_await write(device, address, desired);
    if (!failed_with(written, Code::io) || !is_unreadable(found)) co_return written;
    co_return co_await heal_page(device, address, desired);
  }
  CO_ASSIGN(const bool won,
            co_await device.compare_and_write(address, found, desired, Lane::metadata));
  SectorBytes now = desired;
  if (!won) CO_TRY(co_await read_sectors(device, address, now));  // it may have won unseen
  if (now == desired) co_return ok();
  co_return fail(Code::busy, "sector {} changed during the repair; run it again", address);
}

// The plan may have waited for its approval for any time.
Status require_same_settings(const SectorBytes& found, const Reader& reader) {
  const auto now = decode_superblock(found, superblock_address);
  const Superblock& read = reader.superblock();
  if (failed_with(now, Code::unsupported) ||
      (now && (now->superblock.features - read.features ||
               now->superblock.deadlines() != reader.deadlines_as_read()))) {
    return fail(Code::busy, "the volume was upgraded during the repair; run it again");
  }
  if (now && now->geometry.volume_id != reader.geometry().volume_id) {
    return fail(Code::busy, "the LUN was formatted during the repair; nothing was changed");
  }
  return ok();
}

// The mark would undo it.
Status require_same_size_and_verdict(const SectorBytes& found, Sector address,
                                     const Reader& reader) {
  const auto now = decode_superblock(found, address, Features{UINT32_MAX});
  const Superblock& before = reader.as_opened(address);
  if (!now || (now->superblock.shape.regions == before.shape.regions &&
               now->superblock.drains_on == before.drains_on)) {
    return ok();
  }
  return fail(
      Code::busy,
      "the volume's size or its verdict on draining has changed during the repair; run it again");
}

}  // namespace

Mark::Mark(const Reader& reader)
    : reader_(reader),
      author_{{max_host_slots + rescue_slots}, uint32_t(reader.runtime().random())} {}

SectorBytes Mark::superblock_after(const SectorBytes& found, Sector address,
                                   bool under_repair) const {
  Superblock superblock = reader_.superblock();
  superblock.under_repair = under_repair;
  const uint64_t version =
      std::max(open_envelope(found).value_or(Envelope()).stamp.version, reader_.noted_version());
  SectorBytes bytes;
  encode(superblock, reader_.geometry(), address, {version + leap, author_}, bytes);
  return bytes;
}

// One after the other, and a damaged one first, so that one of them is intact at every moment.
// Otherwise the original is first, since a mark on the copy alone keeps no host out.
Task<Status> Mark::set() {
  Device& device = reader_.device();
  SectorBytes original, copy;
  CO_TRY(co_await read_sectors(device, superblock_copy_address, copy));
  CO_TRY(co_await read_sectors(device, superblock_address, original));
  CO_TRY(require_same_settings(original, reader_));
  CO_TRY(require_same_size_and_verdict(original, superblock_address, reader_));
  CO_TRY(require_same_size_and_verdict(copy, superblock_copy_address, reader_));
  ours_ = superblock_after(original, superblock_address, true);
  being_replaced_ = original;
  std::array order{superblock_address, superblock_copy_address};
  if (!reader_.flaws().empty() && reader_.flaws()[0].address == superblock_copy_address) {
    std::ranges::reverse(order);
  }
  for (Sector address : order) {
    const SectorBytes& found = address == superblock_address ? original : copy;
    const SectorBytes desired = superblock_after(found, address, true);
    CO_TRY(co_await while_ours(swap(device, address, found, desired)));
    CO_TRY(co_await device.flush(Lane::metadata));
  }
  being_replaced_.reset();
  good_until_ = {};
  co_return ok();
}

Task<Status> Mark::clear() {
  Device& device = reader_.device();
  SectorBytes copy;
  CO_TRY(co_await read_sectors(device, superblock_copy_address, copy));
  good_until_ = {};
  const SectorBytes next_copy = superblock_after(copy, superblock_copy_address, false);
  CO_TRY(co_await replace_record(superblock_copy_address, copy, next_copy));
  CO_TRY(co_await device.flush(Lane::metadata));
  const SectorBytes cleared = superblock_after(ours_, superblock_address, false);
  CO_TRY(co_await swap(device, superblock_address, ours_, cleared));
  co_return co_await device.flush(Lane::metadata);
}

Task<Status> Mark::confirm() {
  const Superblock& superblock = reader_.superblock();
  for (int looks = 0; reader_.runtime().now() >= good_until_; ++looks) {
    if (looks == max_looks) {
      co_return fail(Code::not_ready, "the array is too slow for timed fencing; run it again");
    }
    const Instant asked = reader_.runtime().now();
    SectorBytes found;
    CO_TRY(co_await read_sectors(reader_.device(), superblock_address, found));
    if (found != ours_ && found != being_replaced_) {
      co_return fail(Code::busy,
                     "the superblock has changed, as when another repair begins; let that one end, "
                     "and then run it again");
    }
    // Otherwise the later repair takes our key. Half, because its clock may be faster.
    good_until_ = superblock.timed_fencing ? asked + superblock.grace() / 2 : Instant::max();
  }
  co_return ok();
}

Task<Status> Mark::keep_confirming(const bool& is_done, Signal& done) {
  while (!is_done) {
    co_await done.wait_for(std::max(Duration(), good_until_ - reader_.runtime().now()));
    if (is_done) break;
    if (const Status status = co_await confirm(); !status) {
      reader_.device().abandon(status.error().message);
      co_return status;
    }
    reader_.device().hold_changes_after(good_until_);
  }
  co_return ok();
}

Task<Status> Mark::while_ours(Task<Status> write) {
  if (!reader_.superblock().timed_fencing) co_return co_await write;
  CO_TRY(co_await confirm());
  reader_.device().hold_changes_after(good_until_);
  ++writes_;
  bool is_done = false;
  Signal done(reader_.runtime());
  TaskGroup group(reader_.runtime());
  group.spawn(keep_confirming(is_done, done));
  const Status written = co_await write;
  is_done = true;
  done.notify_all();
  const Status confirmed = co_await group.join();
  if (--writes_ == 0) reader_.device().hold_changes_after(Instant::max());
  co_return confirmed ? written : confirmed;
}

Task<Status> Mark::replace_record(Sector address, const SectorBytes& found,
                                  const SectorBytes& desired) {
  CO_TRY(co_await confirm());
  co_return co_await while_ours(swap(reader_.device(), address, found, desired));
}

Task<Status> Mark::replace(Sector address, const Bytes& bytes) {
  if (bytes.size() != sector_bytes) {
    CO_TRY(co_await confirm());
    co_return co_await while_ours(write(reader_.device(), address, bytes));
  }
  SectorBytes found, desired;
  CO_TRY(co_await read_sectors(reader_.device(), address, found));
  Semaphore::Permit turn;
  if (is_unreadable(found)) {
    turn = co_await healing_.acquire();
    CO_TRY(co_await read_sectors(reader_.device(), address, found));
  }
  std::ranges::copy(bytes, desired.begin());
  co_return co_await replace_record(address, found, desired);
}

}  // namespace atsfs::check
