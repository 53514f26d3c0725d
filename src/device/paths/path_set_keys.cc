// A PathSet's dealings with persistent reservations.
#include <algorithm>

#include "base/hooks.h"
#include "device/paths/path_keys.h"
#include "device/paths/path_set.h"
#include "device/scsi/scsi.h"

namespace atsfs {
namespace {

using Action = scsi::ReservationAction;

constexpr std::string_view preempted =
    "this host's reservation key is gone: a peer took it over, or the array lost its registrations";

Task<Reply> change_key(Runtime& runtime, Path& path, Action action, uint64_t from, uint64_t to) {
  co_return co_await execute_patiently(runtime, path, scsi::reservation_out(action, from, to));
}

bool was_refused(const Link& link) {
  return !link.last_attempt && link.last_attempt.error().code != Code::not_ready &&
         link.last_attempt.error().code != Code::io;
}

}  // namespace

uint64_t PathSet::key_of(const Link& link) const {
  return key_ ? path_key(*key_, link.index, links_.size()) : 0;
}

Task<Status> PathSet::register_key(Key key) {
  ATSFS_ASSERT(!key_ && !registered_ && key.value != 0 && key.value % 256 == 0);
  CO_TRY(check_not_ended());
  key_ = key;
  std::vector<uint64_t> attempts;
  for (Link& link : links_) {
    attempts.push_back(link.attempts);
    link.usable = false;
  }
  changed_.notify_all();

  auto refused = [&](const Link& link) {
    return link.attempts != attempts[link.index] && was_refused(link);
  };
  while (!ended_ && !choose() && std::ranges::none_of(links_, refused)) co_await changed_.wait();
  co_await wait_for_stragglers(attempts);
  CO_TRY(check_not_ended());
  if (auto refuser = std::ranges::find_if(links_, refused);
      refuser != links_.end() && std::ranges::none_of(links_, &Link::established)) {
    key_.reset();
    co_return refuser->last_attempt;
  }
  CO_TRY(co_await wait_for_usable_link());
  registered_ = true;
  co_return ok();
}

// The path has just logged in, so nothing old is on it.
Task<Status> PathSet::establish(Link& link) {
  if (link.established) {
    // Unlike any other registration, this one cannot bring back a key that was preempted.
    Action probe =
        guard("used_path_is_only_probed") ? Action::register_key : Action::register_over_any_key;
    Reply reply = co_await change_key(runtime_, *link.path, probe, key_of(link), key_of(link));
    if (reply.outcome == Outcome::reservation_conflict) note_key_missing(link);
    CO_TRY(scsi::to_status(reply, "confirm this host's key"));
  } else {
    // Until register_key() returns, no slot names the key and so nobody can have fenced it. Keys
    // that were asked for before then need no witness, and may show none.
    bool needs_witness = registered_;
    CO_ASSIGN(auto present, co_await read_keys_on(link));
    if (needs_witness) CO_TRY(check_witness(present));  // spares the array a key of no use
    CO_TRY(co_await register_path(link, present));
    needs_witness = registered_;
    CO_ASSIGN(present, co_await read_keys_on(link));
    if (needs_witness && guard("new_path_needs_witness")) CO_TRY(check_witness(present));
    if (registered_) reached("path_registered_again");
    link.established = key_.has_value();
  }
  auto command = scsi::read_reservation();
  Reply reply = co_await execute_patiently(runtime_, *link.path, command);
  CO_TRY(scsi::to_status(reply, "read the reservation"));
  Result<bool> reserved = scsi::parse_is_reserved(command.received(reply));
  // To a host that has relied on ours, a reservation of another type is as good as none.
  if (!reservation_seen_ || !failed_with(reserved, Code::unsupported)) CO_TRY(reserved);
  co_return note_reservation(reserved.value_or(false));
}

Task<Status> PathSet::register_path(Link& link, const std::vector<uint64_t>& present) {
  uint64_t key = key_of(link);
  // REGISTER succeeds only when it quotes the path's key, and so tells which one it replaced.
  std::vector<uint64_t> candidates{0};
  for (uint64_t other : present) {
    if (is_kind({other}, KeyKind::host) && uint8_t(other) == uint8_t(key)) {
      candidates.push_back(other);
    }
  }
  for (uint64_t old : candidates) {
    Reply reply = co_await change_key(runtime_, *link.path, Action::register_key, old, key);
    if (reply.outcome == Outcome::reservation_conflict) continue;
    if (reply.outcome == Outcome::good && old != 0) replaced_keys_.insert(old);
    co_return scsi::to_status(reply, "register a key that persists through power loss");
  }
  Reply reply = co_await change_key(runtime_, *link.path, Action::register_over_any_key, 0, key);
  co_return scsi::to_status(reply, "register a key that persists through power loss");
}

Task<Result<std::vector<uint64_t>>> PathSet::read_keys_on(Link& link) {
  auto command = scsi::read_keys();
  Reply reply = co_await execute_patiently(runtime_, *link.path, command);
  CO_TRY(scsi::to_status(reply, "read the reservation keys"));
  co_return scsi::parse_keys(command.received(reply));
}

Status PathSet::check_witness(const std::vector<uint64_t>& present) {
  auto witnesses = [&](const Link& link) {
    return link.established && std::ranges::count(present, key_of(link)) > 0;
  };
  if (std::ranges::none_of(links_, witnesses)) end(std::string(preempted));
  return check_not_ended();
}

Status PathSet::note_reservation(bool reserved) {
  if (!key_) return ok();
  if (reservation_seen_ && !reserved && guard("lapsed_reservation_fences")) {
    end("the LUN's reservation is gone, so nothing keeps a fenced host out");
  }
  reservation_seen_ |= reserved;
  return check_not_ended();
}

void PathSet::note_key_missing(Link& link) {
  if (!std::exchange(link.established, false)) return;
  if (link.preemptions_in_doubt == 0 || std::ranges::none_of(links_, &Link::established)) {
    return end(std::string(preempted));
  }
  drop(link, link.session, "this host preempted it");
}

Task<Status> PathSet::unregister_key() {
  CO_ASSIGN(auto present, co_await read_keys());
  if (!key_) co_return ok();
  bool last = std::ranges::all_of(present, [&](uint64_t key) { return owner_of(key) == *key_; });
  if (last && reservation_seen_ && guard("last_key_stays")) co_return ok();

  key_.reset();
  std::vector<Link*> registered;
  for (Link& link : links_) {
    if (std::exchange(link.established, false) && link.usable) registered.push_back(&link);
  }
  // A key that stays on a path that is down does no harm, and the hosts will sweep it away.
  for (Link* link : registered) {
    if (!link->usable) continue;
    co_await execute(*link, scsi::reservation_out(Action::register_over_any_key, 0, 0));
  }
  co_return check_not_ended();
}

Task<Result<std::vector<uint64_t>>> PathSet::read_keys() {
  std::vector<Session> established_in;
  established_in.reserve(links_.size());
  for (const Link& link : links_) {
    established_in.push_back(link.established ? link.session : Session{});
  }
  auto command = scsi::read_keys();
  CO_ASSIGN(Reply reply, co_await send(command));
  CO_TRY(scsi::to_status(reply, "read the reservation keys"));
  CO_ASSIGN(auto present, scsi::parse_keys(command.received(reply)));
  for (Link& link : links_) {
    bool expected = link.established && established_in[link.index] == link.session;
    if (expected && std::ranges::count(present, key_of(link)) == 0) note_key_missing(link);
  }
  CO_TRY(check_not_ended());
  co_return present;
}

Task<Result<bool>> PathSet::is_reserved() {
  bool seen_before = reservation_seen_;
  auto command = scsi::read_reservation();
  CO_ASSIGN(Reply reply, co_await send(command));
  CO_TRY(scsi::to_status(reply, "read the reservation"));
  CO_ASSIGN(bool reserved, scsi::parse_is_reserved(command.received(reply)));
  if (reserved || seen_before) CO_TRY(note_reservation(reserved));
  co_return reserved;
}

Task<Status> PathSet::reserve() {
  CO_ASSIGN(Reply reply, co_await send(scsi::reservation_out(Action::reserve, 0, 0)));
  if (reply.outcome == Outcome::reservation_conflict) {
    CO_TRY(co_await read_keys());
    CO_TRY(co_await is_reserved());
  }
  CO_TRY(scsi::to_status(reply, "reserve the LUN"));
  co_return note_reservation(true);
}

Task<Status> PathSet::release() {
  reservation_seen_ = false;
  CO_ASSIGN(Reply reply, co_await send(scsi::reservation_out(Action::release, 0, 0)));
  reservation_seen_ = false;  // a path that came up meanwhile has seen it again
  co_return scsi::to_status(reply, "release the LUN");
}

Task<Result<Preemption>> PathSet::preempt(Key victim) {
  if (!key_ || victim == *key_ || victim.value == 0) {
    co_return fail(Code::invalid, "cannot preempt key {:016x} from this host", victim.value);
  }
  auto is_victims = [&](uint64_t key) { return owner_of(key) == victim; };
  std::set<uint64_t> drained;
  std::ranges::copy_if(replaced_keys_, std::inserter(drained, drained.end()), is_victims);

  constexpr int max_rounds = 32;
  for (int round = 0; round < max_rounds; ++round) {
    CO_ASSIGN(auto present, co_await read_keys());
    bool once_is_enough = round > 0 && !guard("preempt_reads_keys_again");
    if (std::ranges::none_of(present, is_victims) || once_is_enough) {
      bool all = !drained.empty() && (drained.size() == paths_of_owner(*drained.begin()) ||
                                      !guard("preempt_counts_paths"));
      if (all && round > 0) CO_TRY(co_await finish_preemption());
      co_return all ? Preemption::drained : Preemption::key_missing;
    }
    TaskGroup preemptions(runtime_);
    for (uint64_t key : std::set(present.begin(), present.end())) {
      if (is_victims(key)) preemptions.spawn(preempt_path(key, drained));
    }
    CO_TRY(co_await preemptions.join());
  }
  co_return fail(Code::not_ready, "key {:016x} keeps coming back; stop the program that uses it",
                 victim.value);
}

Task<Status> PathSet::finish_preemption() {
  if (!identity_->preemption_needs_reset || !guard("lio_preemption_is_followed_by_reset")) {
    co_return ok();
  }
  co_return co_await reset();
}

Task<Status> PathSet::preempt_path(uint64_t key, std::set<uint64_t>& drained) {
  drained.erase(key);
  CO_ASSIGN(Reply reply, co_await send(scsi::reservation_out(Action::preempt_and_abort, 0, key)));
  // The next READ KEYS tells whether the missing key is theirs or ours.
  if (reply.outcome == Outcome::reservation_conflict) co_return ok();
  CO_TRY(scsi::to_status(reply, "preempt and abort a key"));
  drained.insert(key);
  co_return ok();
}

}  // namespace atsfs
