#include "device/paths/reservations.h"

#include <algorithm>

#include "base/hooks.h"
#include "device/paths/path_keys.h"
#include "device/scsi/scsi.h"

namespace atsfs {
namespace {

using Action = scsi::ReservationAction;

constexpr Duration longest_leaving = 5s;

Task<Status> preempt_path(PathSet& paths, uint64_t key, std::set<uint64_t>& drained) {
  drained.erase(key);
  CO_ASSIGN(Reply reply,
            co_await paths.send(scsi::reservation_out(Action::preempt_and_abort, 0, key)));
  // The next READ KEYS tells whether the missing key is theirs or ours.
  if (reply.outcome == Outcome::reservation_conflict) co_return ok();
  CO_TRY(scsi::to_status(reply, "preempt and abort a key"));
  drained.insert(key);
  co_return ok();
}

bool is_left_by_another(uint64_t key, Key own) {
  return is_leavers_key(key) && key != leavers_key(own) && guard("leaver_removes_old_keys");
}

Task<Status> remove_leavers_keys(PathSet& paths) {
  const Key own = *paths.registration().key();
  CO_ASSIGN(const auto present, co_await paths.read_keys());
  for (uint64_t key : std::set(present.begin(), present.end())) {
    if (!is_left_by_another(key, own)) continue;
    // A conflict means that another leaver was quicker, with that key or with ours.
    CO_TRY(co_await paths.send(scsi::reservation_out(Action::preempt, 0, key)));
  }
  co_return ok();
}

// Only a registered path can preempt, so of any that leave together one keeps its key. Each marks
// its own before it reads the others', so only one does.
Task<Status> leave_one_key(PathSet& paths) {
  const Key own = *paths.registration().key();
  CO_ASSIGN(const Link* const last, co_await paths.links().wait_for_usable());
  for (Link& link : paths.links().all()) {
    if (&link != last) paths.links().put_away(link);
  }
  // These first, since our last key may go as soon as it is marked.
  for (const Link& link : paths.links().all()) {
    if (link.key.number == last->key.number || link.key.registrations() == 0) continue;
    CO_TRY(co_await paths.send(
        scsi::reservation_out(Action::preempt, 0, path_key(own, link.key.number))));
  }
  CO_ASSIGN(const Reply reply,
            co_await paths.send(scsi::reservation_out(Action::register_key, 0, leavers_key(own))));
  CO_TRY(scsi::to_status(reply, "leave a key behind"));
  paths.registration().note_left();
  co_return co_await remove_leavers_keys(paths);
}

PathBits paths_among(const std::set<uint64_t>& keys, Key owner) {
  PathBits paths = 0;
  for (size_t index = 0; index < max_paths; ++index) {
    if (keys.contains(path_key(owner, index))) paths |= path_bit(index);
  }
  return paths;
}

}  // namespace

Task<Result<bool>> is_lun_reserved(PathSet& paths) {
  bool seen_before = paths.registration().has_seen_reservation();
  auto command = scsi::read_reservation();
  CO_ASSIGN(Reply reply, co_await paths.send(command));
  CO_TRY(scsi::to_status(reply, "read the reservation"));
  CO_ASSIGN(bool reserved, scsi::parse_is_reserved(command.received(reply)));
  if (reserved || seen_before) CO_TRY(paths.registration().note_reservation(reserved));
  co_return reserved;
}

Task<Status> reserve_lun(PathSet& paths) {
  CO_ASSIGN(Reply reply, co_await paths.send(scsi::reservation_out(Action::reserve, 0, 0)));
  if (reply.outcome == Outcome::reservation_conflict) {
    CO_TRY(co_await paths.read_keys());
    CO_TRY(co_await is_lun_reserved(paths));
  }
  CO_TRY(scsi::to_status(reply, "reserve the LUN"));
  co_return paths.registration().note_reservation(true);
}

Task<Status> release_lun(PathSet& paths) {
  paths.registration().forget_reservation();
  CO_ASSIGN(Reply reply, co_await paths.send(scsi::reservation_out(Action::release, 0, 0)));
  paths.registration().forget_reservation();  // a path that came up meanwhile has seen it again
  co_return scsi::to_status(reply, "release the LUN");
}

// The extra sessions come last, so that they take no place that a path needs.
Task<Status> join_lun(PathSet& paths, Key key, Duration wait_for_room) {
  paths.key_budget().choose_paths(key, paths.last_keys());
  CO_TRY(co_await paths.registration().register_key(key, wait_for_room));
  // Before a leaver's key goes, since the holder of the reservation may look told apart. Nor does
  // a host that fails here leave in order, which would make it the holder.
  if (const Status safe = co_await paths.check_commands(); !safe) {
    paths.end(safe.error().message);
    co_return safe;
  }
  if (!paths.links().extra().empty()) {
    (void)co_await remove_leavers_keys(paths);
    paths.key_budget().choose_extra_sessions(key, paths.last_keys());
    co_await paths.registration().open_extra_sessions();
  }
  paths.key_budget().begin_giving_back();
  co_return paths.check_not_ended();
}

Task<Status> leave_lun(Runtime& runtime, PathSet& paths) {
  Registration& registration = paths.registration();
  if (paths.announcement().has_slot()) co_return paths.check_not_ended();
  for (Link& link : paths.links().all()) {
    const bool is_idle = link.is_usable() && link.traffic.outstanding == 0;
    if (is_idle && paths.check_not_ended()) link.path().note_nothing_is_left();
  }
  if (!registration.key()) co_return paths.check_not_ended();
  paths.take_no_more_paths();
  const bool must_keep_the_reservation =
      registration.has_seen_reservation() && guard("last_key_stays");
  if (!must_keep_the_reservation) co_return co_await registration.unregister_key();
  // Mounted hosts sweep what is left, so this need not outlast a stall.
  const TimerId timer =
      runtime.schedule(longest_leaving, [&] { paths.end("the array is silent"); });
  const Status status = co_await leave_one_key(paths);
  runtime.cancel(timer);
  co_return status;
}

Task<Result<Preemption>> preempt_host(Runtime& runtime, PathSet& paths, Key victim, PathBits used,
                                      IsWanted is_wanted) {
  const std::optional<Key>& own_key = paths.registration().key();
  if (!own_key || victim == *own_key || victim.value == 0) {
    co_return fail(Code::invalid, "cannot preempt key {:016x} from this host", victim.value);
  }
  auto is_victims = [&](uint64_t key) { return owner_of(key) == victim; };
  std::set<uint64_t> drained;

  constexpr int max_rounds = 32;
  for (int round = 0; round < max_rounds; ++round) {
    CO_ASSIGN(auto present, co_await paths.read_keys());
    bool once_is_enough = round > 0 && !guard("preempt_reads_keys_again");
    if (std::ranges::none_of(present, is_victims) || once_is_enough) {
      // Hosts seldom look, and without it the loss of a key stops nothing.
      const bool relies_on_the_reservation = used != 0 && guard("preemption_needs_the_reservation");
      if (relies_on_the_reservation) CO_TRY(co_await is_lun_reserved(paths));
      const PathBits preempted = paths_among(drained, victim);
      const PathBits ended = preempted | paths_among(paths.registration().replaced_keys(), victim);
      const bool have_all_ended =
          guard("preempt_counts_paths") ? (used & ended) == used : ended != 0;
      if (used == 0 || !have_all_ended) co_return Preemption::key_missing;
      if (used & preempted && paths.resetter().is_needed_after_preemption()) {
        CO_TRY(co_await paths.reset_board().await_reset({}, is_wanted));
      }
      co_return Preemption::drained;
    }
    TaskGroup preemptions(runtime);
    for (uint64_t key : std::set(present.begin(), present.end())) {
      if (is_victims(key)) preemptions.spawn(preempt_path(paths, key, drained));
    }
    CO_TRY(co_await preemptions.join());
  }
  co_return fail(Code::not_ready, "key {:016x} keeps coming back; stop the program that uses it",
                 victim.value);
}

}  // namespace atsfs
