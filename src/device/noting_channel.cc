#include "device/noting_channel.h"

#include "base/footprint.h"

namespace atsfs {

// It frees itself as it ends.
class NotingChannel::Noted : public Pooled {
 public:
  Noted(NotingChannel& channel, Transfer& callers)
      : channel_(channel), callers_(callers), sent_(callers) {}

  void start() {
    if (sent_.is_write) {
      const Extent extent{sent_.first, total_bytes(sent_.data) / sector_bytes};
      change_.emplace(channel_.changes_, channel_.worker_, extent);
      sent_.data = change_->steady(sent_.data, sent_.is_steady);
    }
    may_miss_notices_ = channel_.notices_.are_possible();
    sent_.waiter = next_.set<&Noted::on_reply>(this);
    channel_.channel_.start(sent_);
  }

 private:
  void on_reply() {
    if (!sent_.is_done || !may_miss_notices_ || channel_.notices_.are_ruled_out(channel_.runtime()))
      return end(sent_.is_done);
    end_once_believed();
  }

  Detached end_once_believed() {
    MissedNotices& notices = channel_.notices_;
    const Status ruled_out = co_await run_on(notices.core(), channel_.runtime(),
                                             [&] { return notices.rule_out(Lane::data); });
    end(ruled_out.has_value());
  }

  void end(bool is_done) {
    if (is_done && change_) change_->note_written();
    Transfer& callers = callers_;
    delete this;
    callers.is_done = is_done;
    callers.waiter.resume();
  }

  NotingChannel& channel_;
  Transfer& callers_;
  Transfer sent_;
  Callback next_;
  bool may_miss_notices_ = false;
  std::optional<RecentChanges::Change> change_;
};

void NotingChannel::start(Transfer& transfer) {
  note_use(&changes_, &notices_);
  note_virtual_use(&channel_);
  if (!transfer.is_write && !notices_.are_possible()) return channel_.start(transfer);
  (new Noted(*this, transfer))->start();
}

}  // namespace atsfs
