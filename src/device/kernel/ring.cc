#include "device/kernel/ring.h"

#include <spdlog/spdlog.h>

#include <asio/post.hpp>
#include <cstring>

namespace atsfs {
namespace {

constexpr unsigned max_errands = 256;
constexpr size_t entry_bytes = 128;

}  // namespace

Ring::Ring(asio::io_context& context) : service(context), retry_(context) {
  // A result wakes this thread if it sleeps, and otherwise waits for its next system call.
  constexpr unsigned flags = IORING_SETUP_SQE128 | IORING_SETUP_CQE32 | IORING_SETUP_COOP_TASKRUN |
                             IORING_SETUP_SUBMIT_ALL;
  if (const int error = io_uring_queue_init(max_errands, &ring_, flags); error < 0) {
    spdlog::info("threads will send commands, for there is no io_uring: {}", std::strerror(-error));
    return;
  }
  descriptor_.emplace(context, ring_.ring_fd);
}

void Ring::shutdown() {
  if (!descriptor_) return;
  descriptor_->release();
  descriptor_.reset();
  io_uring_queue_exit(&ring_);
}

bool Ring::start(std::shared_ptr<Errand> errand) {
  if (!descriptor_ || errands_ == max_errands) return false;
  io_uring_sqe* const entry = io_uring_get_sqe(&ring_);
  ATSFS_ASSERT(entry && !errand->self_);
  std::memset(static_cast<void*>(entry), 0, entry_bytes);
  errand->describe(*entry);
  io_uring_sqe_set_data(entry, errand.get());
  errand->self_ = errand;
  ++errands_;
  submit_soon();
  return true;
}

void Ring::submit_soon() {
  if (!std::exchange(is_submit_due_, true)) asio::post(get_io_context(), [this] { submit(); });
}

void Ring::submit() {
  io_uring_submit(&ring_);
  is_submit_due_ = io_uring_sq_ready(&ring_) > 0;
  if (is_submit_due_) {  // the kernel is short of memory
    retry_.expires_after(1ms);
    retry_.async_wait([this](std::error_code) { submit(); });
  }
  take_results();
}

void Ring::await_results() {
  if (errands_ == 0 || std::exchange(is_awaiting_, true)) return;
  descriptor_->async_wait(asio::posix::stream_descriptor::wait_read, [this](std::error_code) {
    is_awaiting_ = false;
    take_results();
  });
}

void Ring::take_results() {
  for (io_uring_cqe* result = nullptr; io_uring_peek_cqe(&ring_, &result) == 0;) {
    const auto errand = std::move(static_cast<Errand*>(io_uring_cqe_get_data(result))->self_);
    ATSFS_ASSERT(errand && errands_ > 0);
    errand->conclude(*result);
    io_uring_cqe_seen(&ring_, result);
    --errands_;
  }
  await_results();
}

}  // namespace atsfs
