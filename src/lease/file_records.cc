#include "lease/file_records.h"

#include "claim/claim.h"
#include "claim/damage_watch.h"

namespace atsfs {
namespace {

constexpr int read_attempts = 3;

}  // namespace

Error file_is_gone() { return {Code::stale, "the file has been deleted"}; }

Error file_is_protected() {
  return {Code::not_permitted, "the file is protected; 'atsfs unprotect' ends that"};
}

Error map_is_incomplete() {
  return {Code::damaged, "this file's map has lost entries; run 'atsfs check'"};
}

Result<FileRecords> decode_file(std::span<const uint8_t> pair, const Geometry& geometry,
                                FileIndex index) {
  ASSIGN(auto lease,
         decode<LeaseRecord>(pair.first(sector_bytes), geometry, geometry.lease(index)));
  ASSIGN(auto inode, decode<InodeRecord>(pair.last(sector_bytes), geometry, geometry.inode(index)));
  if (inode.record.generation != lease.record.generation) inode.record = {};
  return FileRecords{lease.record, std::move(inode.record)};
}

Task<Result<FileRecords>> read_file(HostSession& session, FileId file) {
  if (file.index.value >= session.geometry().files) co_return fail(file_is_gone());
  // Callers treat damage as lasting, so one bad read is not enough to report it.
  for (int attempt = 1;; ++attempt) {
    std::array<uint8_t, 2 * sector_bytes> pair;
    const Sector first = session.geometry().lease(file.index);
    CO_TRY(co_await read_records(session, first, pair));
    if (DamageWatch* watch = session.damage_watch()) watch->note_files(first, pair);
    Result<FileRecords> records = decode_file(pair, session.geometry(), file.index);
    if (records && !is_generation(records->lease, file)) co_return fail(file_is_gone());
    if (records || attempt == read_attempts) co_return records;
  }
}

// It loads first, so whichever of two equal raises wins has come after this call began.
Task<Status> outdate_views(HostSession& session, FileId file) {
  Claim<LeaseRecord> lease(session, session.geometry().lease(file.index));
  const Status raised = co_await lease.load_and_update([&](LeaseRecord& next) {
    if (!is_generation(next, file)) return Decision::leave;
    ++next.reuse_count;
    return Decision::write;
  });
  // No view passes its check against a damaged lease.
  co_return failed_with(raised, Code::damaged) ? ok() : raised;
}

}  // namespace atsfs
