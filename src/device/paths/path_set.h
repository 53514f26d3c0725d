// Every path of one incarnation, as one: a command sent here outlasts the failures of the paths.
// docs/storage.md has the argument. It is built of Links, which the LinkKeeper brings up and the
// StallWatch takes down, and of the Registration of this host's key on them.
//
// Invariant: a command that changes state is sent again only once its session is dead: its path has
// come up again, or another path has preempted that path's key, or has inherited it and reset the
// LUN.
#pragma once

#include "device/open_paths.h"
#include "device/paths/announcement.h"
#include "device/paths/key_budget.h"
#include "device/paths/link_keeper.h"
#include "device/paths/reset_board.h"
#include "device/paths/stall_watch.h"
#include "device/paths/trouble_log.h"
#include "device/paths/worker_channel.h"
#include "device/scsi/scsi.h"

namespace atsfs {

class PathSet {
 public:
  // `came_up` is as for Links.
  PathSet(Runtime& runtime, Sessions sessions, KnownLun& lun, const DeviceOptions& options,
          std::function<void()> came_up);

  Task<Status> open();
  void end(Error reason) { links_.end(std::move(reason)); }
  void end(std::string reason) { links_.end(std::move(reason)); }
  Status check_not_ended() const { return links_.check_not_ended(); }
  Task<> join();

  Status add(std::unique_ptr<Path> path, Link::Trial trial = Link::Trial::none);
  void take_no_more_paths();
  Task<Status> check_commands() { return shared_keys_.check_commands(commands_paths_); }

  std::vector<PathState> states() const { return links_.states(); }
  Links& links() { return links_; }
  size_t settled_sessions() const;  // which have logged in, and have lost no change since
  Registration& registration() { return registration_; }
  Announcement& announcement() { return announcement_; }
  KeyBudget& key_budget() { return key_budget_; }
  Resetter& resetter() { return resetter_; }
  ResetBoard& reset_board() { return reset_board_; }

  // The reply is the command's result: all that can be waited out or retried has been.
  Task<Result<Reply>> send(Command command, Route route = Lane::control);
  void recall(Duration age);
  uint64_t recalls() const { return recalls_; }
  bool is_recalled(Lane lane, uint64_t recalls_before) const;
  void set_grace(Duration grace);
  void hold_changes_after(Instant time);
  // Also notices if one of ours is missing.
  Task<Result<std::vector<uint64_t>>> read_keys();
  const std::vector<uint64_t>& last_keys() const { return last_keys_; }  // that it returned
  size_t share_keys(KeyCensus census);

  size_t workers() const { return workers_.size(); }
  WorkerChannel* visitors_channel();  // none, unless a worker is visiting the core
  Channel& channel(ThreadId worker) { return channels_.at(worker.value - 1); }
  bool has_session(ThreadId worker) { return link_of(worker) != nullptr; }
  // Lends the workers their sessions, if those may carry changes.
  void lend(uint64_t max_bytes, bool has_fua, bool has_a_cache);
  Signal& changed() { return links_.changed(); }

 private:
  Task<> follow_source();
  bool has_lost_changes(const Link& link) const { return !link.is_dead(burying_[link.index()]); }
  void keep_a_place_free();
  void part_with(Link& gone);
  Task<> remove_idle_key(Link& gone, uint64_t key);
  void offer_to_workers(Link& link);
  Link* link_of(ThreadId worker);
  bool may_carry_changes(const Link& link) const;
  Task<> settle(Link& link, const Command& command, Reply reply, LoginNumber session);
  Standing needed_for(const Command& command, Lane lane) const;
  Link* choose_beside(PathBits ports, const Command& command, Lane lane);
  void avoid_ports(PathBits ports, const Link& sound);
  bool must_hold(const Command& command, Lane lane) const;
  Duration head_start_of_login(const Link& link, LoginNumber lost, uint64_t attempts_before) const;
  bool may_preempt(const Link& link) const;
  Task<> wait_until_dead(Link& link, LoginNumber session);
  void start_burying(Link& link, LoginNumber session);
  Link* choose_helper(const Link& link);
  Task<> bury(Link& link, LoginNumber session);
  Task<bool> preempt_own_path(Link& link, LoginNumber session, Link& helper);

  Runtime& runtime_;
  KnownLun& lun_;
  TroubleLog trouble_log_{runtime_};
  const std::vector<Runtime*> workers_;
  const std::vector<std::unique_ptr<Path>> commands_paths_;
  const std::unique_ptr<PathSource> source_;
  const bool workers_share_all_paths_;
  std::deque<WorkerChannel> channels_;
  const size_t extra_on_demand_;
  Links links_;
  TaskGroup tasks_;
  SharedKeys shared_keys_;
  Registration registration_;
  Announcement announcement_{links_};
  Resetter resetter_;
  ResetBoard reset_board_{runtime_, links_, announcement_, resetter_};
  LinkKeeper keeper_;
  StallWatch watch_;
  KeyBudget key_budget_;
  const bool borrows_key_;
  std::vector<uint64_t> last_keys_;
  // By link: the last session that bury() was started for.
  std::vector<LoginNumber> burying_ = std::vector<LoginNumber>(max_paths);
  std::optional<Instant> changes_held_after_;
  uint64_t recalls_ = 0;
  uint16_t room_for_keys_ = scsi::first_room_for_keys;
  bool is_leaving_ = false;
};

}  // namespace atsfs
