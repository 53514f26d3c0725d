#include <fcntl.h>
#include <liburing.h>
#include <unistd.h>

#include <asio/posix/stream_descriptor.hpp>
#include <asio/post.hpp>
#include <asio/thread_pool.hpp>
#include <cstring>

#include "bench/load/disk.h"

namespace atsfs::bench {
namespace {

constexpr unsigned ring_entries = 4096;
constexpr unsigned kernel_workers = 512;  // each fsync in flight occupies one
constexpr off_t qemu_write_lock_byte = 101;
constexpr size_t qemu_threads = 64;

// Of a system call's result, or its errno negated.
Status status_of(ssize_t result, size_t expected) {
  if (result < 0) return fail(Code::io, "{}", std::strerror(int(-result)));
  if (size_t(result) != expected) return fail(Code::io, "{} of {} bytes", result, expected);
  return ok();
}

class Ring final : public FrontEnd {
 public:
  struct Completion : std::suspend_always {
    Ring& ring;
    io_uring_sqe* entry;
    std::coroutine_handle<> waiter;
    int result = 0;

    void await_suspend(std::coroutine_handle<> self) {
      waiter = self;
      io_uring_sqe_set_data(entry, this);
      ring.submit_soon();
    }
    int await_resume() const { return result; }
  };

  explicit Ring(EventLoop& loop) : loop_(loop), readable_(loop.context()) {
    ATSFS_ASSERT(io_uring_queue_init(ring_entries, &ring_, 0) == 0);
    unsigned workers[] = {kernel_workers, kernel_workers};
    io_uring_register_iowq_max_workers(&ring_, workers);
    readable_.assign(dup(ring_.ring_fd));
    watch();
  }
  ~Ring() override { io_uring_queue_exit(&ring_); }

  Task<Result<std::unique_ptr<Disk>>> open(DiskPlan plan) override;

  io_uring_sqe* next_entry() {
    if (io_uring_sq_space_left(&ring_) == 0) io_uring_submit(&ring_);
    io_uring_sqe* entry = io_uring_get_sqe(&ring_);
    ATSFS_ASSERT(entry);
    return entry;
  }

 private:
  // Requests that become ready together share one system call.
  void submit_soon() {
    if (std::exchange(submit_posted_, true)) return;
    asio::post(loop_.context(), [this] {
      submit_posted_ = false;
      io_uring_submit(&ring_);
      reap();
    });
  }

  void watch() {
    readable_.async_wait(asio::posix::descriptor_base::wait_read, [this](std::error_code closed) {
      if (closed) return;
      watch();
      reap();
    });
  }

  void reap() {
    io_uring_cqe* event;
    while (io_uring_peek_cqe(&ring_, &event) == 0) {
      auto* completion = static_cast<Completion*>(io_uring_cqe_get_data(event));
      completion->result = event->res;
      io_uring_cqe_seen(&ring_, event);
      completion->waiter.resume();
    }
  }

  EventLoop& loop_;
  io_uring ring_;
  asio::posix::stream_descriptor readable_;
  bool submit_posted_ = false;
  std::map<std::string, unsigned> flushes_by_file_;  // in flight
};

class FileDisk final : public Disk {
 public:
  FileDisk(Ring& ring, int descriptor, unsigned& flushing)
      : ring_(ring), descriptor_(descriptor), flushing_(flushing) {}
  ~FileDisk() override { ::close(descriptor_); }

  Task<Status> read(uint64_t offset, std::span<uint8_t> into) override {
    io_uring_sqe* entry = ring_.next_entry();
    io_uring_prep_read(entry, descriptor_, into.data(), into.size(), offset);
    co_return co_await complete(entry, into.size());
  }

  Task<Status> write(uint64_t offset, std::span<const uint8_t> from) override {
    io_uring_sqe* entry = ring_.next_entry();
    io_uring_prep_write(entry, descriptor_, from.data(), from.size(), offset);
    // FUSE makes a write wait for an fsync of the same file. It must not stop this thread.
    if (flushing_ > 0) entry->flags |= IOSQE_ASYNC;
    co_return co_await complete(entry, from.size());
  }

