#include "fuse/kernel_window.h"

#include <unistd.h>

#include <tuple>

#include "base/threads.h"
#include "machine/mount_table.h"

namespace atsfs::fuse {
namespace {

constexpr uint64_t unread_requests = 512;
constexpr uint64_t narrowest = 2 * unread_requests;
// Less, because each other thread may have a request that it has yet to count.
constexpr int64_t least_crowd = narrowest - 2 * max_threads;

}  // namespace

Status KernelWindow::take_control(const std::string& device_number) {
  ASSIGN(setting_, open_fuse_control(device_number, "max_background"));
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
