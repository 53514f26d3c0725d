#include "share/chore_pace.h"

#include "base/hooks.h"
#include "share/cost.h"

namespace atsfs {
namespace {

constexpr uint32_t most_steps = 24;  // they have buffers
constexpr int beats_of_longest_rest = 2, beats_until_idle = 2;
constexpr uint64_t least_piece_bytes = 128 * KiB;

}  // namespace

ChorePace::ChorePace(Commons& commons, std::function<void()> on_first_step)
    : commons_(commons),
      runtime_(commons.runtime()),
      on_first_step_(std::move(on_first_step)),
      first_in_line_(runtime_),
      changed_(runtime_) {}

double ChorePace::random_part() { return double(runtime_.random() % 1024) / 1024; }

void ChorePace::activate() {
  if (std::exchange(is_active_, true)) return;
  moved_at_ = runtime_.now();
  on_first_step_();
  ATSFS_ASSERT(window_ > 0);
}

bool ChorePace::end_if_idle() {
  const Instant last = std::max(moved_at_, rest_until_);
  is_active_ = running_ > 0 || !first_in_line_.is_free() ||
               runtime_.now() - last <= beats_until_idle * commons_.beat_interval();
  return !is_active_;
}

// A rest was reckoned for the old window.
void ChorePace::set_window(double window) {
  ATSFS_ASSERT(window > 0);
  const Instant now = runtime_.now();
  const double old = std::exchange(window_, window);
  if (window <= old) return;
  if (rest_until_ > now)
    rest_until_ = now + from_seconds(in_seconds(rest_until_ - now) * old / window);
  changed_.notify_all();
}

uint64_t ChorePace::piece_bytes() const {
  return least_piece_bytes * std::max<uint64_t>(uint64_t(window_ / cost_of(MiB) * 2), 1);
}

// A step may wait for a write that waits for space, so steps that stand still keep nobody out.
bool ChorePace::has_room() {
  if (!guard("freeing_is_paced")) return true;
  const Instant now = runtime_.now();
  const bool fits = now >= rest_until_ && (running_ == 0 || running_cost_ + 0.5 <= window_);
  use_.has_waited |= !fits;
  return (fits && running_ < most_steps) ||
         (now >= rest_until_ && now - moved_at_ >= commons_.beat_interval());
}

Task<Result<ChorePace::Step>> ChorePace::begin_step(uint64_t bytes) {
  const auto place = co_await first_in_line_.acquire();
  if (!is_active_) {
    activate();
    // Or the first steps of all hosts, which write whole maps, would come at once.
    if (window_ < 1 && !is_famine()) {
      const double beat = in_seconds(commons_.beat_interval());
      rest_until_ = runtime_.now() + from_seconds(beat * (1 - window_) * random_part());
    }
  }
  while (!has_room()) {
    const Duration rest = rest_until_ - runtime_.now();
    CO_TRY(co_await commons_.wait(changed_, rest > 0s ? rest : commons_.beat_interval() / 2));
  }
  co_return admit(bytes);
}

ChorePace::Step ChorePace::try_step(uint64_t bytes) {
  if (!first_in_line_.is_free()) return {nullptr, {}};
  activate();
  return has_room() ? admit(bytes) : Step(nullptr, {});
}

ChorePace::Step ChorePace::admit(uint64_t bytes) {
  count_use();
  moved_at_ = runtime_.now();
  ++running_;
  running_cost_ += cost_of(bytes);
  return Step(this, {moved_at_, cost_of(bytes)});
}

// Rests vary by half, so that hosts do not stay in step with each other.
void ChorePace::end_step(End step) {
  ATSFS_ASSERT(running_ > 0);
  count_use();
  const Instant now = moved_at_ = runtime_.now();
  const double excess = running_cost_ / window_ - 1;
  if (--running_ == 0 && excess > 0) {
    const double rest = in_seconds(now - step.began) * excess * (0.5 + random_part());
    rest_until_ = now + from_seconds(std::min(
                            rest, in_seconds(beats_of_longest_rest * commons_.beat_interval())));
  }
  running_cost_ = running_ > 0 ? running_cost_ - step.cost : 0;
  changed_.notify_all();
}

void ChorePace::count_use() {
  const Instant now = runtime_.now();
  use_.cost_seconds += running_cost_ * in_seconds(now - std::exchange(counted_until_, now));
}

ChorePace::Use ChorePace::take_use() {
  count_use();
  use_.has_waited |= !first_in_line_.is_free() && runtime_.now() < rest_until_;
  return std::exchange(use_, {});
}

}  // namespace atsfs
