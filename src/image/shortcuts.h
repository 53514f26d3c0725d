// The Shortcuts of one Content that are open: at most one for each user. The core's alone.
#pragma once

#include <map>
#include <memory>

#include "image/shortcut.h"

namespace atsfs {

struct User;

class Shortcuts {
 public:
  std::shared_ptr<Shortcut> of(const User& user) const {
    const auto found = open_.find(&user);
    return found != open_.end() && found->second->is_open() ? found->second : nullptr;
  }
  void replace(const User& user, std::shared_ptr<Shortcut> shortcut) {
    recall(user);
    open_[&user] = std::move(shortcut);
  }
  void recall(const User& user) {
    if (auto node = open_.extract(&user)) node.mapped()->recall();
  }
  void recall_all() {
    for (const auto& [user, shortcut] : std::exchange(open_, {})) shortcut->recall();
  }

 private:
  std::map<const User*, std::shared_ptr<Shortcut>> open_;
};

}  // namespace atsfs
