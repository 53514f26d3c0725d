#include "device/kernel/notice_watch.h"

#include <fcntl.h>

#include "base/hooks.h"

namespace atsfs {
namespace {

std::optional<uint64_t> read_number(const FileDescriptor& file) {
  char text[32] = {};
  if (!file || pread(file.number(), text, sizeof text - 1, 0) <= 0) return std::nullopt;
  return std::strtoull(text, nullptr, 0);
}

}  // namespace

NoticeWatch::NoticeWatch(const KernelDisk& disk)
    : failures_file_(open((disk.directory / "ioerr_cnt").c_str(), O_RDONLY | O_CLOEXEC)),
      port_file_(open(disk.local_port_file.c_str(), O_RDONLY | O_CLOEXEC)),
      expected_(look().value_or(Trace{})) {}

std::optional<NoticeWatch::Trace> NoticeWatch::look() const {
  const std::optional<uint64_t> failures = read_number(failures_file_);
  if (!failures) return std::nullopt;
  return Trace{*failures, read_number(port_file_).value_or(0)};
}

bool NoticeWatch::has_news() {
  const std::optional<Trace> seen = look();
  Trace found = seen.value_or(Trace{});
  if (!guard("kernel_failures_are_counted")) found.failures = expected_.failures;
  if (!guard("kernel_logins_are_noticed")) found.port = expected_.port;
  if (seen && found == expected_) return false;
  expected_ = found;
  return true;
}

}  // namespace atsfs
