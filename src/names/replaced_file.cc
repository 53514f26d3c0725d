#include "names/replaced_file.h"

namespace atsfs {

Task<Status> settle_name_of(HostSession& session, Directories& directories, FileId file) {
  const Result<FileRecords> records = co_await read_file(session, file);
  if (failed_with(records, Code::damaged)) co_return ok();  // its load will say so
  CO_TRY(records);
  const InodeRecord& inode = records->inode;
  if (!inode.linked) co_return ok();
  const Result<Named> bearer = co_await directories.lookup(inode.parent, inode.name);
  // It has just been renamed, or its directory is damaged. Neither keeps it from being written.
  if (!bearer && bearer.error().code != Code::io) co_return session.alive();
  CO_TRY(bearer);
  if (bearer->id == file) co_return ok();
  co_return co_await directories.settle(inode.parent, inode.name);
}

}  // namespace atsfs
