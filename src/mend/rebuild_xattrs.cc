#include "check/reading/catalog.h"
#include "layout/file_notes.h"
#include "layout/lost_xattrs.h"
#include "mend/rebuild.h"

namespace atsfs::mend {
namespace {

FileIndex file_of(const Geometry& geometry, Sector address) {
  return {uint32_t((address - geometry.xattr_table) / xattr_sectors_per_file)};
}

Task<Result<bool>> is_in_use(const check::Reader& reader, Sector address) {
  const Sector its_lease = reader.geometry().lease(file_of(reader.geometry(), address));
  CO_ASSIGN(const auto lease, co_await read_record<LeaseRecord>(reader, its_lease));
  co_return !lease || lease->record.in_use;
}

// The lost record may have had the date of the rights, so no older copy of the inode counts.
Task<Result<XattrRecord>> emptied(Job job, Sector address) {
  const FileIndex file = file_of(job.geometry(), address);
  XattrRecord record = in_place_of_lost_xattrs(job.geometry(), address);
  CO_ASSIGN(const auto inode,
            co_await read_record<InodeRecord>(job.reader, job.geometry().inode(file)));
  if (!inode) co_return fail(more_is_damaged());
  record.generation = inode->record.generation;
  put_note(record, {NoteKind::date_of_rights, inode->stamp.version});
  CO_ASSIGN(const auto lease,
            co_await read_record<LeaseRecord>(job.reader, job.geometry().lease(file)));
  if (!lease) co_return fail(more_is_damaged());
  if (lease->record.is_protected)
    put_note(record, {NoteKind::date_of_protection, lease->stamp.version});
  co_return record;
}

}  // namespace

Task<Result<bool>> can_rebuild_xattrs(const check::Reader& reader, const TablePage& found) {
  for (Sector address : found.damaged()) {
    CO_ASSIGN(const bool is_used, co_await is_in_use(reader, address));
    if (is_used) co_return false;
  }
  co_return true;
}

Task<Status> rebuild_xattrs(Job job) {
  Status outcome;
  for (Sector address : job.drafts.addresses()) {
    CO_ASSIGN(const bool is_used, co_await is_in_use(job.reader, address));
    const std::string loss =
        fmt::format("file {} has lost its extended attributes", file_of(job.geometry(), address));
    if (is_used && job.loss == Loss::refused) {
      outcome = fail(Code::damaged, "{}", loss);
      continue;
    }
    XattrRecord record;
    if (is_used) {
      CO_ASSIGN(record, co_await emptied(job, address));
    }
    CO_TRY(co_await job.drafts.finish(address, record));
    if (is_used && std::ranges::count(job.losses, loss) == 0) job.losses.push_back(loss);
  }
  co_return outcome;
}

}  // namespace atsfs::mend
