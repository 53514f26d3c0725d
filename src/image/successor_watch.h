// The source's side of a migration whose QEMU takes no locks, so that nothing announces its
// switchover. A handoff names the successor, and that host's first change asks for the file in its
// lease record. The source then lets go. See journal/migration-without-locks.md.
//
// Invariants:
// - A record is read often only while it names a successor.
// - A file that a user has locked is never let go.
// - The users' tokens say that they have let go before the release begins.
#pragma once

#include "image/custody.h"

namespace atsfs {

class SuccessorWatch {
 public:
  SuccessorWatch(ImageContext& context, FileId file, Custody& custody, Users& users)
      : context_(context), file_(file), custody_(custody), users_(users) {}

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
  Custody& custody_;
  Users& users_;
  bool is_running_ = false;
};

}  // namespace atsfs
