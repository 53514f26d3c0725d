// An array tells a path once that it has lost its cache. On a kernel path that notice may go to
// multipathd's checker or the kernel's ALUA handler, and the kernel logs in again without a word.
// Both leave a trace in sysfs: the disk's count of failed commands, whoever sent them, and the
// connection's port. A change that our own replies do not explain may have been such a notice.
#pragma once

#include <atomic>
#include <mutex>
#include <optional>

#include "base/file_descriptor.h"
#include "device/kernel/kernel_disk.h"

namespace atsfs {

class NoticeWatch {
 public:
  // What came before is no news: a path that comes up has the unflushed writes sent again anyway.
  explicit NoticeWatch(const KernelDisk& disk);

  // A failure explains one count, unless a call to has_news() has taken that count for news
  // already. So quote the round in which the command was sent.
  uint64_t round() const { return round_; }
  void explain_failure(uint64_t sent_in_round);

  // Since the last call. The caller must act on it before it calls again.
  bool has_news();
  // The same from any thread, since that round began. It leaves the news for has_news().
  bool has_news_since(uint64_t round) const;

 private:
  struct Trace {
    uint64_t failures = 0, port = 0;
    bool operator==(const Trace&) const = default;
  };

  std::optional<Trace> look() const;

  FileDescriptor failures_file_, port_file_;
  mutable std::mutex mutex_;  // for changing these, and for reading both on another thread
  Trace expected_;
  std::atomic<uint64_t> round_ = 0;
};

}  // namespace atsfs
