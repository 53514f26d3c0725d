// One 4 KiB of the tables of one-sector records, as one read found it.
#pragma once

#include <vector>

#include "claim/host_session.h"

namespace atsfs::mend {

// All records of one page are of one kind.
enum class Kind {
  none,
  superblock,
  copy,
  slots,
  events,
  regions,
  files,
  directories,
  names,
  xattrs
};

// `none` where no such record belongs.
Kind kind_at(const Geometry& geometry, Sector address);
std::string_view name_of(Kind kind);

inline Sector page_of(Sector address) { return {round_down(address.value, page_sectors)}; }
bool is_damaged(std::span<const uint8_t> bytes, const Geometry& geometry, Sector address);

class TablePage {
 public:
  static Task<Result<TablePage>> read(HostSession& session, Sector first,
                                      Lane lane = Lane::metadata);

  Sector first() const { return first_; }
  SectorBytes at(Sector address) const;
  // The unreadable records are among these.
  const std::vector<Sector>& damaged() const { return damaged_; }
  // Also where no record belongs.
  const std::vector<Extent>& unreadable() const { return unreadable_; }
  bool is_sound() const { return damaged_.empty(); }

 private:
  Sector first_;
  Bytes bytes_;
  std::vector<Sector> damaged_;
  std::vector<Extent> unreadable_;
};

}  // namespace atsfs::mend
