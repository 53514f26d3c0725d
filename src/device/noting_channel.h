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

  Task<bool> read(Sector first, Buffers into) override {
    Task<bool> reading = channel_.read(first, into);
    return notices_.are_possible() ? once_believed(std::move(reading)) : std::move(reading);
  }

  Task<bool> write(Sector first, Buffers from) override {
    RecentChanges::Change change(changes_, worker_,
                                 Extent{first, total_bytes(from) / sector_bytes});
    Task<bool> writing = channel_.write(first, change.steady(from));
    Task<bool> whole =
        notices_.are_possible() ? once_believed(std::move(writing)) : std::move(writing);
    const bool is_written = co_await whole;
    if (is_written) change.note_written();
    co_return is_written;
  }

 private:
  Task<bool> once_believed(Task<bool> command) {
    const bool is_done = co_await command;
    if (!is_done || notices_.are_ruled_out(runtime())) co_return is_done;
    const Status ruled_out = co_await run_on(notices_.core(), runtime(),
                                             [this] { return notices_.rule_out(Lane::data); });
    co_return ruled_out.has_value();
  }

  Channel& channel_;
  RecentChanges& changes_;
  MissedNotices& notices_;
  const ThreadId worker_;
};

}  // namespace atsfs
