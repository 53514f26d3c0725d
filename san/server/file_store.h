// A Store in a directory of sparse files.
//
// Writers to one file take turns in the kernel, and ext4 ends a file at 16 TiB. So each band of
// 128 TiB is striped over 16 files, 16 MiB at a time. Each row of stripes is rotated by a hash of
// its number, so that no stride keeps to one file. A gap between the rows in a file keeps SEEK_HOLE
// from walking past the stripe that was asked about.
#pragma once

#include <filesystem>
#include <optional>

#include "base/file_descriptor.h"
#include "san/model/store.h"
#include "san/server/syncer.h"

namespace atsfs::san {

class FileStore final : public Store {
 public:
  // Without `durable`, nothing is ever synced.
  static Result<std::unique_ptr<FileStore>> open(const std::filesystem::path& directory,
                                                 bool durable);

  Status read(uint64_t first, std::span<uint8_t> into) override;
  Status write(uint64_t first, std::span<const uint8_t> from) override;
  Status erase(SectorRange range) override;
  std::vector<SectorRange> written_ranges(SectorRange within) override;

  bool needs_sync() const override { return syncer_.has_value(); }
  void sync(Syncer::Waiter done) override { syncer_->sync(std::move(done)); }
  Status save_reservations(const ReservationTable& table) override;
  ReservationState saved_reservations() override { return saved_; }

 private:
  template <typename Action>
  Status for_each_stripe(SectorRange range, Action action);
  void find_data(size_t file, SectorRange within, std::vector<SectorRange>& found) const;
  void mark_dirty(size_t file);
  bool sync_one(size_t file) const;

  std::filesystem::path directory_;
  std::vector<FileDescriptor> files_;
  ReservationState saved_;
  std::optional<Syncer> syncer_;
};

}  // namespace atsfs::san
