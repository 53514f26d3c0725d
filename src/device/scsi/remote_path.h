// A Path that lives on a worker's thread, as the core sees it. So the code that logs in, registers,
// probes and buries a worker's session is the same as for any other.
#pragma once

#include <atomic>
#include <memory>

#include "base/task_group.h"
#include "device/scsi/path.h"

namespace atsfs {

// `path` is not yet connected, and is used only on `runtime`, which outlives the Device.
struct WorkerPath {
  Runtime* runtime;
  std::unique_ptr<Path> path;
};

class RemotePath final : public Path {
 public:
  RemotePath(Runtime& core, WorkerPath remote);

  Runtime& worker() const { return worker_; }
  Path& on_worker() const { return *path_; }
  // A notice may mean that the array has lost its cache, and only one command is told. So from when
  // the worker has heard one until the core has heeded it, no other reply can be believed.
  void hear(const Reply& reply);  // on the worker
  void heed(const Reply& reply);
  uint64_t notices_heard() const { return notices_heard_; }  // on any thread
  uint64_t notices_heeded() const { return notices_heeded_; }
  // After retire(). Lets the worker destroy the path.
  Task<> close();

  std::string name() const override { return name_; }
  uint64_t max_transfer_bytes() const override { return max_transfer_bytes_; }
  Task<Status> connect() override;
  void disconnect() override;
  bool is_connected() const override { return state_ == State::connected; }
  Task<Reply> execute(const Command& command) override;
  Task<Reply> reset_unit() override;

 private:
  enum class State { unused, connecting, connected, disconnected };

  Task<Reply> execute_on_worker(const Command& command);
  Task<> disconnect_on_worker();
  Task<> destroy_on_worker();
  Task<Reply> note(Task<Reply> call);

  Runtime &core_, &worker_;
  std::unique_ptr<Path> path_;
  const std::string name_;
  const uint64_t max_transfer_bytes_;
  State state_ = State::unused;
  uint64_t logins_ = 0;
  std::atomic<uint64_t> notices_heard_ = 0;
  uint64_t notices_heeded_ = 0;
  TaskGroup disconnections_{core_};
};

}  // namespace atsfs
