// Giving a file a name, and taking it away. Each change commits with one compare-and-write on an
// inode, while the names concerned are locked; unlocking cleans up after it, or after a crash.
//
// Invariants:
// - An attempt takes, in this order: the lock on moving directories, the lease of the file that is
//   to lose its name, and the name locks in the order of their names.
// - It gives all of that back, however it ends, and before it waits for the remover of a directory.
// - The caller's right to take a name from a file is judged last, while that name is locked.
#pragma once

#include "base/caller.h"
#include "claim/commit_note.h"
#include "image/images.h"
#include "names/deletion_log.h"
#include "names/tree_rules.h"

namespace atsfs {

// `file` takes the name `name` in `directory`.
struct Move {
  FileId file;
  FileKind kind = FileKind::regular;
  FileId directory;
  std::string name;
  RenameMode mode = RenameMode::no_replace;
  std::optional<Name> from;            // the name that it has
  std::optional<Ownership> ownership;  // if it has no inode yet
  CommitNote* note = nullptr;
  Caller caller;
  const Look* earlier = nullptr;  // at the name, which saves its lock a read
  // If the file is still being claimed. An entry may name any file as incoming, since only an inode
  // with that name counts.
  std::function<Task<Status>()> await_lease{};
};

InodeRecord new_inode(FileId file, FileKind kind, Ownership ownership, WallTime now);

class NameChanges {
 public:
  NameChanges(ImageContext& context, Images& images, NameIndex& index, NameLocks& locks);

  // The caller holds the file's lease.
  Task<Result<InodeRecord>> give_first_name(Move move);
  // `move` says where to.
  Task<Status> rename(FileId from_directory, std::string from_name, Move move);
  Task<Status> remove(FileId directory, std::string name, FileKind kind, CommitNote* note,
                      Caller caller, std::optional<FileId> only);
  // What follows the commit, for a name that an earlier daemon has changed.
  Task<> finish(FileId directory, std::string name);

  // How many changes have ended on this host.
  uint64_t count() const { return count_; }

 private:
  struct Attempt {
    Look look;  // it begins once the names are locked
    InodeRecord* committed = nullptr;
    std::vector<Name> locked;
    std::unique_ptr<Handle> outgoing;  // holds the lease of the file that is to lose its name
    std::optional<Deletion> deletion{};
    std::vector<FileId> changed_directories;
    std::optional<FileId> directory_in_removal;  // which the next attempt must wait for
  };
  enum class Tried { done, again };  // again, if a name changed before it was locked
  using Outcome = Task<Result<Tried>>;

  template <typename Try>
  Task<Status> repeat(Try try_once);
  Outcome try_rename(Attempt& attempt, FileId from_directory, std::string from_name, Move move);
  Outcome try_move(Attempt& attempt, const Move& move);
  Outcome try_remove(Attempt& attempt, FileId directory, std::string name, FileKind kind,
                     CommitNote* note, const Caller& caller, std::optional<FileId> only);

  bool has_locked_a_name(const Attempt& attempt) const;
  Task<Result<NameEntry>> lock(Attempt& attempt, Name name, FileIndex incoming = {},
                               const Look* earlier = nullptr);
  Task<Result<bool>> hold_outgoing(Attempt& attempt, const Named& named, FileKind kind,
                                   const Caller& caller);
  Task<Status> outwait_guests(FileId file, const Caller& caller);
  Task<Status> check_removal(Look& look, const Caller& caller, const Named& named);
  Task<Status> check_move(Look& look, const Move& move, const std::optional<Named>& source,
                          const std::optional<Named>& replaced);
  Task<Result<InodeRecord>> commit(const Look& look, const Move& move);
  Task<> note_change(Look earlier, FileId directory);

  ImageContext& context_;
  HostSession& session_;
  Images& images_;
  NameIndex& index_;
  NameLocks& locks_;
  TreeRules rules_;
  uint64_t count_ = 0;
};

}  // namespace atsfs
