// One line on stderr that says how far a copy has got.
#pragma once

#include <chrono>
#include <optional>

#include "cli/sparse_copy.h"

namespace atsfs::cli {

class ProgressLine {
 public:
  // It is shown on a terminal, or if it `is_asked_for`.
  explicit ProgressLine(bool is_asked_for);
  ProgressLine(const ProgressLine&) = delete;
  ~ProgressLine() { end(); }

  bool is_shown() const { return is_shown_; }
  // It may be called at any rate.
  void update(CopyProgress progress);
  // Shows the last update. The next one begins another line.
  void end();

 private:
  using Clock = std::chrono::steady_clock;

  void print();

  const bool is_shown_;
  const Clock::time_point started_ = Clock::now();
  Clock::time_point printed_;
  std::optional<CopyProgress> latest_;
};

}  // namespace atsfs::cli
