#include "device/paths/reset_board.h"

#include <xxhash.h>

#include "base/hooks.h"
#include "base/task_group.h"
#include "device/scsi/scsi.h"

namespace atsfs {
namespace {

constexpr Duration between_looks = 200ms;
// Of an unchanged board: for more hosts to ask, and for a leader to finish.
constexpr uint32_t least_looks_for_company = 2, looks_for_a_leader = 25;
constexpr uint32_t max_looks = 150, max_tries_to_tell = 16;
// The reply to a reset that has begun may have been forgotten, so its leader does give way.
constexpr Duration between_renewals = 2s, longest_lead = 30s;

struct Entry {
  uint64_t number = 0;  // of the last reset
  bool is_under_way = false;
};

uint64_t checksum_of(const SectorBytes& bytes) {
  return XXH3_64bits(bytes.data() + 8, bytes.size() - 8);
}

SectorBytes encode(Entry entry, uint64_t nonce) {
  SectorBytes bytes{};
  scsi::put_number(bytes, 8, 8, entry.number);
  scsi::put_number(bytes, 16, 8, nonce);
  bytes[24] = entry.is_under_way;
  scsi::put_number(bytes, 0, 8, checksum_of(bytes));
  return bytes;
}

std::optional<Entry> decode(const SectorBytes& bytes) {
  if (bytes == SectorBytes{}) return Entry{};
  if (scsi::get_number(bytes, 0, 8) != checksum_of(bytes)) return std::nullopt;
  return Entry{scsi::get_number(bytes, 8, 8), bytes[24] != 0};
}

}  // namespace

Task<Status> ResetBoard::await_reset(std::function<bool()> is_moot, IsWanted is_wanted) {
  if (!sector_ || !guard("hosts_share_a_reset"))
    co_return co_await resetter_.reset(is_wanted, is_moot);
  std::optional<uint64_t> too_early;  // the number that was there first
  // Where logins are slow, hosts come to the board a login apart.
  const Duration gap =
      guard("company_may_be_a_login_behind") ? std::min<Duration>(links_.login_time(), 1s) : 0s;
  const uint32_t looks_for_company = least_looks_for_company + uint32_t(gap / between_looks);
  SectorBytes last{}, mine{};
  uint32_t unchanged = 0;
  bool has_asked = false;
  for (uint32_t looks = 0, most_looks = max_looks; looks < most_looks; ++looks) {
    if (looks > 0) co_await links_.pause(between_looks);
    const Result<SectorBytes> bytes = co_await read();
    if (is_moot && is_moot()) co_return links_.check_not_ended();
    if (failed_with(bytes, Code::not_ready)) continue;
    if (!bytes) break;
    unchanged = std::exchange(last, *bytes) == *bytes ? unchanged + 1 : 0;
    const std::optional<Entry> found = decode(*bytes);
    const Entry entry = found.value_or(Entry{});
    if (found && !too_early) too_early = entry.number;
    const bool began_later = entry.number > too_early || !guard("shared_reset_begins_later");
    const bool has_ended = !entry.is_under_way || !guard("shared_reset_is_waited_for");
    if (found && began_later && has_ended) co_return ok();
    // A slow reset that began too early is waited out, and so is the next.
    if (entry.is_under_way) most_looks = std::min(most_looks + 1, 3 * max_looks);
    // We won, and the reply was lost.
    if (entry.is_under_way && *bytes == mine)
      co_return co_await lead(mine, entry.number, is_wanted, is_moot);

    if (unchanged >= (entry.is_under_way ? looks_for_a_leader : looks_for_company)) {
      // A leader that withdraws keeps the others waiting, so the question comes before the post.
      if (is_wanted) CO_TRY(co_await check_wanted(is_wanted));
      mine = encode({entry.number + 1, true}, runtime_.random());
      const Status won = co_await swap(*bytes, mine);
      if (won) co_return co_await lead(mine, entry.number + 1, is_wanted, is_moot);
    } else if (!entry.is_under_way && !std::exchange(has_asked, true)) {
      // Any change makes the others wait a little longer, so one that loses has done as well.
      const SectorBytes touched = encode(entry, runtime_.random());
      if (const Status won = co_await swap(*bytes, touched)) last = touched;
    }
  }
  co_return co_await resetter_.reset(is_wanted, is_moot);
}

Task<Status> ResetBoard::lead(SectorBytes begun, uint64_t number, IsWanted is_wanted,
                              std::function<bool()> is_moot) {
  Lead lead{number, {begun}, Signal(runtime_)};
  TaskGroup renewing(runtime_);
  renewing.spawn(renew(lead));
  const Status reset = co_await resetter_.reset(is_wanted, is_moot);
  lead.is_over = true;
  lead.ended.notify_all();
  (void)co_await renewing.join();
  CO_TRY(reset);
  co_await tell(lead, false);
  co_return links_.check_not_ended();
}

// A reset that has begun and not ended waits for a slow abort, and so would another.
Task<> ResetBoard::renew(Lead& lead) {
  for (Duration led{}; led < longest_lead && !lead.is_over; led += between_renewals) {
    co_await lead.ended.wait_for(between_renewals);
    if (!lead.is_over && resetter_.has_begun() && guard("slow_reset_keeps_its_leader"))
      co_await tell(lead, true);
  }
}

Task<> ResetBoard::tell(Lead& lead, bool is_under_way) {
  const SectorBytes next = encode({lead.number, is_under_way}, runtime_.random());
  for (uint32_t tries = 0; tries < max_tries_to_tell && !lead.posts.empty(); ++tries) {
    const Status told = co_await swap(lead.posts.back(), next);
    if (told) {
      lead.posts.clear();
    } else if (!failed_with(told, Code::not_ready)) {
      lead.posts.pop_back();
    } else {
      // Every host is sending its commands again, so the array may well be full.
      co_await links_.pause(std::min<Duration>(1ms * (1 << tries), between_looks));
    }
  }
  lead.posts.push_back(next);
}

Task<Result<SectorBytes>> ResetBoard::read() {
  SectorBytes bytes{};
  const iovec into = as_iovec(bytes);
  CO_TRY(co_await send(scsi::read(*sector_, {&into, 1})));
  co_return bytes;
}

Task<Status> ResetBoard::swap(const SectorBytes& expected, const SectorBytes& desired) {
  co_return co_await send(scsi::compare_and_write(*sector_, expected, desired, false));
}

// Not by PathSet::send(), which would wait for a lost copy to die, and so for this very reset.
Task<Status> ResetBoard::send(const Command& command) {
  CO_ASSIGN(Link * link, co_await links_.wait_for_usable());
  // Any other will do too, since the heartbeat that would name it may be waiting for this reset.
  if (Link* const named = links_.choose(Standing::announced)) link = named;
  if (!announcement_.has_slot() || !link->key.is_established()) {
    co_return fail(Code::denied, "only a host with a slot and a key shares resets");
  }
  if (scsi::changes_state(command)) link->note_change();
  const Reply reply = co_await links_.execute(*link, command);
  if (scsi::remedy_for(reply) != scsi::Remedy::none) co_return fail(Code::not_ready, "no answer");
  co_return scsi::to_status(reply, "share a reset");
}

}  // namespace atsfs
