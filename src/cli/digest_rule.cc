#include "cli/digest_rule.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "base/file_descriptor.h"

namespace atsfs::cli {
namespace {

// The first says that the last new mount was no older version's, even if it failed.
constexpr const char* known_mark = "digests-known";
constexpr const char* needed_mark = "digests-needed";

Status make_mark(const std::filesystem::path& path) {
  if (FileDescriptor(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600)))
    return ok();
  return fail_with_errno(Code::io, "cannot make {}", path.string());
}

}  // namespace

Result<WithoutDigests> choose_digest_rule(const std::filesystem::path& run_directory,
                                          DaemonsStart start) {
  std::error_code ignored;
  if (start.is_waived) {
    TRY(make_mark(run_directory / known_mark));
    std::filesystem::remove(run_directory / needed_mark, ignored);
    return WithoutDigests::go_on;
  }
  if (has_served_with_digests(run_directory)) return WithoutDigests::refuse;
  if (start.inherits_a_mount ||
      (start.follows_a_daemon && !std::filesystem::exists(run_directory / known_mark, ignored))) {
    std::filesystem::remove(run_directory / known_mark, ignored);
    return WithoutDigests::warn;
  }
  TRY(make_mark(run_directory / known_mark));
  return WithoutDigests::refuse;
}

void note_serving_with_digests(const std::filesystem::path& run_directory) {
  if (const Status noted = make_mark(run_directory / needed_mark); !noted)
    spdlog::warn("{}, so the next daemon will not insist on digests", noted.error().message);
}

bool has_served_with_digests(const std::filesystem::path& run_directory) {
  std::error_code ignored;
  return std::filesystem::exists(run_directory / needed_mark, ignored);
}

}  // namespace atsfs::cli
