// A file whose pages say which file and page they are, and which write left them. With what its
// host remembers, any read shows a write that was lost, came late, or was meant for another file.
#pragma once

#include "burn_in/logbook.h"
#include "image/handle.h"

namespace atsfs::burn_in {

inline constexpr uint64_t page_bytes = 4 * KiB;

// It rises with each write of a page. A page that was never written has 0.
using Generation = uint64_t;

struct PageState {
  Generation synced = 0;
  Generation sent = 0;  // if it is later, that write has failed, and may have left anything
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PageState, synced, sent)

struct Shape {
  uint64_t pages = 0, in_each_block = 1, first_in_its_block = 0;

  uint64_t offset_of(uint64_t page) const {
    return page / in_each_block * block_bytes +
           (first_in_its_block + page % in_each_block) * page_bytes;
  }
  uint64_t file_bytes() const { return divide_up(pages, in_each_block) * block_bytes; }
};

struct Sighting {
  enum class Kind { own, foreign, garbage } kind = Kind::own;
  Generation generation = 0;

  bool operator==(const Sighting&) const = default;
};

class StampedImage {
 public:
  static constexpr size_t lanes = 32;

  // `run` tells its pages from those that an earlier burn-in has left on the LUN.
  StampedImage(Runtime& runtime, Logbook& log, uint64_t run, FileId file, Shape shape);

  FileId file() const { return file_; }

  // An answered write counts as synced, as atsfs promises. An fsync could send a flush, which would
  // cover up for an array that ignores FUA.
  Task<Status> write(Handle& handle, uint64_t page, Generation generation);
  // Each page that is older. After a failure it goes on where it was.
  Task<Status> write_all(Generation generation, Handle& handle);
  void expect(Generation generation);  // of every page, as another host has written it

  // A page that is wrong is a violation of `check`, and halts the run.
  Task<Status> verify(Handle& handle, Check check, uint64_t page);
  Task<Status> verify_all(Check check, Handle& handle);
  Task<Status> sight_all(std::vector<Sighting>* into, Handle& handle);
  Status judge(Check check, uint64_t page, Sighting found);

  std::vector<PageState> pages;

 private:
  Task<Status> for_each_page(std::function<Task<Status>(uint64_t page)> work);
  Task<Status> sight(Handle& handle, Sighting* into, uint64_t page);
  Task<Status> catch_up(Handle* handle, Generation generation, uint64_t page);

  Runtime* runtime_;
  Logbook* log_;
  uint64_t run_;
  FileId file_;
  Shape shape_;
};

}  // namespace atsfs::burn_in
