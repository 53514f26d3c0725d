// The array's events as JSON lines, in order. docs/san.md describes the fields.
//
// Lines collect in memory and a thread appends them, so no command waits for the disk. With
// `at_once`, each is in the file before its command is answered, so a kill loses no event that a
// host has heard of. Lines that cannot be kept are counted, and leave a gap in `seq`.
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

struct AuditOptions {
  AuditLevel level = AuditLevel::changes;
  uint64_t limit_bytes = GiB;  // of disk space, so a reader can punch out what it has read
  bool at_once = false;
};

class AuditLog {
 public:
  AuditLog(FileDescriptor file, AuditOptions options, Runtime& runtime);
  ~AuditLog() { flush(); }

  void record(const AuditEvent& event);
  void flush();
  uint64_t lost_lines();

 private:
  void add(std::string_view fields);
  bool has_room() const;
  void remove_half_line();

  const FileDescriptor file_;
  const AuditOptions options_;
  Runtime& runtime_;

  std::mutex mutex_;
  std::string pending_;
  uint64_t sequence_ = 0, lost_lines_ = 0;

  std::mutex file_mutex_;
  std::string writing_;
  std::jthread writer_;
};

}  // namespace atsfs::san
