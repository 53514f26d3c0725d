// A read, a write or a sync: the guests' path. Any thread may serve one, so libfuse never sees it.
#pragma once

#include <sys/uio.h>

#include <optional>

#include "base/result.h"
#include "fuse/buffer_pool.h"
#include "fuse/kept_requests.h"
#include "fuse/shared_openings.h"

namespace atsfs::fuse {

class Connection;

struct DataRequest {
  // Nothing if it is of another kind.
  static std::optional<DataRequest> parse(KeptRequests::Buffer& buffer);

  // It cannot be a piece of an append, so it may overtake any other request.
  bool needs_no_order(const SharedOpening& shared) const;
  bool may_append(bool has_safe_sectors) const;
  bool is_synchronous() const;
  ByteRange range() const { return {offset, offset + std::max(bytes, 1U) - 1}; }
  iovec data() const;  // of a write

  // Each request gets one of these, once. `here` is the caller's loop.
  Task<> answer(Connection& connection, Runtime& here, BufferPool::Buffer* memory = nullptr,
                uint64_t bytes_read = 0) const;
  Task<> answer_error(Connection& connection, Runtime& here, Code code) const;

  KeptRequests::Buffer& buffer;
  Operation operation;
  OpeningId opening;
  uint64_t offset = 0;
  uint32_t bytes = 0;
  int flags = 0;             // the descriptor's
  bool fills_cache = false;  // see cached_pages.h
};

// Each of these gives a request to its GuestDisk, and answers it.
// For one that the thread `reader` has read. A write that needs its order must be started in that.
Task<> serve_on_core(Connection& connection, KeptRequests::Kept kept, DataRequest request,
                     ThreadId reader);
// For one that needs no order. The pool and the opening outlast it.
Task<> serve_on_worker(Connection& connection, KeptRequests::Kept kept, DataRequest request,
                       ThreadId worker, const SharedOpening& opening, BufferPool& read_buffers);

}  // namespace atsfs::fuse
