#include "fuse/fuse_service.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <asio/posix/stream_descriptor.hpp>
#include <cstring>

#include "base/completion.h"
#include "fuse/held_up.h"
#include "fuse/reader_rotation.h"
#include "fuse/request.h"

namespace atsfs::fuse {
namespace {

// A request that kills every daemon must not hold up the rest for ever.
constexpr uint64_t max_inheritances = 16;
constexpr Duration gap_between_keepers = 200ms;

void negotiate(void*, fuse_conn_info* connection) {
  connection->want =
      connection->capable &
      (FUSE_CAP_ASYNC_READ | FUSE_CAP_ASYNC_DIO | FUSE_CAP_POSIX_LOCKS | FUSE_CAP_FLOCK_LOCKS |
       FUSE_CAP_ATOMIC_O_TRUNC | FUSE_CAP_PARALLEL_DIROPS | FUSE_CAP_AUTO_INVAL_DATA);
  connection->max_write = max_request_bytes;
  connection->max_background = connection->congestion_threshold = KernelWindow::widest;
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
  FuseService(Host& host, KeptMount& mount, FuseOptions options)
      : host_(host),
        mount_(mount),
        options_(std::move(options)),
        filesystem_(std::in_place, host, mount.records()),
        keeper_(host.loop().context()),
        tasks_(host.loop()) {}

  ~FuseService() override {
    if (!session_) return;
    mount_.let_go();
    fuse_session_unmount(session_);  // does nothing for a mount that libfuse did not make
    fuse_session_destroy(session_);
    mount_.end();
  }

  void list_inherited_files(std::vector<InheritedFile>& inherited_files) override {
    filesystem_->files.list_inherited_files(inherited_files);
  }

  Task<Status> start() override {
    fuse_set_log_func(log_for_libfuse);
    const uint64_t history = host_.volume()->lineage().history;
    if (mount_.is_mounted() &&
        mount_.records().all<uint64_t>(Shelf::history).at(0).second != history) {
      CO_TRY(give_up_inherited_mount());
    }
    mount_.records().put(Shelf::history, 0, history);
    CO_TRY(begin_session());
    co_await filesystem_->files.carry_on();
    inherit_cached_pages();
    filesystem_->notices.start(mount_.device());
    filesystem_->size_refresher.start();
    if (const Status controlled = filesystem_->window.take_control(mount_.device_number());
        !controlled) {
      spdlog::warn("a flood of requests can delay other files for longer: {}; mount as root",
                   controlled.error().message);
    }
    mount_.requests().set_bound(options_.waiting_bytes);
    serve_inherited_requests();
    intake_.emplace(*filesystem_, mount_.requests(), std::bind_front(&FuseService::take, this));
    readers_.emplace(host_, *intake_, std::bind_front(&FuseService::note_end, this));
    co_await readers_->start();
    // Only now, or the keeper's patience would never run out with daemons that die before this.
    tasks_.spawn(keep_a_keeper());
    co_return ok();
  }

  Task<> stop() override {
    co_await mount_.page_expiry().finish(host_.loop());
    co_await filesystem_->size_refresher.stop();
    co_await filesystem_->notices.stop();
    filesystem_->stopping = true;
    if (keeper_.is_open()) keeper_.cancel();
    co_await readers_->stop();
    (void)co_await tasks_.join();
    mount_.dismiss_keeper();
    filesystem_->files.wake_lock_waiters();
    co_await readers_->join();
    (void)co_await filesystem_->requests.join();
    co_await filesystem_->files.close_all();
  }

  void note_fence() override { filesystem_->files.note_fence(); }
  void list_stopped_disks(std::vector<StoppedDisk>& disks) override {
    filesystem_->files.list_stopped_disks(disks);
  }

 private:
  // The kernel knows files by their ids on the old volume.
  Status give_up_inherited_mount() {
    spdlog::error(
        "the files that are open in {} now fail: the LUN holds another volume or an older copy, or "
        "this daemon has another name or run directory than the last",
        mount_.mountpoint().string());
    filesystem_.reset();
    mount_.end();
    TRY(mount_.prepare());
    filesystem_.emplace(host_, mount_.records());
    return ok();
  }

  Status begin_session() {
    std::string program = "atsfs", options = mount_options(options_);
    char* words[] = {program.data(), options.data(), nullptr};
    fuse_args arguments = FUSE_ARGS_INIT(2, words);
    fuse_lowlevel_ops operations = all_operations();
    session_ = fuse_session_new(&arguments, &operations, sizeof operations, &*filesystem_);
    fuse_opt_free_args(&arguments);
    ATSFS_ASSERT(session_);
    const std::string where =
        mount_.is_mounted() ? fmt::format("/dev/fd/{}", fcntl(mount_.device(), F_DUPFD_CLOEXEC, 0))
                            : mount_.mountpoint().string();
    if (fuse_session_mount(session_, where.c_str()) != 0) {
      return fail(Code::denied,
                  "cannot mount on {}. It takes /dev/fuse, and root or else user_allow_other in "
                  "/etc/fuse.conf",
                  mount_.mountpoint().string());
    }
    if (!mount_.is_mounted()) TRY(mount_.begin(fuse_session_fd(session_)));
    filesystem_->device = mount_.device();
    TRY(mount_.page_expiry().open());
    filesystem_->page_expiry = &mount_.page_expiry();
    ATSFS_ASSERT(fcntl(mount_.device(), F_SETFL, O_NONBLOCK) == 0);
    return ok();
  }

  void inherit_cached_pages() {
    for (FileId id : filesystem_->files.ids()) {
      const OpenFile& file = *filesystem_->files.find(id);
      for (const Opening& opening : file.openings) {
        const Node* node = filesystem_->nodes.find(opening.node());
        if (node && node->saved.was_cached)
          file.pages->note_cached(opening.node(), every_byte, true);
      }
    }
  }

  void serve_inherited_requests() {
    // libfuse refuses everything until it has seen this. The kernel drops a second answer.
    std::vector<uint8_t> greeting;
    for (auto [id, byte] : mount_.records().all<uint8_t>(Shelf::greeting)) greeting.push_back(byte);
    if (!greeting.empty()) process(greeting.data(), greeting.size());

    std::vector<KeptRequests::Kept> requests = mount_.requests().inherit(
        mount_.device(),
        [this](KeptRequests::Buffer& kept) { return party_of(kept, filesystem_->files.shared()); });
    if (!greeting.empty())
      spdlog::info("going on with {} open files and {} requests", filesystem_->files.ids().size(),
                   requests.size());
    for (KeptRequests::Kept& request : requests) {
      if (++request->note.inheritances <= max_inheritances) {
        dispatch(std::move(request), the_core);
        continue;
      }
      spdlog::error("{} daemons have died over a request of type {}, so it fails", max_inheritances,
                    request->header.opcode);
      fail_unserved(request, EIO);
    }
  }

  void fail_unserved(const KeptRequests::Kept& request, int error) {
    const fuse_out_header failure{sizeof failure, -error, request->header.unique};
    std::ignore = ::write(mount_.device(), &failure, sizeof failure);
  }

  Task<> keep_a_keeper() {
    while (!filesystem_->stopping) {
      const Result<int> connection = mount_.start_keeper(host_.saved_state().descriptors());
      if (connection) {
        keeper_.assign(*connection);
        co_await completion([&](auto done) { keeper_.async_wait(keeper_.wait_read, done); });
        keeper_.release();
      }
      host_.saved_state().descriptors().detach();
      if (filesystem_->stopping) break;
      spdlog::warn("{}; trying again",
                   connection ? "the mount's keeper has died" : connection.error().message);
      co_await host_.loop().sleep(gap_between_keepers);
    }
  }

  void note_end(int error) {
    if (error != ENODEV) spdlog::error("cannot read /dev/fuse: {}", std::strerror(error));
    options_.on_unmounted();
  }

  void take(Arrival arrival) {
    KeptRequests::Kept& request = arrival.request;
    if (request.get_deleter().is_over_its_share &&
        may_refuse(filesystem_->files, request->header)) {
      return refuse(request);
    }
    dispatch(std::move(request), arrival.reader);
  }

  void refuse(const KeptRequests::Kept& request) {
    const Error excess{
        Code::not_ready,
        fmt::format(
            "user {} has too many requests waiting, so more are refused; raise --waiting-memory",
            request->header.uid)};
    filesystem_->failures.report(excess, filesystem_->nodes.file_of(request->header.nodeid));
    fail_unserved(request, to_errno(excess.code));
  }

  void dispatch(KeptRequests::Kept request, ThreadId reader) {
    if (const std::optional<DataRequest> data = DataRequest::parse(*request)) {
      return filesystem_->requests.spawn(
          serve_on_core(*filesystem_, std::move(request), *data, reader));
    }
    fuse_in_header& header = request->header;
    // libfuse would keep any other for a request that it takes to be on the way.
    if (header.opcode == FUSE_INTERRUPT &&
        !filesystem_->interruptible.contains(
            reinterpret_cast<const fuse_interrupt_in*>(request->body)->unique)) {
      return;
    }
    auto* bytes = reinterpret_cast<uint8_t*>(&header);
    // libfuse 3.14 does not know O_TMPFILE. It is laid out as a create whose name is "/".
    if (header.opcode == FUSE_TMPFILE) header.opcode = FUSE_CREATE;
    if (header.opcode == FUSE_INIT)
      mount_.records().put_all<uint8_t>(Shelf::greeting, 0, {bytes, header.len});
    filesystem_->incoming = std::move(request);
    process(bytes, header.len);
    filesystem_->incoming.reset();
  }

  void process(uint8_t* bytes, size_t size) {
    const fuse_buf request{.size = size, .mem = bytes};
    fuse_session_process_buf(session_, &request);
  }

  Host& host_;
  KeptMount& mount_;
  FuseOptions options_;
  std::optional<Filesystem> filesystem_;
  fuse_session* session_ = nullptr;
  std::optional<Intake> intake_;
  std::optional<ReaderRotation> readers_;
  asio::posix::stream_descriptor keeper_;  // the KeptMount's
  TaskGroup tasks_;
};

}  // namespace

std::unique_ptr<Service> make_fuse_service(Host& host, KeptMount& mount, FuseOptions options) {
  return std::make_unique<FuseService>(host, mount, std::move(options));
}

}  // namespace atsfs::fuse
