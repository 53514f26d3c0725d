#include "names/note_dates.h"

#include "claim/claim.h"
#include "lease/file_records.h"

namespace atsfs {

Task<Status> write_date(HostSession& session, FileId file, NoteKind kind, uint64_t version) {
  for (uint32_t step = xattr_sectors_per_file; step-- > 0;) {
    Claim<XattrRecord> claim(session, session.geometry().xattrs(file.index) + step);
    bool fits = true;
    CO_TRY(co_await claim.load_and_update([&](XattrRecord& next) -> Result<Decision> {
      if (next.generation > file.generation) return fail(file_is_gone());
      if (next.generation < file.generation) next = {file.generation};
      put_note(next, {kind, std::max(find_note(next, kind).version, version)});
      fits = make_room(next);
      return fits ? Decision::write : Decision::leave;
    }));
    if (fits) co_return ok();
  }
  co_return fail(Code::no_space, "this file's extended attributes are full; remove one first");
}

Task<Status> erase_dates(HostSession& session, FileId file, NoteKind kind, uint64_t version) {
  for (uint32_t step = 0; step < xattr_sectors_per_file; ++step) {
    Claim<XattrRecord> claim(session, session.geometry().xattrs(file.index) + step);
    CO_TRY(co_await claim.load_and_update([&](XattrRecord& next) {
      const bool is_over =
          next.generation == file.generation && find_note(next, kind).version <= version;
      return is_over && erase_note(next, kind) ? Decision::write : Decision::leave;
    }));
  }
  co_return ok();
}

}  // namespace atsfs
