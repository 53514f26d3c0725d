#include "machine/child_call.h"

#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

namespace atsfs {

bool isolate_this_thread(int kept) {
  sigset_t every_signal;
  sigfillset(&every_signal);
  pthread_sigmask(SIG_BLOCK, &every_signal, nullptr);
  if (close_range(kept + 1, ~0U, CLOSE_RANGE_UNSHARE) != 0) return false;
  if (kept > 0) close_range(0, kept - 1, 0);
  return true;
}

void call_in_a_child(const std::function<void()>& call) {
  // NOLINTBEGIN(*vfork*,*Vfork*): fork would copy the daemon's page tables
  const pid_t child = vfork();
  if (child <= 0) call();
  if (child == 0) _exit(0);
  // NOLINTEND(*vfork*,*Vfork*)
  if (child > 0) waitpid(child, nullptr, 0);
}

}  // namespace atsfs
