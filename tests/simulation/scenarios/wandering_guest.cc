// One guest is migrated, saved and lost at random, while daemons are killed and hosts taken over.
// Every QEMU that it leaves behind lives on, and keeps trying to write.
#include "tests/simulation/scenarios.h"
#include "tests/simulation/scenarios/fleet.h"

namespace atsfs::sim {
namespace {

constexpr size_t max_left_behind = 4;

class Wandering : Fleet {
 public:
  explicit Wandering(uint64_t seed)
      : Fleet(seed),
        dice_(seed),

        locking_(seed % 2 == 0 ? Locking::on : Locking::off),
        guest_(&boot(0, locking_)) {}

  void run() {
    for (int step = 0; step < 25; ++step) {
      const uint64_t choice = dice_.below(8);
      if (choice == 0) {
        boot_elsewhere();
      } else if (choice == 1) {
        save_and_restore();
      } else {
        migrate();
      }
      require_runs(*guest_);
      stale_.insert(stale_.end(), left_behind_.begin(), left_behind_.end());
      left_behind_.clear();
      haunt();
    }
    end();
  }

 private:
  size_t some_host() { return dice_.below(hosts); }

  void haunt() {
    for (Qemu* stale : stale_) {
      if (dice_.one_in(2)) require_refused(*stale);
    }
    while (stale_.size() > max_left_behind) {
      Qemu* const ended = dice_.pick_from(stale_);
      std::erase(stale_, ended);
      quit(*ended);
    }
  }

  // The kernel gives the next daemon a request that the last has not answered.
  void perhaps_with_a_kill(Qemu& qemu, Status (Fleet::*request)(Qemu&)) {
    if (dice_.one_in(3)) {
      Life& doomed = life(qemu.host);
      faults.later(dice_.spread(10us, 5ms), [&] { faults.crash(doomed); });
      std::ignore = (this->*request)(qemu);
      wait_until([&] { return doomed.has_crashed(); }, "the daemon is killed");
      restart_daemon(qemu.host);
    }
    std::ignore = (this->*request)(qemu);
  }

  void cancel_name() {
    must(cluster.volume(guest_->host).handoff(image, "", HandoffMode::name_only));
  }

  void boot_elsewhere() {
    trace("the guest's host is lost");
    cancel_name();
    const size_t lost = guest_->host;
    lose(lost);
    haunt();
    left_behind_.push_back(std::exchange(guest_, &boot((lost + 1) % hosts, locking_)));
    rejoin(lost);
  }

  void save_and_restore() {
    trace("the guest is saved");
    cancel_name();
    const SaveFile saved = save_and_quit(*guest_);
    haunt();
    const Result<Qemu*> first = restore(some_host(), locking_, saved);
    const Result<Qemu*> second = restore(some_host(), locking_, saved);
    require(first && second, "migration", "a saved guest was refused");
    guest_ = *first;
    left_behind_.push_back(*second);
  }

  void disturb_the_copy(Qemu& source, const Qemu& target) {
    const uint64_t choice = dice_.below(8);
    if (choice == 0) restart_daemon(source.host);
    if (choice == 1) restart_daemon(target.host);
    if (choice == 2 && source.host != target.host) {
      lose(source.host);
      haunt();
      rejoin(source.host);
      resume(source);
    }
    require(write(source).has_value(), "migration", "a source lost its disk during the copy");
  }

  void migrate() {
    Qemu &source = *guest_, &target = start_target(some_host(), source);
    trace("the guest is copied from h{} to h{}", source.host, target.host);
    disturb_the_copy(source, target);
    perhaps_with_a_kill(source, &Fleet::stop);
    target.memory = source.memory;
    haunt();
    const uint64_t outcome = dice_.below(4);
    trace("the switchover has outcome {}", outcome);
    guest_ = outcome == 0 ? &source : &target;
    if (outcome == 1) {
      quit(source);
    } else {
      left_behind_.push_back(outcome == 0 ? &target : &source);
    }
    if (outcome == 2 && source.host != target.host) {
      lose(source.host);
      rejoin(source.host);
    }
    perhaps_with_a_kill(*guest_, &Fleet::go_on);
    perhaps_with_a_kill(*guest_, &Fleet::write);
  }

  Dice dice_;
  const Locking locking_;
  Qemu* guest_;
  std::vector<Qemu*> left_behind_;  // they are stale once the guest has written
  std::vector<Qemu*> stale_;
};

SCENARIO(a_guest_wanders_among_its_stale_selves) { Wandering(seed).run(); }

}  // namespace
}  // namespace atsfs::sim
