#include "check/reading/reader.h"

#include <algorithm>
#include <atomic>

#include "base/task_group.h"
#include "check/reading/gathered_reads.h"

namespace atsfs::check {
namespace {

constexpr uint64_t piece_sectors = MiB / sector_bytes;
constexpr uint8_t unreadable_byte = 0xBD;

std::atomic<uint64_t> answered_reads = 0;

Task<Status> work_through(uint64_t& next, uint64_t count, const IndexedWork& work) {
  while (next < count) {
    Status status = co_await work(next++);
    if (!status) {
      next = count;
      co_return status;
    }
  }
  co_return ok();
}

// A crashed grow leaves the copy ahead in `regions`.
bool is_copy_of(const VolumeDescription& copy, const VolumeDescription& original) {
  Shape grown = copy.superblock.shape;
  grown.regions = original.superblock.shape.regions;
  return copy.geometry.volume_id == original.geometry.volume_id &&
         grown == original.superblock.shape;
}

}  // namespace

Task<Status> read_sectors(Device& device, Sector first, std::span<uint8_t> into) {
  const uint64_t sectors = into.size() / sector_bytes;
  if (first.value + sectors <= device.info().sectors) {
    const iovec buffer = as_iovec(into);
    Status status = co_await device.read(first, {&buffer, 1}, Lane::background);
    if (status) ++answered_reads;
    if (!failed_with(status, Code::io)) co_return status;
  }
  if (sectors == 1 || first.value >= device.info().sectors) {
    std::ranges::fill(into, unreadable_byte);
    co_return ok();
  }
  const uint64_t half = sectors / 2;
  CO_TRY(co_await read_sectors(device, first, into.first(half * sector_bytes)));
  co_return co_await read_sectors(device, first + half, into.subspan(half * sector_bytes));
}

uint64_t count_of_answered_reads() { return answered_reads; }

bool is_unreadable(std::span<const uint8_t> sectors) {
  for (; !sectors.empty(); sectors = sectors.subspan(sector_bytes)) {
    if (std::ranges::count(sectors.first(sector_bytes), unreadable_byte) == sector_bytes)
      return true;
  }
  return false;
}

Task<Status> for_each_index(Runtime& runtime, uint64_t count, IndexedWork work, size_t at_once) {
  uint64_t next = 0;
  TaskGroup workers(runtime);
  for (size_t worker = 0; worker < at_once && next < count; ++worker) {
    workers.spawn(work_through(next, count, work));
  }
  co_return co_await workers.join();
}

Task<Result<Reader>> Reader::open(Runtime& runtime, Device& device) {
  if (device.info().sectors == 0) {  // unreadable is not the same as blank
    co_return fail(
        Code::denied,
        "the array keeps this initiator out of the LUN; if another atsfs command ran "
        "under the same --initiator-name just now, try again after twice the volume's grace");
  }
  SectorBytes bytes;
  CO_TRY(co_await read_sectors(device, superblock_address, bytes));
  const auto original = decode_superblock(bytes, superblock_address);
  CO_TRY(co_await read_sectors(device, superblock_copy_address, bytes));
  // An upgrade that gave up may have left the copy with more features than the original.
  const auto copy =
      decode_superblock(bytes, superblock_copy_address,
                        original ? Features{UINT32_MAX} : Features::of_this_program());
  if (failed_with(original, Code::unsupported)) co_return fail(original.error());
  if (!original && failed_with(copy, Code::unsupported)) co_return fail(copy.error());
  if (!original && !copy) {
    if (original.error().code == Code::invalid && copy.error().code == Code::invalid) {
      co_return fail(Code::invalid, "{}. If it had one, restore sector 0: see docs/repair.md",
                     original.error().message);
    }
    co_return fail(Code::damaged,
                   "the superblock and its copy are both damaged; restore sector {} or {} from a "
                   "snapshot of the LUN",
                   superblock_address, superblock_copy_address);
  }

  Reader reader(runtime, device);
  reader.volume_ = original ? *original : *copy;
  reader.as_opened_ = {reader.superblock(), copy ? copy->superblock : reader.superblock()};
  if (!original) {
    reader.flaws_.push_back({superblock_address, "the superblock is damaged; its copy is intact"});
  } else if (!copy || !is_copy_of(*copy, *original)) {
    reader.flaws_.push_back({superblock_copy_address, "the copy of the superblock is damaged"});
  } else if (copy->superblock.under_repair && !original->superblock.under_repair) {
    reader.flaws_.push_back(
        {superblock_copy_address,
         "a repair was cut off after it had marked the copy of the superblock"});
  }
  if (reader.geometry().end().value > device.info().sectors) {
    CO_TRY(co_await device.refresh_info());
  }
  if (reader.geometry().end().value > device.info().sectors) {
    co_return fail(Code::damaged, "the volume needs {} but the LUN has only {}; enlarge the LUN",
                   format_size(reader.geometry().end().value * sector_bytes),
                   format_size(device.info().sectors * sector_bytes));
  }
  co_return reader;
}

Reader Reader::grown() const {
  const Geometry& old = geometry();
  const uint64_t blocks = device().info().sectors / block_sectors - old.first_data_block.value;
  const auto regions =
      uint32_t(std::clamp<uint64_t>(blocks / old.region_blocks, old.regions, old.max_regions));
  Reader reader = *this;
  reader.volume_.superblock.shape.regions = reader.volume_.geometry.regions = regions;
  reader.regained_regions_ = regions - old.regions;
  return reader;
}

Task<Result<Reader>> Reader::with_noted_settings() const {
  SectorBytes noted, first_sector;
  CO_TRY(co_await read_sectors(device(), geometry().settings_note(), noted));
  CO_TRY(co_await read_sectors(device(), superblock_address, first_sector));
  const SettingsNote note = judge_settings_note(noted, first_sector, geometry());
  Reader reader = *this;
  reader.noted_version_ = std::max(note.version, note.version_of_copy);
  if (!note.later) co_return reader;
  if (!decode<Superblock>(first_sector, geometry(), superblock_address)) {
    // Every change reaches the copy before the note, so only a copy that has gone back is behind.
    SectorBytes bytes;
    CO_TRY(co_await read_sectors(device(), superblock_copy_address, bytes));
    const auto copy = decode<Superblock>(bytes, geometry(), superblock_copy_address);
    if (!copy || copy->stamp.version >= note.version_of_copy) co_return reader;
  }
  Superblock& next = reader.volume_.superblock;
  reader.outdated_deadlines_ = next.deadlines();
  next.set_deadlines(note.later->deadlines());
  next.features = next.features | note.later->features;
  if (next.drains_on != note.later->drains_on) next.drains_on = 0;
  if (flaws_.empty() || flaws_[0].address != superblock_address) {
    reader.flaws_.push_back(
        {superblock_address, "the superblock is older than the volume's settings"});
  }
  co_return reader;
}

Reader Reader::with(Features features, uint64_t drains_on) const {
  Reader reader = *this;
  reader.volume_.superblock.drains_on = drains_on;
  reader.volume_.superblock.features = features;
  return reader;
}

Reader Reader::gathering() const {
  Reader reader = *this;
  reader.gathered_ = std::make_shared<GatheredReads>(runtime(), device(), parallel_reads);
  return reader;
}

Task<Status> Reader::read(Sector first, std::span<uint8_t> into) const {
  return gathered_ ? gathered_->read(first, into) : read_sectors(device(), first, into);
}

Task<Status> Reader::scan(Extent extent, SectorVisitor visit) const {
  IndexedWork work = [&](uint64_t piece) { return scan_piece(extent, piece, visit); };
  co_return co_await for_each_index(runtime(), divide_up(extent.sectors, piece_sectors), work);
}

Task<Status> Reader::scan_piece(Extent extent, uint64_t piece, const SectorVisitor& visit) const {
  const Sector first = extent.first + piece * piece_sectors;
  const uint64_t sectors = std::min(piece_sectors, extent.sectors - piece * piece_sectors);
  Bytes bytes(sectors * sector_bytes);
  CO_TRY(co_await read(first, bytes));
  for (uint64_t index = 0; index < sectors; ++index) {
    visit(first + index, std::span(bytes).subspan(index * sector_bytes, sector_bytes));
  }
  co_return ok();
}

std::string flaw_in(const Error& error) { return error.message.substr(0, error.message.find(';')); }

}  // namespace atsfs::check
