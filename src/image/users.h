// Those on this host who have one file open, and which lease they need between them. No I/O.
#pragma once

#include <algorithm>
#include <functional>
#include <list>
#include <vector>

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
  bool is_removing = false;        // it may take the file's name at any moment: no snapshot begins

  // See holds.h.
  bool is_clear = false;        // no ticket that its changes would outdate still counts
  uint32_t beginnings = 0;      // of a hold, that are under way and so need the writer lease
  bool is_stranded = false;     // its guest is losing the file, and lives on
  bool has_no_source = false;   // whose end an ArrivalWatch could wait for
  bool is_a_newcomer = true;    // until the way is first cleared for it
  std::vector<LinkHash> links;  // that its guest has had before its first hold
  std::pair<Ticket, LinkHashes> published;
  Ticket in_its_rings;  // while a socket's guest has this one it is paused, and may be saved unseen
  const User* stands_in_for = nullptr;

  Token token;  // changed only by amend()
  std::function<void(const Token&)> keep_token;

  bool needs_writer() const { return access == Access::exclusive || has_changed || beginnings > 0; }
  bool is_of_the_same_guest(const User& other) const {
    if (this == &other || stands_in_for == &other || other.stands_in_for == this) return true;
    const GuestState &ours = token.guest, &theirs = other.token.guest;
    if (!ours.credential.is_a_guests() || !theirs.credential.is_a_guests()) return false;
    if (token.process.id != 0) return token.process == other.token.process;
    return ours.has_held && ours.credential.ticket != Ticket{} && ours == theirs;
  }

  // Letting it write again would put what it remembers over a newer file. A guest's ticket decides
  // that in place of what it has seen.
  bool is_superseded() const {
    // A TPM lets go before its migration can no longer fail.
    const bool may_return =
        token.program == Program::tpm && token.guest.credential.kind == Credential::Kind::ticket;
    const bool has_let_go = token.has_let_go && !may_return && guard("source_lets_go_for_good");
    const bool expects_writers = token.guest.credential.is_a_guests() ||
                                 (token.takes_turns && guard("lock_holder_is_not_superseded"));
    return has_let_go || (token.stage == Stage::superseded && !expects_writers);
  }

  // A guest takes whatever it reads from its disk for its own, so it may read only while it could
  // go on writing. Other programs expect to see other hosts' writes.
  bool reads_only_its_own() const {
    return token.is_guests && (token.is_open_for_writing || reads_its_former_disk()) &&
           !token.takes_turns && guard("guest_reads_only_its_own_disk");
  }
  // With no lock of any kind, as beneath an overlay that has just been made.
  bool reads_its_former_disk() const {
    return token.guest.has_held && !token.guest.is_holding && !token.is_open_for_writing &&
           !token.has_run && token.access == Access::none && guard("former_disk_is_judged");
  }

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
  void let_go() {
    has_changed = false;
    amend([](Token& next) {
      next.has_changed = false;
      next.has_let_go = true;
    });
  }
};

class Users {
 public:
  bool is_empty() const { return users_.empty(); }
  auto begin() { return users_.begin(); }
  auto end() { return users_.end(); }
  User& add() { return users_.emplace_back(); }
  void remove(const User& user) {
    for (User& other : users_) {
      if (other.stands_in_for == &user) other.stands_in_for = nullptr;
    }
    const size_t removed = users_.remove_if([&](const User& other) { return &other == &user; });
    ATSFS_ASSERT(removed == 1);
  }

  std::vector<User*> of_the_same_guest(const User& user) {
    std::vector<User*> found;
    for (User& other : users_) {
      if (other.is_of_the_same_guest(user)) found.push_back(&other);
    }
    return found;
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
  bool need_writer() const { return std::ranges::any_of(users_, &User::needs_writer); }
  void forget_changes() {
    for (User& user : users_) user.forget_changes();
  }
  void let_go() {
    ATSFS_ASSERT(!any_has(Access::exclusive));
    for (User& user : users_) {
      const GuestState& guest = user.token.guest;
      if (guest.is_holding || !guest.credential.is_a_guests()) user.let_go();
    }
  }
  void end_turns() {
    for (User& user : users_) {
      if (user.token.takes_turns) user.forget_changes();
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
