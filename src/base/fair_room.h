// A fixed amount of something, such as memory, and a line for each party that wants some of it. A
// flood waits in its own line, and holds nothing while it waits. One thread uses it.
//
// Invariants:
// - No more than `size` is out.
// - The line that holds least is served next, and equal ones in turn. Each line keeps its order.
// - The last `reserve` goes only to lines that hold nothing, so one that is stuck stops no other.
#pragma once

#include <list>
#include <map>
#include <memory>
#include <unordered_map>

#include "base/signal.h"
#include "base/task.h"

namespace atsfs {

//   auto place = co_await room.enter(party, amount);
class FairRoom {
  struct Leave {
    uint64_t party, amount;
    void operator()(FairRoom* room) const { room->leave(party, amount); }
  };

 public:
  using Place = std::unique_ptr<FairRoom, Leave>;

  FairRoom(Runtime& runtime, uint64_t size, uint64_t reserve)
      : runtime_(runtime), size_(size), reserve_(reserve) {}
  FairRoom(const FairRoom&) = delete;

  Task<Place> enter(uint64_t party, uint64_t amount);

 private:
  struct Waiter {
    uint64_t amount;
    Signal admitted;
  };
  struct Line {
    uint64_t held = 0;
    uint64_t ticket = 0;  // drawn when its first waiter came to the front
    std::list<Waiter*> waiters;

    std::pair<uint64_t, uint64_t> rank() const { return {held, ticket}; }
  };

  bool has_room(const Line& line, uint64_t amount) const;
  void admit_waiters();
  void leave(uint64_t party, uint64_t amount);

  Runtime& runtime_;
  const uint64_t size_, reserve_;
  uint64_t held_ = 0, tickets_ = 0;
  std::unordered_map<uint64_t, Line> lines_;                // that hold or wait
  std::map<std::pair<uint64_t, uint64_t>, Line*> waiting_;  // by rank
};

}  // namespace atsfs
