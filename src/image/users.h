// Those on this host who have one file open, and which lease they need between them. No I/O.
#pragma once

#include <algorithm>
#include <functional>
#include <list>

#include "base/assert.h"
#include "base/hooks.h"
#include "lease/token.h"

namespace atsfs {

// A Handle, or an operation on the file's name.
struct User {
  // What it holds in this incarnation. Its token says what it would take back in the next.
  Access access = Access::none;
  bool has_changed = false;   // which holds the writer lease
  bool is_suspended = false;  // it is from an earlier one, and witnesses nothing until its verdict
  bool has_lost_its_file = false;  // to an unlink elsewhere, so it stays suspended

  Token token;  // changed only by amend()
  std::function<void(const Token&)> keep_token;

  // Letting it write again would put a migrated guest's old memory over a newer disk.
  bool is_superseded() const {
    const bool has_let_go = token.has_let_go && guard("source_lets_go_for_good");
    const bool expects_writers = token.takes_turns && guard("lock_holder_is_not_superseded");
    return has_let_go || (token.stage == Stage::superseded && !expects_writers);
  }

  // A guest takes whatever it reads from its disk for its own, so it may read only while it could
  // go on writing. Other programs expect to see other hosts' writes.
  bool reads_only_its_own() const {
    return token.is_guests && token.is_open_for_writing && !token.takes_turns &&
           guard("guest_reads_only_its_own_disk");
  }
  bool is_refused_reads() const { return reads_only_its_own() && is_superseded(); }

  void amend(auto change) {
    const Token before = token;
    change(token);
    if (keep_token && token != before) keep_token(token);
  }
  void forget_changes() {
    if (is_suspended) return;
    has_changed = false;
    amend([](Token& next) { next.has_changed = false; });
  }
};

class Users {
 public:
  bool is_empty() const { return users_.empty(); }
  User& add() { return users_.emplace_back(); }
  void remove(const User& user) {
    const size_t removed = users_.remove_if([&](const User& other) { return &other == &user; });
    ATSFS_ASSERT(removed == 1);
  }

  bool any_has(Access access) const {
    return std::ranges::count(users_, access, &User::access) > 0;
  }
  // Or will again, once it has been woken.
  bool any_holds_a_lock() const {
    return any_has(Access::exclusive) || std::ranges::any_of(users_, [](const User& user) {
             return user.token.access == Access::exclusive;
           });
  }
  bool need_writer() const {
    return any_has(Access::exclusive) || std::ranges::any_of(users_, &User::has_changed);
  }
  void forget_changes() {
    for (User& user : users_) user.forget_changes();
  }
  void let_go() {
    ATSFS_ASSERT(!any_has(Access::exclusive));
    for (User& user : users_) {
      user.has_changed = false;
      user.amend([](Token& next) {
        next.has_changed = false;
        next.has_let_go = true;
      });
    }
  }
  void end_turns() {
    for (User& user : users_) {
      if (user.token.takes_turns) user.forget_changes();
    }
  }

  // This host's own writes are no news to a handle, but another guest's are to a left-over target.
  void note_guests_change(User& writer, const Finding& disk, Tenure tenure) {
    const bool may_arrive = writer.token.may_be_a_target();
    writer.amend([](Token& next) { next.has_written = true; });
    if (writer.token.program == Program::qemu_img) return;  // it may only resize the disk
    for (User& user : users_) {
      const bool is_left_over = !user.is_suspended && user.token.is_yet_to_arrive() &&
                                user.token.process != writer.token.process &&
                                disk.carried_on.is_anothers(tenure, user.token.opened_during);
      if (is_left_over) user.amend([](Token& next) { next.stage = Stage::superseded; });
      const bool may_be_its_source =
          user.token.process != writer.token.process && !user.token.awaits_a_switchover();
      if (may_arrive && may_be_its_source)
        user.amend([](Token& next) { next.is_overtaken = true; });
    }
  }
  // That guest goes on after a switchover. No lease has to change hands for a target on this host.
  void refuse_targets_of(Process source) {
    for (User& user : users_) {
      const bool is_left_over = user.token.may_be_a_target() && user.token.process != source &&
                                guard("local_target_is_left_over");
      if (is_left_over) user.amend([](Token& next) { next.stage = Stage::superseded; });
    }
  }

  void note_release(const Finding& disk) { witness(having_left, disk); }
  void note_lease_is_back(const Finding& disk) { witness(having_seen, disk); }

 private:
  void witness(Token (*after)(Token, const Finding&), const Finding& disk) {
    for (User& user : users_) {
      if (!user.is_suspended) user.amend([&](Token& next) { next = after(next, disk); });
    }
  }

  std::list<User> users_;
};

}  // namespace atsfs
