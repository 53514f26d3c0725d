#include "names/name_rules.h"

#include "lease/file_records.h"

namespace atsfs {

Status check_name(std::string_view text) {
  if (text.size() > max_name_bytes) {
    return fail(Code::name_too_long, "a name can be at most {} bytes", max_name_bytes);
  }
  if (text.empty() || text == "." || text == ".." ||
      text.find_first_of(std::string_view("/\0", 2)) != std::string_view::npos) {
    return fail(Code::invalid, "'{}' cannot be a file's name", text);
  }
  return ok();
}

Result<BucketRecord> own_bucket(BucketRecord record, FileId directory) {
  if (record.generation > directory.generation) return fail(file_is_gone());
  if (record.generation < directory.generation) return BucketRecord{directory.generation};
  return record;
}

bool bears(const Geometry& geometry, const InodeRecord& inode, Name name) {
  return inode.linked && inode.parent == name.directory &&
         hash_name(geometry, inode.parent, inode.name) == name.hash;
}

std::optional<Named> owner_of_name(std::optional<Named> settled, std::optional<Named> incoming) {
  return incoming ? std::move(incoming) : std::move(settled);
}

Result<SettledEntry> settlement_of(const NameEntry& entry,
                                   const Result<std::optional<Named>>& settled,
                                   const std::optional<Named>& incoming) {
  ATSFS_ASSERT(!incoming || incoming->id.index.value == entry.incoming);
  // A damaged inode keeps its entry, so that lookups report it and a repair can find it.
  if (!incoming && failed_with(settled, Code::damaged)) return SettledEntry{entry.file};
  TRY(settled);
  if (!*settled) return incoming ? SettledEntry{entry.incoming} : SettledEntry{};
  ATSFS_ASSERT((*settled)->id.index.value == entry.file);
  if (!incoming || entry.incoming == entry.file) return SettledEntry{entry.file};
  return SettledEntry{entry.incoming, (*settled)->id};
}

std::vector<Name> in_lock_order(std::optional<Name> from, Name to) {
  ATSFS_ASSERT(from != to);
  if (!from) return {to};
  return {std::min(*from, to), std::max(*from, to)};
}

Result<bool> may_take_name(std::string_view text, RenameMode mode,
                           const std::optional<Named>& owner, std::optional<FileId> outgoing) {
  if (!owner) return !outgoing;
  if (mode == RenameMode::no_replace) return fail(name_is_taken());
  if (outgoing != owner->id) return false;
  if (owner->inode.name != text) {
    return fail(Code::no_space, "another name here has the same hash; choose a different one");
  }
  return true;
}

bool may_be_in_removal(FileId directory, const LeaseRecord& lease, bool writer_has_ended) {
  return lease.generation == directory.generation && !lease.background && !writer_has_ended;
}

bool may_have_been_renamed(const InodeRecord& before, const InodeRecord& now) {
  return now.parent != before.parent || now.name != before.name || now.changed != before.changed;
}

}  // namespace atsfs
