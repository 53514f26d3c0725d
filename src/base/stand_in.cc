#include "base/stand_in.h"

#include <sys/resource.h>

#include <asio/post.hpp>

namespace atsfs {
namespace {

constexpr Duration between_looks = 20ms;
constexpr int looks_before_leaving = 50;
// So that no party has more than about a hundredth of the loop's time by sleeping.
constexpr Duration harmless_sleep = 200us, longest_bar = 1min;
constexpr int bar_for_each_sleep = 100;

int64_t sleeps_of_this_thread() {
  rusage usage;
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nvcsw;
}

}  // namespace

bool StandIn::line_up(Risk& risk, std::coroutine_handle<> waiter) {
  if (is_standing_in_ || is_barred(risk.party)) return false;
  risk.waiter = waiter;
  if (line_.empty()) asio::post(loop_.context(), [this] { make_calls(); });
  line_.push_back(&risk);
  return true;
}

bool StandIn::is_barred(uint32_t party) {
  const auto found = barred_until_.find(party);
  return found != barred_until_.end() && loop_.now() < found->second;
}

void StandIn::bar(uint32_t party, Duration blocked_for) {
  const Instant now = loop_.now();
  std::erase_if(barred_until_, [now](const auto& entry) { return entry.second <= now; });
  barred_until_[party] = now + std::min(blocked_for * bar_for_each_sleep, longest_bar);
}

// The last watcher has left, or is about to.
bool StandIn::start_watching() {
  watcher_ = {};
  try {
    watcher_ = std::jthread([this](const std::stop_token& stop) { watch(stop); });
  } catch (const std::system_error&) {  // the machine is out of threads
    step_ = unwatched;
  }
  return watcher_.joinable();
}

// Asio would keep what this handler posts from a stand-in, so nothing is resumed before the end.
void StandIn::make_calls() {
  int64_t sleeps = sleeps_of_this_thread();
  Instant began = loop_.now();
  for (next_ = 0; next_ < line_.size(); ++next_) {
    Risk& risk = *line_[next_];
    if (is_barred(risk.party)) continue;
    uint64_t step = ++step_;
    if (step == unwatched + 1) {
      if (!start_watching()) break;
      sleeps = sleeps_of_this_thread();
    }
    risk.call();
    const Instant ended = loop_.now();
    const Duration took = ended - std::exchange(began, ended);
    const int64_t sleeps_before = sleeps;
    if (took > harmless_sleep) sleeps = sleeps_of_this_thread();
    const bool has_slept = sleeps != sleeps_before;  // and has not just lost its core
    if (!step_.compare_exchange_strong(step, step + 1)) {
      is_back_ = true;
      const std::scoped_lock has_left(standing_in_);
      is_back_ = false;
      line_ = {&risk};
    }
    risk.is_made = true;
    if (has_slept) bar(risk.party, took);
  }
  // The last of them may lead to the end of this.
  for (Risk* risk : std::exchange(line_, {})) risk->waiter.resume();
}

void StandIn::watch(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "stand-in");
  std::condition_variable_any stopped;
  std::unique_lock lock(standing_in_);
  for (int quiet_looks = 0; !stop.stop_requested();) {
    uint64_t step = step_;
    stopped.wait_for(lock, stop, between_looks, [] { return false; });
    if (step_ != step) {
      quiet_looks = 0;
    } else if (step % 2 == 1) {
      if (step_.compare_exchange_strong(step, step + 1)) loop_.run(stand_in());
    } else if (++quiet_looks >= looks_before_leaving) {
      if (step_.compare_exchange_strong(step, unwatched)) return;
    }
  }
}

Task<> StandIn::stand_in() {
  auto note = [this](std::optional<Blocked> blocked) {
    const std::scoped_lock lock(blocked_mutex_);
    blocked_ = blocked;
  };
  const Risk* const blocked = line_[next_];
  note(Blocked{blocked->party, loop_.now()});
  is_standing_in_ = true;
  for (Risk* risk : std::exchange(line_, {})) {
    if (risk != blocked) loop_.post(risk->waiter);
  }
  while (!is_back_) co_await loop_.sleep(between_looks);
  is_standing_in_ = false;
  note(std::nullopt);
}

std::optional<uint32_t> StandIn::party_blocked_for(Duration time) {
  const std::scoped_lock lock(blocked_mutex_);
  if (!blocked_ || loop_.now() - blocked_->since < time) return std::nullopt;
  return blocked_->party;
}

}  // namespace atsfs
