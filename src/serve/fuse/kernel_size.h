// What this host's kernel takes for the size of a file. No I/O, but each change is kept for the
// next daemon.
//
// The kernel turns an append into a write at the size that it last heard of, and asks nobody first.
// We cannot know that size for sure, because the kernel drops or delays an answer that races with
// another request. So we keep every size that it may have: there is one, unless the file has been
// looked at while its size moved.
//
// Invariant: a size is dropped only by proof that the kernel has left it, and that no append which
// was placed by it is still to come. An answer to stat is no such proof.
#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <unordered_map>
#include <vector>

#include "image/handle.h"
#include "serve/fuse/kept_records.h"
#include "serve/fuse/shared_openings.h"

namespace atsfs::fuse {

class KernelSize {
  struct Guess {
    uint64_t size;
    bool is_likely;  // no answer has replaced it
    bool operator==(const Guess&) const = default;
  };
  // The kernel would have to drop so many answers in a row, each with a new size.
  static constexpr size_t max_guesses = 16;

 public:
  struct Saved {
    uint64_t lookups, guess_count;
    std::array<Guess, max_guesses> guesses;
    std::optional<uint64_t> raised_to;
    std::optional<WriteMark> compared_in;
    bool outdated, contested;
  };
  static_assert(sizeof(Saved) == 312, "raise table_version");

  KernelSize(KeptRecords& kept, uint64_t inode, const Saved& saved = Saved())
      : kept_(kept),
        inode_(inode),
        lookups_(saved.lookups),
        guesses_(saved.guesses.begin(), saved.guesses.begin() + saved.guess_count),
        raised_to_(saved.raised_to),
        compared_in_(saved.compared_in),
        outdated_(saved.outdated),
        contested_(saved.contested) {
    note_least();
  }
  KernelSize(const KernelSize&) = delete;
  ~KernelSize() { *least_ = 0; }

  // The kernel counts the answers that name an inode, and says how many when it drops that.
  void note_lookup() { ++lookups_; }
  bool is_forgotten_after(uint64_t lookups) {
    lookups_ -= std::min(lookups, lookups_);
    save();
    return lookups_ == 0;
  }

  // An answer with attributes has carried this size.
  void note_answer(uint64_t size, bool is_outdated = false) {
    for (Guess& guess : guesses_) guess.is_likely = false;
    add({size, true});
    outdated_ = is_outdated;
    ++answers_;
    save();
  }
  // We are about to raise it. Requests that were placed by the old size may still come.
  void note_raise(uint64_t size) {
    add({size, true});
    raised_to_ = size;
    save();
  }
  void note_raise_has_landed() {
    raised_to_.reset();
    save();
  }
  // The kernel takes the outcome of a truncate over any answer. A raise may land after it.
  void note_truncate(uint64_t size, bool is_outdated = false) {
    guesses_.clear();
    contested_ = is_outdated || raised_to_;
    if (raised_to_) add({*std::exchange(raised_to_, std::nullopt), false});
    note_answer(size, is_outdated);
  }
  // The kernel has shown that it has this size, by trying to truncate the file to it. It is kept in
  // one step, or the next daemon might take that size for the true one, and let the truncate pass.
  void note_refused_truncate(uint64_t size) { note_truncate(size, /*is_outdated=*/true); }
  // A change that reached this far has succeeded, by the kernel's own reckoning of offsets.
  void note_growth(uint64_t end) {
    if (std::ranges::none_of(guesses_, [&](Guess guess) { return guess.size < end; })) return;
    for (Guess guess : std::exchange(guesses_, {})) {
      const uint64_t size = std::max(guess.size, end);
      add({size, guess.is_likely || is_likely(size)});
    }
    save();
  }
  // For the sizes in [first, end), once the caller has the proof.
  void rule_out(uint64_t first, uint64_t end) {
    std::erase_if(guesses_, [&](Guess guess) { return guess.size >= first && guess.size < end; });
    save();
  }
  // `true_size` is known under the lease.
  void check_agreement(uint64_t true_size) {
    if (!contested_ || may_differ_from(true_size)) return;
    contested_ = false;
    save();
  }

  bool may_be(uint64_t size) const { return std::ranges::count(guesses_, size, &Guess::size) > 0; }
  bool is_likely(uint64_t size) const {
    return std::ranges::count(guesses_, Guess{size, true}) > 0;
  }
  bool may_be_below(uint64_t size) const {
    return std::ranges::any_of(guesses_, [&](Guess guess) { return guess.size < size; });
  }
  bool may_reach(uint64_t end) const {
    return std::ranges::any_of(guesses_, [&](Guess guess) { return guess.size >= end; });
  }
  uint64_t latest() const { return guesses_.empty() ? 0 : guesses_.back().size; }
  LeastSize least() const { return least_; }
  uint64_t answers() const { return answers_; }

  // Only another host can outdate it, and so only between two of this host's tenures. `tenure` is
  // the mark of the present one, and nothing has been changed in it if this is its first call.
  void compare(WriteMark tenure, uint64_t true_size) {
    if (std::exchange(compared_in_, tenure) == tenure) return;
    outdated_ = guesses_.empty() || std::ranges::any_of(guesses_, [&](Guess guess) {
                  return guess.is_likely && guess.size != true_size;
                });
    contested_ = may_differ_from(true_size);
    save();
  }
  bool is_compared_in(WriteMark tenure) const { return compared_in_ == tenure; }
  bool is_outdated() const { return outdated_; }
  // Otherwise only this host has moved the end, and whichever size the kernel has is right.
  bool is_contested() const { return contested_; }

 private:
  bool may_differ_from(uint64_t size) const { return guesses_.size() != 1 || !may_be(size); }

  void note_least() const {
    *least_ = guesses_.empty() ? 0 : std::ranges::min(guesses_, {}, &Guess::size).size;
  }

  void save() const {
    note_least();
    Saved saved{lookups_, guesses_.size(), {}, raised_to_, compared_in_, outdated_, contested_};
    std::ranges::copy(guesses_, saved.guesses.begin());
    kept_.put(Shelf::sizes, inode_, saved);
  }

  void add(Guess guess) {
    std::erase_if(guesses_, [&](Guess other) { return other.size == guess.size; });
    if (guesses_.size() == max_guesses) guesses_.erase(guesses_.begin());
    guesses_.push_back(guess);
  }

  KeptRecords& kept_;
  uint64_t inode_, lookups_;
  std::vector<Guess> guesses_;  // the latest is last
  std::optional<uint64_t> raised_to_;
  std::optional<WriteMark> compared_in_;
  bool outdated_ = false, contested_ = false;
  uint64_t answers_ = 0;
  const std::shared_ptr<std::atomic<uint64_t>> least_ = std::make_shared<std::atomic<uint64_t>>();
};

// One for each inode that the kernel has, open or not: an open does not tell it the size again.
class KernelSizes {
 public:
  explicit KernelSizes(KeptRecords& kept) : kept_(kept) {
    for (const auto& [inode, saved] : kept.all<KernelSize::Saved>(Shelf::sizes)) {
      inodes_.try_emplace(inode, kept, inode, saved);
    }
  }

  KernelSize& of(uint64_t inode) { return inodes_.try_emplace(inode, kept_, inode).first->second; }

  void forget(uint64_t inode, uint64_t lookups) {
    if (!of(inode).is_forgotten_after(lookups)) return;
    inodes_.erase(inode);
    kept_.erase(Shelf::sizes, inode);
  }

 private:
  KeptRecords& kept_;
  std::unordered_map<uint64_t, KernelSize> inodes_;
};

}  // namespace atsfs::fuse
