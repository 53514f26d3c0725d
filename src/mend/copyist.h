// Writes this host's copies of inodes and leases to the LUN, so that they outlast it. See
// layout/file_notes.h. No request waits for that.
#pragma once

#include <map>
#include <set>

#include "base/semaphore.h"
#include "layout/file_notes.h"
#include "mend/recollection.h"

namespace atsfs::mend {

class Copyist {
 public:
  Copyist(HostSession& session, const Recollection& recollection)
      : session_(session), recollection_(recollection), one_at_a_time_(session.runtime()) {}

  // This host is about to change that sector, which may be any.
  void note_change(Sector address);
  // Those sectors have just been read. Their last writer may have left no copy.
  void review(Extent extent);
  // One try for each file that is due.
  Task<> catch_up();

 private:
  // What is worth a new copy, which times are not.
  struct Gist {
    std::string of_inode, of_lease;
    bool is_protected = false;

    bool operator==(const Gist&) const = default;
  };

  Gist gist_of(FileIndex index) const;
  Task<> try_to_copy(FileIndex index);
  Task<Status> copy(FileIndex index, Gist gist);
  Task<Status> keep(FileId file, FileNote note);

  HostSession& session_;
  const Recollection& recollection_;
  Semaphore one_at_a_time_;
  std::set<FileIndex> due_;
  std::map<FileIndex, Gist> copied_;
};

}  // namespace atsfs::mend
