// The attribute user.atsfs.write_through of an image, which is set while its guest has the write
// cache switched off. A migration does not carry that switch from one export to the next.
#pragma once

#include "volume/volume.h"

namespace atsfs::vhost {

class WriteThroughNote {
 public:
  explicit WriteThroughNote(FileId file) : file_(file) {}

  Task<Status> read(Volume& volume);
  Task<Status> write(std::shared_ptr<Volume> volume, bool on);
  bool is_set() const { return is_set_; }  // as it was last read or written

 private:
  const FileId file_;
  bool is_set_ = false;
};

}  // namespace atsfs::vhost
