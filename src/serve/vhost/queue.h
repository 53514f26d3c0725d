// Runs the requests of one ring. A guest that keeps its ring full gets one batch for each turn of
// the event loop, like everybody else.
#pragma once

#include <memory>

#include "base/task_group.h"
#include "serve/vhost/block_device.h"
#include "serve/vhost/pace.h"

namespace atsfs::vhost {

class Queue {
 public:
  explicit Queue(BlockDevice& device) : device_(device) {}

  // Changes take effect at the next start.
  RingSetup setup;

  Status set_kick(Descriptor kick);  // while stopped
  void set_call(Descriptor call);
  void set_addresses(const RingAddresses& addresses);
  void set_enabled(bool enabled);

  // A ring that the guest has broken counts as started, but serves nothing more.
  bool is_started() const { return ring_.has_value(); }
  Status start();
  // See Ring::has_repeats(). A broken ring has none.
  bool has_repeats() const { return ring_ && ring_->has_repeats() && tasks_.running() > 0; }
  // Takes no more requests. Call it on every queue that is to stop before waiting for any.
  void begin_stop();
  // Waits for the running requests. `setup` then says where to resume.
  Task<> finish_stop();

 private:
  bool may_take() const;
  Task<> watch_ring();
  Task<> wait_for_request();
  Result<bool> take_batch();
  Task<> serve(std::unique_ptr<Chain> chain, BlockRequest request);
  void wake();
  void interrupt_if_wanted();
  void interrupt();

  BlockDevice& device_;
  std::optional<Ring> ring_;
  asio::posix::stream_descriptor kick_{device_.loop.context()};
  Descriptor call_;
  bool enabled_ = false;
  bool stopping_ = false;
  bool taking_ = false;
  bool asleep_ = false;
  Pace pace_;
  std::vector<std::unique_ptr<Chain>> spare_chains_;
  TaskGroup tasks_{device_.loop};
};

}  // namespace atsfs::vhost
