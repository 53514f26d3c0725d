#include "device/key_reach.h"

#include <algorithm>

#include "device/full_status.h"
#include "device/logins.h"
#include "device/paths/path_keys.h"
#include "device/scsi/lun_traits.h"
#include "device/scsi/sessions.h"

namespace atsfs {
namespace {

// It fails unless the session is let in, so that every path is tried.
Task<Status> try_with_no_key(EventLoop* loop, const std::set<uint64_t>* earlier_keys,
                             std::optional<KeyReach>* reach, Path& path) {
  CO_ASSIGN(const LunIdentity lun, co_await read_identity(*loop, path));
  const Status read = co_await outlast_old_sessions(*loop, path);
  if (!failed_with(read, Code::denied) && !lun.is_linux_lio()) co_return read;
  // LIO and its kin go by name, but shut out the other ISIDs of the name that holds the
  // reservation. That can be the observer's only if a key has gone since it came.
  CO_ASSIGN(const std::vector<uint64_t> keys, co_await read_keys_on(*loop, path));
  const bool is_proof = !lun.is_linux_lio() &&
                        std::ranges::includes(std::set(keys.begin(), keys.end()), *earlier_keys);
  *reach = std::max(*reach, std::optional(is_proof ? KeyReach::same_isid : KeyReach::same_port));
  co_return fail(Code::denied, "a session with no key is kept out");
}

struct Poll {
  Key owner;
  // For a key that has only just been registered, and may have come by any of so many paths.
  size_t paths_that_may_have_it = 0;
  size_t refusals = 0;
  bool is_shared = false;
  bool was_held_up = false, has_no_way = false;  // some path that has logged in
};

Task<Status> probe_the_keys(EventLoop& loop, Poll& poll, Path& path) {
  CO_ASSIGN(const std::vector<uint64_t> keys, co_await read_keys_on(loop, path));
  for (const uint64_t key : std::set(keys.begin(), keys.end())) {
    if (owner_of(key) != poll.owner) continue;
    const auto probe = scsi::reservation_out(scsi::ReservationAction::register_key, key, key);
    const Reply reply = co_await execute_patiently(loop, path, probe);
    if (reply.outcome == Outcome::reservation_conflict) continue;
    CO_TRY(scsi::to_status(reply, "confirm a key"));
    poll.is_shared = true;
    co_return ok();
  }
  CO_ASSIGN(const std::vector<uint64_t> still, co_await read_keys_on(loop, path));
  if (std::ranges::count(still, poll.owner, owner_of) > 0) co_return ok();
  co_return fail(Code::not_found, "the key has gone, so its refusal shows nothing");
}

// A refusal counts only under a name that has the key. Where the array lists no names, that is the
// first path's, or for a new key one of all.
Task<Status> ask_for_the_key(EventLoop* loop, Poll* poll, Path& path) {
  CO_ASSIGN(const std::vector<Registrant> all, co_await read_registrants(*loop, path));
  IscsiLogin login = static_cast<IscsiPath&>(path).login();
  std::set<std::string> names;
  for (const Registrant& each : all) {
    if (owner_of(each.key) == poll->owner) names.insert(each.initiator);
  }
  Status status = fail(Code::not_found, "no name that has the key is known");
  if (names.empty() && poll->paths_that_may_have_it > 0) {
    status = co_await probe_the_keys(*loop, *poll, path);
    if (status && !poll->is_shared && ++poll->refusals < poll->paths_that_may_have_it)
      status = fail(Code::not_found, "another path's name may have the key");
  } else if (names.empty() ? login.seat == 0 : names.contains(login.initiator)) {
    status = co_await probe_the_keys(*loop, *poll, path);
  } else if (!names.empty()) {
    login.initiator = *names.begin();
    IscsiPath other(*loop, login);
    const TimerId timer = loop->schedule(login_limit, [&] { other.disconnect(); });
    status = co_await other.connect();
    if (status) status = co_await probe_the_keys(*loop, *poll, other);
    loop->cancel(timer);
  }
  if (!status)
    (status.error().code == Code::not_ready ? poll->was_held_up : poll->has_no_way) = true;
  co_return status;
}

}  // namespace

Task<bool> may_be_the_whole_names(EventLoop* loop, OpenOptions options, Key key) {
  constexpr Duration longest_stall = 100s, longest_wait_for_a_session = 3s;
  const Result<std::vector<IscsiLogin>> portals = plan_sessions(options, 0);
  if (!portals) co_return true;
  for (const Instant began = loop->now();;) {
    Poll poll{key, options.role == KeyKind::observer ? portals->size() : 0};
    const Status asked =
        co_await ask_any_path(*loop, options, std::bind_front(ask_for_the_key, loop, &poll));
    if (asked) co_return poll.is_shared;
    const bool is_a_stall =
        poll.was_held_up || (!poll.has_no_way && failed_with(asked, Code::not_ready));
    if (loop->now() > began + (is_a_stall ? longest_stall : longest_wait_for_a_session))
      co_return true;
    co_await loop->sleep(200ms);
  }
}

Task<Result<KeyReach>> find_key_reach(EventLoop* loop, OpenOptions observer,
                                      std::set<uint64_t> earlier_keys) {
  std::optional<KeyReach> reach;
  const Status is_let_in = co_await ask_any_path(
      *loop, observer, std::bind_front(try_with_no_key, loop, &earlier_keys, &reach));
  if (is_let_in) co_return KeyReach::any;
  if (reach) co_return *reach;
  if (failed_with(is_let_in, Code::not_ready)) co_return fail(is_let_in.error());
  co_return KeyReach::any;  // it allows no further session, say
}

}  // namespace atsfs
