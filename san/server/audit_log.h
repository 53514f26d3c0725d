// The array's events as JSON lines, in order. docs/san.md describes the fields.
//
// Lines collect in memory and a thread appends them, so no command waits for the disk. Lines that
// cannot be kept are counted, and leave a gap in `seq`.
#pragma once

#include <condition_variable>
#include <filesystem>
#include <mutex>
#include <thread>

#include "base/file_descriptor.h"
#include "base/runtime.h"
#include "san/model/audit.h"

namespace atsfs::san {

enum class AuditLevel { off, changes, all };

class AuditLog {
 public:
  // `limit_bytes` is of disk space, so a reader can make room by punching out what it has read.
  AuditLog(FileDescriptor file, AuditLevel level, uint64_t limit_bytes, Runtime& runtime);
  ~AuditLog() { flush(); }

  void record(const AuditEvent& event);
  void flush();
  uint64_t lost_lines();

 private:
  void add(std::string_view fields);
  bool has_room() const;

  const FileDescriptor file_;
  const AuditLevel level_;
  const uint64_t limit_bytes_;
  Runtime& runtime_;

  std::mutex mutex_;
  std::string pending_;
  uint64_t sequence_ = 0, lost_lines_ = 0;

  std::mutex file_mutex_;
  std::string writing_;
  std::jthread writer_;
};

}  // namespace atsfs::san
