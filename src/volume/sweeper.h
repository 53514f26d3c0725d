// Reads the file table for work that an ended incarnation left behind: deleted files that still
// have blocks, discards that were never freed, and a rename that had not yet unlinked what it
// replaced. It only finds the work; the leases and name locks make it safe for two hosts to sweep.
#pragma once

#include "names/directories.h"

namespace atsfs {

class Sweeper {
 public:
  Sweeper(ImageContext& context, Images& images, Directories& directories);
  void start();
  // The last sweep missed something, and is to be repeated.
  bool is_unfinished() const { return unfinished_; }

 private:
  Task<> run(bool inherited);
  // False if some records could not be read, or names settled.
  Task<Result<bool>> sweep();
  Task<Result<bool>> find_work();
  Task<Status> drop_stray_mark(FileId file, const LeaseRecord& lease);
  Task<Status> clear_flag(Incarnation ended);

  ImageContext& context_;
  HostSession& session_;
  Images& images_;
  Directories& directories_;
  bool unfinished_ = false;
};

}  // namespace atsfs
