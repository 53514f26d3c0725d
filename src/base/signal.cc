#include "base/signal.h"

namespace atsfs {

void Signal::Waiter::await_suspend(std::coroutine_handle<> self) {
  coroutine_ = self;
  previous_ = signal_.last_;
  (previous_ ? previous_->next_ : signal_.first_) = this;
  signal_.last_ = this;
  if (limit_) timer_ = signal_.runtime_.schedule(*limit_, [this] { signal_.wake(*this); });
}

void Signal::wake(Waiter& waiter) {
  (waiter.previous_ ? waiter.previous_->next_ : first_) = waiter.next_;
  (waiter.next_ ? waiter.next_->previous_ : last_) = waiter.previous_;
  if (waiter.limit_) runtime_.cancel(waiter.timer_);
  runtime_.post(waiter.coroutine_);
}

}  // namespace atsfs
