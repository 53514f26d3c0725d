// A step along a path costs one round trip, although the kernel makes two requests for it.
//
// Before each lookup or create the kernel asks for the directory's attributes, to judge the
// caller's rights: always, since we let it cache none, and in the same system call. So what is read
// for that thread's latest such request is current enough for its lookup. That round also reads the
// name that was last looked up there, and the next one in a listing. Likewise the round for a file
// serves its open.
//
// The reverse does not hold. A request for attributes may begin a new call, so it always reads.
#pragma once

#include "fuse/listings.h"
#include "names/directories.h"
#include "volume/volume.h"

namespace atsfs::fuse {

class Walks {
 public:
  struct Step {
    std::weak_ptr<Volume> volume;
    FileId directory;
    Instant sent;
    LookAhead ahead;
  };

  Walks(Runtime& runtime, const Listings& listings) : runtime_(runtime), listings_(listings) {}

  // At each request for a directory's attributes. Null if the thread has no id here.
  std::shared_ptr<const Step> enter(uint32_t thread, const std::shared_ptr<Volume>& volume,
                                    FileId directory);
  std::shared_ptr<const Step> step_of(uint32_t thread, const Volume& volume,
                                      FileId directory) const;

  void note_lookup(FileId directory, std::string name) { names_.put(directory, std::move(name)); }
  void note_listing(FileId directory, uint64_t handle) { handles_.put(directory, handle); }

 private:
  std::vector<std::string> likely_names(FileId directory) const;

  Runtime& runtime_;
  const Listings& listings_;
  Recent<uint32_t, std::shared_ptr<const Step>> steps_{32};  // by thread
  Recent<FileId, std::string> names_{256};
  Recent<FileId, uint64_t> handles_{32};
};

}  // namespace atsfs::fuse
