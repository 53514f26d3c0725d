// An array tells a path once that it has lost its cache. On a kernel path that notice may go to
// multipathd's checker or the kernel's ALUA handler, and the kernel logs in again without a word.
// Both leave a trace in sysfs: the disk's count of failed commands, whoever sent them, and the
// connection's port.
//
// Any failed command counts, so most news is false. It costs one read, of a change without FUA that
// was waiting for its flush, and nothing is sent again on its word.
#pragma once

#include <optional>

#include "base/file_descriptor.h"
#include "device/kernel/kernel_disk.h"

namespace atsfs {

class NoticeWatch {
 public:
  explicit NoticeWatch(const KernelDisk& disk);

  bool has_news();  // since the last call

 private:
  struct Trace {
    uint64_t failures = 0, port = 0;
    bool operator==(const Trace&) const = default;
  };

  std::optional<Trace> look() const;

  FileDescriptor failures_file_, port_file_;
  Trace expected_;
};

}  // namespace atsfs
