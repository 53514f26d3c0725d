// The writes that are waiting for a block, as seen by those who look for one.
#pragma once

#include "base/result.h"
#include "base/signal.h"

namespace atsfs {

// A refusal binds only the writes that were already waiting when its evidence was gathered.
class Waiters {
 public:
  using Inquiry = Number<struct InquiryTag, uint64_t>;

  explicit Waiters(Runtime& runtime) : news(runtime) {}

  Inquiry begin_inquiry() { return ++latest_; }
  void refuse(Inquiry inquiry, Error refusal) {
    refusal_ = std::move(refusal);
    refused_ = std::max(refused_, inquiry);
    news.notify_all();
  }

  Inquiry latest_inquiry() const { return latest_; }
  Status verdict_since(Inquiry inquiry) const {
    return refused_ > inquiry ? Status(fail(refusal_)) : ok();
  }

  uint32_t count = 0;
  Signal news;

 private:
  Inquiry latest_, refused_;
  Error refusal_;
};

}  // namespace atsfs
