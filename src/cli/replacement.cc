#include "cli/replacement.h"

#include <sys/stat.h>
#include <unistd.h>

#include <random>

#include "cli/file_holds.h"
#include "cli/source_watch.h"

namespace atsfs::cli {

namespace fs = std::filesystem;

Status inherit_ownership(int replaced, int copy, const fs::path& path) {
  struct stat old, made;
  const bool is_kept = fstat(replaced, &old) == 0 && fstat(copy, &made) == 0 &&
                       ((old.st_uid == made.st_uid && old.st_gid == made.st_gid) ||
                        fchown(copy, old.st_uid, old.st_gid) == 0) &&
                       fchmod(copy, old.st_mode & 0777) == 0;
  if (is_kept) return ok();
  return fail_with_errno(Code::denied, "cannot keep the owner and mode of {}", path.string());
}

// Only the file that is held may lose its name. Off atsfs, nothing keeps out a writer with no lock.
// So there it has a second name, until it is seen to have no writer although none can come any
// more.
Status replace(const FileDescriptor& held, StagedFile& copy, const fs::path& path,
               const std::function<Status()>& last_look) {
  const bool is_guarded = is_on_atsfs(held.number());
  const fs::path spare =
      path.parent_path() / fmt::format("atsfs-replaced-{:08x}", std::random_device()());
  bool has_spare_name = false;
  auto look = [&]() -> Status {
    TRY(check_still_named(held.number(), path));
    if (!is_guarded && is_open_for_writing(held.number())) return fail(being_written(path));
    TRY(last_look());
    if (is_guarded) return ok();
    copy.keep_replaced_as(spare);
    has_spare_name = true;
    return ok();
  };
  const Status committed = copy.commit(true, look);
  if (!has_spare_name) return committed;
  if (!check_still_named(held.number(), path) && is_open_for_writing(held.number())) {
    return fail(Code::busy,
                "{} was opened for writing just as it was replaced. That program has the old file, "
                "which is now {}",
                path.string(), spare.string());
  }
  unlink(spare.c_str());
  return committed;
}

}  // namespace atsfs::cli
