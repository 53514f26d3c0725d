// Every path of one incarnation: it spreads commands over them, and outlasts their failures.
// docs/storage.md has the argument.
//
// Invariants:
// - A command that changes state is sent again only once its session is dead: its path has logged
//   in again, or another path has preempted that path's key.
// - Once there is a key, a path is usable only while it is established.
// - After the first registration, a path becomes established only if READ KEYS, sent after it
//   registered, shows the key of an established path. A recoverer reads keys until it sees none
//   of ours, so it cannot miss a path that we go on to use.
#pragma once

#include <functional>
#include <set>
#include <vector>

#include "base/semaphore.h"
#include "base/task_group.h"
#include "device/open_paths.h"
#include "device/paths/link.h"
#include "device/paths/power_news.h"
#include "device/scsi/lun_traits.h"

namespace atsfs {

class PathSet {
 public:
  // `disturbed` is called, before any later command is sent, at each event in which the array may
  // have lost its cache.
  PathSet(Runtime& runtime, std::vector<std::unique_ptr<Path>> paths, Duration failover_after,
          std::function<void()> disturbed, PowerNews power_news);

  Task<Status> open();
  void end(std::string reason);  // for good: every call then fails with Code::fenced
  Status check_not_ended() const;
  Task<> join();

  const DeviceInfo& info() const { return info_; }
  const LunTraits& traits() const { return traits_; }
  void set_size(uint64_t sectors) { info_.sectors = sectors; }
  void suspect_power_on();  // a disturbance too
  PowerNews& power_news() { return power_news_; }
  void note_write_same_rejected() { traits_.write_same = false; }
  std::vector<PathState> states() const;

  // The reply is the command's result: all that can be waited out or retried has been.
  Task<Result<Reply>> send(const Command& command, Lane lane = Lane::control);
  void hold_changes_after(Instant time);
  Task<Status> reset();

  // path_set_keys.cc
  Task<Status> register_key(Key key);
  Task<Status> unregister_key();
  Task<Result<std::vector<uint64_t>>> read_keys();
  Task<Result<bool>> is_reserved();
  Task<Status> reserve();
  Task<Status> release();
  Task<Result<Preemption>> preempt(Key victim);

 private:
  bool must_hold(const Command& command, Lane lane) const;
  Link* choose();
  Task<Result<Link*>> wait_for_usable_link();
  Task<Reply> execute(Link& link, const Command& command);
  Task<Status> send_reset();
  Task<> let_commands_end(Link& link);
  void drop(Link& link, Session session, std::string_view why);
  Task<> wait_for_stragglers(std::vector<uint64_t> attempts_before);

  // path_set_recovery.cc
  Task<> keep_usable(Link& link);
  Task<Status> bring_up(Link& link);
  Task<Status> log_in(Link& link);
  Task<Reply> hear_notices(Link& link);
  void adopt(LunTraits traits);
  Task<> watch();
  void inspect(Link& link);
  Task<> probe(Link& link);
  Task<> probe_new_session(Link& link);
  Task<> wait_until_dead(Link& link, Session session);
  Task<> bury(Link& link, Session session);
  Task<bool> preempt_own_path(Link& link, Session session, Link& helper);

  // path_set_keys.cc
  uint64_t key_of(const Link& link) const;
  Task<Status> establish(Link& link);
  Task<Status> register_path(Link& link, const std::vector<uint64_t>& present);
  Task<Result<std::vector<uint64_t>>> read_keys_on(Link& link);
  Status check_witness(const std::vector<uint64_t>& present);
  Status note_reservation(bool reserved);
  void note_key_missing(Link& link);
  Task<Status> finish_preemption();
  Task<Status> preempt_path(uint64_t key, std::set<uint64_t>& drained);

  Runtime& runtime_;
  std::vector<Link> links_;  // never resized
  size_t next_link_ = 0;
  const uint32_t failover_ticks_;
  const std::function<void()> disturbed_;
  PowerNews power_news_;

  std::optional<LunIdentity> identity_;
  LunTraits traits_;
  DeviceInfo info_;
  bool opened_ = false;

  std::optional<Key> key_;
  bool registered_ = false;  // register_key() has returned
  bool reservation_seen_ = false;
  std::set<uint64_t> replaced_keys_;

  uint64_t resets_begun_ = 0, last_good_reset_ = 0;
  Semaphore resetting_{runtime_};

  uint64_t tick_ = 1;
  uint64_t patience_ticks_ = 120;
  std::optional<Instant> changes_held_after_;
  std::optional<Error> ended_;
  Signal changed_, ending_;
  TaskGroup tasks_;
};

}  // namespace atsfs
