// A worker's Channel, with what a Device does to notice a rollback.
#pragma once

#include "device/missed_notices.h"

namespace atsfs {

class NotingChannel final : public Channel {
 public:
  NotingChannel(Channel& channel, RecentChanges& changes, MissedNotices& notices, ThreadId worker)
      : channel_(channel), changes_(changes), notices_(notices), worker_(worker) {}

  Runtime& runtime() const override { return channel_.runtime(); }
  bool takes_reads(uint64_t bytes) const override { return channel_.takes_reads(bytes); }
  bool takes_writes(uint64_t bytes) const override { return channel_.takes_writes(bytes); }
  void start(Transfer& transfer) override;

 private:
  class Noted;

  Channel& channel_;
  RecentChanges& changes_;
  MissedNotices& notices_;
  const ThreadId worker_;
};

}  // namespace atsfs
