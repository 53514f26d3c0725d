// An export's handle on its image, with the lease against other hosts and QEMU's lock bytes against
// other guests of this host, whichever way they reach the image.
#pragma once

#include "guest/host.h"

namespace atsfs::vhost {

class ImageHold {
 public:
  static Task<Result<std::unique_ptr<ImageHold>>> open(Host& host, FileId file,
                                                       std::string exported_as);
  ImageHold(Host& host, std::shared_ptr<Volume> volume, std::unique_ptr<Handle> handle);
  ~ImageHold() { unlock(); }

  Volume& volume() const { return *volume_; }
  Handle& handle() const { return *handle_; }

  // Code::busy if a guest here or on another host stands in the way.
  Task<Status> take(Access access, pid_t guest);
  Status lock(Access access, pid_t guest);  // only the part of that which keeps this host's out
  Task<Status> release();
  // By itself, only after a fence, which has ended the lease.
  void unlock();
  // One of these must come before destruction. The second is for one that a resume replaces.
  Task<> close();
  static Task<> abandon(std::unique_ptr<ImageHold> hold, TaskGroup& its_users);

 private:
  ByteLock lock_on(ByteRange range, bool exclusive, pid_t guest) const;

  LinkWatch& link_watch_;
  std::shared_ptr<Volume> volume_;
  std::unique_ptr<Handle> handle_;
  std::shared_ptr<ByteLocks> locks_;
};

}  // namespace atsfs::vhost
