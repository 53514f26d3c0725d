#include "layout/file_notes.h"

#include <algorithm>

namespace atsfs {
namespace {

void noted_fields(auto& codec, FileNote& note) { codec(note); }
void noted_fields(auto& codec, InodeRecord& inode) { codec(inode); }
void noted_fields(auto& codec, LeaseRecord& lease) {
  codec(lease.generation, lease.in_use, lease.tenure, lease.is_abandoned, lease.last_holder);
  codec(lease.ticket, lease.good, lease.good_since, lease.shared);
  codec(lease.successor, lease.successor_deadline, lease.successor_host, lease.successor_until,
        lease.awaits_release, lease.taken_back, lease.handoffs, lease.is_name_only,
        lease.was_free_when_named);
  codec(lease.damaged);
}

std::string packed(auto value) {
  SectorBytes bytes;
  Encoder encoder(bytes);
  noted_fields(encoder, value);
  ATSFS_ASSERT(encoder.fits());
  return {bytes.begin(), bytes.end() - encoder.rest().size()};
}

template <typename T>
std::optional<T> unpacked(const std::string& text) {
  const std::vector<uint8_t> bytes(text.begin(), text.end());
  Decoder decoder(bytes);
  T value;
  noted_fields(decoder, value);
  return decoder.fits() ? std::optional(value) : std::nullopt;
}

template <typename R>
std::optional<Stamped<R>> record_in(const FileNote& note, const Geometry& geometry) {
  const std::optional<R> record = unpacked<R>(note.copy + '\0');  // older ones lack `damaged`
  if (!record || !record->is_valid(geometry)) return std::nullopt;
  return Stamped<R>{*record, {note.version}};
}

bool is_note(const Xattr& xattr, NoteKind kind) {
  return xattr.name.empty() && xattr.value.starts_with(char(kind));
}

}  // namespace

FileNote find_note(const XattrRecord& record, NoteKind kind) {
  for (const Xattr& xattr : record.xattrs) {
    if (is_note(xattr, kind)) return unpacked<FileNote>(xattr.value).value_or(FileNote{kind});
  }
  return {kind};
}

void put_note(XattrRecord& record, const FileNote& note) {
  erase_note(record, note.kind);
  record.xattrs.push_back({"", packed(note)});
}

bool erase_note(XattrRecord& record, NoteKind kind) {
  return std::erase_if(record.xattrs, [=](const Xattr& xattr) { return is_note(xattr, kind); }) > 0;
}

bool make_room(XattrRecord& record) {
  for (const NoteKind kind : {NoteKind::copy_of_inode, NoteKind::copy_of_lease}) {
    if (!fits_in_sector(record)) erase_note(record, kind);
  }
  return fits_in_sector(record);
}

FileNote note_of(const Stamped<InodeRecord>& inode) {
  return {NoteKind::copy_of_inode, inode.stamp.version, packed(inode.record)};
}

FileNote note_of(const Stamped<LeaseRecord>& lease) {
  return {NoteKind::copy_of_lease, lease.stamp.version, packed(lease.record)};
}

std::optional<Stamped<InodeRecord>> inode_in(const FileNote& note, const Geometry& geometry) {
  return record_in<InodeRecord>(note, geometry);
}

std::optional<Stamped<LeaseRecord>> lease_in(const FileNote& note, const Geometry& geometry) {
  return record_in<LeaseRecord>(note, geometry);
}

Ownership only_for_root(FileKind kind) {
  return {.mode = kind == FileKind::directory ? 0700U : 0600U};
}

}  // namespace atsfs
