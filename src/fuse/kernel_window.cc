#include "fuse/kernel_window.h"

#include <fcntl.h>
#include <sys/mount.h>
#include <unistd.h>

#include <tuple>

#include "base/threads.h"

namespace atsfs::fuse {
namespace {

constexpr uint64_t unread_requests = 512;
constexpr uint64_t narrowest = 2 * unread_requests;
// Less, because each other thread may have a request that it has yet to count.
constexpr int64_t least_crowd = narrowest - 2 * max_threads;

}  // namespace

// The usual /sys/fs/fuse/connections may be missing or read-only, so we make a mount of our own.
Status KernelWindow::take_control(const std::string& device_number) {
  const FileDescriptor context(fsopen("fusectl", FSOPEN_CLOEXEC));
  if (!context || fsconfig(context.number(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) != 0) {
    return fail_with_errno(Code::denied, "cannot use fusectl");
  }
  const FileDescriptor connections(fsmount(context.number(), FSMOUNT_CLOEXEC, 0));
  // A filesystem with no disk has the major number 0.
  const std::string name = device_number.substr(device_number.find(':') + 1) + "/max_background";
  setting_ = FileDescriptor(openat(connections.number(), name.c_str(), O_WRONLY | O_CLOEXEC));
  if (!setting_) return fail_with_errno(Code::denied, "cannot open {} in fusectl", name);
  return ok();
}

// Each write wakes only one sleeper, whose request brings us here again. So while many requests are
// held, and none may end to wake the next sleeper, even an unchanged number is written.
void KernelWindow::follow(uint64_t held_requests) {
  const uint64_t wanted = std::max(held_requests + unread_requests, narrowest);
  if (!setting_ || (wanted == narrowest && told_ == narrowest)) return;
  std::scoped_lock lock(telling_);
  const std::string text = std::to_string(told_ = wanted);
  std::ignore = write(setting_.number(), text.data(), text.size());
}

void KernelWindow::note_request(Look look, uint64_t request) {
  const bool is_in_a_crowd = ++read_ - look.settled_before >= least_crowd;
  uint64_t last = last_in_a_crowd_;
  if (!is_in_a_crowd && last != 0) return;
  // We know nothing of those that an earlier daemon has read.
  const uint64_t doubted = is_in_a_crowd ? request : request - 1;
  while (last < doubted && !last_in_a_crowd_.compare_exchange_weak(last, doubted)) continue;
}

bool KernelWindow::came_in_turn(uint64_t request) const {
  const uint64_t last = last_in_a_crowd_;
  return last != 0 && request > last;
}

}  // namespace atsfs::fuse
