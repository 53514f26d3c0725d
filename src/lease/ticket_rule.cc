#include "lease/ticket_rule.h"

#include <algorithm>

#include "base/assert.h"
#include "base/hooks.h"
#include "lease/live_tickets.h"

namespace atsfs {
namespace {

using enum Ruling;

// Nothing is refused beside another host's writer, whose release may yet bring a ticket or a link.
// clang-format off
constexpr Ruling rulings[][4] = {
    //              nobody          its_source  neighbour  other
    /* needless */ {admit,          wait,       admit,     wait},
    /* missing  */ {lacks_a_ticket, wait,       wait,      wait},
    /* good     */ {admit,          ask,        wait,      wait},
    /* shared   */ {admit,          ask,        admit,     wait},
    /* heard    */ {admit,          ask,        wait,      wait},
    /* unheard  */ {unproven,       ask,        wait,      wait},
    /* bad      */ {stale,          wait,       stale,     wait},
};
// clang-format on

constexpr uint64_t max_resets_during_a_copy = 255;

bool stands_for(const Credential& shown, Ticket ticket) {
  if (shown.ticket == Ticket{} || ticket == Ticket{}) return false;
  return shown.ticket == live_form(ticket) ||
         ticket.value - shown.ticket.value <= (shown.has_no_ring ? max_resets_during_a_copy : 0);
}

// The size of the list if it is not there.
size_t place_of(Ticket ticket, const LeaseRecord& lease) {
  if (ticket == Ticket{}) return lease.good.size();
  return size_t(std::ranges::find(lease.good, ticket) - lease.good.begin());
}

template <typename Keeps>
void keep_only(LeaseRecord& lease, Keeps keeps) {
  const auto before = std::exchange(lease.good, {});
  const uint8_t were_shared = std::exchange(lease.shared, 0);
  size_t kept = 0;
  for (size_t place = 0; place < before.size(); ++place) {
    const bool was_shared = (were_shared >> place & 1) != 0;
    if (!keeps(before[place], was_shared)) continue;
    lease.shared |= uint8_t(was_shared << kept);
    lease.good[kept++] = before[place];
  }
}

void strike(LeaseRecord& lease, Ticket ticket) {
  keep_only(lease, [=](Ticket listed, bool) { return listed != ticket; });
}

void put_first(LeaseRecord& lease, Ticket ticket, bool is_shared) {
  strike(lease, ticket);
  std::shift_right(lease.good.begin(), lease.good.end(), 1);
  lease.good.front() = ticket;
  lease.shared = uint8_t((lease.shared << 1 | is_shared) & ((1 << lease.good.size()) - 1));
}

}  // namespace

Ruling rule_on(Proof proof, Holder holder) {
  const Ruling ruling = rulings[size_t(proof)][size_t(holder)];
  return is_a_refusal(ruling) && !guard("guest_shows_a_ticket") ? admit : ruling;
}

Error explain(Ruling ruling) {
  ATSFS_ASSERT(ruling != admit);
  switch (ruling) {
    case lacks_a_ticket:
      return {Code::superseded, "this guest's memory comes from elsewhere, and it has no ticket"};
    case unproven:
      return {Code::superseded,
              "this guest's last host lost the image, so its ticket cannot be checked"};
    case stale:
      return {Code::superseded, "the image has changed since this guest had it"};
    default:
      return {Code::busy, "another guest on this host holds the image"};
  }
}

Proof proof_of(const GuestState& guest, const LeaseRecord& lease, Tenure written_in,
               uint64_t history) {
  const Credential& shown = guest.credential;
  if (!shown.names_a_hold() && !shown.is_missing()) {
    const bool is_overtaken = shown.tenure != Tenure{} && written_in > shown.tenure &&
                              guard("guest_without_a_hold_follows_one_writer");
    return is_overtaken ? Proof::bad : Proof::needless;
  }
  // Only a claim that was admitted can have put it there.
  if (guest.drawn != Ticket{} && guest.drawn != shown.ticket && guest.drawn == lease.ticket)
    return Proof::good;
  if (shown.is_missing()) return Proof::missing;

  const bool is_heard = shown.is_heard && shown.history == history;
  if (is_good(shown.ticket, lease, written_in) && is_shared(shown.ticket, lease))
    return Proof::shared;  // even if its plain form comes first
  for (const Ticket listed : lease.good) {
    if (stands_for(shown, listed) && has_good_tickets(lease, written_in))
      return is_shared(listed, lease) ? Proof::shared : Proof::good;
  }
  if (!is_of_the_latest_hold(shown, lease)) return Proof::bad;
  const bool counts =
      is_heard ? guard("dead_holders_ticket_counts") : !guard("dead_holders_ticket_was_heard");
  return counts ? Proof::heard : Proof::unheard;
}

bool is_of_the_latest_hold(const Credential& credential, const LeaseRecord& lease) {
  return stands_for(credential, lease.ticket);
}

bool has_good_tickets(const LeaseRecord& lease, Tenure written_in) {
  return lease.good.front() != Ticket{} &&
         (written_in <= lease.good_since || !guard("later_writer_voids_the_list"));
}

bool is_good(Ticket ticket, const LeaseRecord& lease, Tenure written_in) {
  return has_good_tickets(lease, written_in) && place_of(ticket, lease) < lease.good.size();
}

bool is_shared(Ticket ticket, const LeaseRecord& lease) {
  const size_t place = place_of(ticket, lease);
  return place < lease.good.size() && (lease.shared >> place & 1) != 0;
}

bool has_any_link(const LeaseRecord& lease, std::span<const LinkHash> links) {
  return lease.ticket != Ticket{} && std::ranges::any_of(lease.links, [&](LinkHash link) {
           return link != LinkHash{} && std::ranges::count(links, link) > 0;
         });
}

void make_latest(LeaseRecord& lease, Ticket ticket) {
  strike(lease, ticket);
  if (std::exchange(lease.ticket, ticket) != ticket) lease.links = {};
  lease.is_asked_for = false;
}

void carry_list_forward(LeaseRecord& lease, Tenure written_in) {
  if (has_good_tickets(lease, written_in)) {
    lease.good_since = lease.tenure;
  } else {
    lease.good = {};
    lease.shared = 0;
  }
}

void enter_ticket(LeaseRecord& lease, Ticket ticket, bool is_shared, Tenure written_in) {
  if (ticket == Ticket{}) return;
  if (!has_good_tickets(lease, written_in)) {
    carry_list_forward(lease, written_in);
    lease.good_since = written_in;
  }
  put_first(lease, ticket, is_shared);
}

void keep_longest(LeaseRecord& lease, Ticket shown) {
  if (place_of(shown, lease) < lease.good.size()) put_first(lease, shown, is_shared(shown, lease));
}

void strike_unshared_tickets(LeaseRecord& lease) {
  keep_only(lease, [](Ticket, bool was_shared) { return was_shared; });
}

void stop_sharing(LeaseRecord& lease, Ticket ticket) {
  lease.shared &= uint8_t(~(1U << place_of(ticket, lease)));
}

}  // namespace atsfs
