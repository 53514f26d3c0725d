#include "mend/copyist.h"

#include <deque>

#include "base/hooks.h"
#include "claim/claim.h"
#include "layout/snapshot_request.h"
#include "mend/table_page.h"

namespace atsfs::mend {
namespace {

constexpr size_t files_at_once = 4;
constexpr size_t bytes_left_free = 100;  // for receipts, dates and the volume's own marks

bool has_room(XattrRecord record, const FileNote& note) {
  put_note(record, note);
  if (!note.copy.empty()) record.xattrs.push_back({"", std::string(bytes_left_free, 0)});
  return fits_in_sector(record);
}

// A long name leaves less than that free.
bool can_take(XattrRecord record, const FileNote& note) {
  erase_note(record, note.kind);
  return record.xattrs.empty() || has_room(record, note);
}

}  // namespace

void Copyist::note_change(Sector address) {
  const Geometry& geometry = session_.geometry();
  const Kind kind = kind_at(geometry, address);
  if (kind == Kind::files) due_.insert({uint32_t((address - geometry.file_table) / 2)});
  if (kind != Kind::xattrs) return;
  // It may take a copy's room, or outdate its rights.
  const FileIndex index{uint32_t((address - geometry.xattr_table) / xattr_sectors_per_file)};
  copied_.erase(index);
  due_.insert(index);
}

void Copyist::review(Extent extent) {
  if (kind_at(session_.geometry(), extent.first) != Kind::files) return;
  const auto first = uint32_t((extent.first - session_.geometry().file_table) / 2);
  for (uint32_t step = 0; step < extent.sectors / 2; ++step)
    note_change(session_.geometry().xattrs({first + step}));
}

Copyist::Gist Copyist::gist_of(FileIndex index) const {
  Gist gist;
  const auto* inode = recollection_.inode(session_.geometry().inode(index));
  if (!inode || !inode->record.linked) return gist;
  if (recollection_.lacks_rights(session_.geometry().inode(index))) return gist;
  Stamped<InodeRecord> timeless = *inode;
  InodeRecord& record = timeless.record;
  record.accessed = record.changed = record.modified = record.modified_basis = {};
  gist.of_inode = note_of(timeless).copy;
  const auto* lease = recollection_.lease(session_.geometry().lease(index));
  if (lease && lease->record.generation == record.generation) {
    gist.of_lease = note_of(*lease).copy;
    gist.is_protected = lease->record.is_protected;
  }
  return gist;
}

Task<> Copyist::catch_up() {
  const auto permit = co_await one_at_a_time_.acquire();
  if (!session_.has(Feature::dated_rights) || !guard("records_are_copied_to_the_lun")) co_return;
  TaskGroup group(session_.runtime());
  for (const FileIndex index : std::exchange(due_, {})) {
    co_await group.wait_until_fewer_than(files_at_once);
    const auto copied = copied_.find(index);
    if (gist_of(index) != (copied == copied_.end() ? Gist{} : copied->second))
      group.spawn(try_to_copy(index));
  }
  (void)co_await group.join();
}

// Lasting damage is left to the next review.
Task<> Copyist::try_to_copy(FileIndex index) {
  const Gist gist = gist_of(index);
  copied_.erase(index);
  if (gist == Gist{}) co_return;
  const Status status = co_await copy(index, gist);
  if (status) copied_[index] = gist;
  if (!status && !failed_with(status, Code::damaged)) due_.insert(index);
}

Task<Status> Copyist::copy(FileIndex index, Gist gist) {
  const Stamped<InodeRecord>& inode = *recollection_.inode(session_.geometry().inode(index));
  const auto* lease = recollection_.lease(session_.geometry().lease(index));
  const FileId file{index, inode.record.generation};
  std::vector<FileNote> notes{note_of(inode)};
  if (!gist.of_lease.empty()) notes.push_back(note_of(*lease));
  // It may have been protected before the volume had dates.
  if (gist.is_protected) notes.push_back({NoteKind::date_of_protection, lease->stamp.version});
  for (const FileNote& note : notes) CO_TRY(co_await keep(file, note));
  co_return ok();
}

Task<Status> Copyist::keep(FileId file, FileNote note) {
  const Geometry& geometry = session_.geometry();
  const Sector first = geometry.xattrs(file.index);
  CO_ASSIGN(const Bytes table,
            co_await session_.read_table(first, xattr_sectors_per_file, Lane::background));
  std::deque<Claim<XattrRecord>> places;  // that of an older note comes first
  FileNote latest;
  uint64_t outdated_before = 0;
  for (uint32_t step = 0; step < xattr_sectors_per_file; ++step) {
    Claim<XattrRecord> place(session_, first + step, Lane::background);
    CO_TRY(place.adopt(sector_at(table, step)));
    const XattrRecord its = place->generation == file.generation ? place.record() : XattrRecord{};
    const FileNote found = find_note(its, note.kind);
    if (found.version > latest.version) latest = found;
    if (note.kind == NoteKind::copy_of_inode)
      outdated_before = std::max(outdated_before, find_note(its, NoteKind::date_of_rights).version);
    // A request for a snapshot may need all of its sector.
    if (place.address() == xattr_address(geometry, file.index, request_xattr)) continue;
    found.version != 0 ? places.push_front(place) : places.push_back(place);
  }
  const bool is_as_good =
      latest.version != 0 && latest.copy == note.copy && latest.version >= outdated_before;
  if (latest.version >= note.version || is_as_good) co_return ok();

  for (Claim<XattrRecord>& place : places) {
    bool is_full = false;
    CO_TRY(co_await place.update([&](XattrRecord& next) {
      if (next.generation < file.generation) next = {file.generation};
      if (next.generation > file.generation || find_note(next, note.kind).version >= note.version)
        return Decision::leave;
      is_full = !can_take(next, note);
      put_note(next, note);
      return is_full ? Decision::leave : Decision::write;
    }));
    if (!is_full) break;
  }
  co_return ok();
}

}  // namespace atsfs::mend
