#include "tests/simulation/users/lock_users.h"

#include "tests/simulation/calm_phase.h"

namespace atsfs::sim {

LockUsers::LockUsers(Referee& referee, Duration longest_rest)
    : referee_(referee),
      dice_(referee.cluster().options().seed),
      longest_rest_(longest_rest),
      users_per_host_(dice_.pick({0, 0, 1, 2})),
      files_(dice_.between(1, 2)),
      wound_down_(referee.cluster().world()),
      users_(referee.cluster().world()) {}

void LockUsers::begin_on(Life& life) {
  HostUsers& host = host_users_.emplace_back(referee_, life);
  for (uint64_t user = 0; user < users_per_host_; ++user) users_.spawn(work(host));
}

void LockUsers::wind_down() {
  is_winding_down_ = true;
  wound_down_.notify_all();
}

LockedRange LockUsers::some_lock() {
  const uint64_t first = dice_.below(cells);
  const ByteRange part{first, dice_.between(first, cells - 1)};
  return {dice_.pick({part, part, all_cells, every_byte, flock_byte}), !dice_.one_in(3)};
}

Task<> LockUsers::work(HostUsers& host) {
  Life& life = host.client.life();
  while (life.is_serving() && is_at_work(life)) {
    co_await life.runtime().sleep(dice_.spread(1us, 5ms));
    co_await use_file(host, place(dice_.below(files_)));
    if (is_at_work(life)) co_await wound_down_.wait_for(dice_.spread(1ms, longest_rest_));
  }
}

Task<> LockUsers::use_file(HostUsers& host, Place place) {
  Life& life = host.client.life();
  if (!is_at_work(life)) co_return;
  const Releases removals_at_open = removals_;
  Result<SharedFile> file = co_await host.client.open(place);
  if (failed_with(file, Code::not_found)) file = co_await host.client.create(place);
  if (!file) co_return;
  auto& table = host.tables[(*file)->id()];
  if (!table) table = std::make_shared<ByteLocks>();
  CheckedLocks locks(referee_, life, **file, table);
  // A fenced host is given one more turn, which must fail.
  for (uint64_t turns = dice_.spread(1, 30); turns > 0 && is_at_work(life); --turns) {
    const bool was_serving = life.is_serving();
    const Status status = co_await take_a_turn(life, locks, removals_at_open);
    if (dice_.one_in(40) && is_at_work(life)) {
      ++removals_.begun, ++removals_.running;
      (void)co_await host.client.unlink(place);
      --removals_.running;
    }
    (void)co_await locks.unlock_all();
    if (failed_with(status, Code::stale) || !was_serving || !is_at_work(life)) break;
    co_await wound_down_.wait_for(dice_.spread(10us, longest_rest_));
    co_await life.runtime().yield();
  }
  (void)co_await (*file)->close();
}

Task<Status> LockUsers::take_a_turn(Life& life, CheckedLocks& locks,
                                    const Releases& removals_at_open) {
  VirtualTime& world = referee_.cluster().world();
  for (uint64_t steps = dice_.between(1, 4); steps > 0 && is_at_work(life); --steps) {
    // Two that wait may wait for each other, so each gives up in the end.
    const Duration limit = world.elapsed() + dice_.spread(1ms, longest_rest_);
    std::function<bool()> keep_waiting;
    if (dice_.one_in(2)) keep_waiting = [&] { return world.elapsed() < limit && is_at_work(life); };
    const Status locked = co_await locks.lock(some_lock(), keep_waiting);
    if (!failed_with(locked, Code::busy)) CO_TRY(locked);
    for (uint64_t uses = dice_.below(4); uses > 0 && is_at_work(life); --uses) {
      CO_TRY(co_await use_cell(locks, removals_at_open));
    }
    if (dice_.one_in(3) && is_at_work(life)) {
      co_await wound_down_.wait_for(dice_.spread(1ms, longest_rest_));
      co_await life.runtime().yield();
    }
    if (dice_.one_in(4)) CO_TRY(co_await locks.test(some_lock()));
    if (dice_.one_in(3)) CO_TRY(co_await locks.unlock(some_lock().range));
  }
  co_return ok();
}

Task<Status> LockUsers::use_cell(CheckedLocks& locks, const Releases& removals_at_open) {
  const uint64_t cell = dice_.below(cells);
  if (!locks.holds(cell, false)) co_return ok();
  if (!locks.holds(cell, true) || dice_.one_in(2)) co_return co_await locks.read(cell);
  const Status written = co_await locks.write(cell);
  // The holder of another range may have the lease, and so may a creator or remover that is held
  // up.
  bool is_alone = removals_at_open.running == 0 && removals_at_open.begun == removals_.begun &&
                  !referee_.is_disturbed();
  for (uint64_t other = 0; other < cells; ++other) is_alone &= locks.holds(other, true);
  require(
      !failed_with(written, Code::superseded) && !(is_alone && failed_with(written, Code::busy)),
      "lock data", "the holder of a lock could not write");
  co_return written;
}

void LockUsers::require_all_free() {
  SimulatedCluster& cluster = referee_.cluster();
  auto is_serving = [](Life& life) { return life.is_serving(); };
  const auto survivor = std::ranges::find_if(cluster.lives(), is_serving);
  if (users_per_host_ == 0 || survivor == cluster.lives().end()) return;
  Client client(referee_, *survivor);
  for (uint64_t number = 0; number < files_; ++number) {
    Result<SharedFile> file = cluster.run(client.open(place(number)));
    if (failed_with(file, Code::not_found)) continue;
    require(file.has_value(), "progress", "cannot open {}", place(number).name);
    std::shared_ptr<ByteLocks> table = std::make_shared<ByteLocks>();
    for (HostUsers& host : host_users_) {
      auto known = host.tables.find((*file)->id());
      if (&host.client.life() == &*survivor && known != host.tables.end()) table = known->second;
    }
    CheckedLocks locks(referee_, *survivor, **file, table);
    // An unlock that failed is tried again at the next heartbeat.
    const Duration limit = cluster.world().elapsed() + 3s;
    auto keep_waiting = [&] { return cluster.world().elapsed() < limit; };
    for (ByteRange range : {every_byte, flock_byte}) {
      must(cluster, locks.lock({range, true}, keep_waiting), "lock release");
    }
    for (uint64_t cell = 0; cell < cells; ++cell) must(cluster, locks.read(cell), "lock data");
    must(cluster, locks.unlock_all());
    must(cluster, (*file)->close());
  }
}

}  // namespace atsfs::sim
