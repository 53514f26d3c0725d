#include "base/brief_mutex.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>

namespace atsfs {
namespace {

constexpr int tries_before_sleep = 200;

void pause_briefly() {
#ifdef __x86_64__
  for (int pauses = 0; pauses < 4; ++pauses) __builtin_ia32_pause();
#endif
}

// As with any mutex, the caller's errno is kept.
void call_futex(const void* futex, int operation, uint32_t value) {
  const int callers_errno = errno;
  syscall(SYS_futex, futex, operation, value, nullptr, nullptr, 0);
  errno = callers_errno;
}

}  // namespace

void BriefMutex::wait_and_lock() {
  for (int tries = 0; tries < tries_before_sleep; ++tries) {
    pause_briefly();
    if (state_.load(std::memory_order_relaxed) == State::unlocked && try_lock()) return;
  }
  while (state_.exchange(State::contended, std::memory_order_acquire) != State::unlocked)
    call_futex(&state_, FUTEX_WAIT_PRIVATE, uint32_t(State::contended));
}

void BriefMutex::wake_one(const void* futex) { call_futex(futex, FUTEX_WAKE_PRIVATE, 1); }

}  // namespace atsfs
