#include "guest/limiter.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/assert.h"

namespace atsfs {
namespace {

// It is cut off at a day, so that no sum overflows.
Duration price(uint64_t amount, uint64_t each_second) {
  if (each_second == 0) return 0s;
  const double seconds = std::min(double(amount) / double(each_second), 86400.0);
  return Duration(int64_t(std::ceil(seconds * 1e9)));
}

}  // namespace

Caps Limiter::caps() const {
  std::scoped_lock lock(mutex_);
  return caps_;
}

void Limiter::set(Caps caps) {
  std::scoped_lock lock(mutex_);
  if (caps == caps_) return;
  caps_ = caps;
  requests_paid_at_ = bytes_paid_at_ = Instant::min();
  ++changes_;
  is_capped_ = caps || total_;
}

void Limiter::adjust(Caps caps) {
  std::scoped_lock lock(mutex_);
  ATSFS_ASSERT(caps && caps_);
  caps_ = caps;
}

void Limiter::set_total(std::shared_ptr<Limiter> total) {
  std::scoped_lock lock(mutex_);
  if (total == total_) return;
  total_ = std::move(total);
  total_paid_at_ = Instant::min();
  ++changes_;
  is_capped_ = caps_ || total_;
}

Limiter::Charges Limiter::take_charges(Instant now) {
  std::scoped_lock lock(mutex_);
  const Charges charges = std::exchange(charges_, {});
  return {charges.requests, charges.bytes, requests_paid_at_ > now, bytes_paid_at_ > now};
}

Limiter::Debt Limiter::charge(Instant now, uint64_t bytes) {
  std::scoped_lock lock(mutex_);
  count_time_in_debt(now);
  requests_paid_at_ = std::max(requests_paid_at_, now - burst) + price(1, caps_.requests);
  bytes_paid_at_ = std::max(bytes_paid_at_, now - burst) + price(bytes, caps_.bytes);
  ++charges_.requests, charges_.bytes += bytes;
  if (total_) total_paid_at_ = total_->charge(now, bytes).paid_at;
  return {paid_at(), changes_, brake.charge(now, bytes)};
}

Limiter::Debt Limiter::whole_debt() const {
  std::scoped_lock lock(mutex_);
  const Instant of_all = total_ ? total_->whole_debt().paid_at : Instant::min();
  return {std::max(paid_at(), of_all), changes_, brake.last_place()};
}

void Limiter::count_time_in_debt(Instant now) {
  if (now <= counted_until_) return;  // another thread's clock was read later
  time_in_debt_ += std::clamp(paid_at(), counted_until_, now) - counted_until_;
  counted_until_ = now;
}

Duration Limiter::time_in_debt(Instant now) {
  std::scoped_lock lock(mutex_);
  count_time_in_debt(now);
  return time_in_debt_;
}

Duration Limiter::next_wait(Debt debt, Instant now) const {
  const bool is_paid = debt.changes != changes_ || debt.paid_at <= now;
  return std::min(is_paid ? brake.next_wait(debt.place, now) : debt.paid_at - now, longest_wait);
}

}  // namespace atsfs
