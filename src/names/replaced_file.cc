#include "names/replaced_file.h"

namespace atsfs {

Task<Status> check_keeps_its_name(HostSession& session, Directories& directories, FileId file) {
  const Result<FileRecords> before = co_await read_file(session, file);
  if (failed_with(before, Code::damaged)) co_return ok();  // its load will say so
  CO_TRY(before);
  const InodeRecord& inode = before->inode;
  if (!inode.linked) co_return ok();
  const Result<Named> bearer = co_await directories.lookup(inode.parent, inode.name);
  // It has just been renamed, or its directory is damaged. Neither keeps it from being written.
  if (!bearer && bearer.error().code != Code::io) co_return session.alive();
  CO_TRY(bearer);
  if (bearer->id == file) co_return ok();
  CO_ASSIGN(const FileRecords after, co_await read_file(session, file));
  const bool has_been_renamed = after.inode.parent != inode.parent ||
                                after.inode.name != inode.name ||
                                after.inode.changed != inode.changed;
  co_return has_been_renamed ? ok() : fail(file_is_gone());
}

}  // namespace atsfs
