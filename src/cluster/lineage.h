// Which incarnations of a host a guest may pass between. cluster/succession.h has the rule.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>

#include "base/files.h"

namespace atsfs {

// If two incarnations have the same Lineage, every write that the earlier one acknowledged is on
// the LUN, flushed or not, and no peer took the host over with any of them outstanding.
struct Lineage {
  // Drawn anew when the LUN is another or has gone back in time, or nothing is known of the past.
  // Not even a file's id carries over from one history to the next.
  uint64_t history = 0;
  uint64_t breaks = 0;

  bool operator==(const Lineage&) const = default;
};

// Which files may have lost acknowledged writes at each break of one history. It errs only towards
// a loss: when it runs out of room, it says that everything was lost.
class Losses {
 public:
  static constexpr size_t max_files = 400;

  // For a handle that last knew of `since`.
  bool may_touch(FileIndex file, Lineage since) const {
    const auto listed = std::span(files_).first(std::min<uint64_t>(count_, max_files));
    return may_touch_any(since) ||
           (since.breaks < listed_before_ && std::ranges::count(listed, file) > 0);
  }

  // No comparison has bounded the loss. A flush may have failed, or covered less than it should.
  bool may_touch_any(Lineage since) const { return since.breaks < all_before_; }

  // `next` is the lineage that the break begins.
  void add_everything(Lineage next) {
    all_before_ = listed_before_ = next.breaks;
    count_ = 0;
  }
  // Only the latest loss is told by file. Whoever has slept through two is refused.
  void add(std::span<const FileIndex> files, Lineage next) {
    if (files.empty()) return;
    if (files.size() > max_files) return add_everything(next);
    all_before_ = listed_before_;
    listed_before_ = next.breaks;
    count_ = files.size();
    std::ranges::copy(files, files_.begin());
  }

 private:
  uint64_t all_before_ = 0, listed_before_ = 0, count_ = 0;
  std::array<FileIndex, max_files> files_{};
};

}  // namespace atsfs
