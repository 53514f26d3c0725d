#include "mend/copyist.h"

#include <deque>

#include "base/hooks.h"
#include "claim/claim.h"
#include "layout/snapshot_request.h"
#include "mend/table_page.h"
#include "names/note_dates.h"

namespace atsfs::mend {
namespace {

constexpr size_t files_at_once = 4;
constexpr size_t bytes_left_free = 100;  // for receipts, dates and the volume's own marks

bool has_room(XattrRecord record, const FileNote& note) {
  put_note(record, note);
  if (!note.copy.empty()) record.xattrs.push_back({"", std::string(bytes_left_free, 0)});
  return fits_in_sector(record);
}

}  // namespace

// A long name leaves less than that free.
bool can_take(XattrRecord record, const FileNote& note) {
  erase_note(record, note.kind);
  return record.xattrs.empty() || has_room(record, note);
}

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
  if (!inode) return gist;
  // A deleted file stays for as long as it has clones.
  if (!inode->record.linked && !recollection_.has_a_map(session_.geometry().lease(index)))
    return gist;
  Stamped<InodeRecord> timeless = *inode;
  InodeRecord& record = timeless.record;
  if (!record.is_time_set()) record.modified = record.modified_basis = {};
  record.changed = {};
  gist.of_inode = note_of(timeless).copy;
  const auto* lease = recollection_.lease(session_.geometry().lease(index));
  if (lease && lease->record.generation == record.generation) {
    gist.of_lease = note_of(*lease).copy;
    gist.is_protected = lease->record.is_protected;
  }
  return gist;
}

bool Copyist::is_in_scope(FileIndex index) const {
  return scope_ >= (index == root_directory.index ? Scope::all : Scope::all_but_the_root);
}

Task<> Copyist::catch_up() {
  const auto permit = co_await one_at_a_time_.acquire();
  if (!guard("records_are_copied_to_the_lun")) co_return;
  TaskGroup group(session_.runtime());
  for (const FileIndex index : std::exchange(due_, {})) {
    co_await group.wait_until_fewer_than(files_at_once);
    const auto copied = copied_.find(index);
    if (!is_in_scope(index)) {
      due_.insert(index);
    } else if (gist_of(index) != (copied == copied_.end() ? Gist{} : copied->second)) {
      group.spawn(try_to_copy(index));
    }
  }
  (void)co_await group.join();
}

// If it fails, the file is still due.
Task<> Copyist::copy_now(FileIndex index) {
  if (!is_in_scope(index) || !guard("records_are_copied_to_the_lun")) co_return;
  if (const Gist gist = gist_of(index); gist != Gist{})
    (void)co_await copy(index, gist, Lane::metadata);
}

Task<Status> Copyist::copy_lease_now(FileId file) {
  const auto* lease = recollection_.lease(session_.geometry().lease(file.index));
  if (!lease || lease->record.generation != file.generation ||
      !guard("records_are_copied_to_the_lun"))
    co_return ok();
  co_return co_await keep(file, note_of(*lease), Lane::metadata);
}

Task<Status> Copyist::read_and_copy_lease(FileId file) {
  const Geometry& geometry = session_.geometry();
  const Sector address = geometry.lease(file.index);
  CO_ASSIGN(const Bytes bytes, co_await session_.read_table(address, 1, Lane::metadata));
  const auto lease = decode<LeaseRecord>(bytes, geometry, address);
  if (!lease) co_return fail(Code::io, "its lease cannot be read");
  if (lease->record.generation != file.generation) co_return ok();
  co_return co_await keep(file, note_of(*lease), Lane::metadata);
}

// Lasting damage is left to the next review.
Task<> Copyist::try_to_copy(FileIndex index) {
  const Gist gist = gist_of(index);
  copied_.erase(index);
  if (gist == Gist{}) co_return;
  const Status status = co_await copy(index, gist, Lane::background);
  if (status) copied_[index] = gist;
  if (!status && !failed_with(status, Code::damaged)) due_.insert(index);
}

Task<Status> Copyist::copy(FileIndex index, Gist gist, Lane lane) {
  const Stamped<InodeRecord>& inode = *recollection_.inode(session_.geometry().inode(index));
  const auto* lease = recollection_.lease(session_.geometry().lease(index));
  const FileId file{index, inode.record.generation};
  std::vector<FileNote> notes{note_of(inode)};
  if (!gist.of_lease.empty()) notes.push_back(note_of(*lease));
  if (gist.is_protected) CO_TRY(co_await date_protection(file, lane));
  for (const FileNote& note : notes) CO_TRY(co_await keep(file, note, lane));
  co_return ok();
}

// It may have been protected before the volume had dates. This comes before the copy of the inode,
// so a file with that and no date is not protected. A peer may end the protection at any moment.
Task<Status> Copyist::date_protection(FileId file, Lane lane) {
  Claim<LeaseRecord> lease(session_, session_.geometry().lease(file.index), lane);
  CO_TRY(co_await lease.load());
  if (!lease->is_protected) co_return ok();
  CO_TRY(co_await keep(file, {NoteKind::date_of_protection, lease.version()}, lane));
  CO_TRY(co_await lease.load());
  if (lease->is_protected) co_return ok();
  co_return co_await erase_dates(session_, file, NoteKind::date_of_protection, lease.version());
}

Task<Status> Copyist::keep(FileId file, FileNote note, Lane lane) {
  const Geometry& geometry = session_.geometry();
  const Sector first = geometry.xattrs(file.index);
  CO_ASSIGN(const Bytes table, co_await session_.read_table(first, xattr_sectors_per_file, lane));
  std::deque<Claim<XattrRecord>> places;  // that of an older note comes first
  FileNote latest;
  uint64_t outdated_before = 0;
  for (uint32_t step = 0; step < xattr_sectors_per_file; ++step) {
    Claim<XattrRecord> place(session_, first + step, lane);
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
