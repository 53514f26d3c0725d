#include "vhost/ring_proxy.h"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include "machine/fd_message.h"

namespace atsfs::vhost {
namespace {

constexpr Duration look_interval = 250ms, patience_at_the_end = 3s;
constexpr uint64_t idle_bytes_for_each_thread = 8 * MiB;

}  // namespace

RingProxy::RingProxy(EventLoop& core, std::shared_ptr<BackgroundCloser> closer, size_t threads)
    : core_(core), closer_(std::move(closer)), threads_(threads) {}

// To unmap the hatch takes a lock that the process may hold.
RingProxy::~RingProxy() {
  if (!process_) return;
  process_->kill();
  auto memory = std::make_shared<std::shared_ptr<HatchMemory>>(std::move(memory_));
  closer_->wait_for_process([process = process_, memory] {
    process->wait_for_end();
    memory->reset();
  });
}

Status RingProxy::start() {
  ASSIGN(bell_, make_event());
  ASSIGN(auto memory, HatchMemory::create(threads_ * idle_bytes_for_each_thread));
  TRY(closer_ ? start_process(*memory) : start_on_the_core(memory->hatch()));
  memory_ = std::move(memory);
  return ok();
}

Status RingProxy::start_process(const HatchMemory& memory) {
  ASSIGN(FileDescriptor hatch, memory.file().copy_of_descriptor());
  int ends[2];
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends) != 0)
    return fail_with_errno(Code::io, "cannot start a ring proxy");
  FileDescriptor ours(ends[0]);
  ASSIGN(process_, ProxyProcess::start(FileDescriptor(ends[1]), std::move(hatch)));
  channel_ = std::move(ours);
  return ok();
}

Status RingProxy::start_on_the_core(Hatch& hatch) {
  ASSIGN(auto server, RingServer::create(hatch));
  TRY(adopt(local_events_, Descriptor(fcntl(server->events(), F_DUPFD_CLOEXEC, 0))));
  local_ = std::move(server);
  local_work_.spawn(pump_on_the_core());
  return ok();
}

Task<> RingProxy::pump_on_the_core() {
  while (local_events_.is_open()) {
    if (local_->pump_a_batch()) {
      co_await readable(local_events_);
    } else {
      co_await core_.yield();
    }
  }
}

Task<> RingProxy::close() {
  local_events_.close();
  co_await local_work_.wait_until_fewer_than(1);
}

Status RingProxy::check_is_alive() const {
  pollfd hang_up{channel_.number(), 0};
  return is_given_up_ || poll(&hang_up, 1, 0) > 0 ? fail(process_->failure()) : ok();
}

Task<Result<RingReply>> RingProxy::call(RingCall call, std::span<const Descriptor> files) {
  if (!memory_) {
    const Status started = start();
    cannot_start_ = !started;
    CO_TRY(started);
  }
  if (local_) {
    if (local_events_.is_open()) local_events_.cancel();
    co_return local_->serve(call, files);
  }
  const auto turn = co_await turn_.acquire();
  Hatch::Head& head = memory_->hatch().head;
  head.call = call;
  const bool is_answered = co_await exchange(files);
  if (!is_answered) co_return fail(process_->failure());
  if (head.failure) co_return fail(*head.failure, "{}", head.failure_message.get());
  co_return head.reply;
}

Task<bool> RingProxy::exchange(std::span<const Descriptor> files) {
  if (is_given_up_) co_return false;
  std::vector<int> numbers;
  for (const Descriptor& file : files) numbers.push_back(file.number());
  char token = 0;
  bool is_awaited = send_fd_message(channel_.number(), {&token, 1}, numbers, MSG_DONTWAIT);
  for (const Instant began = core_.now(); is_awaited;) {
    co_await wait_for_input(core_, channel_.number(), look_interval);
    const ssize_t bytes = recv(channel_.number(), &token, 1, MSG_DONTWAIT);
    if (bytes == 1) co_return true;
    is_awaited = bytes < 0 && errno == EAGAIN &&
                 !(is_impatient_ && core_.now() > began + patience_at_the_end);
  }
  process_->kill();
  is_given_up_ = true;
  co_return false;
}

Status run_ring_proxy() {
  constexpr int channel_number = ProxyProcess::channel_number;
  if (!is_unix_socket(channel_number))
    return fail(Code::invalid, "only `atsfs mount` can start a ring proxy");
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0)
    return fail_with_errno(Code::io, "cannot follow the daemon");
  ASSIGN(const auto file,
         MemoryFile::inherit(FileDescriptor(ProxyProcess::hatch_number), hatch_file_bytes));
  Hatch& hatch = file->memory().as<Hatch>();
  ASSIGN(const auto server, RingServer::create(hatch));
  TRY(server->watch_for_calls(channel_number));
  for (Hatch::Head& head = hatch.head;;) {
    server->pump_until_called();
    char token = 0;
    FdMessage message = receive_fd_message(channel_number, {&token, 1});
    if (message.bytes != 1 || message.lacks_descriptors) return ok();
    std::vector<Descriptor> files;
    files.reserve(message.descriptors.size());
    for (FileDescriptor& each : message.descriptors) files.emplace_back(each.release());
    const Result<RingReply> reply = server->serve(head.call, files);
    head.reply = reply.value_or(RingReply{});
    head.failure = reply ? std::nullopt : std::optional(reply.error().code);
    if (!reply) head.failure_message.set(reply.error().message);
    if (send(channel_number, &token, 1, MSG_NOSIGNAL) < 0) return ok();
  }
}

}  // namespace atsfs::vhost
