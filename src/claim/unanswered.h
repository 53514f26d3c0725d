// The steps of this host's takeovers that are waiting for the array, in the order of their asking.
#pragma once

#include <optional>
#include <set>

#include "base/task.h"

namespace atsfs {

class Unanswered {
 public:
  template <typename T>
  Task<T> track(Task<T> step) {
    const uint64_t number = ++begun_;
    waiting_.insert(number);
    T outcome = co_await step;
    waiting_.erase(number);
    co_return outcome;
  }

  // It changes for as long as the array answers them all, however slowly.
  std::optional<uint64_t> oldest() const {
    return waiting_.empty() ? std::nullopt : std::optional(*waiting_.begin());
  }
  uint64_t newest() const { return begun_; }  // answered or not

 private:
  uint64_t begun_ = 0;
  std::set<uint64_t> waiting_;
};

}  // namespace atsfs
