// One thread's part in serving the mount. It reads requests from the kernel, which gives any of
// them to any reader. A worker serves reads, overwrites and syncs, and brings the rest to the core.
// See journal/fuse-readers.md.
//
// Invariants:
// - The core gets requests in the kernel's order, but for those that need none.
// - A worker writes only below every size that the kernel may have, so never a piece of an append.
#pragma once

#include <asio/posix/stream_descriptor.hpp>
#include <expected>
#include <functional>

#include "base/event_loop.h"
#include "fuse/arrivals.h"
#include "fuse/buffer_pool.h"
#include "fuse/connection.h"
#include "fuse/data_request.h"

namespace atsfs::fuse {

struct Arrival {
  KeptRequests::Kept request;
  ThreadId reader;
};

// What the readers of one mount share. `dispatch` is called on the core.
struct Intake {
  Connection& connection;
  KeptRequests& requests;
  std::function<void(Arrival)> dispatch;
  Filesystem& filesystem = connection.filesystem;
  Arrivals<Arrival> arrivals{};
};

// Whom a request is counted against. From any thread.
Party party_of(KeptRequests::Buffer& request, const SharedOpenings& openings);

// It is made and destroyed on the core, and used on its own thread.
class Reader {
 public:
  Reader(Intake& intake, ThreadId thread);

  // From any thread. The weight of the requests that it has begun and not ended.
  uint64_t load() const { return load_.load(std::memory_order_relaxed); }

  Task<> set_enabled(bool is_enabled);
  // Reads a batch, and waits for that if need be, but only while enabled. Its requests begin when
  // the caller next waits. Returns an errno if the mount has ended, or else 0.
  Task<int> take_turn();
  // Before the read loop goes to another thread. The kernel wakes every thread that has not left.
  void leave();
  // After the last turn. The first waits until the core has been given all that was read for it.
  Task<> finish_delivering();
  Task<> finish_serving();

 private:
  std::expected<uint64_t, int> read_one();
  Task<> deliver();
  Task<> serve(KeptRequests::Kept kept, DataRequest request, SharedOpening opening);

  Intake& intake_;
  const ThreadId thread_;
  const int device_;
  EventLoop &loop_, &core_;
  BufferPool read_buffers_;
  FairRoom large_reads_{loop_, max_request_bytes, 0};  // those that start in one turn of the loop
  asio::posix::stream_descriptor descriptor_;          // open from a wait until leave()
  bool is_enabled_ = false;
  std::atomic<uint64_t> load_ = 0;
  TaskGroup delivering_{loop_}, serving_{loop_};
};

}  // namespace atsfs::fuse
