// Counts the work that is under way, so that its owner can wait for all of it to end. Keeping new
// work out meanwhile is the owner's business.
//
//   auto entry = gate.enter();
//   while (!gate.is_empty()) co_await gate.emptied().wait();
#pragma once

#include <memory>

#include "base/signal.h"

namespace atsfs {

class Gate {
  struct Leave {
    void operator()(Gate* gate) const {
      if (--gate->inside_ == 0) gate->emptied_.notify_all();
    }
  };

 public:
  using Entry = std::unique_ptr<Gate, Leave>;

  explicit Gate(Runtime& runtime) : emptied_(runtime) {}

  [[nodiscard]] Entry enter() {
    ++inside_;
    return Entry(this);
  }
  bool is_empty() const { return inside_ == 0; }
  Signal& emptied() { return emptied_; }

 private:
  Signal emptied_;
  uint64_t inside_ = 0;
};

}  // namespace atsfs
