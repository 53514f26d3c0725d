// The Device over a PathSet: it cuts requests into commands, keeps the lanes apart, and writes
// through the array's cache. See journal/write-through.md.
//
// Invariants, which hold whatever the array says of its cache:
// - A change counts only if it carried FUA, or if a flush has followed it and covered it.
// - A flush has covered it if nothing disturbed the array between the two, or else if a read then
//   finds it. Otherwise it is sent again.
#pragma once

#include <array>
#include <deque>

#include "base/budget.h"
#include "device/missed_notices.h"
#include "device/noting_channel.h"
#include "device/paths/path_set.h"
#include "device/paths/reservations.h"
#include "device/recent_changes.h"
#include "device/zeroing.h"

namespace atsfs {

class ScsiDevice final : public Device {
 public:
  ScsiDevice(Runtime& runtime, Sessions sessions, DeviceOptions options);
  Task<Status> open();

  const DeviceInfo& info() const override { return lun_.info(); }
  std::vector<PathState> paths() const override { return paths_.states(); }
  Initiator initiator() const override;
  Status add_path(std::unique_ptr<Path> path) override {
    return paths_.add(std::move(path), Link::Trial::pending);
  }
  Task<Status> refresh_info() override;

  Task<Status> read(Sector first, Buffers into, Route route) override;
  Task<Status> write(Sector first, Buffers from, Route route) override;
  Task<Status> zero(std::span<const Extent> extents, Lane lane) override;
  Task<Status> unmap(std::span<const Extent> extents, Lane lane) override;
  Task<Status> flush(Lane lane) override;
  Task<Result<uint64_t>> count_unmapped(Sector first) override;
  Task<Result<bool>> compare_and_write(Sector sector, const SectorBytes& expected,
                                       const SectorBytes& desired, Lane lane) override;

  Task<Status> register_key(Key key) override;
  Task<Status> unregister_key() override {
    return options_.leaves_no_key ? paths_.registration().unregister_key()
                                  : leave_lun(runtime_, paths_);
  }
  Task<Result<std::vector<Key>>> registered_keys() override;
  Task<Result<bool>> is_reserved() override { return is_lun_reserved(paths_); }
  Task<Status> reserve() override { return reserve_lun(paths_); }
  Task<Status> release() override { return release_lun(paths_); }
  Task<Result<Preemption>> preempt(Key victim, PathBits used, IsWanted is_wanted = {}) override {
    return preempt_host(runtime_, paths_, victim, used, std::move(is_wanted));
  }
  void trust_preemption_on(uint64_t fingerprint) override { lun_.trust_preemption_on(fingerprint); }
  Task<Status> reset(IsWanted is_wanted = {}) override {
    return paths_.reset_board().await_reset({}, std::move(is_wanted));
  }
  size_t share_keys(KeyCensus census) override { return paths_.share_keys(census); }
  bool outlive_the_keys(std::vector<Witness> witnesses) override {
    // Another machine may have been given the name since.
    return !options_.initiator && paths_.registration().outlive_the_keys(std::move(witnesses));
  }
  void share_resets_at(Sector sector) override { paths_.reset_board().place_at(sector); }

  PathBits propose_paths() override { return paths_.announcement().propose_paths(); }
  void note_announced(Sector slot, PathBits paths) override {
    paths_.announcement().note_announced(slot, paths);
  }
  void forget_slot() override {
    paths_.announcement().forget_slot();
    paths_.registration().outlive_the_keys({});
  }

  void set_grace(Duration grace) override { paths_.set_grace(grace); }
  void set_end_of_stale_window(Instant end) override {
    paths_.links().set_end_of_stale_window(end);
  }
  void set_rollback_mark(RollbackMark rollback_mark) override;
  void leave_a_trail(std::span<uint8_t> memory, Key owner) override {
    recent_.leave_a_trail(memory, owner);
  }
  Task<Result<bool>> lacks_part_of_a_trail(std::span<uint8_t> memory, Key owner,
                                           RollbackMark mark) override;
  void recall(Duration age) override { paths_.recall(age); }
  void hold_changes_after(Instant time) override { paths_.hold_changes_after(time); }
  size_t workers() const override { return worker_budgets_.size(); }
  Channel& channel(ThreadId worker) override { return channels_.at(worker.value - 1); }
  bool has_session(ThreadId worker) override { return paths_.has_session(worker); }
  void abandon(std::string reason) override;
  Task<> close() override;

 private:
  enum class Direction { read, write };

  bool fits_one_command(Buffers buffers) const;
  bool is_too_long(const Reply& reply, Buffers buffers);
  Task<Status> transfer_in_parts(Direction direction, Sector first, Buffers buffers, Route route);
  Task<Status> transfer_part(Direction direction, Sector first, std::vector<iovec> part,
                             Route route);
  Task<Status> check_some_sector_reads(Route route);
  Task<Status> read_once(Sector first, Buffers into, Route route);
  Task<Status> write_once(Sector first, Buffers from, Route route);
  Task<Status> write_on_a_visit(WorkerChannel& visitors, Sector first, Buffers from);
  Task<Status> zero_once(Extent extent, Lane lane);
  Task<Result<bool>> swap(Sector sector, const SectorBytes& expected, const SectorBytes& desired,
                          Lane lane);
  Task<Result<Reply>> run(const Command& command, Route route);
  Budget& budget_of(Route route);
  void size_budgets();

  // scsi_device_cache.cc
  // It leaves `content` in `extent`, or zeros if that is empty.
  Task<Result<Reply>> run_durably(Command change, Route route, Extent extent, Buffers content);
  // False if anything was unusual. Each must then be sent again, by itself.
  Task<Result<bool>> zero_with_one_flush(std::span<const Extent> extents, Lane lane);
  Task<Status> zero_unflushed(Extent extent, Lane lane, bool& are_all_good);
  Task<bool> is_on_lun(Extent extent, Buffers content, Lane lane);
  Task<Status> send_flush(Route route);
  Task<Status> flush_a_change(Route route);
  Task<> watch_for_a_cache();
  Task<> keep_lending();
  void review_loans();

  Runtime& runtime_;
  std::array<Budget, 4> budgets_;  // by lane, so that none waits here behind another
  std::deque<Budget> worker_budgets_;
  KnownLun lun_;
  PathSet paths_;
  RecentChanges recent_{runtime_, paths_.workers()};
  std::deque<NotingChannel> channels_;

  const DeviceOptions options_;
  Signal abandoned_{runtime_};
  TaskGroup tasks_;
  MissedNotices missed_notices_{runtime_, paths_, lun_, recent_, tasks_};
};

}  // namespace atsfs
