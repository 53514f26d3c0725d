// The Channel that ships: one worker's SessionLoans, of which each command takes the least busy.
// Over iSCSI a worker has one, to itself. On a kernel device all workers have one of each path.
#pragma once

#include "device/channel.h"
#include "device/open_paths.h"
#include "device/paths/session_loan.h"

namespace atsfs {

class WorkerChannel final : public Channel {
 public:
  explicit WorkerChannel(Runtime& worker) : worker_(worker) {}

  void add(SessionLoan& loan);  // from the core, and for good

  Runtime& runtime() const override { return worker_; }
  bool takes_reads(uint64_t bytes) const override { return takes(bytes, false); }
  bool takes_writes(uint64_t bytes) const override { return takes(bytes, true); }
  Task<bool> read(Sector first, Buffers into) override;
  Task<bool> write(Sector first, Buffers from) override;

 private:
  std::span<SessionLoan* const> loans() const { return {loans_.data(), count_}; }
  bool takes(uint64_t bytes, bool is_write) const;
  SessionLoan& choose();

  Runtime& worker_;
  std::array<SessionLoan*, max_paths> loans_{};
  std::atomic<size_t> count_ = 0;
  size_t turn_ = 0;  // the worker's
};

}  // namespace atsfs
