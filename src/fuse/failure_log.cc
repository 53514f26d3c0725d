#include "fuse/failure_log.h"

#include <spdlog/spdlog.h>

namespace atsfs::fuse {
namespace {

constexpr int max_depth = 32;  // old names may form a cycle
constexpr Duration gap_before_repeat = 5s, gap_between_lines = 10ms;

bool needs_explaining(Code code) {
  return code == Code::io || code == Code::damaged || code == Code::no_space ||
         code == Code::not_ready || code == Code::recalled || code == Code::busy ||
         code == Code::superseded || code == Code::invalid || code == Code::interrupted ||
         code == Code::not_permitted;
}

}  // namespace

void FailureLog::remember(FileId file, FileId directory, std::string name) {
  names_[file.index] = {file, directory, std::move(name)};
}

std::string FailureLog::last_known_path(FileId file) const {
  std::string path;
  for (int depth = 0; file != root_directory; ++depth) {
    auto found = names_.find(file.index);
    if (depth == max_depth || found == names_.end() || found->second.file != file) {
      return fmt::format("(inode {}){}", file.inode_number(), path);
    }
    path.insert(0, "/" + found->second.text);
    file = found->second.directory;
  }
  return path.empty() ? "/" : path;
}

void FailureLog::report(const Error& error, FileId file, std::string_view name) {
  if (!needs_explaining(error.code)) return;
  // Quoted and escaped, because any user can choose a name.
  std::string subject = name.empty() ? last_known_path(file) : std::string(name);
  const std::string text = fmt::format("{:?}: {}", subject, error.message);
  // A lack of space is the same news, whichever file meets it.
  Line line{error.code == Code::no_space ? error.message : text, runtime_.now()};
  Line& last = last_lines_[error.code];
  Duration gap = line.text == last.text ? gap_before_repeat : gap_between_lines;
  if (!last.text.empty() && line.time - last.time < gap) return;
  spdlog::warn("{}", text);
  last = std::move(line);
}

}  // namespace atsfs::fuse
