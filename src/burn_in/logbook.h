// One host's Tally as it grows, and whether its run goes on.
#pragma once

#include <functional>

#include "base/runtime.h"
#include "burn_in/tally.h"

namespace atsfs::burn_in {

class Logbook {
 public:
  // What is told is for this host's operator, and may name anything.
  using Tell = std::function<void(const std::string&)>;

  Logbook(Runtime& runtime, Tell tell) : runtime_(runtime), tell_(std::move(tell)) {}

  // The hosts have met.
  void begin(size_t host_number) {
    host_ = host_number;
    began_ = runtime_.now();
  }
  size_t host() const { return host_; }
  double seconds_at(Instant time) const { return host_ ? in_seconds(time - began_) : 0; }
  double seconds() const { return seconds_at(runtime_.now()); }

  void tell(const std::string& text) const { tell_(text); }
  // The first reason stays. Both this and `detail` are published.
  void halt(std::string reason) {
    if (!is_halted()) why_halted_ = std::move(reason);
  }
  void violate(Check check, std::string detail) {
    if (tally.violations.size() >= Tally::max_violations) return;
    tell("FAILED: " + detail);
    tally.violations.push_back({host_, seconds(), check, std::move(detail)});
    halt("a check failed");
  }
  bool is_halted() const { return !why_halted_.empty(); }
  const std::string& why_halted() const { return why_halted_; }
  Status check_goes_on() const { return is_halted() ? fail(Code::interrupted, "halted") : ok(); }

  Tally tally;

 private:
  Runtime& runtime_;
  const Tell tell_;
  size_t host_ = 0;
  Instant began_;
  std::string why_halted_;
};

}  // namespace atsfs::burn_in
