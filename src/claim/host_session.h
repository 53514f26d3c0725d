// One incarnation's use of the LUN. Every read, change and long wait of the core goes through it.
//
// Invariants:
// - Fencing is final. It fails every command and ends every wait, so all tasks unwind.
// - While the heartbeat is overdue, only the control lane sends anything. What stops a command that
//   is already on its way is in claim/fencing.h.
// - No answer is given to a request that was made after this host's takeover ended: see vouch_for.
// - A failed flush fences: the array may have dropped what it could not write, so no later flush
//   could vouch for it.
#pragma once

#include <atomic>
#include <list>
#include <optional>

#include "base/gate.h"
#include "base/semaphore.h"
#include "base/task_group.h"
#include "claim/unanswered.h"
#include "device/device.h"
#include "layout/superblock.h"

namespace atsfs {

class DamageWatch;
class Fencing;

class HostSession {
 public:
  HostSession(Runtime& runtime, Device& device, VolumeDescription volume,
              Features known = Features::of_this_program());

  Runtime& runtime() const { return runtime_; }
  Device& device() const { return device_; }
  const Geometry& geometry() const { return volume_.geometry; }
  const Superblock& superblock() const { return volume_.superblock; }
  bool began_from_copy() const { return volume_.is_from_copy; }
  const Fencing& fencing() const { return fencing_; }
  // Whether this host can run beside hosts that go by `other`.
  bool has_the_pace_of(Deadlines other) const;
  // Whether this host has heard that the feature is on, and so may write what it adds.
  bool has(Feature feature) const { return features_.has(feature); }
  Features features() const { return features_; }
  Features known_features() const { return known_features_; }
  // Only for features that are durably on: seen in two reads, with a flush between.
  void hear_of(Features features) { features_ = features_ | (features & known_features_); }
  // Takes in what a `grow` or an `upgrade` has added, on this host or another.
  Task<Status> reread_superblock();
  // Fences this session if neither copy of the superblock is this volume's any more, or if a repair
  // has begun.
  Task<Status> require_same_volume();

  Incarnation self() const { return self_; }
  void become(Incarnation self);
  void become_nobody();  // it has left a rescue slot, and has no heartbeat to be overdue

  Duration beat_interval() const { return superblock().deadlines().beat_interval(); }
  // How long after it was sent a heartbeat lets this host go on.
  Duration confirmation_span() const { return superblock().grace() / 2; }
  // How long after it was sent a heartbeat lets a host of an older version answer from memory. No
  // takeover ends until twice as long has passed on the recoverer's clock.
  Duration memory_span() const { return beat_interval() * 3 / 2; }
  // How long to wait for something that may take a takeover: see Registry::need().
  Duration patience() const { return superblock().grace() + superblock().max_io_delay + 60s; }

  bool is_fenced() const { return fenced_.has_value(); }
  Status alive() const { return fenced_ ? Status(fail(*fenced_)) : ok(); }
  std::unexpected<Error> fence(Error reason);  // a Code::fenced
  std::unexpected<Error> fence(std::string reason) {
    return fence(Error{Code::fenced, std::move(reason)});
  }

  void note_heartbeat(Instant sent);
  bool is_confirmed() const { return !fenced_ && runtime_.now() <= confirmed_until_; }
  Task<Status> confirmed();

  // When a request was made. A clock can stand still, so it is also dated by our commands.
  struct Moment {
    Instant time;
    uint64_t commands_sent;
  };
  Moment moment() const { return {runtime_.now(), commands_sent_}; }
  // The device cannot refuse an answer from memory. So before any answer is given, this shows that
  // no peer had our claims when the request was made. It costs a read, unless a command that was
  // sent since then has succeeded. Requests share such reads, but not one that is late.
  Task<Status> vouch_for(Moment asked);
  bool is_vouched_for(Moment asked) const {
    return asked.commands_sent < latest_success_ || asked.time <= claims_held_until_;
  }
  // For workers: the host is confirmed at that time.
  bool may_answer_at(Instant time) const { return time <= may_answer_until_.load(); }

  // These end early, with the failure, when the session is fenced.
  Task<Status> wait(Signal& signal, std::optional<Duration> limit = std::nullopt);
  Task<Status> sleep(Duration delay) { return wait(never_, delay); }

