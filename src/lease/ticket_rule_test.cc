#include "lease/ticket_rule.h"

#include <gtest/gtest.h>

namespace atsfs {
namespace {

constexpr uint64_t history = 7;
constexpr Ticket latest{1000}, entered{2000}, overlapped{3000}, unknown{4000};

// It was last written in tenure 4, and is held in 5.
LeaseRecord some_lease() {
  LeaseRecord lease{.tenure = {5}, .last_held_in = {5}, .handoffs = 3};
  enter_ticket(lease, overlapped, true, {4});
  enter_ticket(lease, entered, false, {4});
  make_latest(lease, latest);
  return lease;
}

Credential vouched(Credential credential, uint64_t in_history = history) {
  credential.is_heard = true;
  credential.history = in_history;
  return credential;
}

Credential pair(uint32_t tenure, uint32_t handoffs) {
  return vouched({.kind = Credential::Kind::pair, .tenure = {tenure}, .handoffs = handoffs});
}

Credential without_a_ring(uint64_t ticket) {
  return vouched({.kind = Credential::Kind::ticket, .ticket = {ticket}, .has_no_ring = true});
}

TEST(TicketRule, EveryRowOfTheTable) {
  using enum Ruling;
  const std::pair<Proof, std::array<Ruling, 4>> rows[] = {
      {Proof::needless, {admit, wait, admit, wait}},
      {Proof::missing, {lacks_a_ticket, wait, wait, wait}},
      {Proof::good, {admit, ask, wait, wait}},
      {Proof::shared, {admit, ask, admit, wait}},
      {Proof::heard, {admit, ask, wait, wait}},
      {Proof::unheard, {unproven, ask, wait, wait}},
      {Proof::bad, {stale, wait, stale, wait}},
  };
  for (const auto& [proof, expected] : rows) {
    const std::array found{rule_on(proof, Holder::nobody), rule_on(proof, Holder::its_source),
                           rule_on(proof, Holder::neighbour), rule_on(proof, Holder::other)};
    EXPECT_EQ(found, expected) << int(proof);
    for (const Ruling ruling : found) {
      if (ruling == admit) continue;
      EXPECT_EQ(explain(ruling).code,
                ruling == ask || ruling == wait ? Code::busy : Code::superseded);
    }
  }
}

TEST(TicketRule, WhatEachCredentialProves) {
  using enum Proof;
  struct Row {
    Credential shown;
    Proof if_unwritten, if_written;  // by the present holder
  };
  const Row rows[] = {
      {Credential::needless(), needless, needless},
      {Credential::missing(), missing, missing},
      {Credential::of(entered), good, bad},
      {Credential::of(overlapped), shared, bad},
      {vouched(Credential::of(latest)), heard, heard},
      {Credential::of(latest), unheard, unheard},
      {vouched(Credential::of(latest), history + 1), unheard, unheard},
      {vouched(Credential::of(unknown)), bad, bad},
      {vouched(Credential::of({})), bad, bad},
      {vouched(Credential::of({latest.value - 1})), bad, bad},
      {without_a_ring(latest.value - 255), heard, heard},
      {without_a_ring(latest.value - 256), bad, bad},
      {without_a_ring(latest.value + 1), bad, bad},
      {without_a_ring(entered.value - 2), good, bad},
      {pair(5, 3), bad, bad},
  };
  for (const auto& [shown, if_unwritten, if_written] : rows) {
    EXPECT_EQ(proof_of({shown}, some_lease(), {4}, history), if_unwritten) << to_string(shown);
    EXPECT_EQ(proof_of({shown}, some_lease(), {5}, history), if_written) << to_string(shown);
    EXPECT_EQ(parse_credential(to_string(shown)), shown);
  }
}

TEST(TicketRule, AClaimThatWonIsKnownByTheTicketThatItDrew) {
  const Credential shown = Credential::missing();
  EXPECT_EQ(proof_of({.credential = shown, .drawn = latest}, some_lease(), {4}, history),
            Proof::good);
  EXPECT_EQ(proof_of({.credential = shown, .drawn = unknown}, some_lease(), {4}, history),
            Proof::missing);
}

TEST(TicketRule, TheOldestOfFiveDropsOutWithItsMark) {
  LeaseRecord lease = some_lease();
  for (const uint64_t ticket : {1, 2, 2}) enter_ticket(lease, {ticket}, false, {4});
  EXPECT_TRUE(is_shared(overlapped, lease));
  enter_ticket(lease, {3}, false, {4});
  EXPECT_FALSE(is_good(overlapped, lease, {4}));
  EXPECT_TRUE(is_good(entered, lease, {4}));
  EXPECT_EQ(lease.shared, 0);
}

TEST(TicketRule, NothingRevivesAListThatAWriteHasVoided) {
  LeaseRecord carried = some_lease(), added_to = some_lease();
  carry_list_forward(carried, {5});
  enter_ticket(added_to, latest, false, {5});
  EXPECT_FALSE(has_good_tickets(carried, {5}));
  EXPECT_FALSE(is_good(entered, added_to, {5}));
  EXPECT_TRUE(is_good(latest, added_to, {5}));
}

TEST(TicketRule, ANewTicketEndsLinksAndRequests) {
  LeaseRecord lease = some_lease();
  const std::array<LinkHash, 2> had{{{9}, {}}};
  EXPECT_FALSE(has_any_link(lease, had));
  lease.links = had;
  lease.is_asked_for = true;
  EXPECT_TRUE(has_any_link(lease, had));
  make_latest(lease, unknown);
  EXPECT_FALSE(has_any_link(lease, had) || lease.is_asked_for);
}

TEST(TicketRule, ATicketIsSixteenDigits) {
  EXPECT_EQ(parse_ticket(to_string(latest)), latest);
  for (const char* text : {"", "3e8", "0000000000000000", "00000000000003eg", "000000000000003e8"})
    EXPECT_EQ(parse_ticket(text), std::nullopt) << text;
}

}  // namespace
}  // namespace atsfs
