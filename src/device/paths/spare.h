// An identity that only ever occupies a place in the array: one session and one key. No command
// reports how many of those an array has left, so the way to know of one is to have it and let go.
//
// Invariant: it sends nothing that touches the medium. So no slot names it, it needs no witness,
// and a key of its that is left behind does no harm beyond taking up the place.
#pragma once

#include "device/paths/path_set.h"

namespace atsfs {

class Spare {
 public:
  // One path for each of the core's, through the same port of the array.
  Spare(Runtime& runtime, PathSet& paths, KnownLun& lun, std::vector<std::unique_ptr<Path>> ports)
      : runtime_(runtime), paths_(paths), lun_(lun), ports_(std::move(ports)) {}

  // Gives up within seconds. Whatever the outcome, let_go() must follow.
  Task<Status> occupy();
  Task<> let_go();
  bool is_its_key(uint64_t key) const;

 private:
  Task<> attempt(Path& path, std::optional<Status>& outcome);
  Task<Status> log_in_and_register(Path& path);

  Runtime& runtime_;
  PathSet& paths_;
  KnownLun& lun_;
  const std::vector<std::unique_ptr<Path>> ports_;
  size_t port_ = 0;
  bool may_have_key_ = false;
};

}  // namespace atsfs
