// What all checkers share: the order of events, what befell each life of a host, and the verdict.
#pragma once

#include <fmt/core.h>

#include <compare>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/virtual_time.h"

namespace atsfs::sim {

// Events at one time still have an order. A default Moment has not come yet.
struct Moment {
  uint64_t order = UINT64_MAX;
  Duration time = 1'000'000h;

  auto operator<=>(const Moment&) const = default;
  bool has_come() const { return order != UINT64_MAX; }
};

struct Interval {
  Moment began, ended;
};

class Timeline {
 public:
  explicit Timeline(VirtualTime& world) : world_(world) {}
  Moment now() { return {++events_, world_.elapsed()}; }

 private:
  VirtualTime& world_;
  uint64_t events_ = 0;
};

// One life of one host, as seen from outside.
struct Fate {
  std::string name;
  Moment ended;                            // it crashed or began to unmount
  Moment deposed;                          // a peer moved its slot out of LIVE
  Moment shut_out;                         // its slot says that its commands have drained
  Moment recovered;                        // its slot says that its claims are free
  std::vector<const Fate*> heirs;          // later lives that were started to adopt its claims
  std::map<uint16_t, Interval> drainings;  // from deposed to drained, for each slot that it had
  Duration impaired{};  // how long faults aimed at this host alone have held it up
  Duration impaired_until{};
  bool has_slot = false;                   // live, or being fenced
  bool is_leaving = false;                 // it has begun to unmount
  std::optional<Duration> met_full_array;  // when a command was last refused for want of space
  Duration last_beat{};                    // when it last wrote its own slot
  Duration mounted_at{};
  Duration watching_since{};  // its mount, or the last jump of its clock
  int asking = 0;             // requests under way that may need a silent host
  Duration last_asked{};      // when one of those last ended
};

// Marks such a request, for as long as it lives.
class Asking {
 public:
  Asking(Fate& fate, Timeline& timeline) : fate_(fate), timeline_(timeline) { ++fate_.asking; }
  Asking(const Asking&) = delete;
  ~Asking() {
    --fate_.asking;
    fate_.last_asked = timeline_.now().time;
  }

 private:
  Fate& fate_;
  Timeline& timeline_;
};

// Names the present run in the report of a broken promise, a broken invariant or a crash.
void set_run_label(std::string label);
const std::string& run_label();

// Ends the process: a run that has broken a promise cannot be trusted to wind down.
[[noreturn]] void report_broken(std::string_view promise, std::string_view evidence);

template <typename... Arguments>
void require(bool holds, std::string_view promise, fmt::format_string<Arguments...> evidence,
             Arguments&&... arguments) {
  if (!holds) report_broken(promise, fmt::format(evidence, std::forward<Arguments>(arguments)...));
}

inline constexpr int broken_promise_exit_code = 3;

}  // namespace atsfs::sim
