// What keeps the names one tree, with no name left in a directory that has gone.
//
// A host that removes a directory takes its lease, and then looks for entries. A host that adds a
// name locks it, and then looks at the directory's lease. So at least one sees the other. The
// remover then waits for the lock, and the other gives it up before it waits for the lease.
#pragma once

#include "names/name_locks.h"

namespace atsfs {

class TreeRules {
 public:
  TreeRules(ImageContext& context, NameIndex& index, NameLocks& locks)
      : context_(context), session_(context.session), index_(index), locks_(locks) {}

  // The caller holds the directory's lease.
  Task<Status> check_empty(FileId directory);
  // Of the directory in which the caller has locked this name. False while it may be in removal.
  // `look` has begun since.
  Task<Result<bool>> is_open_for_names(Look& look, Name locked);
  // The caller holds no lock.
  Task<Status> wait_for_remover(FileId directory, Duration deadline);
  // The caller has locked moving_directories().
  Task<Status> check_not_inside(FileId directory, FileId ancestor);
  Name moving_directories() const { return index_.name_of(root_directory, ""); }

 private:
  Task<Result<Incarnation>> remover_of(Look& look, FileId directory);
  Task<Result<InodeRecord>> read_linked_inode(Look& look, FileId directory);
  Task<Status> check_not_replaced(Look& look, FileId directory, InodeRecord inode);

  ImageContext& context_;
  HostSession& session_;
  NameIndex& index_;
  NameLocks& locks_;
};

}  // namespace atsfs
