// The decisions about names, as plain functions of what has been read. No I/O.
//
// An entry points to at most two files: the `settled` one, and the `incoming` one of whoever has it
// locked. Below, each is given only if its inode bears the entry's name.
#pragma once

#include "base/files.h"
#include "layout/bucket.h"
#include "layout/file.h"

namespace atsfs {

struct Name {
  FileId directory;
  NameHash hash;

  auto operator<=>(const Name&) const = default;
};

struct Named {
  FileId id;
  InodeRecord inode;
};

inline Error no_such_name() { return {Code::not_found, "no such file or directory"}; }
inline Error name_is_taken() { return {Code::exists, "the name is taken"}; }
inline Error not_a_directory() { return {Code::not_directory, "not a directory"}; }

Status check_name(std::string_view text);

// A directory's own bucket is handed down with its index.
Result<BucketRecord> own_bucket(BucketRecord record, FileId directory);

bool bears(const Geometry& geometry, const InodeRecord& inode, Name name);
// Between a rename's commit and its unlock both files bear the name. The incoming one outranks.
std::optional<Named> owner_of_name(std::optional<Named> settled, std::optional<Named> incoming);

// What an unlock makes of an entry.
struct SettledEntry {
  uint16_t file = 0;                // 0 deletes the entry
  std::optional<FileId> outranked;  // must be unlinked first

  bool operator==(const SettledEntry&) const = default;
};
Result<SettledEntry> settlement_of(const NameEntry& entry,
                                   const Result<std::optional<Named>>& settled,
                                   const std::optional<Named>& incoming);

// The names of one move, in the order in which every host locks them.
std::vector<Name> in_lock_order(std::optional<Name> from, Name to);

// Whether a move may commit, now that its target is locked and belongs to `owner`. False if that is
// not `outgoing`, whose lease was taken beforehand: the move must begin again.
Result<bool> may_take_name(std::string_view text, RenameMode mode,
                           const std::optional<Named>& owner, std::optional<FileId> outgoing);

// Whether a host may be removing the directory, so that no name may be added to it yet.
bool may_be_in_removal(FileId directory, const LeaseRecord& lease, bool writer_has_ended);
// Only a rename, which rewrites the inode, gives a file another name.
bool may_have_been_renamed(const InodeRecord& before, const InodeRecord& now);

}  // namespace atsfs
