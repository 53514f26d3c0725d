#include "san/server/file_store.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include <algorithm>

#include "san/server/state_files.h"
#include "san/server/system_failure.h"

namespace atsfs::san {
namespace {

constexpr uint64_t files_per_band = 16;
constexpr uint64_t stripe_sectors = 16 * MiB / sector_bytes;
constexpr uint64_t row_pitch_bytes = 20 * MiB;
constexpr uint64_t row_sectors = files_per_band * stripe_sectors;
constexpr uint64_t band_sectors = 128 * TiB / sector_bytes;
constexpr uint64_t rows_per_band = band_sectors / row_sectors;
constexpr size_t file_count = max_lun_bytes / sector_bytes / band_sectors * files_per_band;
constexpr size_t state_files = file_count;  // the Syncer's name for all that is not data
static_assert(rows_per_band * row_pitch_bytes < 16 * TiB);

uint64_t rotation_of(uint64_t row) { return row * 0x9E37'79B9'7F4A'7C15 >> 60; }

size_t file_of(uint64_t sector) {
  uint64_t column = sector / stripe_sectors + rotation_of(sector / row_sectors);
  return sector / band_sectors * files_per_band + column % files_per_band;
}

off_t offset_of(uint64_t sector) {
  return off_t(sector / row_sectors % rows_per_band * row_pitch_bytes +
               sector % stripe_sectors * sector_bytes);
}

SectorRange stripe_of(size_t file, uint64_t row) {
  uint64_t column = (file - rotation_of(row)) % files_per_band;
  return {row * row_sectors + column * stripe_sectors, stripe_sectors};
}

bool is_in_memory(int file) {
  struct statfs filesystem{};
  return fstatfs(file, &filesystem) == 0 && filesystem.f_type == TMPFS_MAGIC;
}

}  // namespace

Result<std::unique_ptr<FileStore>> FileStore::open(const std::filesystem::path& directory,
                                                   bool durable) {
  auto store = std::make_unique<FileStore>();
  store->directory_ = directory;
  ASSIGN(store->saved_, load_state<ReservationState>(directory / reservations_file));
  std::error_code ignored;  // opening the first file will say what is wrong
  std::filesystem::create_directories(directory / "lun", ignored);
  for (size_t i = 0; i < file_count; ++i) {
    std::filesystem::path path = directory / "lun" / fmt::format("{:03}", i);
    FileDescriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
    if (!file) return system_failure(path.string());
    posix_fadvise(file.number(), 0, 0, POSIX_FADV_RANDOM);
    store->files_.push_back(std::move(file));
  }
  if (durable && !is_in_memory(store->files_[0].number())) {
    store->syncer_.emplace(file_count + 1, files_per_band,
                           [self = store.get()](size_t file) { return self->sync_one(file); });
    // A process that was killed may have left writes in the page cache, for our flush to cover.
    for (size_t i = 0; i < file_count; ++i) {
      if (lseek(store->files_[i].number(), 0, SEEK_END) > 0) store->mark_dirty(i);
    }
    store->mark_dirty(state_files);
  }
  return store;
}

template <typename Action>
Status FileStore::for_each_stripe(SectorRange range, Action action) {
  for (uint64_t at = round_down(range.first, stripe_sectors); at < range.end();
       at += stripe_sectors) {
    SectorRange part = range.clipped_to({at, stripe_sectors});
    TRY(action(part, file_of(at), offset_of(part.first)));
  }
  return ok();
}

Status FileStore::read(uint64_t first, std::span<uint8_t> into) {
  SectorRange range{first, into.size() / sector_bytes};
  return for_each_stripe(range, [&](SectorRange part, size_t file, off_t offset) -> Status {
    for (std::span rest = range.bytes_of(part, into); !rest.empty();) {
      ssize_t count = pread(files_[file].number(), rest.data(), rest.size(), offset);
      if (count < 0) return system_failure("read");
      if (count == 0) {  // past the end of the file
        std::memset(rest.data(), 0, rest.size());
        break;
      }
      rest = rest.subspan(count);
      offset += count;
    }
    return ok();
  });
}

Status FileStore::write(uint64_t first, std::span<const uint8_t> from) {
  SectorRange range{first, from.size() / sector_bytes};
  return for_each_stripe(range, [&](SectorRange part, size_t file, off_t offset) -> Status {
    for (std::span rest = range.bytes_of(part, from); !rest.empty();) {
      ssize_t count = pwrite(files_[file].number(), rest.data(), rest.size(), offset);
      if (count < 0) return system_failure("write");
      mark_dirty(file);
      rest = rest.subspan(count);
      offset += count;
    }
    return ok();
  });
}

Status FileStore::erase(SectorRange range) {
  return for_each_stripe(range, [&](SectorRange part, size_t file, off_t offset) -> Status {
    if (fallocate(files_[file].number(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset,
                  off_t(part.count * sector_bytes)) != 0) {
      return system_failure("punch a hole");
    }
    mark_dirty(file);
    return ok();
  });
}

// `within` lies in the file's band.
void FileStore::find_data(size_t file, SectorRange within, std::vector<SectorRange>& found) const {
  uint64_t band_row = round_down(within.first / row_sectors, rows_per_band);
  for (uint64_t row = within.first / row_sectors; row * row_sectors < within.end();) {
    SectorRange part = within.clipped_to(stripe_of(file, row++));
    const off_t start = offset_of(part.first), end = start + off_t(part.count * sector_bytes);
    for (off_t at = start; at < end;) {
      off_t data = lseek(files_[file].number(), at, SEEK_DATA);
      if (data < 0) return;
      if (data >= end) {
        row = std::max(row, band_row + data / row_pitch_bytes);
        break;
      }
      at = std::clamp(lseek(files_[file].number(), data, SEEK_HOLE), data, end);
      uint64_t first = (data - start) / sector_bytes;
      found.push_back({part.first + first, divide_up(at - start, sector_bytes) - first});
    }
  }
}

std::vector<SectorRange> FileStore::written_ranges(SectorRange within) {
  std::vector<SectorRange> found, joined;
  within = within.clipped_to({0, max_lun_bytes / sector_bytes});
  for (uint64_t band = within.first / band_sectors; band * band_sectors < within.end(); ++band) {
    SectorRange in_band = within.clipped_to({band * band_sectors, band_sectors});
    for (size_t i = 0; i < files_per_band; ++i)
      find_data(band * files_per_band + i, in_band, found);
  }
  std::ranges::sort(found, {}, &SectorRange::first);
  for (SectorRange range : found) append_joined(joined, range);
  return joined;
}

Status FileStore::save_reservations(const ReservationTable& table) {
  ReservationState state = table.state();
  if (!state.persistent && !saved_.persistent) return ok();
  if (!state.persistent) state = {};
  if (nlohmann::json(state) == nlohmann::json(saved_)) return ok();
  TRY(save_json(directory_ / reservations_file, state));
  saved_ = std::move(state);
  mark_dirty(state_files);
  return ok();
}

void FileStore::mark_dirty(size_t file) {
  if (syncer_) syncer_->mark_dirty(file);
}

bool FileStore::sync_one(size_t file) const {
  if (file != state_files) return fdatasync(files_[file].number()) == 0;
  return sync_path(directory_ / reservations_file) && sync_path(directory_ / identity_file) &&
         sync_path(directory_ / "lun") && sync_path(directory_);
}

}  // namespace atsfs::san
