// Tells other hosts, by shared locks in the lock record, what no lease says of this host's guests.
// lease/lasting_holds.h has the bytes.
//
// Nothing is saved: the record keeps an earlier life's marks until this one has entered its own.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "base/files.h"
#include "base/result.h"
#include "base/task.h"
#include "layout/locks.h"

namespace atsfs {

class ByteLocks;
class FileLocks;
class Host;
class Volume;

class GuestMarks {
 public:
  using Mark = std::pair<FileId, ByteRange>;
  using Set = std::set<Mark>;

  explicit GuestMarks(Host& host) : host_(host) {}

  // Shows just these from now on. What fails is tried again by the next call. One at a time.
  Task<> tend(Set due);

 private:
  struct Entry {
    std::shared_ptr<ByteLocks> table;
    std::shared_ptr<Volume> volume;
    std::shared_ptr<FileLocks> locks;
  };

  Task<Status> enter(Mark mark);

  Host& host_;
  std::map<Mark, Entry> entries_;
};

}  // namespace atsfs
