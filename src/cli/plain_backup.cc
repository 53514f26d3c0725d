#include "cli/plain_backup.h"

#include <fcntl.h>
#include <linux/limits.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <cstring>

#include "cli/backup_digest.h"
#include "cli/output.h"
#include "cli/replacement.h"
#include "cli/source_watch.h"
#include "cli/sparse_copy.h"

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
  // NFS has no RENAME_NOREPLACE.
  const bool is_moved =
      renameat2(AT_FDCWD, from.c_str(), AT_FDCWD, to.c_str(), RENAME_NOREPLACE) == 0 ||
      (errno == EINVAL && access(to.c_str(), F_OK) != 0 && rename(from.c_str(), to.c_str()) == 0);
  if (is_moved && sync_directory(to.parent_path())) return ok();
  return fail_with_errno(Code::io, "cannot rename {}", from.string());
}

Result<FileDescriptor> open_to_change(const fs::path& path, const LockedFile& held) {
  FileDescriptor file(open(changing_name(path).c_str(), O_RDWR));
  if (!file) return fail_with_errno(Code::io, "cannot write {}", changing_name(path).string());
  TRY(check_still_named(held.number(), changing_name(path)));
  return file;
}

// Nothing keeps out a program that takes no lock.
Status check_nobody_came(const fs::path& path, int file, const struct stat& before) {
  if (is_open_for_writing(file)) return fail(being_written(path));
  TRY(check_is_unlocked(file, path));
  struct stat now;
  const bool is_the_same = fstat(file, &now) == 0 && now.st_size == before.st_size &&
                           now.st_mtim.tv_sec == before.st_mtim.tv_sec &&
                           now.st_mtim.tv_nsec == before.st_mtim.tv_nsec &&
                           now.st_nlink <= before.st_nlink;
  if (is_the_same) return ok();
  return fail(Code::busy, "{} changed while the stream arrived; look at it, and retry",
              path.string());
}

// They hold its ACL and its label too.
bool inherit_xattrs(int replaced, int copy) {
  std::string names(XATTR_LIST_MAX, '\0'), value(XATTR_SIZE_MAX, '\0');
  const ssize_t listed = flistxattr(replaced, names.data(), names.size());
  if (listed < 0) return errno == EOPNOTSUPP;
  fremovexattr(copy, "system.posix_acl_access");  // the directory's default
  for (const char* name = names.data(); name < names.data() + listed;
       name += std::strlen(name) + 1) {
    const ssize_t length = fgetxattr(replaced, name, value.data(), value.size());
    if (length < 0 || fsetxattr(copy, name, value.data(), length, 0) != 0) return false;
  }
  return true;
}

// Null if no new file could be all that the old one is.
Result<std::unique_ptr<StagedFile>> stage_a_successor(const fs::path& path, int file) {
  ASSIGN(auto staged, StagedFile::create(path, 0600));
  const bool is_alike = staged->can_keep_what_it_replaces() &&
                        inherit_ownership(file, staged->descriptor(), path) &&
                        inherit_xattrs(file, staged->descriptor());
  if (!is_alike) staged.reset();
  return staged;
}

// No other IncomingStream of that spool may be open, since they would share its position.
Result<IncomingStream> reopen(int spool, bool shows_progress = false) {
  if (lseek(spool, 0, SEEK_SET) != 0) return fail_with_errno(Code::io, "cannot read the stream");
  return IncomingStream::open(spool, shows_progress);
}

Result<ChangedRanges> changes_of(Result<IncomingStream> stream) {
  TRY(stream);
  return stream->list_changes();
}

// `file` has its changing name.
Status apply_and_give_back(const fs::path& path, int file, IncomingStream& spooled,
                           const ChangedRanges& changed) {
  Status status = spooled.apply_to(file);
  if (status) status = note_new_digest(file, spooled.header(), changed);
  if (status) status = mark_plain_backup(file, spooled.header());
  if (status) status = move_durably(changing_name(path), path);
  if (status) {
    unlink(spool_name(path).c_str());
    return ok();
  }
  return fail(status.error().code, "{}. The next `atsfs receive {}` goes on with {}",
              status.error().message, path.string(), changing_name(path).string());
}

// `held` has its changing name, so no writer can come any more. A failure leaves it as it was.
Result<FileDescriptor> prepare_to_change(const fs::path& path, const LockedFile& held,
                                         const struct stat& before, IncomingStream spooled) {
  TRY(check_nobody_came(path, held.number(), before));
  ASSIGN(FileDescriptor file, open_to_change(path, held));
  const Status has_room = spooled.make_room_in(file.number());
  if (has_room) return file;
  const timespec times[] = {before.st_atim, before.st_mtim};
  if (ftruncate(file.number(), before.st_size) == 0) futimens(file.number(), times);
  return fail(has_room.error());
}

