#include "tests/simulation/faults/nemesis.h"

namespace atsfs::sim {
namespace {

using enum san::Effect;
constexpr Duration tending_interval = 50ms;
constexpr uint32_t long_errors_weight = 30;

}  // namespace

const Nemesis::Kind Nemesis::kinds[] = {
    {8, &Nemesis::crash},           {4, &Nemesis::crash_with_queue},
    {1, &Nemesis::crash_all},       {6, &Nemesis::pause},
    {8, &Nemesis::stall},           {2, &Nemesis::stall_all},
    {3, &Nemesis::cut_off},         {3, &Nemesis::drop_connections},
    {4, &Nemesis::spoil_commands},  {3, &Nemesis::spoil_aborts},
    {1, &Nemesis::fail_commands},   {5, &Nemesis::power_cut},
    {3, &Nemesis::disturb_clock},   {3, &Nemesis::evict},
    {2, &Nemesis::unmount},         {1, &Nemesis::grow},
    {4, &Nemesis::answer_oddly},    {3, &Nemesis::upgrade},
    {6, &Nemesis::restart},         {2, &Nemesis::refuse_for_now},
    {1, &Nemesis::reconfigure},     {3, &Nemesis::give_odd_news},
    {2, &Nemesis::put_on_standby},  {2, &Nemesis::meddle},
    {6, &Nemesis::stick_a_command},
};

Nemesis::Nemesis(Referee& referee, Faults& faults, Workload& workload, Dice& dice, Errors errors)
    : referee_(referee),
      cluster_(referee.cluster()),
      faults_(faults),
      workload_(workload),
      dice_(dice),
      errors_(errors),
      tripwire_(cluster_),
      workers_tripwire_(cluster_, &tripwire_),
      hosts_(cluster_.hosts()),
      jobs_(cluster_.world()) {
  uint64_t rarity = dice.pick({1, 2, 2, 4});
  size_t favourite = dice.below(std::size(kinds));
  for (const Kind& kind : kinds) {
    bool is_used = weights_.size() == favourite || dice.one_in(rarity);
    bool is_stressed = kind.strike == &Nemesis::fail_commands && errors == Errors::long_lasting;
    uint32_t weight = is_stressed ? long_errors_weight : kind.weight;
    weights_.push_back(is_used ? weight * dice.spread(1, 4) : 0);
  }
}

void Nemesis::run(Duration duration, std::optional<Duration> mean_gap) {
  for (size_t host = 0; host < cluster_.hosts(); ++host) start_some_version(host);
  for (Duration passed = 0s; passed < duration; passed += tending_interval) {
    if (mean_gap && dice_.one_in(std::max<uint64_t>(*mean_gap / tending_interval, 1))) plan_fault();
    cluster_.run_for(tending_interval);
    tend_hosts();
  }
  tripwire_.disarm();
  workers_tripwire_.disarm();
}

// Only this life may be old, so that the calm phase can always mount.
void Nemesis::start_some_version(size_t host) {
  const bool is_old = cluster_.options().format.features == older_features && dice_.one_in(3);
  Features& known = cluster_.machine(host).mount.known_features;
  known = is_old ? older_features : Features::of_this_program();
  Machine& machine = cluster_.machine(host);
  Life* const last = machine.mounted.empty() ? nullptr : machine.mounted.back();
  const bool adopts = last && last->has_crashed() && cluster_.options().seed % 3 != 0;
  for (FileId file : adopts ? last->opened : std::set<FileId>()) {
    machine.mount.inherited_files.push_back({file, last->volume().lineage()});
  }
  if (const uint8_t most = cluster_.options().workers;
      most > 0 && (!cluster_.has_started(host) || dice_.one_in(4))) {
    machine.workers = dice_.between(0, most);
    machine.shared_sessions =
        machine.scheduler.between(0, std::min<uint16_t>(machine.workers, machine.paths));
  }
  Life& life = cluster_.start(host);
  if (has_paths_that_go() && machine.paths > 1 && dice_.one_in(2)) {
    faults_.remove_path(machine, dice_.between(1, machine.paths), some_duration(), true);
  }
  if (adopts) {
    last->fate.heirs.push_back(&life.fate);
    workload_.carry_on(*last, life);
  }
  machine.mount.inherited_files.clear();
  known = Features::of_this_program();
}

void Nemesis::tend_hosts() {
  Duration now = cluster_.world().elapsed();
  for (size_t host = 0; host < hosts_.size(); ++host) {
    Life& life = cluster_.life(host);
    HostState& state = hosts_[host];
    if (life.is_serving() && !std::exchange(state.has_users, true)) workload_.begin_on(life);
    if (!life.is_over()) continue;
    if (!state.restart_at) state.restart_at = now + (dice_.one_in(3) ? 0s : some_duration());
    if (now < *state.restart_at) continue;
    // With a new local disk it has no proof that its predecessor is dead.
    if (dice_.one_in(6)) life.machine().mount.machine_id += hosts_.size();
    if (dice_.one_in(8)) damage_memory(life.machine());
    state = {};
    start_some_version(host);
  }
}

// Once in a run, a takeover meets a command that the array never answers.
void Nemesis::stick_a_command(Life& victim) {
  if (cluster_.options().format.timed_fencing || has_stuck_a_command_) return;
  tripwire_.arm_for_takeover(dice_.below(24), [this](Life& life, const san::CommandView& command) {
    has_stuck_a_command_ = true;
    return faults_.stick(life, command.id, some_place());
  });
  faults_.crash(victim);
  if (dice_.one_in(2)) evict(victim);
}

// At one of the next reads or writes that any worker's session carries.
void Nemesis::aim_at_a_worker() {
  auto is_a_workers = [](Life& life, const san::CommandView& command) {
    const bool is_transfer =
        command.operation == san::Operation::read || command.operation == san::Operation::write;
    return is_transfer && life.worker_at(command.nexus.portal);
  };
  auto act = [this](Life& life, const san::CommandView& command) {
    if (dice_.one_in(2)) return strike_at(life, command);
    const ThreadId worker = *life.worker_at(command.nexus.portal);
    faults_.later(dice_.spread(1us, 2ms), [this, &life, worker] {
      if (!life.is_over()) strike_worker(life, worker);
    });
    return dice_.one_in(2) ? faults_.hold(life, command.id, some_place(), some_delay())
                           : san::Treatment{};
  };
  workers_tripwire_.arm(is_a_workers, dice_.spread(1, 16) - 1, act);
}

void Nemesis::strike_worker(Life& life, ThreadId worker) {
  const uint16_t portal = life.portal_of(worker);
  switch (dice_.below(6)) {
    case 0:
      return faults_.pause_worker(life, worker, some_duration());
    case 1:
      return faults_.drop_connections(life, portal);
    case 2:
      return reconfigure(life);
    case 3:
      return faults_.hinder(life, {dice_.pick({lose_reply, tear, busy, target_failure, notice,
                                               short_transfer, recovered_error, abort_late}),
                                   {.portal = portal},
                                   2s,
                                   dice_.between(1, 3)});
    default:
      return faults_.hinder(
          life,
          {dice_.pick({hold_in_fabric, hold_inside, hold_reply, standby, san::Effect::cut_off}),
           {.portal = portal},
           some_delay()});
  }
}

// One or all of them, perhaps with commands on their way.
void Nemesis::remove_paths(Life& life) {
  const std::optional<uint16_t> only = some_portal();
  const Duration lead = dice_.spread(1us, 2s);
  if (dice_.one_in(2)) faults_.hinder(life, {some_place(), {.portal = only}, lead + some_delay()});
  for (uint16_t portal = 1; portal <= life.machine().paths; ++portal) {
    if (only.value_or(portal) != portal) continue;
    faults_.later(lead, [this, &machine = life.machine(), portal] {
      faults_.remove_path(machine, portal, some_delay(), dice_.one_in(2));
    });
  }
}

void Nemesis::plan_fault() {
  if (has_paths_that_go() && dice_.one_in(2)) remove_paths(some_life());
  // Beside the other fault and not in its place, since no worker may ever send a command.
  if (cluster_.options().workers > 0 && dice_.one_in(3)) aim_at_a_worker();
  if (dice_.one_in(3)) return strike(some_life());
  auto act = [this](Life& life, const san::CommandView& command) {
    return strike_at(life, command);
  };
  const Geometry& geometry = cluster_.geometry();
  if (dice_.one_in(3)) {
    // At some step of the next takeover.
    tripwire_.arm([&](Life&, auto& command) { return fences_a_peer(command, geometry); }, 0,
                  [this, act](Life& recoverer, auto&) {
                    tripwire_.arm_for_step(recoverer, dice_.spread(1, 16) - 1, act);
                    return san::Treatment{};
                  });
    return strike(some_life());
  }
  tripwire_.arm([&](Life&, auto& command) { return is_step(command, geometry); },
                dice_.spread(1, 40) - 1, act);
}

san::Treatment Nemesis::strike_at(Life& life, const san::CommandView& command) {
  faults_.later(dice_.one_in(2) ? 0s : dice_.spread(10us, 2ms), [this, &life] {
    if (!life.is_over()) strike(life);
  });
  if (dice_.one_in(3)) return faults_.hold(life, command.id, some_place(), some_delay());
  if (command.operation != san::Operation::write || !dice_.one_in(3)) return {};
  referee_.note_disturbance();
  return {.effect = tear, .garbage = writes_metadata(command) && dice_.one_in(2)};
}

void Nemesis::strike(Life& life) { (this->*kinds[dice_.weighted(weights_)].strike)(life); }

// Short, near one of the deadlines, or long.
Duration Nemesis::some_duration() {
  const auto [grace, stale_window] = cluster_.options().format.deadlines();
  const Duration window = grace < stale_window && dice_.one_in(5) ? stale_window : grace;
  if (dice_.one_in(3)) return dice_.spread(1ms, window);
  return dice_.one_in(2) ? dice_.spread(window * 4 / 5, window * 3 / 2)
                         : dice_.spread(window, std::max(grace * 6, window * 3 / 2));
}

// One command can meet every delay of a run, so the limit is on the whole run.
Duration Nemesis::some_delay() {
  const Duration drawn = some_duration(), now = cluster_.world().elapsed();
  const FormatOptions& format = cluster_.options().format;
  if (!format.timed_fencing) return drawn;
  if (now > delays_end_ + unforced_delay / 2) delays_began_ = now;
  const Duration left = delays_began_ + format.max_io_delay - unforced_delay - now;
  const Duration delay = std::max<Duration>(std::min(drawn, left), 1ms);
  delays_end_ = std::max(delays_end_, now + delay);
  return delay;
}

san::Effect Nemesis::some_place() { return dice_.pick({hold_in_fabric, hold_inside, hold_reply}); }

std::optional<uint16_t> Nemesis::some_portal() {
  if (dice_.one_in(2)) return std::nullopt;
  return dice_.between(1, cluster_.options().paths);
}

void Nemesis::crash(Life& life) { faults_.crash(life); }

void Nemesis::crash_with_queue(Life& life) {
  faults_.stall(life, dice_.pick({hold_in_fabric, hold_inside}), some_delay());
  faults_.later(dice_.spread(1ms, 2s), [this, &life] { faults_.crash(life); });
}

void Nemesis::crash_all(Life& life) {
  for (size_t host = 0; host < cluster_.hosts(); ++host) faults_.crash(cluster_.life(host));
  if (dice_.one_in(2)) power_cut(life);
}

// The next daemon comes before any peer does, and finds an array that has lost its cache.
void Nemesis::restart(Life& life) {
  using enum san::PowerCut::Loss;
  faults_.crash(life);
  for (size_t host = 0; host < hosts_.size(); ++host) {
    if (&cluster_.life(host) == &life) hosts_[host].restart_at = 0s;
  }
  faults_.later(dice_.spread(10us, 2 * tending_interval),
                [this] { faults_.power_cut({dice_.pick({random, everything}), dice_.one_in(4)}); });
}

// In the restart record, or in the bytes behind it.
void Nemesis::damage_memory(Machine& machine) {
  machine.has_damaged_memory = true;
  const uint64_t start = dice_.pick<uint64_t>({0, 64, 128});
  const uint64_t place = (start + dice_.spread(1, 4 * KiB) - 1) % LastingMemory::size;
  trace("the run directory of {} is damaged at {}", machine.name, place);
  machine.memory->bytes()[place] ^= 1 << dice_.below(8);
}

void Nemesis::pause(Life& life) { faults_.pause(life, some_duration()); }

void Nemesis::stall(Life& life) {
  faults_.hinder(life, {some_place(), {.portal = some_portal()}, some_delay()});
}

void Nemesis::stall_all(Life&) {
  san::Effect place = some_place();
  faults_.stall_all(place, some_delay());
}

void Nemesis::cut_off(Life& life) {
  faults_.hinder(life, {san::Effect::cut_off, {.portal = some_portal()}, some_duration()});
}

void Nemesis::drop_connections(Life& life) { faults_.drop_connections(life, some_portal()); }

void Nemesis::spoil_commands(Life& life) {
  using enum san::Operation;
  san::Fault fault{dice_.pick({lose_reply, lose_reply, tear, busy, target_failure, short_transfer}),
                   {},
                   2s,
                   dice_.between(1, 3)};
  if (fault.effect != tear && fault.effect != busy && dice_.one_in(2)) {
    fault.scope.operations = {
        dice_.pick({compare_and_write, compare_and_write, write, reserve_out})};
    // Past the slots, or heartbeats would take all of it.
    Sector regions = cluster_.geometry().region_table;
    if (dice_.one_in(2)) fault.scope.sectors = {regions.value, UINT64_MAX / 2};
  }
  faults_.hinder(life, std::move(fault));
}

void Nemesis::spoil_aborts(Life& life) {
  Duration duration = some_delay();
  if (dice_.one_in(2)) {
    faults_.hinder(life, {.effect = slow_abort, .duration = duration, .delay = some_delay()});
  } else {
    faults_.hinder(life, {.effect = tear_aborted, .duration = duration});
  }
  faults_.stall(life, hold_inside, duration);
}

// Nothing here is an excuse for an error.
void Nemesis::answer_oddly(Life& life) {
  san::Fault fault{
      dice_.pick({reject_halfway, recovered_error, deferred_error, cut_sense, abort_late}),
      {},
      2s,
      dice_.spread(1, 16)};
  if (dice_.one_in(2)) {
    using enum san::Operation;
    fault.scope.operations = {dice_.pick(
        {read, write, compare_and_write, flush, write_same, reserve_in, reserve_out, other})};
  }
  faults_.hinder(life, std::move(fault));
}

void Nemesis::refuse_for_now(Life& life) {
  const san::Effect effect = dice_.pick({not_ready, allocating});
  if (dice_.one_in(4)) return faults_.stall_all(effect, some_delay());
  san::Scope scope{.portal = some_portal()};
  // Claims have their space already, so the heartbeat may go on.
  if (effect == allocating && dice_.one_in(2)) scope.operations = {san::Operation::write};
  faults_.hinder(life, {effect, scope, some_delay()});
}

void Nemesis::reconfigure(Life&) {
  faults_.reconfigure({.volatile_cache = !dice_.one_in(3),
                       .transfer_limit = dice_.pick({64 * KiB, 256 * KiB + 512, 32 * MiB}),
                       .write_same_limit = dice_.pick({256 * KiB, 3 * MiB, 256 * MiB})});
}

void Nemesis::give_odd_news(Life& life) {
  faults_.hinder(
      life, {dice_.pick({notice, notice, aca_active, short_keys}), {}, 2s, dice_.between(1, 3)});
}

void Nemesis::put_on_standby(Life& life) {
  const std::optional<uint16_t> portal = some_portal();
  const Duration duration = some_delay();
  if (cluster_.options().array.alua == san::Alua::none) {
    return faults_.hinder(life, {standby, {.portal = portal}, duration});
  }
  // As an array does it: for all hosts, by way of a transition, and back again.
  const san::Effect state = dice_.pick({non_optimised, standby, unavailable});
  const Duration transition = dice_.spread(100us, std::max<Duration>(duration / 4, 1ms));
  for (size_t host = 0; host < cluster_.hosts(); ++host) {
    faults_.hinder(cluster_.life(host), {transitioning, {}, std::min(transition, duration)});
    faults_.hinder(cluster_.life(host), {state, {.portal = portal}, duration});
  }
}

// The foreign_reset and the foreign_clear, perhaps with some other news waiting before them.
void Nemesis::meddle(Life& life) {
  if (dice_.one_in(3)) grow(life);
  faults_.meddle(dice_.pick({san::Management::reset, san::Management::clear_task_set}));
}

void Nemesis::fail_commands(Life& life) {
  san::Fault fault{dice_.pick({medium_error, no_space, flip_bit, fail_late, write_protected}),
                   {.host = life.machine().name},
                   5s,
                   dice_.spread(1, 4)};
  if (fault.effect == flip_bit) {
    // Guest data has no checksum, and two flips could hit both copies of a page.
    fault.scope.operations = {san::Operation::read};
    fault.scope.sectors = faults_.metadata_area();
    fault.count = 1;
  } else if (!dice_.one_in(4)) {
    fault.scope.sectors = {cluster_.geometry().journal_area.value, UINT64_MAX / 2};
  }
  if (errors_ == Errors::long_lasting && fault.effect != flip_bit) prolong(life, fault);
  faults_.fail_commands(std::move(fault));
}

void Nemesis::prolong(Life& life, san::Fault& fault) {
  using enum san::Operation;
  fault.count = dice_.spread(1, 200);
  fault.skip = dice_.below(8);
  fault.scope.sectors = {cluster_.geometry().journal_area.value, UINT64_MAX / 2};
  for (san::Operation operation : {read, write, compare_and_write, unmap, write_same}) {
    if (dice_.one_in(2)) fault.scope.operations.push_back(operation);
  }
  if (fault.scope.operations.empty()) fault.scope.operations = {read};
  if (dice_.one_in(2)) fault.scope.host = "";
  if (!dice_.one_in(2)) return;

  // A claim's reply is lost, and then its record cannot be read back.
  faults_.hinder(
      life,
      {lose_reply, {.operations = {compare_and_write}, .sectors = fault.scope.sectors}, 1s, 1});
  fault.effect = medium_error;
  fault.scope.operations = {read};
  fault.count = dice_.spread(20, 200);
}

void Nemesis::power_cut(Life& life) {
  using enum san::PowerCut::Loss;
  faults_.power_cut({dice_.pick({random, random, everything}), dice_.one_in(2),
                     dice_.one_in(2) ? 0s : some_duration()});
  // A host that lives on sends its unanswered writes again.
  if (dice_.one_in(2)) faults_.crash(life);
}

void Nemesis::disturb_clock(Life& life) {
  if (cluster_.options().format.timed_fencing) return;
  if (dice_.one_in(2)) {
    double speedup = 1 + (max_clock_rate - 1) * double(dice_.below(101)) / 100;
    return faults_.set_clock_rate(life, dice_.one_in(2) ? speedup : 1 / speedup);
  }
  Duration forward = dice_.spread(10ms, 10h);
  faults_.jump_clock(life, forward, dice_.spread(1s, 1000h) * (dice_.one_in(2) ? 1 : -1));
}

void Nemesis::evict(Life& victim) { jobs_.spawn(evict_from(some_life(), victim)); }
void Nemesis::unmount(Life& life) { jobs_.spawn(unmount_on(life)); }

void Nemesis::grow(Life& life) {
  uint64_t regions = dice_.spread(1, 8);
  uint64_t added = regions * cluster_.geometry().region_blocks * block_bytes;
  ATSFS_ASSERT(cluster_.array().grow(cluster_.array().options().bytes + added).has_value());
  jobs_.spawn(grow_from(life));
}

// Often just as some host comes back, which may be old.
void Nemesis::upgrade(Life& life) {
  if (cluster_.options().format.features != older_features) return;
  const size_t host = dice_.below(cluster_.hosts());
  if (cluster_.life(host).is_over()) {
    hosts_[host] = {};
    start_some_version(host);
  }
  jobs_.spawn(upgrade_from(life));
}

Task<> Nemesis::upgrade_from(Life& life) {
  co_await life.runtime().sleep(dice_.spread(10us, 50ms));
  if (!life.is_serving()) co_return;
  Result<Features> added = co_await life.volume().switch_on({});
  trace("{} upgrades -> {}", life.fate.name, added ? to_string(*added) : added.error().message);
}

Task<> Nemesis::evict_from(Life& life, Life& victim) {
  co_await life.runtime().yield();
  if (!life.is_serving() || &life.machine() == &victim.machine()) co_return;
  Client client(referee_, life);
  (void)co_await client.evict(victim);
}

Task<> Nemesis::unmount_on(Life& life) {
  co_await life.runtime().yield();
  referee_.note_disturbance();
  if (life.is_serving()) (void)co_await life.unmount();
}

Task<> Nemesis::grow_from(Life& life) {
  co_await life.runtime().yield();
  if (!life.is_serving()) co_return;
  Result<uint64_t> gained = co_await life.volume().grow();
  trace("{} grows the volume -> {}", life.fate.name, gained ? "ok" : gained.error().message);
}

}  // namespace atsfs::sim
