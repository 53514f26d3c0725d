// The tree of names. Each change commits with one compare-and-write on an inode, while the names
// concerned are locked; name_index.h cleans up after it, or after a crash.
//
// Leases are taken before name locks, and name locks in order, after the lock on moving
// directories.
#pragma once

#include "names/attributes.h"
#include "names/name_index.h"

namespace atsfs {

class Directories {
 public:
  Directories(ImageContext& context, Images& images, FileAttributes& attributes);

  Task<Result<Named>> lookup(FileId directory, std::string name);
  Task<Result<std::vector<DirectoryEntry>>> list(FileId directory);

  Task<Result<OpenedFile>> create(FileId directory, std::string name, FileKind kind,
                                  Ownership ownership);
  Task<Result<OpenedFile>> create_unnamed(Ownership ownership);
  Task<Status> link(Handle& unnamed, FileId directory, std::string name, RenameMode mode);
  Task<Status> remove(FileId directory, std::string name, FileKind kind);
  Task<Status> rename(FileId from_directory, std::string from_name, FileId to_directory,
                      std::string to_name, RenameMode mode);

  // Finishes what a dead host left half done to this name.
  Task<Status> settle(FileId directory, std::string name);

  // Refuses further changes, and waits for those that are running: they rely on their leases.
  Task<Status> close();

 private:
  // `file` takes the name `name` in `directory`.
  struct Move {
    FileId file;
    FileKind kind = FileKind::regular;
    FileId directory;
    std::string name;
    RenameMode mode = RenameMode::no_replace;
    std::optional<Name> from;            // the name that it has
    std::optional<Ownership> ownership;  // if it has no inode yet
  };
  // Whether it was done, or must be tried again because a name changed before it was locked.
  using Attempt = Task<Result<bool>>;

  // Counts one change as running, for as long as it lives.
  struct EndChange {
    void operator()(Directories* directories) const;
  };
  using RunningChange = std::unique_ptr<Directories, EndChange>;
  Result<RunningChange> begin_change();

  Task<Status> move(Move move);
  Attempt try_move(const Move& move);
  Attempt move_locked(const Move& move, NameEntry target, Handle* replaced);
  Task<Status> commit(const Move& move);
  Attempt try_remove(FileId directory, const std::string& name, FileKind kind);
  Attempt remove_locked(FileId directory, NameEntry entry, Handle& held);

  Task<Result<std::unique_ptr<Handle>>> hold_for_removal(const Named& named, FileKind kind);
  Task<Status> check_empty(FileId directory);
  Task<Status> check_open_for_names(FileId directory);
  Task<Status> check_not_replaced(FileId directory, InodeRecord inode);
  Task<Status> check_not_inside(FileId directory, FileId ancestor);
  Task<Status> list_entry(FileId directory, NameEntry entry, std::vector<DirectoryEntry>& into);
  Task<> note_change(FileId directory);

  ImageContext& context_;
  Session& session_;
  Images& images_;
  FileAttributes& attributes_;
  NameIndex index_;
  bool closed_ = false;
  uint32_t running_changes_ = 0;
  Signal change_ended_{session_.runtime()};
};

}  // namespace atsfs
