#include "vhost/proxy_process.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

namespace atsfs::vhost {
namespace {

// Returns an error number.
int spawn(pid_t& child, int channel, int hatch) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, channel, ProxyProcess::channel_number);
  posix_spawn_file_actions_adddup2(&actions, hatch, ProxyProcess::hatch_number);
  posix_spawn_file_actions_addclosefrom_np(&actions, ProxyProcess::hatch_number + 1);
  for (const int number : {STDOUT_FILENO, STDERR_FILENO})
    posix_spawn_file_actions_addopen(&actions, number, "/dev/null", O_WRONLY, 0);
  posix_spawn_file_actions_addchdir_np(&actions, "/");
  const char* words[] = {"atsfs-ring-proxy", "ring-proxy", nullptr};
  // This very program, even if an upgrade has replaced its file.
  const int error =
      posix_spawn(&child, "/proc/self/exe", &actions, nullptr, const_cast<char**>(words), environ);
  posix_spawn_file_actions_destroy(&actions);
  return error;
}

}  // namespace

Result<std::shared_ptr<ProxyProcess>> ProxyProcess::start(FileDescriptor channel,
                                                          FileDescriptor hatch) {
  auto process = std::make_shared<ProxyProcess>();
  try {
    std::thread(&ProxyProcess::live, process, std::move(channel), std::move(hatch)).detach();
  } catch (const std::system_error& error) {
    return fail(Code::io, "cannot start a ring proxy: {}", error.what());
  }
  return process;
}

void ProxyProcess::live(FileDescriptor channel, FileDescriptor hatch) {
  pthread_setname_np(pthread_self(), "ring-parent");
  pid_t child = 0;
  error_at_start_ = spawn(child, channel.number(), hatch.number());
  channel = {}, hatch = {};
  if (error_at_start_ == 0) {
    set_child(child);
    siginfo_t ending;
    TEMP_FAILURE_RETRY(waitid(P_PID, child, &ending, WEXITED | WNOWAIT));
    set_child(0);
    waitpid(child, nullptr, WNOHANG);
  }
  has_ended_ = true;
  has_ended_.notify_all();
}

void ProxyProcess::set_child(pid_t child) {
  const std::scoped_lock lock(mutex_);
  child_ = child;
  if (is_killed_ && child_ != 0) ::kill(child_, SIGKILL);
}

void ProxyProcess::kill() {
  const std::scoped_lock lock(mutex_);
  is_killed_ = true;
  if (child_ != 0) ::kill(child_, SIGKILL);
}

Error ProxyProcess::failure() const {
  if (error_at_start_ == 0) return {Code::io, "its ring proxy has ended"};
  return {Code::io, fmt::format("cannot start a ring proxy: {}", std::strerror(error_at_start_))};
}

}  // namespace atsfs::vhost
