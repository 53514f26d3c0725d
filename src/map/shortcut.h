// One handle's reads and writes, as a worker serves them. Every thread uses it. See
// journal/flat-path.md, journal/workers.md and journal/first-writes-on-workers.md.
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
#include "base/callback.h"
#include "base/threads.h"
#include "map/fair_share.h"
#include "map/location.h"

namespace atsfs {

class Channel;
class Content;
class Visitor;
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

// What a worker is asked. It is the caller's, and so is its data, until the waiter is resumed.
struct GuestIo {
  enum class Kind : uint8_t { read, write, sync };

  void end(Served::Kind outcome) {
    served.kind = outcome;
    waiter.resume();
  }

  Kind kind = Kind::read;
  ThreadId worker;
  bool is_steady = false;  // nobody changes a write's data meanwhile
  uint64_t offset = 0;
  Buffers data{};
  std::coroutine_handle<> waiter{};
  Served served{Served::Kind::declined};
};

class Shortcut {
 public:
  enum class Reach { reads, reads_and_writes };

  Shortcut(ImageContext& context, Content& content, Reach reach);
  ~Shortcut();

  // From the thread of the worker. It resumes the waiter there, perhaps within this call.
  void start(GuestIo& access);
  Task<Served> read(ThreadId worker, uint64_t offset, Buffers into) {
    return serve({.kind = GuestIo::Kind::read, .worker = worker, .offset = offset, .data = into});
  }
  Task<Served> write(ThreadId worker, uint64_t offset, Buffers from) {
    return serve({.kind = GuestIo::Kind::write, .worker = worker, .offset = offset, .data = from});
  }
  Task<Served> sync(ThreadId worker) {
    return serve({.kind = GuestIo::Kind::sync, .worker = worker});
  }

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

  struct Seat;
  class Piece;
  class Request;

  Task<Served> serve(GuestIo access);
  Seat& seat_of(ThreadId worker);  // for whoever is inside
  Entry enter(ThreadId worker);
  void leave();
  bool may_write(const GuestIo& write, uint64_t length) const;
  // It is a block, and not in a part that the volume has gained since this was made.
  bool can_reach(const Location& location) const;

  // shortcut_compound.cc: requests that take more than one command.
  Detached serve_in_pieces(GuestIo& access, Seat& seat, Entry entry);
  Task<Served::Kind> read_in_pieces(GuestIo& read, Seat& seat);
  Task<Served::Kind> write_in_pieces(GuestIo& write, Seat& seat);
  // Each within one block. The first that is not done says so in `served`.
  Task<> read_piece(Seat& seat, uint64_t offset, Buffers into, Served& served, bool& has_asked);
  Task<Status> read_run(Seat& seat, Block block, uint64_t offset, Buffers into, bool& has_asked);

  // What these refer to may be gone for whoever is not inside.
  ImageContext& context_;
  Content& content_;

  const Reach reach_;
  const FileIndex file_;
  const Sector volume_end_;
  std::vector<std::unique_ptr<Seat>> seats_;  // each is its worker's
  Signal recall_;
  std::coroutine_handle<> waiting_core_;
  std::atomic<uint64_t> state_ = 1;  // `recalled`, and those inside; the core is, until it waits
};

}  // namespace atsfs
