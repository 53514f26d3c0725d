// One image, and what it must contain.
//
// Reads and overwrites go to a small working set of pages, written beforehand. No two requests use
// a page at once, so a read has exactly one right answer. First writes go to blocks that nothing
// has touched, and verify() reads them back.
#pragma once

#include <vector>

#include "base/signal.h"
#include "bench/load/disk.h"
#include "bench/load/pages.h"

namespace atsfs::bench {

struct ImagePlan {
  std::string address;
  uint64_t start = 0;           // of the image on its disk, in bytes
  uint64_t id = 0;              // makes its data differ from every other image's
  uint32_t working_blocks = 0;  // the image's first
  uint32_t pages_per_working_block = 0;
  uint64_t working_page_bytes = page_bytes;  // the size of its reads and overwrites
  uint32_t fresh_blocks = 0;                 // for first writes: the ones that follow, or else
  std::string holes_of;                      // the first holes of this file, which is the image,
  std::vector<uint32_t> fresh_at;            // or else these
  bool sequential = false;                   // the order in which they are taken
  bool is_prepared = false;  // it is a clone of one that had this plan, and has had no traffic
};

// Every call returns Code::damaged for a wrong answer.
class CheckedImage {
 public:
  CheckedImage(Runtime& runtime, std::unique_ptr<Disk> disk, ImagePlan plan);

  // Writes the working set, and finds the fresh blocks.
  Task<Status> prepare();
  // `position`, from 0 up to 1, picks the page.
  Task<Status> read(double position);
  Task<Status> overwrite(double position);
  Task<Status> first_write(uint64_t bytes);
  // Like a Linux guest, it sends none to a disk that reports no write cache.
  Task<Status> flush();
  bool has_write_cache() const { return disk_->has_write_cache(); }

  // For a bad neighbour, which makes no first writes. Only the status of these is checked.
  Task<Status> read_blindly(uint64_t offset, uint64_t bytes);
  Task<Status> write_and_discard();

  // Reads back whatever was written since the last call, and for each small first write a page
  // beside it, which must be zeros.
  Task<Status> verify();

 private:
  struct Page {
    uint64_t offset = 0;
    uint32_t oldest = 0, newest = 0;  // they differ only after a write has failed
    bool busy = false, unverified = false;
  };
  struct Written {
    uint64_t offset, bytes;
  };

  Status find_fresh_blocks();
  Task<Page*> take_page(double position);
  Task<Status> read_page(Page& page);
  Task<Status> write_page(Page& page);
  void give_back(Page& page);
  Task<Status> expect(Written range, uint32_t oldest, uint32_t newest);

  std::unique_ptr<Disk> disk_;
  ImagePlan plan_;
  std::vector<Page> pages_;
  Signal page_freed_;
  std::vector<uint32_t> fresh_blocks_;
  uint64_t fresh_taken_ = 0;
  std::vector<Written> unverified_;
  Runtime& runtime_;
};

}  // namespace atsfs::bench
