#include "fuse/connection.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <cstring>

#include "fuse/data_request.h"
#include "fuse/request.h"
#include "restart/restart_signal.h"

namespace atsfs::fuse {
namespace {

// A request that kills every daemon must not hold up the rest for ever.
constexpr uint64_t max_inheritances = 16;

// Not FUSE_CAP_ATOMIC_O_TRUNC: an open does not hold the inode's lock, and so is no match for an
// append. The kernel then truncates by a request of its own.
void negotiate(void*, fuse_conn_info* connection) {
  connection->want = connection->capable &
                     (FUSE_CAP_ASYNC_READ | FUSE_CAP_ASYNC_DIO | FUSE_CAP_POSIX_LOCKS |
                      FUSE_CAP_FLOCK_LOCKS | FUSE_CAP_PARALLEL_DIROPS | FUSE_CAP_AUTO_INVAL_DATA);
  connection->max_read = connection->max_write = max_request_bytes;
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

}  // namespace

Connection::Connection(Filesystem& shared, ConnectionNumber its_number, Terms its_terms)
    : filesystem(shared), number(its_number), terms(its_terms) {
  ATSFS_ASSERT(number.value < max_connections);
  ATSFS_ASSERT(filesystem.connections.emplace(number, this).second);
}

Connection::~Connection() {
  filesystem.connections.erase(number);
  if (!session_) return;
  // libfuse would unmount whatever is on the directory by now, unless its descriptor has ended. One
  // that was never mounted counts as that.
  const FileDescriptor unmounted(::open("/dev/fuse", O_RDWR | O_CLOEXEC));
  if (const int own = fuse_session_fd(session_); own >= 0) dup3(unmounted.number(), own, O_CLOEXEC);
  fuse_session_unmount(session_);
  fuse_session_destroy(session_);
}

Status Connection::open(const std::string& where, std::string mount_options) {
  ATSFS_ASSERT(!session_);
  fuse_set_log_func(log_for_libfuse);
  std::string program = "atsfs";
  // Nothing else bounds a read into the kernel's own memory, as by insmod.
  std::string max_read = fmt::format("-omax_read={}", max_request_bytes);
  char* words[] = {program.data(), max_read.data(), mount_options.data(), nullptr};
  fuse_args arguments = FUSE_ARGS_INIT(mount_options.empty() ? 2 : 3, words);
  fuse_lowlevel_ops operations = all_operations();
  session_ = fuse_session_new(&arguments, &operations, sizeof operations, this);
  fuse_opt_free_args(&arguments);
  ATSFS_ASSERT(session_);
  if (fuse_session_mount(session_, where.c_str()) != 0) {
    return fail(Code::denied,
                "cannot mount on {}. It takes /dev/fuse, and root or else user_allow_other in "
                "/etc/fuse.conf",
                where);
  }
  device_ = fuse_session_fd(session_);
  ATSFS_ASSERT(fcntl(device_, F_SETFL, O_NONBLOCK) == 0);
  return ok();
}

// libfuse refuses everything until it has seen this. The kernel drops a second answer.
bool Connection::recall_greeting() {
  std::vector<uint8_t> greeting = filesystem.kept.bytes_of(Shelf::greeting, number.value);
  if (!greeting.empty()) process(greeting.data(), greeting.size());
  return !greeting.empty();
}

bool Connection::may_inherit(const KeptRequests::Kept& request) const {
  if (request->note.inheritances > 0 && was_last_daemon_told_to_restart()) return true;
  if (++request->note.inheritances <= max_inheritances) return true;
  spdlog::error("{} daemons have died over a request of type {}, so it fails", max_inheritances,
                request->header.opcode);
  filesystem.admitted_writes.remove(*request);
  return false;
}

Task<> Connection::fail_unserved(Runtime& here, KeptRequests::Kept request, int error) const {
  co_await filesystem.answers.send(here, device_, request->header, error);
}

Task<> Connection::serve(KeptRequests::Kept request, ThreadId reader) {
  if (is_for_a_snapshot(*this, request->header)) return serve_snapshot(*this, std::move(request));
  const std::optional<DataRequest> data = DataRequest::parse(*request);
  return data ? serve_on_core(*this, std::move(request), *data, reader) : route(std::move(request));
}

Task<> Connection::route(KeptRequests::Kept request) {
  fuse_in_header& header = request->header;
  // libfuse would keep any other for a request that it takes to be on the way.
  if (header.opcode == FUSE_INTERRUPT &&
      !interruptible.contains(reinterpret_cast<const fuse_interrupt_in*>(request->body)->unique)) {
    co_return;
  }
  auto* bytes = reinterpret_cast<uint8_t*>(&header);
  // libfuse 3.14 does not know O_TMPFILE. It is laid out as a create whose name is "/".
  if (header.opcode == FUSE_TMPFILE) header.opcode = FUSE_CREATE;
  if (header.opcode == FUSE_INIT)
    filesystem.kept.put_all<uint8_t>(Shelf::greeting, number.value, {bytes, header.len});
  incoming = std::move(request);
  process(bytes, header.len);
  incoming.reset();
  if (!routed) co_return;
  Task<> operation = std::move(*routed);
  routed.reset();
  co_await operation;
}

// libfuse edits what it is given: it strikes the descriptor out of a SETATTR. The next daemon must
// find the request as the kernel sent it.
void Connection::process(const uint8_t* bytes, size_t size) {
  std::vector<uint8_t> copy(bytes, bytes + size);
  const fuse_buf request{.size = size, .mem = copy.data()};
  fuse_session_process_buf(session_, &request);
}

Task<> Connection::wait_for_cap(Opening& opening, Operation operation, uint64_t bytes) const {
  return opening.file.queue.delay(operation, bytes, *opening.handle, stopping);
}

bool Connection::is_holding(const Opening& opening) const {
  return terms.holds && !stopping && opening.may_be_resumed();
}

Task<bool> Connection::hold(Opening& opening, RequestNote& note) {
  if (!is_holding(opening)) co_return false;
  note.inheritances = 0;  // it may wait through any number of restarts
  while (is_holding(opening)) co_await opening.file.changed.wait();
  co_return !opening.handle->is_suspended();
}

Task<> Connection::raise_size(uint64_t node, uint64_t size, Answers answers) {
  return filesystem.notices.raise_size(device_, node, size, answers);
}

}  // namespace atsfs::fuse
