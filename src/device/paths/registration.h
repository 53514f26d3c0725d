// This host's key, as it is registered on each path. Finding that a peer has removed it, or that
// the reservation has gone, ends the links for good. docs/storage.md has the argument.
//
// Invariant: after the first registration, a path becomes established only if READ KEYS, sent after
// it registered, shows the key of an established path. A recoverer reads keys until it sees none of
// ours, so it cannot miss a path that we go on to use. For a host that may have been
// suspended, a read that finds its slot still live does as well: the recoverer has yet to begin.
#pragma once

#include <set>

#include "base/semaphore.h"
#include "device/paths/shared_keys.h"

namespace atsfs {

class Registration {
 public:
  Registration(Runtime& runtime, Links& links, SharedKeys& shared)
      : runtime_(runtime), links_(links), shared_(shared) {}

  const std::optional<Key>& key() const { return key_; }
  uint64_t key_of(const Link& link) const;  // 0 if there is no key
  bool is_complete() const { return registered_; }
  // Earlier keys that our paths carried, and whose commands are dead.
  const std::set<uint64_t>& replaced_keys() const { return replaced_keys_; }

  // Takes every path out of use, and returns once the LinkKeeper has established one. If the LUN
  // has no room for a key, it waits so long for hosts to give some back or to be taken over.
  Task<Status> register_key(Key key, Duration wait_for_room);
  // It waits a moment for those that are wanted: they may carry a predecessor's keys, and to
  // replace one is gentler than to preempt it.
  Task<> open_extra_sessions();
  Task<Status> unregister_key();
  void note_left() { has_left_ = true; }  // its one path now has the leaver's key
  // The path has just logged in, or its session has no command, so nothing old can pass the
  // reservation under the new key. A session that `was_in_use` has shown that it can use its key.
  Task<Status> establish(Link& link, bool was_in_use);
  void note_old_sessions_dead(Link& link);
  void note_key_missing(Link& link);
  // The array has just confirmed the key, and yet refuses the path. Always an error.
  Task<Status> note_key_useless(Link& link);

  bool outlive_the_keys(std::vector<Witness> witnesses);     // as in device/device.h
  bool has_returned() const { return has_returned_; }        // by those
  size_t refused_beside() const { return refused_beside_; }  // so many keys at most, or 0

  bool has_seen_reservation() const { return reservation_seen_; }
  Status note_reservation(bool reserved);
  void forget_reservation() { reservation_seen_ = false; }

 private:
  bool is_any_established() const;
  bool may_return(const Link& link) const;
  Task<Status> hear_witnesses(Link& link);
  bool is_lapse(bool reserved) const;
  Task<Result<bool>> confirm_key(Link& link, bool has_used_one);
  Task<Status> register_until_confirmed(Link& link);
  Task<Status> give_key(Link& link);
  Task<Status> register_path(Link& link, const std::vector<uint64_t>& present);
  Task<Status> note_lun_full(Link& link, size_t listed_before);
  Task<Result<std::vector<uint64_t>>> read_keys_with_witness(Link& link, bool needs_witness,
                                                             bool has_registered = false);

  Runtime& runtime_;
  Links& links_;
  SharedKeys& shared_;
  Semaphore turn_{runtime_};  // of a path that may share its registration
  std::optional<Key> key_;
  bool registered_ = false;  // register_key() has returned
  bool has_left_ = false;
  bool reservation_seen_ = false;
  std::vector<Witness> witnesses_;
  bool has_returned_ = false;
  size_t refused_beside_ = 0;
  std::set<uint64_t> replaced_keys_;
  std::vector<uint64_t> hosts_keys_;  // as last listed, and sorted
  Instant key_went_at_;               // when one of those last did
};

}  // namespace atsfs
