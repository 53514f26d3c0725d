// The requests that the kernel is waiting for, in memory that outlives the process. The kernel
// hands each one over only once, so it is read straight into that memory and stays until answered.
//
// Each request has a buffer to itself, and all that is known about it is in that buffer. Any
// thread may read requests and give them back. One of up to 4 KiB is moved to a *packed* buffer,
// which is only that long and shares its pages with its neighbours.
//
// Invariants:
// - A buffer holds a request while its header has a length. A free one has a blank note.
// - Every page of the buffer that the kernel fills is present. If read() had to fault one in as the
//   daemon was killed, the kernel would fail the request.
// - Only the kernel knows whether a request has been answered, so a successor asks it.
// - Idle buffers keep their pages only in the room that the backlog leaves.
#pragma once

#include <linux/fuse.h>

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "base/brief_mutex.h"
#include "base/spare.h"
#include "base/threads.h"
#include "claim/commit_note.h"
#include "fuse/backlog.h"
#include "fuse/buffer_pool.h"
#include "fuse/connection_number.h"
#include "restart/shared_memory.h"

namespace atsfs::fuse {

// How far the daemons that have had a request came with it.
struct RequestNote {
  enum class Seek : uint8_t { unjudged, ordinary, shows_running_on };

  uint64_t inheritances;        // how often it has passed to another daemon without progress
  uint64_t lineage;             // one more than the breaks that it had when the request began, or 0
  bool is_admitted;             // of a write: see admitted_writes.h
  bool has_truncated;           // which comes before any commit
  Seek seek;                    // to the end, which must be judged once
  ConnectionNumber connection;  // on which it came
  CommitNote commit;            // of a change that must not be made twice
  Spare<8> spare;
};

class KeptRequests {
 public:
  // A write's data starts on a page, or in a packed buffer on a sector.
  struct Buffer {
    static constexpr size_t write_header_bytes = sizeof(fuse_in_header) + sizeof(fuse_write_in);

    RequestNote note;
    uint8_t unused[sector_bytes - sizeof(RequestNote) - write_header_bytes];
    fuse_in_header header;
    uint8_t body[sizeof(fuse_write_in) + max_request_bytes + 4 * KiB];
  };
  struct Return {
    KeptRequests* owner;
    uint64_t present_bytes;  // of the buffer's memory
    Backlog::Entry entry;
    bool is_over_its_share;  // its party was, as it came
    void operator()(Buffer* buffer) const { owner->give_back({buffer, present_bytes}, entry); }
  };
  using Kept = std::unique_ptr<Buffer, Return>;
  using FindDevice = std::function<int(ConnectionNumber)>;  // -1 if it has ended
  using FindParty = std::function<Party(Buffer&)>;

  static constexpr uint64_t max_buffers = 65536;
  static constexpr uint64_t whole_bytes = max_request_bytes + 8 * KiB;
  static constexpr uint64_t packed_bytes = sector_bytes + 4 * KiB;

  struct Shape {
    uint64_t buffers;
    uint64_t warm_bytes;         // idle buffers keep their pages in what requests leave of this
    uint64_t largest_warm_copy;  // of the buffers into which a request is moved

    constexpr uint64_t bytes() const { return 4 * KiB + buffers * (whole_bytes + packed_bytes); }
  };
  // The mount has one for all threads. For file exports each thread has its own.
  static constexpr Shape of_the_mount{max_buffers, Backlog::bytes_for_the_array, 36 * KiB};
  static constexpr Shape of_a_thread{8192, 12 * MiB, whole_bytes};

  explicit KeptRequests(SharedMemory memory, Shape shape = of_the_mount)
      : memory_(memory), shape_(shape), is_packed_taken_(shape.buffers) {}
  KeptRequests(const KeptRequests&) = delete;

  void set_bound(uint64_t waiting_bytes) { backlog_.set_bound(waiting_bytes); }  // before any read

  // Once, before the first read: what earlier daemons left unanswered, in the order of its coming.
  std::vector<Kept> inherit(FindDevice find_device, FindParty find_party);
  // Each thread that finds room may add one request.
  bool has_room() const { return has_room_.load(std::memory_order_relaxed); }
  uint64_t count() const { return count_.load(std::memory_order_relaxed); }
  // Null, with errno set, if the kernel gave none. Else keep() must follow, and may move it.
  Buffer* read(int device, ThreadId thread, ConnectionNumber connection = the_mount);
  Kept keep(ThreadId thread, Party party);
  // For a request that is to wait for a cap, whatever the rest of its file waits for.
  void hold_back(Kept& request);
  // For a write that has been made, and whose answer is to wait. It may move.
  Kept drop_data(Kept write);
  static bool has_dropped_data(const Buffer& request);
  // For a thread that will not read for a while.
  void drop_landing(ThreadId thread);
  void drop_idle();
  // See Backlog::set_aside.
  void set_aside(const std::function<bool(uint64_t inode)>& is_held_up);

 private:
  struct Pages {
    Buffer* buffer;
    uint64_t present_bytes;
  };

  struct EverUsed {
    uint64_t buffers, packed;
  };

  static constexpr size_t max_idle_whole = 128, max_idle_small = 512;
  static constexpr size_t spare_buffers = max_idle_whole + max_idle_small + 2 * max_threads;

  EverUsed& ever_used() const { return memory_.as<EverUsed>(); }
  uint64_t offset_of(const Buffer& buffer) const;
  bool is_packed(const Buffer& buffer) const;
  SharedMemory memory_of(const Buffer& buffer) const;
  Buffer& buffer_at(uint64_t index) const;
  Buffer& packed_at(uint64_t index) const;
  Buffer* take_whole();
  // The rest are called under the lock, but for give_back().
  Kept hold(Pages pages, Party party, uint64_t inode);
  void note_backlog();
  Buffer* take_blank();
  Buffer* take_blank_packed();
  void give_back(Pages pages, const Backlog::Entry& entry);
  Pages take_small(uint32_t length);
  Pages take_idle(std::vector<Pages>& idle);
  void shed_idle(uint64_t most_bytes);
  uint64_t first_packed() const { return 4 * KiB + shape_.buffers * whole_bytes; }
  void erase(Buffer& buffer);
  void erase_packed(uint64_t index);

  SharedMemory memory_;
  const Shape shape_;
  std::array<Buffer*, max_threads> landings_{};  // where the kernel puts a thread's next request
  std::atomic<bool> has_room_ = true;
  std::atomic<uint64_t> count_ = 0;

  BriefMutex mutex_;
  Backlog backlog_;
  std::vector<Buffer*> blank_;
  std::vector<uint8_t> is_packed_taken_;  // or idle
  std::vector<Pages> idle_packed_, idle_small_, idle_whole_;
  uint64_t idle_bytes_ = 0, most_requests_ = 0;  // the most since the heap was last trimmed
};

}  // namespace atsfs::fuse
