#include "device/paths/window.h"

#include <algorithm>

#include "base/hooks.h"

namespace atsfs {

Window::Turn::Turn(Window& window, Runtime& runtime, const Command& command)
    : window_(window),
      runtime_(runtime),
      bytes_(total_bytes(command.data_in) + total_bytes(command.data_out)),
      is_timed_(PathMeter::is_timed(command)) {}

bool Window::Turn::try_take() {
  const Instant now = runtime_.now();
  const bool is_wide_open = now < window_.wide_open_until_[WindowRule::is_large(bytes_)].load() ||
                            !guard("path_has_a_window");
  if (is_wide_open) {
    state_ = State::uncounted;
    sent_ = now;
    return true;
  }
  // Whoever is in the line was not admitted at the last change, and the limit only falls with time.
  std::scoped_lock lock(window_.mutex_);
  if (!window_.rule_.admits(bytes_, now)) return false;
  window_.count(*this, now);
  return true;
}

void Window::Turn::join_line(std::coroutine_handle<> waiter, Lane lane) {
  waiter_ = waiter;
  is_urgent_ = lane == Lane::metadata || lane == Lane::recovery;
  std::scoped_lock lock(window_.mutex_);
  std::list<Turn*>& line = window_.line_;
  line.insert(is_urgent_ ? std::ranges::find(line, false, &Turn::is_urgent_) : line.end(), this);
  window_.review(runtime_.now());  // another thread may have made room meanwhile
}

void Window::Turn::end(const Reply& reply) {
  window_.meter_.note(reply, is_timed_ ? bytes_ : 0, runtime_.now() - sent_);
  const bool is_array_full =
      reply.outcome == Outcome::busy && guard("full_array_narrows_the_window");
  if (!is_array_full) return give_back(reply.outcome == Outcome::good);
  std::scoped_lock lock(window_.mutex_);
  if (state_ == State::counted) state_ = State::refused, ++window_.refused_;
  // A wide open window does not know how much is in flight. It does from now on.
  window_.rule_.note_full(state_ == State::uncounted
                              ? WindowRule::widest.commands
                              : window_.rule_.in_flight().commands - window_.refused_,
                          runtime_.now());
  window_.review(runtime_.now());
}

void Window::Turn::give_back(bool was_answered) {
  if (state_ == State::none || state_ == State::uncounted) return;
  const Instant now = runtime_.now();
  std::scoped_lock lock(window_.mutex_);
  window_.refused_ -= std::exchange(state_, State::none) == State::refused;
  window_.counted_.erase(place_);
  ATSFS_ASSERT(window_.refused_ <= window_.counted_.size());
  window_.rule_.note_ended(bytes_);
  if (was_answered) window_.rule_.note_answer(bytes_, now - sent_, now);
  window_.review(now);
}

void Window::set_grace(Duration grace) {
  std::scoped_lock lock(mutex_);
  rule_.set_grace(grace);
}

void Window::note_heartbeat(Duration lag, Instant now) {
  if (!guard("punctual_heartbeat_opens_the_window")) return;
  std::scoped_lock lock(mutex_);
  Load overtaken;
  for (const Turn* turn : counted_) {
    if (turn->state_ == Turn::State::counted && turn->sent_ + rule_.head_start() <= now - lag) {
      ++overtaken.commands, overtaken.bytes += turn->bytes_;
    }
  }
  rule_.note_heartbeat(overtaken, lag, now);
  review(now);
}

void Window::count(Turn& turn, Instant now) {
  ATSFS_ASSERT(turn.state_ == Turn::State::none);
  rule_.note_sent(turn.bytes_);
  turn.state_ = Turn::State::counted;
  turn.sent_ = now;
  turn.place_ = counted_.insert(counted_.end(), &turn);
}

void Window::review(Instant now) {
  for (auto next = line_.begin(); next != line_.end() && rule_.admits(0, now);) {
    Turn& turn = **next;
    if (!rule_.admits(turn.bytes_, now)) {
      ++next;
      continue;
    }
    next = line_.erase(next);
    count(turn, now);
    turn.runtime_.send(turn.waiter_);
  }
  for (const bool large : {false, true}) {
    const Instant until = line_.empty() ? rule_.wide_open_until(large) : Instant::min();
    if (wide_open_until_[large].load() != until) wide_open_until_[large] = until;
  }
}

}  // namespace atsfs