  Task<Status> flush() override {
    io_uring_sqe* entry = ring_.next_entry();
    io_uring_prep_fsync(entry, descriptor_, IORING_FSYNC_DATASYNC);
    ++flushing_;
    Status flushed = co_await complete(entry, 0);
    --flushing_;
    co_return flushed;
  }

  Task<Status> discard(uint64_t offset, uint64_t bytes) override {
    io_uring_sqe* entry = ring_.next_entry();
    io_uring_prep_fallocate(entry, descriptor_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                            off_t(offset), off_t(bytes));
    ++flushing_;  // a write waits for this too
    Status discarded = co_await complete(entry, 0);
    --flushing_;
    co_return discarded;
  }

  // A file has no way to say otherwise.
  bool has_write_cache() const override { return true; }

 private:
  Task<Status> complete(io_uring_sqe* entry, size_t expected) {
    co_return status_of(co_await Ring::Completion{{}, ring_, entry}, expected);
  }

  Ring& ring_;
  int descriptor_;
  unsigned& flushing_;
};

// Each request is a blocking call on a thread of a pool, which hands the result back to the loop.
class ThreadedDisk final : public Disk {
 public:
  ThreadedDisk(EventLoop& loop, int descriptor) : loop_(loop), descriptor_(descriptor) {}
  ~ThreadedDisk() override { ::close(descriptor_); }

  Task<Status> read(uint64_t offset, std::span<uint8_t> into) override {
    return call(into.size(),
                [=, this] { return pread(descriptor_, into.data(), into.size(), off_t(offset)); });
  }
  Task<Status> write(uint64_t offset, std::span<const uint8_t> from) override {
    return call(from.size(),
                [=, this] { return pwrite(descriptor_, from.data(), from.size(), off_t(offset)); });
  }
  Task<Status> flush() override {
    return call(0, [this] { return fdatasync(descriptor_); });
  }
  Task<Status> discard(uint64_t offset, uint64_t bytes) override {
    return call(0, [=, this] {
      return fallocate(descriptor_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, off_t(offset),
                       off_t(bytes));
    });
  }
  bool has_write_cache() const override { return true; }

 private:
  struct OnThread : std::suspend_always {
    ThreadedDisk& disk;
    std::function<ssize_t()> work;
    ssize_t result = 0;

    void await_suspend(std::coroutine_handle<> self) {
      asio::post(disk.pool_, [this, self] {
        if ((result = work()) < 0) result = -errno;
        disk.loop_.send(self);
      });
    }
    ssize_t await_resume() const { return result; }
  };

  Task<Status> call(size_t expected, std::function<ssize_t()> work) {
    co_return status_of(co_await OnThread{{}, *this, std::move(work)}, expected);
  }

  EventLoop& loop_;
  int descriptor_;
  asio::thread_pool pool_{qemu_threads};
};

Task<Result<std::unique_ptr<Disk>>> Ring::open(DiskPlan plan) {
  const std::string& address = plan.address;
  int descriptor = ::open(address.c_str(), O_RDWR | O_DIRECT | O_CLOEXEC);
  if (descriptor < 0) co_return fail(Code::io, "open {}: {}", address, std::strerror(errno));
  std::unique_ptr<Disk> disk;
  if (plan.threads) {
    disk = std::make_unique<ThreadedDisk>(loop_, descriptor);
  } else {
    disk = std::make_unique<FileDisk>(*this, descriptor, flushes_by_file_[address]);
  }
  struct flock lock = {
      .l_type = F_RDLCK, .l_whence = SEEK_SET, .l_start = qemu_write_lock_byte, .l_len = 1};
  if (fcntl(descriptor, F_OFD_SETLK, &lock) < 0) {
    co_return fail(Code::busy, "lock {}: {}", address, std::strerror(errno));
  }
  co_return disk;
}

}  // namespace

std::unique_ptr<FrontEnd> file_front_end(EventLoop& loop) { return std::make_unique<Ring>(loop); }

}  // namespace atsfs::bench
