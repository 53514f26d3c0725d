#include "serve/fuse/fuse_service.h"

#include <linux/fuse.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <asio/posix/stream_descriptor.hpp>
#include <cstring>

#include "serve/completion.h"
#include "serve/fuse/request.h"

namespace atsfs::fuse {
namespace {

// The kernel's default of 12 would be shared by the asynchronous I/O of every guest on the host.
constexpr unsigned max_background_requests = 4096;
// Then the device and the heartbeat get their turn.
constexpr int max_requests_per_turn = 64;
// Requests are read this far ahead of a page, which is where a write's data then starts.
constexpr size_t write_header_bytes = sizeof(fuse_in_header) + sizeof(fuse_write_in);

void negotiate(void*, fuse_conn_info* connection) {
  connection->want =
      connection->capable &
      (FUSE_CAP_ASYNC_READ | FUSE_CAP_ASYNC_DIO | FUSE_CAP_POSIX_LOCKS | FUSE_CAP_FLOCK_LOCKS |
       FUSE_CAP_ATOMIC_O_TRUNC | FUSE_CAP_PARALLEL_DIROPS | FUSE_CAP_AUTO_INVAL_DATA);
  connection->max_write = max_request_bytes;
  connection->max_background = connection->congestion_threshold = max_background_requests;
  connection->time_gran = 1;
}

// libfuse would write to stderr itself, and that can block.
void log_for_libfuse(fuse_log_level, const char* format, va_list arguments) {
  std::array<char, 512> line{};
  vsnprintf(line.data(), line.size(), format, arguments);
  spdlog::warn("{}", std::string_view(line.data(), strcspn(line.data(), "\n")));
}

fuse_lowlevel_ops all_operations() {
  fuse_lowlevel_ops operations{.init = negotiate};
  add_attribute_operations(operations);
  add_file_operations(operations);
  add_lock_operations(operations);
  add_name_operations(operations);
  return operations;
}

std::string mount_options(const FuseOptions& options) {
  char* source = nullptr;
  ATSFS_ASSERT(fuse_opt_add_opt_escaped(&source, options.source.c_str()) == 0);
  std::unique_ptr<char, decltype(&free)> owner(source, free);
  return fmt::format("-odefault_permissions,allow_other,noatime,noexec,fsname={},subtype={}",
                     source, options.subtype);
}

class FuseService final : public Service {
 public:
  FuseService(Host& host, FuseOptions options)
      : options_(std::move(options)),
        filesystem_(host),
        descriptor_(host.loop().context()),
        reader_(host.loop()) {}

  ~FuseService() override {
    if (descriptor_.is_open()) {
      descriptor_.release();
      fuse_session_unmount(session_);
    }
    if (session_) fuse_session_destroy(session_);
  }

  Task<Status> start() override {
    fuse_set_log_func(log_for_libfuse);
    std::string program = "atsfs", options = mount_options(options_);
    char* words[] = {program.data(), options.data(), nullptr};
    fuse_args arguments = FUSE_ARGS_INIT(2, words);
    fuse_lowlevel_ops operations = all_operations();
    session_ = fuse_session_new(&arguments, &operations, sizeof operations, &filesystem_);
    fuse_opt_free_args(&arguments);
    if (!session_ || fuse_session_mount(session_, options_.mountpoint.c_str()) != 0) {
      co_return fail(Code::denied,
                     "cannot mount on {}. It takes /dev/fuse, and root or else user_allow_other in "
                     "/etc/fuse.conf",
                     options_.mountpoint.string());
    }
    descriptor_.assign(fuse_session_fd(session_));
    descriptor_.non_blocking(true);
    reader_.spawn(read_requests());
    filesystem_.size_refresher.start(descriptor_.native_handle());
    co_return ok();
  }

  Task<> stop() override {
    co_await filesystem_.size_refresher.stop();
    filesystem_.stopping = true;
    descriptor_.cancel();
    (void)co_await reader_.join();
    filesystem_.files.wake_lock_waiters();
    (void)co_await filesystem_.requests.join();
    co_await filesystem_.files.close_all();
  }

 private:
  Task<> read_requests() {
    while (true) {
      co_await completion([&](auto done) { descriptor_.async_wait(descriptor_.wait_read, done); });
      if (filesystem_.stopping) co_return;
      int error = 0;
      for (int count = 0; count < max_requests_per_turn && error == 0; ++count) {
        error = read_request();
      }
      // ENOENT is a request that was interrupted before we had it.
      if (error == 0 || error == EAGAIN || error == EINTR || error == ENOENT) continue;
      if (error != ENODEV) spdlog::error("cannot read /dev/fuse: {}", std::strerror(error));
      co_return options_.on_unmounted();
    }
  }

  // Returns an errno, or 0.
  int read_request() {
    uint8_t* start = filesystem_.incoming.get() - write_header_bytes;
    ssize_t size =
        ::read(descriptor_.native_handle(), start, max_request_bytes + BufferPool::headroom);
    if (size < 0) return errno;
    // libfuse 3.14 does not know O_TMPFILE. It is laid out as a create whose name is "/".
    auto* header = reinterpret_cast<fuse_in_header*>(start);
    if (header->opcode == FUSE_TMPFILE) header->opcode = FUSE_CREATE;
    filesystem_.incoming_inode = header->nodeid;
    fuse_buf request{.size = size_t(size), .mem = start};
    fuse_session_process_buf(session_, &request);
    return 0;
  }

  FuseOptions options_;
  Filesystem filesystem_;
  fuse_session* session_ = nullptr;
  asio::posix::stream_descriptor descriptor_;
  TaskGroup reader_;
};

}  // namespace

std::unique_ptr<Service> make_fuse_service(Host& host, FuseOptions options) {
  return std::make_unique<FuseService>(host, std::move(options));
}

}  // namespace atsfs::fuse
