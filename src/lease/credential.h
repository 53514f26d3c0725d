// What a guest can show that its memory of one file is current, and where its hold stands. Both are
// plain data, and part of its Token. ticket_rule.h says what they are worth.
#pragma once

#include <optional>
#include <string>
#include <utility>

#include "layout/file.h"

namespace atsfs {

struct Credential {
  enum class Kind : uint8_t {
    no_guest,  // a tool, or any other program: it enters no ticket, and needs none
    needless,  // it boots, the disk has been plugged in, or the operator vouches for it
    missing,   // it brings memory, and has nothing to show yet
    ticket,
    pair,  // shows nothing: only an older daemon leaves one, from a volume that had no tickets
  };
  static constexpr uint32_t any_handoffs = UINT32_MAX;  // for the guest whose hold it was

  Kind kind = Kind::no_guest;
  Ticket ticket;
  Tenure tenure;  // or, if it needs none, of the writer beside which it booted without a lock
  uint32_t handoffs = 0;
  bool is_heard = false;  // this host has seen a holder of the file alive, in `history`
  uint64_t history = 0;
  // Its source may have reset its rings during the copy, each of which has added one to `ticket`.
  bool has_no_ring = false;

  static Credential needless() { return {.kind = Kind::needless}; }
  static Credential missing() { return {.kind = Kind::missing}; }
  static Credential of(Ticket ticket) { return {.kind = Kind::ticket, .ticket = ticket}; }

  bool operator==(const Credential&) const = default;
  bool is_a_guests() const { return kind != Kind::no_guest; }
  bool is_missing() const { return kind == Kind::missing; }
  bool names_a_hold() const { return kind == Kind::ticket || kind == Kind::pair; }
  // A ticket that the lease shows after a holder was heard is no leftover of another history.
  Credential replaced_by(Credential next) const {
    if (is_heard && !std::exchange(next.is_heard, true)) next.history = history;
    return next;
  }

  static void fields(auto& codec, auto& self) {
    codec(self.kind, self.ticket, self.tenure, self.handoffs, self.is_heard, self.history,
          self.has_no_ring);
  }
};

using LinkHashes = decltype(LeaseRecord::links);

// It is the same in all the handles that one process has of one file.
struct GuestState {
  Credential credential;  // once it has held the file, that of its own latest hold
  bool is_holding = false;
  bool has_held = false;
  bool owes_its_hold = false;   // it has booted beside a silent host
  bool shares = false;          // the disk with another guest, whose writes it expects
  bool is_overwritten = false;  // by a newcomer, since it last wrote: see live_tickets.h
  // For its next hold. It is kept before the lease is written, and no change goes until that is.
  Ticket drawn;
  LinkHashes links{};  // over which this hold may be migrating

  bool operator==(const GuestState&) const = default;
  bool awaits_its_first_hold() const {
    return !has_held && (credential.is_missing() || credential.names_a_hold());
  }

  static void fields(auto& codec, auto& self) {
    codec(self.credential, self.is_holding, self.has_held, self.owes_its_hold, self.shares,
          self.drawn, self.links);
  }
};

// Sixteen hexadecimal digits, as people and managers see it.
std::string to_string(Ticket ticket);
std::optional<Ticket> parse_ticket(std::string_view text);

// One line, for a saved record.
std::string to_string(const Credential& credential);
std::optional<Credential> parse_credential(const std::string& text);

}  // namespace atsfs
