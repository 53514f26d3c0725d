#include "device/paths/worker_sessions.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/hooks.h"
#include "device/paths/path_keys.h"
#include "device/paths/reservations.h"

namespace atsfs {
namespace {

constexpr Duration idle_limit = 1min;
constexpr Duration look_interval = 2s;
// Other LUNs' initiators can use up sessions, and no list of keys shows that.
constexpr Duration proof_life = 30s;
static_assert(proof_life + 5 * look_interval < wait_for_a_place);
// An array that works lets a session in, or says no, well within this.
constexpr Duration prompt = 1s;
constexpr Duration first_retry = 2s, slowest_retry = 1min;
constexpr Duration dismissal_limit = 2s;
// Half of what READ KEYS can list. The rest is for hosts' own paths, which may be listed
// repeatedly.
constexpr size_t most_keys_listed = 4096;

bool is_lack_of_room(const Error& error) {
  return error.code == Code::no_space || error.code == Code::busy;
}

size_t count_distinct(const std::vector<uint64_t>& keys) {
  return std::set(keys.begin(), keys.end()).size();
}

}  // namespace

WorkerSessions::WorkerSessions(Runtime& runtime, PathSet& paths, KnownLun& lun,
                               std::vector<std::unique_ptr<Path>> spares)
    : runtime_(runtime),
      paths_(paths),
      links_(paths.links()),
      spare_(runtime, paths, lun, std::move(spares)) {
  for (Link& link : links_.of_workers()) seats_.push_back({.link = link});
}

ChannelState WorkerSessions::want(ThreadId worker) {
  Seat& seat = seats_.at(worker.value - 1);
  if (is_closed_ || links_.have_ended()) return ChannelState::unavailable;
  // A session that stays down is given back like an idle one.
  if (seat.stage != Stage::held || seat.link.usable) seat.asked_at = runtime_.now();
  if (seat.stage == Stage::vacant && runtime_.now() >= seat.retry_at) enter(seat, Stage::asking);
  const ChannelState state = state_of(seat);
  return state == ChannelState::unwanted ? ChannelState::unavailable : state;
}

ChannelState WorkerSessions::state_of(const Seat& seat) const {
  switch (seat.stage) {
    case Stage::vacant:
    case Stage::leaving:
      return seat.refusal.empty() ? ChannelState::unwanted : ChannelState::unavailable;
    case Stage::asking:
    case Stage::opening:
      // If its portal is silent, another worker had better be asked.
      return runtime_.now() - seat.since < prompt && seat.refusal.empty()
                 ? ChannelState::opening
                 : ChannelState::unavailable;
    case Stage::held:
      if (paths_.may_carry_changes(seat.link)) return ChannelState::open;
      return seat.link.usable ? ChannelState::unannounced : ChannelState::unavailable;
  }
}

std::vector<WorkerState> WorkerSessions::states() const {
  std::vector<WorkerState> states;
  for (const Seat& seat : seats_) {
    // A refusal is news only while a front end would like that worker.
    const bool is_missed = runtime_.now() - seat.asked_at < idle_limit || seat.stage == Stage::held;
    WorkerState& state = states.emplace_back(seat.link.path->name(), state_of(seat));
    if (state.channel != ChannelState::unavailable) continue;
    if (!is_missed) {
      state.channel = ChannelState::unwanted;
    } else {
      state.problem = seat.refusal.empty() ? "its path does not answer" : seat.refusal;
    }
  }
  return states;
}

Task<> WorkerSessions::dismiss_all() {
  is_closed_ = true;
  links_.changed().notify_all();
  const Instant deadline = runtime_.now() + dismissal_limit;
  while ((count(Stage::vacant) < seats_.size() || is_trying_spare_) && !links_.have_ended() &&
         runtime_.now() < deadline) {
    co_await links_.changed().wait_for(deadline - runtime_.now());
  }
}

size_t WorkerSessions::count(Stage stage) const {
  return size_t(std::ranges::count(seats_, stage, &Seat::stage));
}

void WorkerSessions::enter(Seat& seat, Stage stage) {
  seat.stage = stage;
  seat.since = runtime_.now();
  watch_until_ = runtime_.now() + idle_limit;
  links_.changed().notify_all();
}

void WorkerSessions::refuse(Seat& seat, const Error& why) {
  if (links_.have_ended()) return;
  auto is_refused = [&](const Seat& other) {
    return !other.refusal.empty() && runtime_.now() - other.asked_at < idle_limit;
  };
  if (std::ranges::none_of(seats_, is_refused)) {
    spdlog::warn("fewer workers can be used, which costs busy guests only speed: {}", why.message);
  }
  seat.refusal = why.message;
  const Duration least = is_lack_of_room(why) ? slowest_retry / 2 : first_retry;
  seat.pause_before_retry = std::clamp(2 * seat.pause_before_retry, least, slowest_retry);
  // Hosts that were refused together should not come back together.
  const auto jitter = Duration(runtime_.random() % uint64_t(seat.pause_before_retry.count() / 2));
  seat.retry_at = runtime_.now() + seat.pause_before_retry + jitter;
}

Task<> WorkerSessions::run() {
  for (Instant next_look{}; !links_.have_ended();) {
    // A restarted daemon has brought these up, to replace keys that already had a place.
    for (Seat& seat : seats_) {
      if (seat.stage > Stage::asking || !seat.link.is_wanted) continue;
      seat.asked_at = runtime_.now();
      begin(seat);
    }
    const bool is_watching = count(Stage::vacant) < seats_.size() || runtime_.now() < watch_until_;
    if (count(Stage::asking) > 0) {
      co_await try_spare();
    } else if (!is_watching || is_closed_) {
      co_await links_.changed().wait();
    } else if (runtime_.now() < next_look) {
      co_await links_.changed().wait_for(next_look - runtime_.now());
    } else {
      co_await look_at_keys();
      next_look = runtime_.now() + look_interval;
    }
  }
  (void)co_await tasks_.join();
}

void WorkerSessions::begin(Seat& seat) {
  seat.link.is_wanted = true;
  seat.is_dismissed = false;
  enter(seat, Stage::opening);
  tasks_.spawn(tend(seat));
}

Task<> WorkerSessions::tend(Seat& seat) {
  Link& link = seat.link;
  const uint64_t attempts = link.attempts;
  while (!link.usable && link.attempts == attempts && !links_.have_ended()) {
    co_await links_.changed().wait();
  }
  if (link.last_attempt) {
    seat.refusal.clear();
    seat.pause_before_retry = {};
    enter(seat, Stage::held);
    while (!seat.is_dismissed && !is_closed_ && !links_.have_ended() &&
           runtime_.now() - seat.asked_at < idle_limit) {
      co_await links_.changed().wait_for(seat.asked_at + idle_limit - runtime_.now());
    }
  } else {
    reached("workers_session_refused");
    const Error& error = link.last_attempt.error();
    refuse(seat, {error.code, fmt::format("{}: {}", link.path->name(), error.message)});
  }
  co_await give_back(seat);
}

Task<> WorkerSessions::give_back(Seat& seat) {
  constexpr Duration between_glances = 20ms;  // a worker tells nobody that its commands have ended
  Link& link = seat.link;
  enter(seat, Stage::leaving);
  link.is_leaving = true;
  link.loan->recall();
  // Meanwhile the LinkKeeper goes on, since a login is the gentlest end for a command that was
  // lost.
  auto has_commands = [&] {
    return !link.loan->is_idle() || link.outstanding > 0 || link.dead_through < link.burying;
  };
  while (has_commands() && !links_.have_ended() && guard("session_is_given_back_empty")) {
    co_await links_.pause(between_glances);
  }
  link.is_wanted = false;
  while (link.is_coming_up && !links_.have_ended()) co_await links_.changed().wait();
  co_await links_.put_away(link);

  while (paths_.announcement().may_name(link) && !links_.have_ended() &&
         guard("key_outlasts_its_name")) {
    co_await links_.changed().wait();
  }
  if (paths_.registration().key() && link.keyed_in != Session{}) {
    co_await remove_idle_key(paths_, paths_.registration().key_of(link));
  }
  link.is_leaving = false;
  enter(seat, Stage::vacant);
}

Task<> WorkerSessions::look_at_keys() {
  Result<std::vector<uint64_t>> listed = std::vector<uint64_t>();
  if (paths_.registration().key()) listed = co_await paths_.read_keys();
  const std::vector<uint64_t> present = listed.value_or(std::vector<uint64_t>());
  for (uint64_t key : std::set(present.begin(), present.end())) {
    auto is_left_over = [&](const Seat& seat) {
      return seat.stage <= Stage::asking && !seat.link.is_wanted &&
             key == paths_.registration().key_of(seat.link);
    };
    // No session begins meanwhile: that takes this very coroutine, or a key of another life.
    if (spare_.is_its_key(key) || std::ranges::any_of(seats_, is_left_over)) {
      co_await remove_idle_key(paths_, key);
    }
  }
  auto is_new = [&](uint64_t key) { return !proof_.owners.contains(owner_of(key)); };
  const bool may_be_full =
      !listed || (!present.empty() && count_distinct(present) >= proof_.keys) ||
      std::ranges::any_of(present, is_new) || runtime_.now() - proof_.time > proof_life;
  if (count(Stage::held) > 0 && may_be_full && guard("free_place_is_watched")) co_await try_spare();
}

// While it has its place, the workers that are asking may have theirs.
Task<> WorkerSessions::try_spare() {
  is_trying_spare_ = true;
  const Instant start = runtime_.now();
  Status room = ok();
  if (!is_closed_ && guard("spare_keeps_the_last_place")) room = co_await spare_.occupy();
  if (room) room = co_await note_room();
  if (!room) {
    room.error().message = "no place is left for a host that joins: " + room.error().message;
    // Some arrays refuse a login by hanging up. One that is silent has only stalled.
    if (is_lack_of_room(room.error()) || runtime_.now() - start < prompt) make_room(room.error());
  }

  bool has_begun = false;
  for (Seat& seat : seats_) {
    if (seat.stage != Stage::asking) continue;
    if (room && !is_closed_) {
      begin(seat);
      has_begun = true;
    } else {
      if (!room) refuse(seat, room.error());
      enter(seat, Stage::vacant);
    }
  }
  // One that takes longer is like a host that has joined: the next look finds out.
  const Instant deadline = runtime_.now() + prompt;
  while (has_begun && count(Stage::opening) > 0 && !links_.have_ended() &&
         runtime_.now() < deadline) {
    co_await links_.changed().wait_for(deadline - runtime_.now());
  }
  if (has_begun) (void)co_await note_room();
  co_await spare_.let_go();
  watch_until_ = runtime_.now() + idle_limit;
  is_trying_spare_ = false;
  links_.changed().notify_all();
}

Task<Status> WorkerSessions::note_room() {
  if (!paths_.registration().key()) {
    proof_.time = runtime_.now();
    co_return ok();
  }
  CO_ASSIGN(const auto present, co_await paths_.read_keys());
  if (present.size() > most_keys_listed) {
    co_return fail(Code::no_space, "the LUN lists {} keys already", present.size());
  }
  proof_.time = runtime_.now();
  proof_.keys = std::max(proof_.keys, count_distinct(present));
  proof_.owners.clear();
  for (uint64_t key : present) proof_.owners.insert(owner_of(key));
  co_return ok();
}

// Half, so that many hosts that join together wait for a few looks, and not for one each.
void WorkerSessions::make_room(const Error& why) {
  size_t surplus = (count(Stage::held) + 1) / 2;
  for (Seat& seat : seats_ | std::views::reverse) {
    if (seat.stage != Stage::held || surplus == 0) continue;
    --surplus;
    reached("workers_session_makes_room");
    seat.is_dismissed = true;
    refuse(seat, why);
  }
  links_.changed().notify_all();
}

}  // namespace atsfs
