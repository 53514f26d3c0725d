// What the checks share: initiators that send bare commands, and the window that they may write.
#pragma once

#include "device/scsi/lun_traits.h"
#include "device/scsi/sessions.h"
#include "qualify/qualify.h"

namespace atsfs::qualify {

// Keys of this form are a qualification's, so a later one can remove those that a crash left.
constexpr uint64_t trial_key(uint8_t number) { return 0xA8'5155'414C'4900'00 | number << 8; }
constexpr bool is_trial_key(uint64_t key) { return (key & ~uint64_t(0xFF00)) == trial_key(0); }

class Initiator {
 public:
  Initiator(Runtime& runtime, std::unique_ptr<Path> path)
      : runtime_(runtime), path_(std::move(path)) {}

  Path& path() { return *path_; }
  Task<Status> connect();
  Task<Reply> send(const Command& command) { return execute_patiently(runtime_, *path_, command); }

  Task<Status> write(Sector first, const Bytes& bytes);
  Task<Status> fill(Extent extent, uint8_t value);
  Task<Result<Bytes>> read(Extent extent);
  // When it last finished a piece of a write or read.
  Instant moved_data_at() const { return moved_data_at_; }
  Task<Result<bool>> compare_and_write(Sector sector, SectorBytes expected, SectorBytes desired,
                                       bool force_unit_access);

  // Replaces any key; 0 unregisters. Code::busy if the LUN turns out to have a key that is no
  // trial's: ours would let us in under that one's reservation, and is taken back.
  Task<Status> register_key(uint64_t key, scsi::Persistence persistence);
  Task<Result<bool>> still_has_key(uint64_t key, scsi::Persistence persistence) {
    return has_key(runtime_, *path_, key, persistence);
  }
  Task<Status> preempt(uint64_t own_key, uint64_t victim_key);
  Task<Result<std::vector<uint64_t>>> keys() { return read_keys_on(runtime_, *path_); }
  Task<Result<bool>> is_reserved();

 private:
  Task<Status> yield_to_other_keys(scsi::Persistence persistence);

  Runtime& runtime_;
  std::unique_ptr<Path> path_;
  Instant moved_data_at_{};
};

struct Trial {
  // Logged in under that identity. It lives as long as the Trial.
  Task<Result<Initiator*>> log_in(uint32_t identity);
  Task<Result<Initiator*>> log_in(uint32_t identity, uint32_t place);
  Result<std::unique_ptr<Path>> make_active_path(uint32_t identity);
  uint32_t paths() const { return std::max(options.urls, options.kernel_paths); }
  // With kernel paths there is one identity for each of those that are active.
  bool has_one_identity() const { return options.kernel_paths > 0 && active_places.size() == 1; }
  void disconnect_all();

  Runtime& runtime;
  PathMaker make_path;
  Options options;
  std::vector<uint32_t> active_places{0};  // of the paths whose ports take reads and writes
  std::vector<std::string> idle_paths;     // the others, in words
  LunIdentity lun;                         // empty until the survey has identified it
  LunTraits traits;
  Extent window;
  Bytes first_sector, format_mark;           // as the survey found them
  Instant may_write_until = Instant::min();  // see wary_path.h
  bool is_overtaken = false;                 // by a format, so that it writes no more
  scsi::Persistence persistence = scsi::Persistence::through_power_loss;
  bool preemption_drains = false;  // it has been shown to, with no reset

  Initiator* judge = nullptr;  // identity 0
  std::vector<std::unique_ptr<Initiator>> initiators;
  std::function<void()> interrupt;  // ends a wait that disconnect_all() does not reach
};

inline constexpr uint64_t judge_key = trial_key(1), subject_key = trial_key(2);

// Each returns what it saw, or why the LUN fails.
using Observation = Result<std::string>;

// data_checks.cc: before there is a reservation.
Task<Observation> race(Trial& trial, std::vector<Initiator*> racers);
Task<Observation> race_after_refusals(Trial& trial, std::vector<Initiator*> racers);
Task<Observation> check_error_handling(Trial& trial);
Task<Observation> check_compare_and_write(Trial& trial);
Task<Observation> check_race_after_a_notice(Trial& trial);
Task<Observation> check_zeroing(Trial& trial);

// fencing_checks.cc: the first leaves the judge holding the reservation that the others need.
Task<Observation> check_reservation(Trial& trial);
Task<Observation> check_persistence(Trial& trial);
Task<Observation> check_preemption(Trial& trial);
Task<Observation> check_reset(Trial& trial);
Task<Observation> check_rejoin(Trial& trial);
Task<Observation> check_race_after_fencing(Trial& trial);
Task<Observation> check_registrations(Trial& trial);
Task<Observation> check_deadlock(Trial& trial);

}  // namespace atsfs::qualify
