#include "vhost/ring_proxy.h"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include "machine/fd_message.h"

namespace atsfs::vhost {
namespace {

constexpr Duration look_interval = 250ms, patience_at_the_end = 3s;

struct Outcome {
  RingReply reply;
  std::optional<Code> failure;
  std::array<char, 256> message{};
};

// One batch. Its calls' data lie one after another.
struct Hatch {
  static constexpr size_t max_calls = 64;

  std::array<RingCall, max_calls> calls;
  std::array<Outcome, max_calls> outcomes;
  std::array<uint8_t, RingProxy::max_copy_bytes> data;
};

}  // namespace

RingProxy::RingProxy(EventLoop& home, std::shared_ptr<BackgroundCloser> closer)
    : home_(home), closer_(std::move(closer)) {
  if (!closer_) local_.emplace();
}

RingProxy::~RingProxy() {
  if (!process_) return;
  process_->kill();
  closer_->wait_for_process([process = process_] { process->wait_for_end(); });
}

Status RingProxy::start() {
  ASSIGN(hatch_, MemoryFile::create("atsfs-hatch", sizeof(Hatch)));
  ASSIGN(FileDescriptor hatch, hatch_->copy_of_descriptor());
  int ends[2];
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends) != 0)
    return fail_with_errno(Code::io, "cannot start a ring proxy");
  FileDescriptor ours(ends[0]);
  ASSIGN(process_, ProxyProcess::start(FileDescriptor(ends[1]), std::move(hatch)));
  channel_ = std::move(ours);
  return ok();
}

Status RingProxy::check_is_alive() const {
  pollfd hang_up{channel_.number(), 0};
  return is_given_up_ || poll(&hang_up, 1, 0) > 0 ? fail(process_->failure()) : ok();
}

Task<Result<RingReply>> RingProxy::call(EventLoop& here, RingCall call, std::span<uint8_t> data,
                                        std::span<const Descriptor> files) {
  ATSFS_ASSERT(data.size() <= max_copy_bytes);
  call.bytes = data.size();
  if (!local_ && !process_) {
    const Status started = start();
    cannot_start_ = !started;
    CO_TRY(started);
  }
  if (&here != &home_) co_await home_.enter();
  Result<RingReply> reply = co_await call_from_home(call, data, files);
  if (&here != &home_) co_await here.enter();
  co_return reply;
}

Task<Result<RingReply>> RingProxy::call_from_home(const RingCall& call, std::span<uint8_t> data,
                                                  std::span<const Descriptor> files) {
  if (local_) co_return local_->serve(call, files, data);
  Waiting waiting{call, data, files};
  line_.push_back(&waiting);
  while (!waiting.reply) {
    if (is_sending_) {
      co_await batch_ended_.wait();
    } else {
      co_await send_batch();
    }
  }
  co_return std::move(*waiting.reply);
}

// Only the first call of a batch has files.
std::vector<RingProxy::Waiting*> RingProxy::pack_batch() {
  Hatch& hatch = hatch_->memory().as<Hatch>();
  std::vector<Waiting*> batch;
  std::span<uint8_t> room = hatch.data;
  for (; !line_.empty() && batch.size() < Hatch::max_calls; line_.pop_front()) {
    Waiting& next = *line_.front();
    if (next.data.size() > room.size() || (!batch.empty() && !next.files.empty())) break;
    hatch.calls[batch.size()] = next.call;
    if (next.call.kind == RingCall::Kind::copy_to_guest) std::ranges::copy(next.data, room.begin());
    room = room.subspan(next.data.size());
    batch.push_back(&next);
  }
  return batch;
}

Task<> RingProxy::send_batch() {
  is_sending_ = true;
  co_await home_.yield();  // so that the last batch's callers join this one
  const std::vector<Waiting*> batch = pack_batch();
  const bool is_answered = co_await exchange(batch.size(), batch.front()->files);
  const Hatch& hatch = hatch_->memory().as<Hatch>();
  for (size_t index = 0, offset = 0; index < batch.size(); ++index) {
    Waiting& each = *batch[index];
    const Outcome& outcome = hatch.outcomes[index];
    if (!is_answered) {
      each.reply = fail(process_->failure());
    } else if (outcome.failure) {
      each.reply = fail(*outcome.failure, "{}", outcome.message.data());
    } else {
      each.reply = outcome.reply;
      if (each.call.kind != RingCall::Kind::copy_to_guest)
        std::copy_n(hatch.data.begin() + offset, each.data.size(), each.data.begin());
    }
    offset += each.data.size();
  }
  is_sending_ = false;
  batch_ended_.notify_all();
}

Task<bool> RingProxy::exchange(uint32_t calls, std::span<const Descriptor> files) {
  if (is_given_up_) co_return false;
  std::vector<int> numbers;
  for (const Descriptor& file : files) numbers.push_back(file.number());
  bool is_awaited =
      send_fd_message(channel_.number(), {&calls, sizeof calls}, numbers, MSG_DONTWAIT);
  for (const Instant began = home_.now(); is_awaited;) {
    co_await wait_for_input(home_, channel_.number(), look_interval);
    const ssize_t bytes = recv(channel_.number(), &calls, sizeof calls, MSG_DONTWAIT);
    if (bytes == sizeof calls) co_return true;
    is_awaited = bytes < 0 && errno == EAGAIN &&
                 !(is_impatient_ && home_.now() > began + patience_at_the_end);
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
         MemoryFile::inherit(FileDescriptor(ProxyProcess::hatch_number), sizeof(Hatch)));
  Hatch& hatch = file->memory().as<Hatch>();
  for (RingServer server;;) {
    uint32_t calls = 0;
    FdMessage message = receive_fd_message(channel_number, {&calls, sizeof calls});
    if (message.bytes != sizeof calls || message.lacks_descriptors) return ok();
    std::vector<Descriptor> files;
    files.reserve(message.descriptors.size());
    for (FileDescriptor& each : message.descriptors) files.emplace_back(each.release());
    std::span<uint8_t> data = hatch.data;
    for (uint32_t index = 0; index < calls; ++index) {
      const RingCall& call = hatch.calls.at(index);
      const Result<RingReply> reply = server.serve(call, files, data.first(call.bytes));
      data = data.subspan(call.bytes);
      Outcome& outcome = hatch.outcomes[index] = {reply.value_or(RingReply{})};
      if (reply) continue;
      outcome.failure = reply.error().code;
      reply.error().message.copy(outcome.message.data(), outcome.message.size() - 1);
    }
    if (send(channel_number, &calls, sizeof calls, MSG_NOSIGNAL) < 0) return ok();
  }
}

}  // namespace atsfs::vhost
