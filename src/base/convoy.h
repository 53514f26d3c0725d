// While one lives, what its thread sends to an EventLoop is held, and then goes all together. Each
// loop's lock and its cache line then change hands once, and not for every coroutine.
// See journal/lending.md.
//
// Invariants:
// - Each loop gets its coroutines in the order in which they were sent.
// - Its thread waits for no other meanwhile.
#pragma once

namespace atsfs {

class Convoy {
 public:
  Convoy();
  Convoy(const Convoy&) = delete;
  ~Convoy();  // the outermost one sends
};

}  // namespace atsfs
