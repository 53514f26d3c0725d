#include "tests/simulation/faults/faults.h"

#include "san/model/medium.h"
#include "san/model/sense.h"
#include "tests/simulation/faults/tripwire.h"

namespace atsfs::sim {
namespace {

// What a host may lose, beyond the fault itself, in finding out and logging in again.
constexpr Duration reconnection = 1s;

// A host that reads one slot alone, to follow its journal, keeps no copy (D65).
void note_slots_read(SimulatedCluster& cluster, Life& life, san::SectorRange read) {
  if (!cluster.options().mount.mends || read.count == 1) return;
  for (SlotIndex index; index.value < page_sectors; ++index) {
    const Sector address = cluster.geometry().slot_table + index.value;
    if (!read.overlaps({address.value, 1})) continue;
    SectorBytes bytes;
    cluster.array().peek(address, bytes);
    if (const auto slot = decode<SlotRecord>(bytes, cluster.geometry(), address))
      life.lives_read.try_emplace({index, slot->record.number}, cluster.world().elapsed());
  }
}

}  // namespace

Faults::Faults(Referee& referee) : referee_(referee), cluster_(referee.cluster()) {
  cluster_.audit = [this](Life& life, const san::AuditEvent& event) { observe(life, event); };
}

Faults::~Faults() {
  cluster_.audit = nullptr;
  cluster_.world().cancel(stuck_timer_);
  cancel_timers();
}

void Faults::cancel_timers() {
  for (TimerId timer : std::exchange(timers_, {})) cluster_.world().cancel(timer);
}

void Faults::observe(Life& life, const san::AuditEvent& event) {
  if (!event.command) return;
  const san::CommandView& command = *event.command;
  // A reset in a takeover may delay everyone briefly (P9).
  if (command.operation == san::Operation::management) {
    referee_.note_all_stalled(std::max(aborts_end_ - cluster_.world().elapsed(), reconnection));
  }
  // An abort has held its reset up, and so any other that it had asked for meanwhile.
  const Duration age = cluster_.world().now() - command.sent_at;
  if (command.operation == san::Operation::management && event.kind == san::EventKind::drained &&
      age > 15s) {
    referee_.note_delayed(life, 0s);
  }
  if (event.kind != san::EventKind::executed) return;
  if (command.operation == san::Operation::management) {
    referee_.check_reset(life, cluster_.world().elapsed() - age);
  }
  if (command.operation == san::Operation::read && command.ranges.front().count == 1) {
    const uint64_t slot = command.ranges.front().first - cluster_.geometry().slot_table.value;
    if (slot < cluster_.geometry().slot_count()) referee_.note_look(life, {uint16_t(slot)});
  }
  if (command.operation == san::Operation::read && event.reply->good())
    note_slots_read(cluster_, life, command.ranges.front());
  if (event.reply->sense == san::sense::space_allocation_failed) referee_.note_array_full(life);
  if (command.operation == san::Operation::flush && event.reply->good())
    unflushed_metadata_.clear();
  if (event.changed_medium && !command.force_unit_access && writes_metadata(command)) {
    unflushed_metadata_.push_back(command.ranges.front());
  }
}

void Faults::later(Duration delay, std::function<void()> action) {
  timers_.push_back(cluster_.world().schedule(delay, std::move(action)));
}

void Faults::crash(Life& life) {
  referee_.note_disturbance();
  life.crash();
}

void Faults::pause(Life& life, Duration duration) {
  if (life.runtime().is_paused() || life.is_over() || life.has_crashed()) return;
  trace("{} pauses for {}", life.fate.name, format_duration(duration));
  referee_.note_impaired(life, duration);
  life.runtime().pause();
  later(duration, [&life] { life.runtime().resume(); });
}

void Faults::pause_worker(Life& life, ThreadId worker, Duration duration) {
  VirtualWorker& thread = life.worker(worker);
  if (thread.is_paused() || life.is_over() || life.has_crashed()) return;
  trace("worker {} of {} pauses for {}", worker.value, life.fate.name, format_duration(duration));
  referee_.note_delayed(life, duration);
  thread.pause();
  later(duration, [&thread] { thread.resume(); });
}

void Faults::hinder(Life& life, san::Fault fault) {
  trace("{} meets fault {} for {} on portal {}", life.fate.name, int(fault.effect),
        format_duration(fault.duration.value()), fault.scope.portal.value_or(0));
  bool drops =
      fault.count || fault.effect == san::Effect::cut_off || san::is_port_state(fault.effect);
  const Duration lasts = *fault.duration + fault.delay + (drops ? reconnection : 0s);
  if (fault.scope.portal > life.machine().paths) {
    referee_.note_delayed(life, lasts);  // a worker's session
  } else {
    referee_.note_impaired(life, lasts);
  }
  if (fault.delay > 0s) aborts_end_ = std::max(aborts_end_, life.fate.impaired_until);
  fault.scope.host = life.machine().name;
  cluster_.array().inject(std::move(fault));
}

void Faults::stall(Life& life, san::Effect place, Duration duration) {
  hinder(life, {.effect = place, .duration = duration});
}

void Faults::stall_all(san::Effect place, Duration duration) {
  trace("all stall at {} for {}", int(place), format_duration(duration));
  referee_.note_outage(duration);
  cluster_.array().inject({.effect = place, .duration = duration});
}

san::Treatment Faults::hold(Life& life, san::CommandId command, san::Effect place,
                            Duration duration) {
  trace("{} has a command held at {} for {}", life.fate.name, int(place),
        format_duration(duration));
  referee_.note_impaired(life, duration);
  holds_.emplace_back(command, place);
  later(duration, [=, this] { release(command, place, 10ms); });
  return {.effect = place};
}

san::Treatment Faults::stick(Life& life, san::CommandId command, san::Effect place) {
  trace("{} has a command stuck at {}", life.fate.name, int(place));
  ATSFS_ASSERT(!stuck_);
  stuck_ = command;
  referee_.note_impaired(life, reconnection);
  stuck_timer_ =
      cluster_.world().schedule(1s, [=, this, &life] { tend_stuck_command(life, place); });
  return {.effect = place};
}

// It may hold up that host's own requests, but is no excuse for fencing it.
void Faults::tend_stuck_command(Life& life, san::Effect place) {
  life.fate.impaired_until = std::max(life.fate.impaired_until, cluster_.world().elapsed() + 1s);
  auto is_pending = [](Life& any) { return any.fate.deposed.has_come() && any.fate.has_slot; };
  if (std::ranges::any_of(cluster_.lives(), is_pending)) {
    stuck_timer_ =
        cluster_.world().schedule(1s, [=, this, &life] { tend_stuck_command(life, place); });
    return;
  }
  holds_.emplace_back(*stuck_, place);
  release(*std::exchange(stuck_, std::nullopt), place, 10ms);
}

void Faults::clear_array() {
  san::Array& array = cluster_.array();
  if (!stuck_) return array.clear_faults();
  for (const auto& [id, fault] : array.faults()) array.clear(id);
  for (const san::HeldCommand& held : array.held()) {
    if (held.id != stuck_) array.release(held.id);
  }
}

// It may not have reached the place yet, or may be gone.
void Faults::release(san::CommandId command, san::Effect place, Duration retry) {
  for (const san::HeldCommand& held : cluster_.array().held()) {
    if (held.id != command || held.place != place) continue;
    trace("a command held at {} is let go", int(place));
    return void(cluster_.array().release(command));
  }
  later(retry, [=, this] { release(command, place, std::min<Duration>(2 * retry, 100ms)); });
}

void Faults::remove_path(Machine& machine, uint16_t portal, Duration absence,
                         bool as_another_nexus) {
  constexpr Duration between_looks = 1s;
  trace("{} is without portal {} for {}", machine.name, portal, format_duration(absence));
  for (size_t host = 0; host < cluster_.hosts(); ++host) {
    if (&cluster_.machine(host) != &machine) continue;
    referee_.note_impaired(cluster_.life(host), absence + between_looks + reconnection);
  }
  machine.map->remove(portal, absence, as_another_nexus);
}

void Faults::drop_connections(Life& life, std::optional<uint16_t> portal) {
  trace("{} loses portal {}", life.fate.name, portal.value_or(0));
  referee_.note_impaired(life, reconnection);
  cluster_.array().drop_connections({.host = life.machine().name, .portal = portal});
}

void Faults::fail_commands(san::Fault fault) {
  trace("commands of '{}' fail with {}", fault.scope.host, int(fault.effect));
  referee_.note_failing_commands();
  cluster_.array().inject(std::move(fault));
}

void Faults::reconfigure(san::Configuration next) {
  trace("the array's cache is now {}, and its limits {} and {}",
        next.volatile_cache ? "volatile" : "protected", next.transfer_limit, next.write_same_limit);
  referee_.note_all_stalled(reconnection);
  if (next.volatile_cache != cluster_.array().options().volatile_cache) unflushed_metadata_.clear();
  cluster_.reconfigure(next);
}

void Faults::meddle(san::Management function) {
  trace("a stranger ends all commands with function {}", int(function));
  referee_.note_all_stalled(std::max(aborts_end_ - cluster_.world().elapsed(), reconnection));
  cluster_.array().meddle(function);
}

void Faults::power_cut(san::PowerCut cut) {
  bool garbage = std::exchange(cut.garbage, false) && cluster_.array().options().volatile_cache &&
                 cut.loss == san::PowerCut::Loss::random;
  referee_.note_outage(cut.outage + reconnection);
  outage_ends_ = cluster_.world().elapsed() + cut.outage;
  cluster_.power_cut(cut);
  if (!garbage) unflushed_metadata_.clear();
  for (san::SectorRange ruin : san::choose_ruins(unflushed_metadata_, cluster_.world())) {
    trace("the physical sector at {} is garbage", ruin.first);
    cluster_.array().poke({ruin.first}, san::noise_for(ruin, cluster_.world()));
  }
  unflushed_metadata_.clear();
}

void Faults::set_clock_rate(Life& life, double rate) {
  trace("the clock of {} runs at {:.2f}", life.fate.name, rate);
  referee_.note_disturbance();
  life.runtime().set_rate(rate);
}

void Faults::jump_clock(Life& life, Duration forward, Duration wall_shift) {
  trace("the clock of {} jumps {}", life.fate.name, format_duration(forward));
  referee_.note_disturbance();
  life.fate.watching_since = referee_.now().time;
  life.runtime().jump_forward(forward);
  life.runtime().shift_wall_time(wall_shift);
}

void Faults::heal() {
  trace("all faults end");
  cancel_timers();
  clear_array();
  for (size_t host = 0; host < cluster_.hosts(); ++host) {
    cluster_.machine(host).runtime.resume();
    if (auto& map = cluster_.machine(host).map) map->end_absences();
  }
  for (Life& life : cluster_.lives()) life.resume_all_threads();
  // A command that was let go, or whose abort has ended, may yet reach the place where it is held.
  Duration end = std::max({outage_ends_, aborts_end_, cluster_.world().elapsed()});
  while (cluster_.world().elapsed() <= end) {
    cluster_.run_for(50ms);
    clear_array();
  }
  // A slow zeroing can take longer than that to get there.
  for (auto [command, place] : std::exchange(holds_, {})) release(command, place, 10ms);
}

san::SectorRange Faults::metadata_area() const {
  return {0, first_sector(cluster_.geometry().first_data_block).value};
}

}  // namespace atsfs::sim
