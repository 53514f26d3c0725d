// What this host's kernel takes for the size of a file. No I/O.
//
// The kernel turns an append into a write at the size that it last heard of, and asks nobody first.
// We cannot know that size for sure, because the kernel drops or delays an answer that races with
// another request. So we keep every size that it may have: there is one, unless the file has been
// looked at while its size moved.
#pragma once

#include <algorithm>
#include <optional>
#include <unordered_map>
#include <vector>

#include "image/handle.h"

namespace atsfs::fuse {

class KernelSize {
 public:
  // An answer with attributes has carried this size.
  void note_answer(uint64_t size) {
    for (Guess& guess : guesses_) guess.is_likely = false;
    add({size, true});
    outdated_ = false;
    ++answers_;
  }
  // We are about to raise it. Requests that were placed by the old size may still come.
  void note_raise(uint64_t size) {
    add({size, true});
    raised_to_ = size;
  }
  // The kernel takes the outcome of a truncate over any answer. A raise may land after it.
  void note_truncate(uint64_t size) {
    guesses_.clear();
    if (auto raised = std::exchange(raised_to_, std::nullopt)) add({*raised, false});
    note_answer(size);
  }
  // The kernel has shown that it has this size, by trying to truncate the file to it.
  void note_refused_truncate(uint64_t size) {
    note_truncate(size);
    outdated_ = true;
  }
  // A change that reached this far has succeeded, by the kernel's own reckoning of offsets.
  void note_growth(uint64_t end) {
    if (std::ranges::none_of(guesses_, [&](Guess guess) { return guess.size < end; })) return;
    for (Guess guess : std::exchange(guesses_, {})) {
      const uint64_t size = std::max(guess.size, end);
      add({size, guess.is_likely || is_likely(size)});
    }
  }
  // A write has come at an earlier size, and was no append. Asking again would slow a guest.
  void rule_out(uint64_t size) { std::erase(guesses_, Guess{size, false}); }

  bool may_be(uint64_t size) const { return std::ranges::count(guesses_, size, &Guess::size) > 0; }
  bool is_likely(uint64_t size) const {
    return std::ranges::count(guesses_, Guess{size, true}) > 0;
  }
  uint64_t latest() const { return guesses_.empty() ? 0 : guesses_.back().size; }
  uint64_t answers() const { return answers_; }

  // Only another host can outdate it, and so only between two of this host's tenures. `tenure` is
  // the mark of the present one, and nothing has been changed in it if this is its first call.
  void compare(WriteMark tenure, uint64_t true_size) {
    if (std::exchange(compared_in_, tenure) == tenure) return;
    outdated_ = guesses_.empty() || std::ranges::any_of(guesses_, [&](Guess guess) {
                  return guess.is_likely && guess.size != true_size;
                });
  }
  bool is_compared_in(WriteMark tenure) const { return compared_in_ == tenure; }
  bool is_outdated() const { return outdated_; }

 private:
  struct Guess {
    uint64_t size;
    bool is_likely;  // no answer has replaced it
    bool operator==(const Guess&) const = default;
  };
  // The kernel would have to drop so many answers in a row, each with a new size.
  static constexpr size_t max_guesses = 16;

  void add(Guess guess) {
    std::erase_if(guesses_, [&](Guess other) { return other.size == guess.size; });
    if (guesses_.size() == max_guesses) guesses_.erase(guesses_.begin());
    guesses_.push_back(guess);
  }

  std::vector<Guess> guesses_;  // the latest is last
  std::optional<uint64_t> raised_to_;
  std::optional<WriteMark> compared_in_;
  bool outdated_ = false;
  uint64_t answers_ = 0;
};

// One for each inode that the kernel has, open or not: an open does not tell it the size again.
class KernelSizes {
 public:
  KernelSize& of(uint64_t inode) { return inodes_[inode].size; }

  void note_lookup(uint64_t inode) { ++inodes_[inode].lookups; }
  void forget(uint64_t inode, uint64_t lookups) {
    auto found = inodes_.find(inode);
    if (found == inodes_.end()) return;
    found->second.lookups -= std::min(lookups, found->second.lookups);
    if (found->second.lookups == 0) inodes_.erase(found);
  }

 private:
  struct Inode {
    KernelSize size;
    uint64_t lookups = 0;
  };
  std::unordered_map<uint64_t, Inode> inodes_;
};

}  // namespace atsfs::fuse
