// The Shortcuts of one Content that are open: at most one for each user. The core's alone.
#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "map/shortcut.h"

namespace atsfs {

struct User;

class Shortcuts {
 public:
  std::shared_ptr<Shortcut> of(const User& user) const {
    const auto found = std::ranges::find(open_, &user, &Entry::first);
    return found != open_.end() && found->second->is_open() ? found->second : nullptr;
  }
  void replace(const User& user, std::shared_ptr<Shortcut> shortcut) {
    ATSFS_ASSERT(shortcut->is_open());
    recall(user);
    open_.emplace_back(&user, std::move(shortcut));
  }
  void recall(const User& user) {
    const auto found = std::ranges::find(open_, &user, &Entry::first);
    if (found == open_.end()) return;
    found->second->recall();
    open_.erase(found);
  }
  void recall_all() {
    for (const auto& [user, shortcut] : std::exchange(open_, {})) shortcut->recall();
  }

 private:
  using Entry = std::pair<const User*, std::shared_ptr<Shortcut>>;
  std::vector<Entry> open_;  // oldest first: no address may decide the order of recalls
};

}  // namespace atsfs
