#include "machine/child_call.h"

#include <sched.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <memory>
#include <thread>

// glibc's own name for clone(), which sanitizers would take for a fork().
extern "C" int __clone(int (*run)(void*), void* stack, int flags, void* argument, ...);

namespace atsfs {
namespace {

thread_local pid_t daemons_id = 0;  // a child has another

}  // namespace

bool isolate_this_thread(int kept) {
  daemons_id = getpid();
  sigset_t every_signal;
  sigfillset(&every_signal);
  pthread_sigmask(SIG_BLOCK, &every_signal, nullptr);
  if (close_range(kept + 1, ~0U, CLOSE_RANGE_UNSHARE) != 0) return false;
  if (kept > 0) close_range(0, kept - 1, 0);
  return true;
}

int call_in_a_child(const std::function<int()>& call) {
  // ThreadSanitizer turns vfork into fork, which would lose what the call stores.
  if constexpr (__has_feature(thread_sanitizer)) return call();
  // NOLINTBEGIN(*vfork*,*Vfork*): fork would copy the daemon's page tables
  const pid_t child = vfork();
  if (child == 0) _exit(call());
  // NOLINTEND(*vfork*,*Vfork*)
  if (child < 0) return call();
  int status = 0;
  return waitpid(child, &status, 0) == child && WIFEXITED(status) ? WEXITSTATUS(status) : ECHILD;
}

// The thread cannot wake the event loop, whose descriptors it lacks.
Task<int> ask_a_child(Runtime& runtime, Duration patience, std::function<int()> call) {
  const auto answer = std::make_shared<std::atomic<int>>(-1);
  std::thread([answer, call = std::move(call)] {
    isolate_this_thread();
    *answer = call_in_a_child(call);
  }).detach();
  const Instant deadline = runtime.now() + patience;
  for (Duration rest = 200us; *answer < 0; rest = std::min<Duration>(2 * rest, 5ms)) {
    if (runtime.now() >= deadline) co_return ETIMEDOUT;
    co_await runtime.sleep(rest);
  }
  co_return *answer;
}

pid_t start_child_in_our_memory(int (*run)(void*), std::span<char> stack, void* argument) {
  sigset_t all, usual;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &usual);
  const pid_t child = __clone(run, stack.data() + stack.size(), CLONE_VM | CLONE_FS, argument);
  pthread_sigmask(SIG_SETMASK, &usual, nullptr);
  return child;
}

FileDescriptor borrow_descriptor(int number) {
  const FileDescriptor daemon(int(syscall(SYS_pidfd_open, daemons_id, 0)));
  return FileDescriptor(int(syscall(SYS_pidfd_getfd, daemon.number(), number, 0)));
}

}  // namespace atsfs
