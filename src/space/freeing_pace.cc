#include "space/freeing_pace.h"

#include <cmath>

#include "base/hooks.h"
#include "space/search.h"

namespace atsfs {
namespace {

constexpr double steps_of_all_hosts = 7;
// A hungry host's guests stand still, which is worse than slower answers for the others.
constexpr double steps_in_a_famine = 24;
// A host with fewer blocks to free is soon done, and counts as a part of a host.
constexpr double blocks_of_a_busy_host = 256;
// The time in which hosts that began together have heard of each other.
constexpr int beats_to_hear = 3;
constexpr int beats_of_longest_rest = 2;

}  // namespace

FreeingPace::FreeingPace(HostSession& session, const Registry& registry, Heartbeat& heartbeat)
    : session_(session),
      registry_(registry),
      heartbeat_(heartbeat),
      first_in_line_(session.runtime()),
      step_ended_(session.runtime()) {}

bool FreeingPace::is_famine() const {
  return heartbeat_.bulletin().hungry || is_any_peer_hungry(registry_, session_.self());
}

// A fleet trims by the clock, so a host that has just begun assumes that all have.
double FreeingPace::share() const {
  const bool has_just_begun =
      session_.runtime().now() - busy_since_ < beats_to_hear * session_.beat_interval();
  double hosts = 1;
  for (const Peer& peer : registry_.peers()) {
    if (!peer.is_live() || peer.slot == session_.self().slot || registry_.is_past_its_grace(peer)) {
      continue;
    }
    const double busyness = double(peer.record.bulletin.pending_frees) / blocks_of_a_busy_host;
    hosts += has_just_begun ? 1 : std::min(busyness, 1.0);
  }
  return (is_famine() ? steps_in_a_famine : steps_of_all_hosts) / hosts;
}

// A step may wait for a write that waits for space, so steps that stand still keep nobody out.
bool FreeingPace::has_room() const {
  const Instant now = session_.runtime().now();
  if (!guard("freeing_is_paced")) return true;
  if (now < rest_until_) return false;
  return running_ == 0 || running_ < std::round(share()) ||
         now - moved_at_.value_or(now) >= session_.beat_interval();
}

Task<Result<FreeingPace::Step>> FreeingPace::begin_step() {
  auto place = co_await first_in_line_.acquire();
  if (is_idle()) begin_at_random();
  while (!has_room()) {
    const Duration rest = rest_until_ - session_.runtime().now();
    CO_TRY(co_await session_.wait(step_ended_, rest > 0s ? rest : session_.beat_interval() / 2));
  }
  co_return admit();
}

bool FreeingPace::is_idle() const {
  return running_ == 0 &&
         (!moved_at_ || session_.runtime().now() - std::max(*moved_at_, rest_until_) >
                            2 * session_.beat_interval());
}

// Or the first steps of all hosts, which write whole maps, would come at once.
void FreeingPace::begin_at_random() {
  moved_at_ = busy_since_ = session_.runtime().now();
  const double part = share();
  if (part >= 1 || is_famine()) return;
  const double delay = (1 - part) * double(session_.runtime().random() % 1024) / 1024;
  rest_until_ =
      busy_since_ + std::chrono::duration_cast<Duration>(session_.beat_interval() * delay);
}

FreeingPace::Step FreeingPace::try_step() {
  return first_in_line_.is_free() && has_room() ? admit() : Step(nullptr, {});
}

FreeingPace::Step FreeingPace::admit() {
  const Instant now = session_.runtime().now();
  if (is_idle()) busy_since_ = now;
  moved_at_ = now;
  ++running_;
  return Step(this, {now});
}

// Rests vary by half, so that hosts do not stay in step with each other.
void FreeingPace::end_step(Instant began) {
  ATSFS_ASSERT(running_ > 0);
  --running_;
  const Instant now = session_.runtime().now();
  moved_at_ = now;
  if (const double part = share(); part < 1) {
    const double spread = 0.5 + double(session_.runtime().random() % 1024) / 1024;
    const auto rest = std::chrono::duration_cast<Duration>((now - began) * (1 / part - 1) * spread);
    rest_until_ = now + std::min(rest, beats_of_longest_rest * session_.beat_interval());
  }
  step_ended_.notify_all();
}

}  // namespace atsfs
