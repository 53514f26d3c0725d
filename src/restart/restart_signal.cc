#include "restart/restart_signal.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <csignal>

namespace atsfs {
namespace {

std::array<char, PATH_MAX> path_of_the_trace{};
bool was_trace_found = false;

void leave_a_trace_and_end(int number) {
  close(open(path_of_the_trace.data(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  kill(getpid(), number);
}

}  // namespace

void heed_the_restart_signal(const std::string& run_directory) {
  if (!run_directory.empty())
    (run_directory + "/told-to-restart").copy(path_of_the_trace.data(), PATH_MAX - 1);
  was_trace_found = unlink(path_of_the_trace.data()) == 0;
  struct sigaction action{};
  action.sa_handler = leave_a_trace_and_end;
  action.sa_flags = int(SA_RESETHAND | SA_NODEFER);
  sigaction(SIGUSR2, &action, nullptr);
}

bool was_last_daemon_told_to_restart() { return was_trace_found; }

}  // namespace atsfs
