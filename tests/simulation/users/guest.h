// A process whose handles outlive the lives of its host, and the checker of each waking:
// - Nobody else has written to a disk that wakes (P4).
// - After a resume, no other host has held one either, not even as a reader if the guest writes it.
// - Every write that the guest was told of is owed to it from then on, flushed or not (P1).
// - A refusal needs a cause.
#pragma once

#include <list>

#include "tests/simulation/users/client.h"

namespace atsfs::sim {

class Guest {
 public:
  Guest(Referee& referee, Life& life)
      : referee_(referee), lives_{&life}, machine_id_(life.machine().mount.machine_id) {}

  Life& life() { return *lives_.back(); }
  size_t disks() const { return disks_.size(); }
  CheckedFile& disk(size_t index) { return *std::next(disks_.begin(), ptrdiff_t(index))->file; }

  // With Access::none it holds the image only by having written to it.
  Task<Status> attach(Client& client, Place place, Access access);
  // As the daemon and then the operator would, in a later life. No request may be running.
  Task<std::optional<Refusal>> wake(Life& next);
  Task<> end();

 private:
  struct Disk {
    FileId id;
    Access access;
    Moment since;  // it has had its lease
    SharedFile file;
    std::unique_ptr<Handle> suspended;  // in place of `file`
    SavedToken kept{};
    Releases releases;

    // While it is suspended. A handoff may have ended the hold that a mere change gave it.
    bool is_written() const {
      return access == Access::exclusive || suspended->token().has_changed;
    }
  };

  Moment leased_by();
  std::function<void(const Token&)> keeper_of(Disk& disk);
  void suspend(Disk& disk, Life& next, bool has_died);
  Task<> require_errors(Disk& disk);
  void note_woken(Disk& disk, Moment began, bool by_resume);
  bool is_ours(const Fate* life) const;
  bool is_farewell_overwritten();
  void require_cause(const Refusal& refusal);

  Referee& referee_;
  std::vector<Life*> lives_;
  const uint64_t machine_id_;
  std::list<Disk> disks_;
};

}  // namespace atsfs::sim