  Task<Status> read(Sector first, Buffers into, Route route);
  Task<Status> read(Sector first, std::span<uint8_t> into, Lane lane);
  Task<Status> write(Sector first, Buffers from, Route route);
  Task<Status> write(Sector first, std::span<const uint8_t> from, Lane lane);
  Task<Status> zero(std::span<const Extent> extents, Lane lane);
  Task<Status> unmap(std::span<const Extent> extents, Lane lane);
  Task<Status> flush(Lane lane);
  // A flush that is only for ordering, and so is left out when there is no cache to lose.
  Task<Status> barrier(Lane lane);
  Task<Result<bool>> compare_and_write(Sector sector, const SectorBytes& expected,
                                       const SectorBytes& desired, Lane lane);
  // For a sector that a map names. write() and zero() see to this themselves.
  Task<Status> require_within_volume(Sector sector);

  // Reads as much as can be read. The rest is marked: see is_unreadable.
  Task<Result<Bytes>> read_table(Sector first, uint64_t sectors, Lane lane);

  // Refuses all but the control lane from now on, and waits until what was sent is durable.
  Task<Status> quiesce();

  // Every command in the recovery lane is one of these.
  Unanswered& recovery_steps() { return recovery_steps_; }
  // Runs `replay`, which uses that lane. A recall fails all replays that are running, and any that
  // begin before those have ended.
  template <typename T>
  Task<Result<T>> recallable(Task<Result<T>> replay) {
    ++replays_;
    Result<T> outcome = co_await replay;
    ATSFS_ASSERT(replays_ > 0);
    if (--replays_ == 0) recall_ = Recall::none;
    co_return outcome;
  }
  void recall_recovery(Duration age);
  // A recall that ends no session, and also ends the replays' waits for flushes.
  void give_up_flushes();
  bool is_flushing_a_replay() const { return replay_flushes_ > 0; }

  // Passes on the outcome of a Device call, fencing the session if the device is.
  template <typename T>
  Result<T> watch(Result<T> outcome) {
    if (failed_with(outcome, Code::fenced)) return fence(outcome.error());
    if (fenced_) return fail(*fenced_);
    return outcome;
  }

  // None unless this host mends damage.
  DamageWatch* damage_watch() const { return damage_watch_; }
  void set_damage_watch(DamageWatch& watch) { damage_watch_ = &watch; }

  // Tasks that run until the session is fenced.
  TaskGroup& background() { return background_; }

 private:
  enum class Recall : uint8_t { none, all_but_flushes, all };

  template <typename T>
  Task<Result<T>> send(Task<Result<T>> command, Lane lane, bool meets_array = true);
  void confirm_until(Instant time);
  Task<Status> flush_a_replay();
  Task<> flush_into(std::shared_ptr<std::optional<Status>> outcome);
  Task<Result<std::optional<Superblock>>> read_once_durable();
  Task<Status> read_aside(Sector first, Buffers into, Lane lane);
  Task<Status> within_volume(Sector sector, Task<Status> change);
  Task<Status> if_grown_to(Sector sector, Task<Status> change);
  Task<Status> read_what_can_be(Sector first, std::span<uint8_t> into, Lane lane);

  Runtime& runtime_;
  Device& device_;
  VolumeDescription volume_;
  const Fencing& fencing_;
  Features known_features_, features_ = Features::of_the_format();
  DamageWatch* damage_watch_ = nullptr;
  Incarnation self_;
  std::optional<Error> fenced_;
  Instant confirmed_until_ = Instant::max();
  Instant claims_held_until_ = Instant::min();  // only where no command can show it
  uint64_t commands_sent_ = 0, latest_success_ = 0;
  Instant voucher_due_ = Instant::min();
  std::atomic<Instant> may_answer_until_ = Instant::min();
  Unanswered recovery_steps_;
  uint32_t replays_ = 0, replay_flushes_ = 0;
  Recall recall_ = Recall::none;
  bool quiescent_ = false;
  Gate in_flight_{runtime_};  // outside the control lane
  std::list<Signal*> waits_;
  Signal never_{runtime_}, confirmation_{runtime_}, flushed_{runtime_}, vouched_{runtime_};
  TaskGroup background_{runtime_};
};

inline Error being_unmounted() { return {Code::fenced, "the volume is being unmounted"}; }

inline std::span<const uint8_t> sector_at(const Bytes& table, uint64_t index, uint64_t count = 1) {
  ATSFS_ASSERT((index + count) * sector_bytes <= table.size());
  return std::span(table).subspan(index * sector_bytes, count * sector_bytes);
}

// Whether read_table gave up on any of these sectors. They decode as damaged.
bool is_unreadable(std::span<const uint8_t> sectors);

}  // namespace atsfs
