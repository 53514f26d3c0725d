// Those on this host who have one file open, and which lease they need between them. No I/O.
//
// A user that was here when the lease was given up is superseded once another host has written:
// letting it write again would put a migrated guest's old memory over a newer disk. But one that
// takes turns with other hosts, by locks, has said that it expects their writes.
#pragma once

#include <algorithm>
#include <list>
#include <optional>

#include "base/hooks.h"
#include "image/handle.h"

namespace atsfs {

// A Handle, or an operation on the file's name.
struct User {
  Access access = Access::none;
  bool has_changed = false;  // which holds the writer lease
  // The file's write count when this host last gave the lease up while this user was open.
  std::optional<uint32_t> released_at;
  bool written_since_release = false;
  bool takes_turns = false;

  bool is_superseded() const {
    return written_since_release && !(takes_turns && guard("lock_holder_is_not_superseded"));
  }
};

class Users {
 public:
  bool is_empty() const { return users_.empty(); }
  User& add() { return users_.emplace_back(); }
  void remove(const User& user) {
    users_.remove_if([&](const User& other) { return &other == &user; });
  }

  bool any_has(Access access) const {
    return std::ranges::count(users_, access, &User::access) > 0;
  }
  bool need_writer() const {
    return any_has(Access::exclusive) || std::ranges::any_of(users_, &User::has_changed);
  }
  void forget_changes() {
    for (User& user : users_) user.has_changed = false;
  }
  void end_turns() {
    for (User& user : users_) user.has_changed &= !user.takes_turns;
  }

  void note_release(uint32_t write_count) {
    for (User& user : users_) user.released_at = write_count;
  }
  void note_lease_is_back(uint32_t write_count) {
    for (User& user : users_) {
      auto released_at = std::exchange(user.released_at, std::nullopt);
      if (released_at && *released_at != write_count && guard("old_handle_is_superseded")) {
        reached("handle_superseded");
        user.written_since_release = true;
      }
    }
  }

 private:
  std::list<User> users_;
};

}  // namespace atsfs
