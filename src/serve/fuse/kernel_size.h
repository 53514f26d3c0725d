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
    add(size);
    outdated_ = false;
  }
  // The kernel takes the outcome of a truncate whatever else is under way.
  void note_truncate(uint64_t size) {
    sizes_.clear();
    note_answer(size);
  }
  // A change that reached this far has succeeded, by the kernel's own reckoning of offsets.
  void note_growth(uint64_t end) {
    if (std::ranges::none_of(sizes_, [&](uint64_t size) { return size < end; })) return;
    for (uint64_t size : std::exchange(sizes_, {})) add(std::max(size, end));
  }
  // The kernel has shown that it has this size, by trying to truncate the file to it.
  void note_refused_truncate(uint64_t size) {
    note_truncate(size);
    outdated_ = true;
  }
  // A write has come at an earlier size, and was no append. Asking again would slow a guest.
  void rule_out(uint64_t size) {
    if (!is_latest(size)) std::erase(sizes_, size);
  }

  bool may_be(uint64_t size) const { return std::ranges::count(sizes_, size) > 0; }
  bool is_latest(uint64_t size) const { return !sizes_.empty() && sizes_.back() == size; }

  // Only another host can outdate it, and so only between two of this host's tenures. `tenure` is
  // the mark of the present one, and nothing has been changed in it if this is its first call.
  void compare(WriteMark tenure, uint64_t true_size) {
    if (std::exchange(compared_in_, tenure) != tenure) outdated_ = !is_latest(true_size);
  }
  bool is_compared_in(WriteMark tenure) const { return compared_in_ == tenure; }
  bool is_outdated() const { return outdated_; }

 private:
  // The kernel would have to drop so many answers in a row, each with a new size.
  static constexpr size_t max_sizes = 16;

  void add(uint64_t size) {
    std::erase(sizes_, size);
    if (sizes_.size() == max_sizes) sizes_.erase(sizes_.begin());
    sizes_.push_back(size);
  }

  std::vector<uint64_t> sizes_;  // the latest is last
  std::optional<WriteMark> compared_in_;
  bool outdated_ = false;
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
