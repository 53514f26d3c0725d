// Reading and writing map pages in their two copies.
#pragma once

#include <vector>

#include "claim/host_session.h"
#include "layout/pages.h"

namespace atsfs {

// Both copies of `count` adjacent pages.
class PageCopies {
 public:
  static Task<Result<PageCopies>> read(HostSession& session, PageAddress first, uint32_t count,
                                       Lane lane);

  bool are_equal(uint32_t index) const;
  template <typename Page>
  Result<ChosenPage<Page>> choose(uint32_t index, const Geometry& geometry, FileId file) const {
    PageAddress address{{first_.copies[0] + index * page_sectors}};
    return choose_copy<Page>({copy(0, index), copy(1, index)}, geometry, address, file);
  }
  std::span<const uint8_t> copy(int which, uint32_t index) const;

 private:
  PageAddress first_;
  std::array<Bytes, 2> bytes_;
};

// `must_exist` is the lease's `has_root`, as read beforehand.
Task<Result<ChosenPage<RootPage>>> read_root(HostSession& session, FileId file, bool must_exist,
                                             Lane lane = Lane::metadata);

struct PageWrite {
  PageAddress address;
  uint8_t spare_copy = 0;
  Bytes bytes;
};

template <typename Page>
PageWrite page_write(const HostSession& session, const Page& page, PageAddress address,
                     uint64_t version, uint8_t spare_copy = 0) {
  PageWrite write{address, spare_copy, Bytes(page_bytes)};
  encode(page, session.geometry(), address.copies[0], {version, session.self()}, write.bytes);
  return write;
}

enum class PagesWritten { neither_copy, spare_copy, both_copies };

// Which version of a page is on the disk, and which copy its next write must begin with.
struct StoredAs {
  uint64_t version = 0;
  uint8_t spare_copy = 0;

  template <typename Page>
  PageWrite next_write(const HostSession& session, const Page& page, PageAddress address) {
    return page_write(session, page, address, ++version, spare_copy);
  }
  void note_write(PagesWritten progress) {
    if (progress == PagesWritten::spare_copy) spare_copy ^= 1;
    if (progress == PagesWritten::both_copies) spare_copy = 0;
  }
};

// The spare copies, a flush, the other copies, a flush. `progress` says how far it surely got.
Task<Status> write_pages(HostSession& session, std::span<const PageWrite> pages, Lane lane,
                         PagesWritten& progress);

}  // namespace atsfs
