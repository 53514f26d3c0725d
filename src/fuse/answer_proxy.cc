#include "fuse/answer_proxy.h"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>

#include "base/units.h"
#include "machine/child_call.h"
#include "machine/fd_message.h"

#if __has_feature(address_sanitizer)
#include <sanitizer/lsan_interface.h>
#endif

namespace atsfs::fuse {

constexpr int patience_in_milliseconds = 2000;

struct AnswerProxy::Shared {
  pid_t daemon = getpid();
  int channel = -1;
  fuse_out_header header{};
  iovec answer[2]{{&header, sizeof header}};

  char order = 0;
  iovec text{&order, 1};
  alignas(cmsghdr) char control[CMSG_SPACE(sizeof(int))]{};
  msghdr message{.msg_iov = &text, .msg_iovlen = 1, .msg_control = control};
  alignas(16) char stack[32 * KiB]{};
};

AnswerProxy::AnswerProxy() = default;
AnswerProxy::~AnswerProxy() { stop(); }

[[clang::disable_sanitizer_instrumentation]] int AnswerProxy::live(void* shared) {
  Shared& ours = *static_cast<Shared*>(shared);
  constexpr long channel = 0, device = 1;  // which is the lowest free number whenever it comes
  syscall(SYS_prctl, PR_SET_NAME, "atsfs-answers");
  syscall(SYS_prctl, PR_SET_PDEATHSIG, SIGKILL);
  syscall(SYS_dup3, ours.channel, channel, 0);
  if (syscall(SYS_close_range, device, ~0U, 0) != 0 || syscall(SYS_getppid) != ours.daemon)
    return 0;
  for (;;) {
    ours.message.msg_controllen = sizeof ours.control;
    if (syscall(SYS_recvmsg, channel, &ours.message, 0) != 1) return 0;
    syscall(SYS_writev, device, ours.answer, 2);
    if (syscall(SYS_close, device) != 0) return 0;
    syscall(SYS_write, channel, &ours.order, 1);
  }
}

bool AnswerProxy::start() {
  int ends[2];
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends) != 0) return false;
  FileDescriptor ours(ends[0]);
  const FileDescriptor its(ends[1]);
  shared_ = std::make_unique<Shared>();
  shared_->channel = its.number();
  child_ = start_child_in_our_memory(live, shared_->stack, shared_.get());
  if (child_ > 0) channel_ = std::move(ours);
  return child_ > 0;
}

// It is idle, or has ended.
void AnswerProxy::stop() {
  if (!channel_) return;
  channel_ = {};
  kill(child_, SIGKILL);
  TEMP_FAILURE_RETRY(waitpid(child_, nullptr, __WALL));
}

// Its stack and its answer must outlast it, and nobody knows when it will end.
void AnswerProxy::leave() {
  channel_ = {};
  kill(child_, SIGKILL);
  [[maybe_unused]] const Shared* const for_ever = shared_.release();
#if __has_feature(address_sanitizer)
  __lsan_ignore_object(for_ever);
#endif
}

auto AnswerProxy::send(int device, fuse_out_header header, std::span<const uint8_t> body,
                       const std::atomic<bool>& is_unmounting) -> Outcome {
  if (!channel_ && !start()) return Outcome::unsent;
  shared_->header = header;
  shared_->answer[1] = {const_cast<uint8_t*>(body.data()), body.size()};
  char order = 0;
  const bool is_ordered = send_fd_message(channel_.number(), {&order, 1}, {device});
  for (pollfd done{channel_.number(), POLLIN}; is_ordered;) {
    const int events = poll(&done, 1, patience_in_milliseconds);
    if (events > 0) break;
    if (events < 0 || !is_unmounting) continue;
    leave();
    return Outcome::left;
  }
  if (is_ordered && TEMP_FAILURE_RETRY(read(channel_.number(), &order, 1)) == 1)
    return Outcome::sent;
  stop();
  return Outcome::unsent;
}

}  // namespace atsfs::fuse
