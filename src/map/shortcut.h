// One handle's reads and writes, as a worker serves them. Every thread uses it. See
// journal/workers.md and journal/first-writes-on-workers.md.
//
// It is one long request in the core's eyes: it holds a Pass and a share of every byte. Whatever
// needs either of those to end recalls it, and then waits as it would for any other request.
//
// Invariants:
// - Errors, and waits for space, a page or a lease, are the core's. So is a write's failure.
// - A write is declined only if none of it was sent, because the Handle may refuse it.
// - It writes only whole pages, and no qcow2 table: see BlockIo.
// - It changes no metadata, but asks the core to map a hole, or to begin and finish a first write.
// The file's size stays as it is.
// - A write that it has done is durable, and so are the records that lead to its block.
// - It does no request without a command, which shows that this host has not been taken over.
//   For an fsync, that of the write before it will do.
// - Once recalled it takes nothing more, for good. The core has it back when nobody is inside.
#pragma once

#include <atomic>
#include <coroutine>
#include <memory>
#include <optional>
#include <vector>

#include "base/buffers.h"
#include "base/threads.h"
#include "map/fair_share.h"
#include "map/location.h"

namespace atsfs {

class Channel;
class Content;
struct ImageContext;

// What became of a request that a worker was asked to serve.
struct Served {
  enum class Kind {
    done,
    declined,  // it must go to the Handle
    failed,    // a write that may have landed, and that the core could not finish either
  };

  Kind kind;
  Error error{};  // if it has failed

  bool is_done() const { return kind == Kind::done; }
  bool has_failed() const { return kind == Kind::failed; }
};

class Shortcut {
 public:
  enum class Reach { reads, reads_and_writes };

  Shortcut(ImageContext& context, Content& content, Reach reach);

  // From the thread of `worker`.
  Task<Served> read(ThreadId worker, uint64_t offset, Buffers into);
  Task<Served> write(ThreadId worker, uint64_t offset, Buffers from);
  Task<Served> sync(ThreadId worker);

  // From any thread.
  bool is_open() const { return !(state_.load(std::memory_order_relaxed) & recalled); }
  Reach reach() const { return reach_; }

  // From the core.
  bool knows_the_volume() const;  // else it has grown
  void recall();
  // Returns when it has been recalled or the host fenced, and nobody is inside.
  Task<> returned();

 private:
  struct Leave {
    void operator()(Shortcut* shortcut) const { shortcut->leave(); }
  };
  using Entry = std::unique_ptr<Shortcut, Leave>;
  static constexpr uint64_t recalled = uint64_t(1) << 63;

  Entry enter(ThreadId worker);
  void leave();
  Channel& channel(ThreadId worker) const;
  FairShare& line(ThreadId worker);
  // It is a block, and not in a part that the volume has gained since this was made.
  bool can_reach(const Location& location) const;
  Task<Served> vouch(ThreadId worker);
  Served conclude(ThreadId worker, Served write);
  // For the first block of a write from `begin` to `end`, with which `from` ends.
  Task<Location> place(ThreadId worker, uint64_t begin, uint64_t end, Buffers from);
  // Each within one block. The first piece that is not done says so in `served`.
  Task<> read_piece(ThreadId worker, uint64_t offset, Buffers into, Served& served,
                    bool& has_asked);
  Task<Status> read_run(ThreadId worker, Block block, uint64_t offset, Buffers into,
                        bool& has_asked);
  Task<> write_piece(ThreadId worker, Location target, uint64_t offset, Buffers from,
                     Served& served);

  // What these refer to may be gone for whoever is not inside.
  ImageContext& context_;
  Content& content_;

  const Reach reach_;
  const FileIndex file_;
  const Sector volume_end_;
  std::vector<std::unique_ptr<FairShare>> lines_;  // each is its worker's
  Signal recall_;
  std::coroutine_handle<> waiting_core_;
  std::atomic<uint64_t> state_ = 1;  // `recalled`, and those inside; the core is, until it waits
};

}  // namespace atsfs