Status change_in_place(const fs::path& path, const LockedFile& held, const struct stat& before,
                       IncomingStream& stream) {
  ASSIGN(const auto spool, StagedFile::create(spool_name(path), 0600, O_RDWR));
  ASSIGN(const ChangedRanges changed, changes_of(stream.spool_to(spool->descriptor())));
  TRY(note_what_stays(held.number(), stream.header(), changed));
  ASSIGN(IncomingStream spooled, reopen(spool->descriptor()));
  TRY(spool->commit(true, [&]() -> Status {
    TRY(check_still_named(held.number(), path));
    return check_nobody_came(path, held.number(), before);
  }));
  TRY(move_durably(path, changing_name(path)));
  const Result<FileDescriptor> file = prepare_to_change(path, held, before, std::move(spooled));
  if (!file) {
    if (move_durably(changing_name(path), path)) unlink(spool_name(path).c_str());
    return fail(file.error());
  }
  ASSIGN(IncomingStream again, reopen(spool->descriptor(), stream.shows_progress()));
  return apply_and_give_back(path, file->number(), again, changed);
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

Status copy_plain_backup(const fs::path& path, int file, const StreamHeader& header) {
  const FileDescriptor base(open(path.c_str(), O_RDONLY | O_NONBLOCK));
  struct stat status;
  if (!base || fstat(base.number(), &status) != 0)
    return fail_with_errno(Code::not_found, "cannot open {}", path.string());
  TRY(check_base(path, base.number(), header));
  TRY(copy_sparsely(base.number(), file, status.st_size, [](CopyProgress) { return ok(); }));
  return check_base(path, base.number(), header);  // which shows any change meanwhile
}

Status update_plain_backup(const fs::path& path, const LockedFile& file, IncomingStream& stream) {
  struct stat before;
  if (fstat(file.number(), &before) != 0) return fail_with_errno(Code::io, "cannot stat the image");
  const StreamHeader& header = stream.header();
  TRY(check_base(path, file.number(), header));
  // Another name of it may be an earlier night, kept by `cp -al`.
  const bool has_other_names = before.st_nlink > 1;
  if (header.has_base() && !has_other_names) return change_in_place(path, file, before, stream);
  ASSIGN(const auto staged, stage_a_successor(path, file.number()));
  if (!staged && has_other_names)
    return fail(Code::denied, "{} has other names, which would change too; run this as root",
                path.string());
  if (!staged) return change_in_place(path, file, before, stream);

  if (header.has_base())
    TRY(copy_sparsely(file.number(), staged->descriptor(), before.st_size,
                      [](CopyProgress) { return ok(); }));
  TRY(stream.apply_to(staged->descriptor()));
  TRY(mark_plain_backup(staged->descriptor(), header));
  unlink(spool_name(path).c_str());  // of a receive that was killed before it changed anything
  return replace(file, *staged, path,
                 [&] { return check_nobody_came(path, file.number(), before); });
}

Status check_nobody_is_changing(const fs::path& path) {
  if (access(changing_name(path).c_str(), F_OK) != 0) return ok();
  return fail(Code::busy, "another `atsfs receive` has begun to change {}; send again",
              path.string());
}

Result<std::optional<StreamHeader>> finish_plain_backup(const fs::path& path, bool shows_progress) {
  std::error_code ignored;
  if (!fs::exists(changing_name(path), ignored)) return std::nullopt;
  ASSIGN(const LockedFile held, hold_alone(changing_name(path)));
  const FileDescriptor spool(open(spool_name(path).c_str(), O_RDONLY));
  if (!spool || fs::exists(path, ignored)) {
    return fail(Code::exists, "{} is in the way, and is no whole backup; remove it",
                changing_name(path).string());
  }
  ASSIGN(const ChangedRanges changed, changes_of(reopen(spool.number())));
  ASSIGN(IncomingStream spooled, reopen(spool.number(), shows_progress));
  if (spooled.header().has_base() && !is_what_stays_noted(held.number(), spooled.header())) {
    return fail(
        Code::invalid,
        "{} has no checksum, so nothing shows that it is as `atsfs receive` left it; move it "
        "aside, and send a full stream. If an older atsfs left it, and you know that it is "
        "untouched, that version can finish it",
        changing_name(path).string());
  }
  ASSIGN(const bool is_as_left, has_what_stays(held.number(), spooled.header(), changed));
  if (!is_as_left) {
    return fail(Code::invalid,
                "{} has changed since `atsfs receive` left it, so it is no whole backup; move it "
                "aside, and send a full stream",
                changing_name(path).string());
  }
  ASSIGN(const FileDescriptor file, open_to_change(path, held));
  TRY(apply_and_give_back(path, file.number(), spooled, changed));
  say(stderr, "Finished receiving '{}', which had been cut off.\n", spooled.header().name);
  return spooled.header();
}

}  // namespace atsfs::cli
