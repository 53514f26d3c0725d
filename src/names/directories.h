// The tree of names, as a volume's users see it. A new file starts as an orphan whose lease this
// host holds, so that it is freed if it never gets its name. name_changes.h has the protocol.
#pragma once

#include "names/attributes.h"
#include "names/name_changes.h"

namespace atsfs {

// A round that was sent for a directory and the names that may be wanted in it, or for a file that
// may be opened. It may serve only a call that had begun by then.
struct LookAhead {
  Look look;
  uint64_t changes = 0;  // of names, on this host
  Images::Mark mark{};
};

class Directories {
 public:
  Directories(ImageContext& context, Images& images, FileAttributes& attributes);

  LookAhead look_ahead(FileId directory, std::span<const std::string> names) const;
  // A new one, if there is none or this host has changed a name since.
  Look look_from(const LookAhead* ahead) const;

  Task<Result<Named>> lookup(FileId directory, std::string name);
  Task<Result<Attributes>> describe(Look look, FileId directory, std::string name, Caller caller);
  Task<Result<std::vector<DirectoryEntry>>> list(FileId directory);

  Task<Result<OpenedFile>> create(FileId directory, std::string name, FileKind kind,
                                  Ownership ownership, CommitNote* note, const LookAhead* ahead);
  // Until it has a name, it has the quotas and limits of `made_in`.
  Task<Result<OpenedFile>> create_unnamed(Ownership ownership, FileId made_in = root_directory);
  Task<Status> link(Handle& unnamed, FileId directory, std::string name, RenameMode mode,
                    CommitNote* note);
  Task<Status> remove(FileId directory, std::string name, FileKind kind, CommitNote* note,
                      Caller caller, std::optional<FileId> only = {});
  Task<Status> rename(FileId from_directory, std::string from_name, FileId to_directory,
                      std::string to_name, RenameMode mode, CommitNote* note, Caller caller);

  // Finishes what a dead host left half done to this name.
  Task<Status> settle(FileId directory, std::string name);
  Task<> finish_change(FileId directory, std::string name);

  // Refuses further changes, and waits for those that are running: they rely on their leases.
  Task<Status> close();

 private:
  // The change counts as running for as long as the entry lives.
  Result<Gate::Entry> begin_change();
  Task<Result<Named>> lookup(Look& look, FileId directory, std::string name);
  struct Claimed;
  Task<> claim(Claimed& claimed, FileKind kind, bool is_quick);
  void expect(Look& look, FileId directory, std::string_view name) const;
  Task<Status> list_entry(FileId directory, NameEntry entry, std::vector<DirectoryEntry>& into);

  HostSession& session_;
  Images& images_;
  FileAttributes& attributes_;
  NameIndex index_;
  NameLocks locks_;
  NameChanges changes_;
  Gate running_;
  bool closed_ = false;
};

}  // namespace atsfs
