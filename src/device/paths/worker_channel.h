// The Channel that ships. All workers share a SessionLoan of each session. Over iSCSI a worker
// keeps to the one that the core names, so that many commands go in one system call. On a kernel
// device each command takes the least busy.
#pragma once

#include "device/channel.h"
#include "device/open_paths.h"
#include "device/paths/shared_flushes.h"

namespace atsfs {

class WorkerChannel final : public Channel {
 public:
  explicit WorkerChannel(Runtime& worker) : worker_(worker) {}

  void add(SessionLoan& loan);                       // from the core, and for good
  void keep_to(SessionLoan& loan) { own_ = &loan; }  // from the core
  // Before its first use. `report` then runs on the core, once a minute while its session is busy.
  void report_crowding(Runtime& core, std::function<void()> report);

  Runtime& runtime() const override { return worker_; }
  bool takes_reads(uint64_t bytes) const override { return takes(bytes, false); }
  bool takes_writes(uint64_t bytes) const override { return takes(bytes, true); }
  void start(Transfer& transfer) override;

  // While this worker visits the core: a write of metadata that is the core's own, and ends there.
  bool takes_the_cores_write(uint64_t bytes) const;
  void start_for(Runtime& core, Transfer& write);

 private:
  std::span<SessionLoan* const> loans() const { return {loans_.data(), count_}; }
  bool takes(uint64_t bytes, bool is_write) const;
  SessionLoan& choose();
  Detached report_and_start(Transfer& transfer);
  Detached write_and_flush(SessionLoan& loan, Transfer& transfer);

  Runtime& worker_;
  Runtime* core_ = nullptr;
  std::function<void()> report_;
  Instant next_report_ = Instant::min();  // the worker's
  std::array<SessionLoan*, max_paths> loans_{};
  std::atomic<size_t> count_ = 0;
  std::atomic<SessionLoan*> own_ = nullptr;
  size_t turn_ = 0;                                // the worker's
  std::map<SessionLoan*, SharedFlushes> flushes_;  // likewise
};

}  // namespace atsfs
