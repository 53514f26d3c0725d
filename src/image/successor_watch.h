// The source's side of a migration whose QEMU takes no locks, so that nothing announces its
// switchover. A handoff names the successor, and the first change of a guest there that shows the
// holder's ticket asks for the file in its lease record. The source then lets go. See
// journal/migration-without-locks.md.
//
// Invariants:
// - A record is read often only while it names a successor.
// - A file that a user has locked is never let go.
// - The users' tokens say that they have let go before the release begins.
#pragma once

#include "image/lease_holder.h"

namespace atsfs {

class SuccessorWatch {
 public:
  SuccessorWatch(ImageContext& context, FileId file, LeaseHolder& lease_holder, Users& users)
      : context_(context), file_(file), lease_holder_(lease_holder), users_(users) {}

  // `owner` keeps this alive.
  void start_if_due(std::shared_ptr<void> owner);
  // After this host has given a name. Returns once another host that writes the file has heard, or
  // has missed a heartbeat.
  Task<Status> tell_the_writer();

 private:
  bool may_be_asked() const;
  bool is_named() const;
  Task<> run(std::shared_ptr<void> owner);

  ImageContext& context_;
  const FileId file_;
  LeaseHolder& lease_holder_;
  Users& users_;
  bool is_running_ = false;
};

}  // namespace atsfs
