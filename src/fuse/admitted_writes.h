// The writes that have been admitted (changes.h), are not under way, and may be made again: after a
// restart, or a resume if they are held.
//
// Such a write is not judged twice, since it may have moved the end itself. But a place at the end
// is kept only for a write that is under way, and another append may be given it meanwhile.
//
// Invariant: before any change to a file, each of these that does not begin inside it has lost its
// admission, for every later daemon too. Nothing of it shows, so it is judged as if it were new.
#pragma once

#include <set>
#include <tuple>

#include "fuse/kept_requests.h"
#include "fuse/nodes.h"

namespace atsfs::fuse {

class AdmittedWrites {
 public:
  explicit AdmittedWrites(const Nodes& nodes) : nodes_(nodes) {}

  // These two pass over any other request. What was added must be removed before its answer.
  void add(KeptRequests::Buffer& request);
  void remove(KeptRequests::Buffer& request);
  // Under the lease.
  void note_size(FileId file, uint64_t size);

 private:
  using Entry = std::tuple<FileId, uint64_t, RequestNote*>;  // with its offset
  Entry entry_of(KeptRequests::Buffer& write) const;

  const Nodes& nodes_;
  std::set<Entry> entries_;
};

}  // namespace atsfs::fuse
