// A restarted daemon takes over the claims of its dead self on the files that are still open, with
// no moment at which a peer could have them. journal/adoption.md says why it is done this way.
//
// Invariants:
// - A claim passes by one compare-and-write, from the recoverer that the dead life's slot names,
//   after the replay and before the slot says `recovered`. So it is never void, and no later replay
//   touches it.
// - What was adopted is judged from the records, not from the outcome of those writes. So it does
//   not matter through how many killed successors a claim has come.
// - A writer's tenure goes on, so nobody else can tell that there was a restart.
// - Nothing is kept unless the Lineage is the one under which the file was used.
#pragma once

#include <set>

#include "locks/locks.h"
#include "names/directories.h"
#include "volume/inherited_file.h"

namespace atsfs {

class Adoption {
 public:
  Adoption(ImageContext& context, Images& images, Locks& locks, Directories& directories,
           std::span<const InheritedFile> inherited_files);

  // While joining, after the replay of an earlier life. A claim that cannot be passed lapses.
  // A rescue slot holds them only in passing, and has no place for a reader's mark.
  Task<> pass_claims(Incarnation from, Incarnation to);
  // After joining, and before the journal starts. Returns the sequence at which it must.
  Task<Sequence> take_up();
  Adopted find(FileId file) const;
  // Gives back what no handle needs.
  Task<> end();
  // Until then nobody else can give up that file's lease.
  Task<> wait_for_end(FileId file);

 private:
  struct HeldFile {
    std::vector<Lineage> lineages;
    std::shared_ptr<ByteLocks> locks;  // only if it has any that belong in the record
    std::unique_ptr<Handle> handle;    // needs the lease, until the file's own handles do
    Adopted adopted;
    bool has_damaged_locks = false;  // so they could not be passed on
  };

  Task<> take_up_lease(FileId file, HeldFile& held_file, bool keep);
  Task<Status> finish_replacement(Image& image);
  Task<> take_up_locks(FileId file, HeldFile& held_file, bool keep);
  Task<> give_back(std::unique_ptr<Handle> handle);

  ImageContext& context_;
  HostSession& session_;
  Images& images_;
  Locks& locks_;
  Directories& directories_;
  std::map<FileId, HeldFile> held_files_;
  bool has_joined_ = false;
  Gate passing_;
  std::set<FileId> leased_;  // by a handle of ours, until its close has ended
  Signal given_back_;
};

}  // namespace atsfs
