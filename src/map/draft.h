// New content for a file, which nobody sees until one write makes it both the image and a
// snapshot: that of the table, or that of the root if the size changes. See journal/receiving.md.
//
// A draft is an epoch that the table on the disk skips, as if it had been rolled back already. Only
// this Content's changes see it. So whoever dies, the next holder finds only garbage to collect.
//
// Invariants:
// - It has the table's turn from begin() on, and its caller has a Pass of a touched file.
// - While Epochs::has_a_draft(), no Handle changes the file, or reads it through this Content.
// - A draft may reach beyond the file's end. The size moves only in commit(), and that needs
//   Feature::dated_sizes.
#pragma once

#include "map/content.h"

namespace atsfs {

class Draft {
 public:
  // `row` needs only its name, size, time, identity and request.
  Draft(Content& file, SnapshotRow row) : file_(file), row_(std::move(row)) {
    epochs().expect_a_draft(true);
  }
  ~Draft() {
    close();
    epochs().expect_a_draft(false);
  }
  Draft(const Draft&) = delete;

  // `is_alone` is asked last, with no wait after it. It must show that no change is under way.
  Task<Status> begin(std::function<Status()> is_alone);
  // Writes may run side by side. A zero() must end before anything at a later offset begins.
  Task<Status> write(uint64_t offset, Bytes data);
  Task<Status> zero(uint64_t begin, uint64_t end);
  Task<Status> commit();

 private:
  Epochs& epochs() { return file_.map()->epochs(); }
  Task<Status> commit_by_the_root();
  Task<Status> commit_by_the_table();
  Task<Status> write_table();
  Task<Status> note_time_of_change();
  void close();

  Content& file_;
  SnapshotRow row_;
  std::optional<Semaphore::Permit> turn_;
};

}  // namespace atsfs
