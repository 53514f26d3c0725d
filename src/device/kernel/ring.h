// One thread's io_uring, with the large entries that pass-through needs. It is made on first use,
// and ends with the thread's EventLoop. What is started in one turn of the loop leaves in one call.
//
// Invariant: an Errand lives until the kernel has ended it. One that outlasts the Ring is never
// freed, for the kernel may yet send its data.
#pragma once

#include <liburing.h>

#include <asio/posix/stream_descriptor.hpp>
#include <memory>
#include <optional>

#include "base/event_loop.h"

namespace atsfs {

class Ring final : public asio::io_context::service {
 public:
  class Errand {
   public:
    virtual void describe(io_uring_sqe& blank) = 0;
    virtual void conclude(const io_uring_cqe& result) = 0;

   protected:
    ~Errand() = default;

   private:
    friend Ring;
    std::shared_ptr<Errand> self_;
  };

  static Ring& of(EventLoop& loop) { return asio::use_service<Ring>(loop.context()); }

  // False if the ring is full, or the kernel gives us none.
  bool start(std::shared_ptr<Errand> errand);

  // For Asio.
  static inline asio::io_context::id id;
  explicit Ring(asio::io_context& context);

 private:
  void shutdown() override;
  void submit_soon();
  void submit();
  void await_results();
  void take_results();

  io_uring ring_{};
  std::optional<asio::posix::stream_descriptor> descriptor_;  // of ring_, if there is one
  asio::steady_timer retry_;
  unsigned errands_ = 0;
  bool is_submit_due_ = false, is_awaiting_ = false;
};

}  // namespace atsfs
