// The requests that the kernel is waiting for, in memory that outlives the process. The kernel
// hands each one over only once, so it is read straight into that memory and stays until answered.
//
// Each request has a buffer to itself, and all that is known about it is in that buffer.
//
// Invariants:
// - A buffer holds a request while its header has a length. A free one has a blank note.
// - Every page of the buffer that the kernel fills is present. If read() had to fault one in as the
//   daemon was killed, the kernel would fail the request.
// - Only the kernel knows whether a request has been answered, so a successor asks it.
#pragma once

#include <linux/fuse.h>

#include <memory>
#include <vector>

#include "claim/commit_note.h"
#include "serve/fuse/buffer_pool.h"
#include "serve/fuse/shared_memory.h"

namespace atsfs::fuse {

// How far the daemons that have had a request came with it.
struct RequestNote {
  uint64_t inheritances;  // how often it has passed to another daemon without progress
  uint64_t placed_end;    // of a write whose offset in the file is settled, or 0
  uint64_t lineage;       // one more than the breaks that it had when the request began, or 0
  bool has_truncated;     // which a change of attributes does before its commit
  CommitNote commit;      // of a change that must not be made twice
};

class KeptRequests {
 public:
  // A write's data starts on a page.
  struct Buffer {
    static constexpr size_t write_header_bytes = sizeof(fuse_in_header) + sizeof(fuse_write_in);

    RequestNote note;
    uint8_t unused[4 * KiB - sizeof(RequestNote) - write_header_bytes];
    fuse_in_header header;
    uint8_t body[sizeof(fuse_write_in) + max_request_bytes + 4 * KiB];
  };
  struct Return {
    KeptRequests* owner;
    bool is_whole;  // every page is present
    void operator()(Buffer* buffer) const { owner->give_back(*buffer, is_whole); }
  };
  using Kept = std::unique_ptr<Buffer, Return>;

  static constexpr uint64_t max_buffers = 32768;
  static constexpr uint64_t bytes = 4 * KiB + max_buffers * sizeof(Buffer);

  explicit KeptRequests(SharedMemory memory) : memory_(memory) {}
  KeptRequests(const KeptRequests&) = delete;

  // Once, before the first read: what earlier daemons left unanswered, in the order of its coming.
  std::vector<Kept> inherit(int device);
  bool has_room() const { return in_use_ + spare_buffers < max_buffers; }
  // Null, with errno set, if the kernel gave none.
  Kept read(int device);

 private:
  static constexpr size_t max_whole = 256, max_idle_whole = 128, max_idle_small = 512;
  static constexpr size_t spare_buffers = max_idle_whole + max_idle_small + 2;

  uint64_t& buffers_ever_used() const { return memory_.as<uint64_t>(); }
  SharedMemory memory_of(const Buffer& buffer) const;
  Buffer& buffer_at(uint64_t index) const;
  Kept hold(Buffer& buffer, bool is_whole);
  Buffer* take_blank();
  Buffer* take_whole();
  Kept copy_of(Buffer& request);
  void give_back(Buffer& buffer, bool is_whole);
  void erase(Buffer& buffer);

  SharedMemory memory_;
  Buffer* landing_ = nullptr;  // where the kernel puts the next request
  std::vector<Buffer*> blank_, idle_small_, idle_whole_;
  size_t in_use_ = 0, whole_ = 0;
};

}  // namespace atsfs::fuse
