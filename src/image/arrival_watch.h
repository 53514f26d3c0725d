// A guest with no locks says nothing as it arrives, and may not write a disk for days. Until it has
// a hold it has no ticket of its own, and so could not move on. This begins that hold for it:
// - when its source's hold has ended in order, and the lease names this host;
// - when it has taken the disk up, its ticket is good, and no source is left to go on;
// - when it has booted beside a silent host, and that has been taken over.
//
// After the takeover of its source it waits for a write, since the source may yet be resumed.
#pragma once

#include "image/users.h"
#include "lease/context.h"

namespace atsfs {

class Image;

class ArrivalWatch {
 public:
  ArrivalWatch(Image& image, Users& users) : image_(image), users_(users) {}

  void start_if_due();
  // Its ticket was entered by a release, and nobody has the file or is waiting to go on with it.
  static bool is_left_to(const User& user, Users& users, const LeaseRecord& lease,
                         const LeaseContext& context);
  // What keeps a guest that boots from its hold will end by itself, and is no running guest.
  static bool is_worth_waiting(const LeaseRecord& lease, const LeaseContext& context);
  // Before `next` is named in place of a host whose watch may be about to take the file.
  static Task<Status> outwait(LeaseContext& context, FileId file, LeaseRecord lease,
                              Incarnation next);

 private:
  Task<> run(std::shared_ptr<Image> owner);
  Task<Result<Duration>> look();  // returns the time until the next
  Task<> begin_hold_for(const User& user);

  Image& image_;
  Users& users_;
  bool is_running_ = false;
};

}  // namespace atsfs
