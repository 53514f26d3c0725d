#include "cli/plain_backup.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include "cli/file_holds.h"
#include "cli/output.h"
#include "cli/staged_file.h"

namespace atsfs::cli {
namespace {

namespace fs = std::filesystem;

constexpr const char* mark_xattr = "user.atsfs.received";

fs::path changing_name(const fs::path& path) { return path.native() + ".receiving"; }
fs::path spool_name(const fs::path& path) { return path.native() + ".receiving-stream"; }

std::string start_of_mark(SnapshotIdentity identity) {
  return fmt::format("{:016x} ", identity.value);
}

// The identity, the size and the time of the last change. The snapshot's name follows, for people.
Result<std::string> mark_without_name(int file, SnapshotIdentity identity) {
  struct stat status;
  if (fstat(file, &status) != 0) return fail_with_errno(Code::io, "cannot stat the image");
  return fmt::format("{}{} {}.{:09} ", start_of_mark(identity), status.st_size,
                     status.st_mtim.tv_sec, status.st_mtim.tv_nsec);
}

Status check_base(const fs::path& path, int file, const StreamHeader& header) {
  if (!header.has_base()) return ok();
  std::array<char, 256> bytes;
  const ssize_t length = fgetxattr(file, mark_xattr, bytes.data(), bytes.size());
  if (length < 0) {
    return fail(Code::invalid, "{} has no record of a received snapshot; send a full stream",
                path.string());
  }
  const std::string_view mark(bytes.data(), length);
  if (!mark.starts_with(start_of_mark(header.base_identity))) {
    return fail(Code::invalid,
                "the stream's base is a snapshot '{}', but {} holds another, called {:?}; send "
                "with that as the base, or a full stream",
                header.base_name, path.string(), mark.substr(mark.rfind(' ') + 1));
  }
  ASSIGN(const std::string expected, mark_without_name(file, header.base_identity));
  if (mark.starts_with(expected)) return ok();
  return fail(Code::invalid, "{} has changed since it received '{}'; send a full stream",
              path.string(), header.base_name);
}

Status move_durably(const fs::path& from, const fs::path& to) {
  if (rename(from.c_str(), to.c_str()) == 0 && sync_directory(to.parent_path())) return ok();
  return fail_with_errno(Code::io, "cannot rename {}", from.string());
}

// `file` has its changing name.
Status apply_and_give_back(const fs::path& path, int file, IncomingStream& spooled) {
  Status status = spooled.apply_to(file);
  if (status) status = mark_plain_backup(file, spooled.header());
  if (status) status = move_durably(changing_name(path), path);
  if (status) {
    unlink(spool_name(path).c_str());
    return ok();
  }
  return fail(status.error().code, "{}. The next `atsfs receive {}` goes on with {}",
              status.error().message, path.string(), changing_name(path).string());
}

}  // namespace

Status mark_plain_backup(int file, const StreamHeader& header) {
  // So that a write within this tick of the clock shows too. Only its owner may do that.
  const timespec taken{.tv_sec = std::chrono::system_clock::to_time_t(header.time)};
  const timespec times[] = {taken, taken};
  futimens(file, times);
  ASSIGN(std::string mark, mark_without_name(file, header.identity));
  mark += header.name;
  if (fsetxattr(file, mark_xattr, mark.data(), mark.size(), 0) != 0) {
    if (errno != EOPNOTSUPP) return fail_with_errno(Code::io, "cannot record what was received");
    say(stderr, "This filesystem has no extended attributes, so it can take only full streams.\n");
  }
  return fsync(file) == 0 ? ok() : fail_with_errno(Code::io, "cannot sync the image");
}

Status update_plain_backup(const fs::path& path, int file, IncomingStream& stream) {
  TRY(check_base(path, file, stream.header()));
  ASSIGN(const auto spool, StagedFile::create(spool_name(path), 0600, O_RDWR));
  ASSIGN(IncomingStream spooled, stream.spool_to(spool->descriptor()));
  // A program that takes no lock may have come meanwhile.
  TRY(spool->commit(true, [&]() -> Status {
    TRY(check_still_named(file, path));
    return check_base(path, file, stream.header());
  }));
  TRY(move_durably(path, changing_name(path)));
  return apply_and_give_back(path, file, spooled);
}

Result<std::optional<StreamHeader>> finish_plain_backup(const fs::path& path, bool shows_progress) {
  std::error_code ignored;
  if (!fs::exists(changing_name(path), ignored)) return std::nullopt;
  ASSIGN(const LockedFile file, hold_for_writing(changing_name(path)));
  const FileDescriptor spool(open(spool_name(path).c_str(), O_RDONLY));
  if (!spool || fs::exists(path, ignored)) {
    return fail(Code::exists, "{} is in the way, and is no whole backup; remove it",
                changing_name(path).string());
  }
  ASSIGN(IncomingStream spooled, IncomingStream::open(spool.number(), shows_progress));
  TRY(apply_and_give_back(path, file.number(), spooled));
  say(stderr, "Finished receiving '{}', which had been cut off.\n", spooled.header().name);
  return spooled.header();
}

}  // namespace atsfs::cli
