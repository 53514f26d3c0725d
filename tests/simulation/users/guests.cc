#include "tests/simulation/users/guests.h"

namespace atsfs::sim {

Guests::Guests(Referee& referee, Duration longest_rest)
    : referee_(referee),
      dice_(referee.cluster().options().seed * 3 + 1),
      longest_rest_(longest_rest),
      are_any_(dice_.one_in(3)),
      changed_(referee.cluster().world()),
      users_(referee.cluster().world()) {}

void Guests::begin_on(Life& life) {
  if (!are_any_) return;
  const bool is_first = latest_.insert_or_assign(life.machine().name, &life).second;
  if (is_first) users_.spawn(use_machine(life.machine()));
  changed_.notify_all();
}

void Guests::wind_down() {
  is_winding_down_ = true;
  changed_.notify_all();
}

// Null once it is time to end.
Task<Life*> Guests::next_life(Machine& machine) {
  while (!is_winding_down_ && !latest_[machine.name]->is_serving()) co_await changed_.wait();
  co_return is_winding_down_ ? nullptr : latest_[machine.name];
}

Task<> Guests::use_machine(Machine& machine) {
  while (Life* life = co_await next_life(machine)) {
    Guest guest(referee_, *life);
    Status status = co_await start(guest, clients_.emplace_back(referee_, *life));
    while (status) {
      co_await run(guest);
      if (guest.life().is_serving()) break;
      do {
        Life* next = co_await next_life(machine);
        const auto refusal = next ? co_await guest.wake(*next) : Refusal{{}, {Code::stale}};
        status = refusal ? fail(refusal->error) : ok();
      } while (failed_with(status, Code::fenced) && !guest.life().is_serving());
    }
    co_await guest.end();
    if (!is_winding_down_) co_await changed_.wait_for(dice_.spread(1ms, longest_rest_));
    co_await machine.runtime.yield();
  }
}

Task<Status> Guests::start(Guest& guest, Client& client) {
  const uint64_t images = 2 * referee_.cluster().hosts() + 1, first = dice_.below(images);
  auto place = [&](uint64_t number) { return in_root(fmt::format("vm{}", number % images)); };
  const Access access = dice_.one_in(5) ? Access::none : Access::exclusive;
  CO_TRY(co_await guest.attach(client, place(first), access));
  if (dice_.one_in(2) || !guest.life().is_serving()) co_return ok();
  const Access second = dice_.pick({Access::shared, Access::exclusive});
  co_return co_await guest.attach(client, place(first + 1), second);
}

// Until it ends by itself, or its host does.
Task<> Guests::run(Guest& guest) {
  Life& life = guest.life();
  auto is_at_work = [&] { return !is_winding_down_ && life.is_serving(); };
  for (uint64_t bursts = dice_.spread(1, 200); bursts > 0 && is_at_work(); --bursts) {
    for (uint64_t burst = dice_.below(6); burst > 0 && is_at_work(); --burst) {
      (void)co_await make_request(guest.disk(dice_.below(guest.disks())));
    }
    if (is_at_work()) co_await changed_.wait_for(dice_.spread(longest_rest_ / 100, longest_rest_));
    co_await life.runtime().yield();
  }
}

Task<Status> Guests::make_request(CheckedFile& file) {
  const uint64_t block = dice_.below(3) * block_bytes, offset = block + dice_.below(4) * 512;
  const uint64_t length = dice_.spread(1, 2 * KiB), choice = dice_.below(10);
  if (file.access() == Access::shared || choice < 2) return file.read(offset, length);
  if (choice == 2) return file.sync();
  if (choice == 3) return file.zero(block, block_bytes, ZeroMode::punch, true);
  // Only whole pages stay in the array's cache.
  return choice < 8 ? file.write(block, page_bytes) : file.write(offset, length);
}

}  // namespace atsfs::sim
