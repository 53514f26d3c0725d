// What hosts have noted of a file for its menders (layout/file_notes.h). A record that a repair
// writes anew can have a lower version than its notes, which would then pass for the later word.
#include "check/repair/planners.h"
#include "layout/file_notes.h"

namespace atsfs::check {

Task<Status> plan_notes(const Wreck& wreck, Fates& fates, Plan& plan) {
  const Geometry& geometry = wreck.geometry();
  Reader::SectorVisitor visit = [&](Sector address, std::span<const uint8_t> bytes) {
    const FileIndex index{uint32_t((address - geometry.xattr_table) / xattr_sectors_per_file)};
    const auto fate = fates.find(index);
    if (fate == fates.end() || fate->second.is_deleted) return;
    FileFate& file = fate->second;
    const Found<XattrRecord> found = decode<XattrRecord>(bytes, geometry, address);
    if (!found || found->record.generation != file.id.generation) return;

    const CatalogEntry& entry = wreck.catalog.at(index);
    const bool has_lease = entry.lease && entry.lease->stamp.version != 0;
    const bool has_inode = entry.inode && entry.inode->stamp.version != 0;
    XattrRecord record = found->record;
    file.protected_since =
        std::max(file.protected_since, find_note(record, NoteKind::date_of_protection).version);
    bool is_changed = false;
    if (!has_lease || file.lost_data) is_changed |= erase_note(record, NoteKind::copy_of_lease);
    if (!has_inode) {
      is_changed |= erase_note(record, NoteKind::copy_of_inode);
      is_changed |= erase_note(record, NoteKind::date_of_rights);
    }
    if (is_changed) plan.put(Stage::outranked, record, address, found);
  };
  co_return co_await wreck.reader.scan(all_xattrs(geometry), visit);
}

}  // namespace atsfs::check
