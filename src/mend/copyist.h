// Writes this host's copies of inodes and leases to the LUN, so that they outlast it. See
// layout/file_notes.h. Only a handoff and the setting of a time wait for that.
#pragma once

#include <map>
#include <set>

#include "base/semaphore.h"
#include "layout/file_notes.h"
#include "mend/recollection.h"

namespace atsfs::mend {

// Whether that xattr record can hold the note, in the place of an older one.
bool can_take(XattrRecord record, const FileNote& note);

class Copyist {
 public:
  Copyist(HostSession& session, const Recollection& recollection)
      : session_(session), recollection_(recollection), one_at_a_time_(session.runtime()) {}

  // Which files may be copied. The others stay due.
  enum class Scope { nothing, all_but_the_root, all };
  Scope scope() const { return scope_; }
  void widen_to(Scope scope) { scope_ = std::max(scope_, scope); }

  // This host is about to change that sector, which may be any.
  void note_change(Sector address);
  // Those sectors have just been read. Their last writer may have left no copy.
  void review(Extent extent);
  // One try for each file that is due.
  Task<> catch_up();
  Task<> copy_now(FileIndex index);
  // In any scope. It does nothing if no record has room, which the mender can see.
  Task<Status> copy_lease_now(FileId file);
  Task<Status> read_and_copy_lease(FileId file);  // likewise, on a host that remembers nothing

 private:
  // What is worth a new copy, which the time of a write is not.
  struct Gist {
    std::string of_inode, of_lease;
    bool is_protected = false;

    bool operator==(const Gist&) const = default;
  };

  bool is_in_scope(FileIndex index) const;
  Gist gist_of(FileIndex index) const;
  Task<> try_to_copy(FileIndex index);
  Task<Status> copy(FileIndex index, Gist gist, Lane lane);
  Task<Status> date_protection(FileId file, Lane lane);
  Task<Status> keep(FileId file, FileNote note, Lane lane);

  HostSession& session_;
  const Recollection& recollection_;
  Semaphore one_at_a_time_;
  Scope scope_ = Scope::nothing;
  std::set<FileIndex> due_;
  std::map<FileIndex, Gist> copied_;
};

}  // namespace atsfs::mend
