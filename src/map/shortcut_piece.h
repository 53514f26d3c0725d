// One command's worth of a Shortcut's request. Only the Shortcut includes this.
//
// Each step resumes `then` on the worker, perhaps within the call, and that may destroy the Piece.
#pragma once

#include "base/visit.h"
#include "map/by_block.h"

namespace atsfs {

// What one worker needs, and no other thread touches.
struct Shortcut::Seat {
  const ThreadId worker;
  Channel& channel;
  Runtime& here;
  Visitor& visitor;
  FairShare line;
};

class Shortcut::Piece {
 public:
  using Then = std::coroutine_handle<>;

  Piece(Shortcut& shortcut, Seat& seat) : shortcut_(shortcut), seat_(seat) {}

  // False, and nothing more, if the core must read it.
  bool may_read(Block block, uint64_t length) const;
  void read(Block block, uint64_t offset, Buffers into, Then then);
  // As HostSession::vouch_for.
  void vouch(Then then);
  bool is_read() const { return transfer_.is_done; }

  // For the block in which `begin` lies, of a write that has nothing after `end`.
  void place(GuestIo& write, uint64_t begin, uint64_t end, Then then);
  bool is_placed() const { return shortcut_.can_reach(target_); }
  // If it is not done, and is the first of its write that is not, it says so in `served`.
  void write(uint64_t offset, Buffers from, Then then);

 private:
  template <auto Next>
  Then step() {
    return next_.set<Next>(this);
  }

  void take_turn();
  void send();
  void on_reply();
  void place_on_the_core();
  void await_record();
  void on_record();
  void end_write();
  Detached finish_on_the_core();

  Shortcut& shortcut_;
  Seat& seat_;
  Callback next_;
  Then then_;
  Transfer transfer_;
  uint64_t length_ = 0;
  GuestIo* write_ = nullptr;
  uint64_t begin_ = 0, end_ = 0;
  Location target_{Location::Kind::needs_core};
  std::optional<Signal::Waiter> in_line_;
  iovec any_;
  SectorBytes any_bytes_;
};

}  // namespace atsfs
