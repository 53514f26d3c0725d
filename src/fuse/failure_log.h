// Tells the operator why a request failed, since an errno cannot name a holder or a remedy.
#pragma once

#include <map>
#include <string>

#include "base/files.h"
#include "base/runtime.h"

namespace atsfs::fuse {

class FailureLog {
 public:
  explicit FailureLog(Runtime& runtime) : runtime_(runtime) {}

  // The kernel names files by number, but it looks each one up before it opens it.
  void remember(FileId file, FileId directory, std::string name);
  // Of `file`, or of the entry `name` if there is one. Ordinary answers, such as "no such name",
  // are left out, and so are quick repeats: a guest may retry thousands of times a second.
  void report(const Error& error, FileId file, std::string_view name = "");

 private:
  struct Name {
    FileId file, directory;
    std::string text;
  };
  struct Line {
    std::string text;
    Instant time;
  };

  std::string last_known_path(FileId file) const;

  Runtime& runtime_;
  std::map<FileIndex, Name> names_;
  std::map<Code, Line> last_lines_;
};

}  // namespace atsfs::fuse
