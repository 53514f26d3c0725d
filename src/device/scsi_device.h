// The Device over a PathSet: it cuts requests into commands, keeps the lanes apart, and hides the
// loss of the array's cache.
//
// Invariants:
// - A read, write or flush counts only if nothing disturbed the array between its sending and its
//   reply. Otherwise it is sent again, after the unflushed writes have been.
// - So the log of unflushed writes does not change while they are being sent again.
// - Workers have their sessions on loan except during a resend, and write only while the log is
//   empty.
#pragma once

#include <array>
#include <deque>

#include "base/budget.h"
#include "device/paths/path_set.h"
#include "device/paths/reservations.h"
#include "device/unflushed_log.h"
#include "device/zeroing.h"

namespace atsfs {

class ScsiDevice final : public Device {
 public:
  ScsiDevice(Runtime& runtime, Sessions sessions, DeviceOptions options);
  Task<Status> open();

  const DeviceInfo& info() const override { return lun_.info(); }
  std::vector<PathState> paths() const override { return paths_.states(); }
  Status add_path(std::unique_ptr<Path> path) override { return paths_.add(std::move(path)); }
  Task<Status> refresh_info() override;

  Task<Status> read(Sector first, Buffers into, Route route) override;
  Task<Status> write(Sector first, Buffers from, Route route, Label label = {}) override;
  Task<Status> zero(std::span<const Extent> extents, Lane lane, Label label = {}) override;
  Task<Status> unmap(std::span<const Extent> extents, Lane lane) override;
  Task<Status> flush(Lane lane) override;
  void save_writes_in(SavedWrites& saved) override { unflushed_.save_in(saved); }
  Task<Result<bool>> compare_and_write(Sector sector, const SectorBytes& expected,
                                       const SectorBytes& desired, Lane lane) override;

  Task<Status> register_key(Key key) override;
  Task<Status> unregister_key() override { return leave_lun(runtime_, paths_); }
  Task<Result<std::vector<Key>>> registered_keys() override;
  Task<Result<bool>> is_reserved() override { return is_lun_reserved(paths_); }
  Task<Status> reserve() override { return reserve_lun(paths_); }
  Task<Status> release() override { return release_lun(paths_); }
  Task<Result<Preemption>> preempt(Key victim, PathBits used, IsWanted is_wanted = {}) override {
    return preempt_host(runtime_, paths_, victim, used, std::move(is_wanted));
  }
  void trust_preemption_on(uint64_t fingerprint) override { lun_.trust_preemption_on(fingerprint); }
  Task<Status> reset(IsWanted is_wanted = {}) override {
    return paths_.resetter().reset(std::move(is_wanted));
  }
  void share_resets_at(Sector sector) override { paths_.reset_board().place_at(sector); }

  PathBits propose_paths() override { return paths_.announcement().propose_paths(); }
  void note_announced(Sector slot, PathBits paths) override {
    paths_.announcement().note_announced(slot, paths);
  }
  void forget_slot() override { paths_.announcement().forget_slot(); }

  void set_grace(Duration grace) override { paths_.set_grace(grace); }
  void set_rollback_mark(RollbackMark rollback_mark) override {
    lun_.set_rollback_mark(std::move(rollback_mark));
  }
  void recall(Duration age) override { paths_.recall(age); }
  bool is_resending() const override { return resending_; }
  Task<Status> forget_recovery_writes() override;
  void hold_changes_after(Instant time) override { paths_.hold_changes_after(time); }
  size_t workers() const override { return worker_budgets_.size(); }
  Channel& channel(ThreadId worker) override { return paths_.channel(worker); }
  bool has_session(ThreadId worker) override { return paths_.has_session(worker); }
  void abandon(std::string reason) override;
  Task<> close() override;

 private:
  enum class Direction { read, write };
  enum class Order { after_resent_writes, any };

  bool fits_one_command(Buffers buffers) const;
  bool is_too_long(const Reply& reply, Buffers buffers);
  Task<Status> transfer_in_parts(Direction direction, Sector first, Buffers buffers, Route route,
                                 Label label = {});
  Task<Status> transfer_part(Direction direction, Sector first, std::vector<iovec> part,
                             Route route, Label label);
  Task<Status> read_once(Sector first, Buffers into, Route route);
  Task<Status> write_once(Sector first, Buffers from, Route route, Label label);
  // With no lane, these are part of a resend: they wait for nothing and are not logged.
  Task<Status> zero_extents(std::span<const Extent> extents, std::optional<Lane> lane,
                            Label label = {});
  Task<Status> zero_once(Extent extent, std::optional<Lane> lane, Label label);
  Task<Result<Reply>> run(const Command& command, std::optional<Route> route, Order order);
  Budget& budget_of(Route route);
  void size_budgets();

  // scsi_device_cache.cc
  // False if only a flush can keep it.
  bool log(Extent extent, Buffers data, Lane lane, Label label);
  Task<> watch_for_a_cache();
  Status judge_flush(const Reply& reply);
  void note_disturbance();
  Task<> keep_lending();
  void review_loans();
  Task<> resend_unflushed();
  Task<Status> resend_all();
  Task<Status> resend(Piece piece);
  bool log_is_full() const { return unflushed_.memory_bytes() >= options_.unflushed_limit_bytes; }
  Task<Status> make_room_in_log(Lane lane);
  void flush_early_if_due();
  Task<> flush_early();

  Runtime& runtime_;
  std::array<Budget, 4> budgets_;  // by lane, so that none waits here behind another
  std::deque<Budget> worker_budgets_;
  KnownLun lun_;
  PathSet paths_;

  const DeviceOptions options_;
  UnflushedLog unflushed_;
  // Writes that were acknowledged while we knew of no cache, and how many a flush has covered.
  uint64_t unlogged_ = 0, unlogged_and_flushed_ = 0;
  uint64_t disturbances_ = 0;
  bool workers_may_write_ = false;
  bool resending_ = false, flushing_early_ = false;
  Signal caught_up_, abandoned_{runtime_};
  TaskGroup tasks_;
};

}  // namespace atsfs
