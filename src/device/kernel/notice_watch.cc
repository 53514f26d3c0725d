#include "device/kernel/notice_watch.h"

#include <fcntl.h>

#include <optional>
#include <sstream>

#include "base/hooks.h"

namespace atsfs {
namespace {

std::optional<uint64_t> read_number(const FileDescriptor& file) {
  char text[32] = {};
  if (!file || pread(file.number(), text, sizeof text - 1, 0) <= 0) return std::nullopt;
  return std::strtoull(text, nullptr, 0);
}

}  // namespace

NoticeWatch::NoticeWatch(const KernelDisk& disk, std::shared_ptr<PathLock> lock)
    : lock_(std::move(lock)),
      failures_file_(open((disk.directory / "ioerr_cnt").c_str(), O_RDONLY | O_CLOEXEC)),
      port_file_(open(disk.local_port_file.c_str(), O_RDONLY | O_CLOEXEC)) {
  std::istringstream(lock_->note()) >> noted_.failures >> noted_.port;
  expected_ = noted_;
}

void NoticeWatch::explain_failure(uint64_t sent_in_round) {
  if (sent_in_round == round_) ++expected_.failures;
}

bool NoticeWatch::has_news() {
  std::optional<uint64_t> failures = read_number(failures_file_);
  Trace found{failures.value_or(0), read_number(port_file_).value_or(0)};
  if (!guard("kernel_failures_are_counted")) found.failures = expected_.failures;
  if (!guard("kernel_logins_are_noticed")) found.port = expected_.port;
  if (!failures || found != expected_) {
    expected_ = found;
    ++round_;
    return true;
  }
  // Only now, so that news which this process did not live to act on reaches the next.
  if (std::exchange(noted_, found) != found) {
    lock_->leave_note(fmt::format("{} {}", found.failures, found.port));
  }
  return false;
}

}  // namespace atsfs
