// Gives back the space of deleted snapshots, and of what a rollback has left behind. It is a part
// of the tidier, and saves nothing: whatever a crash interrupts is found again.
//
// A *survey* walks the wide leaves and counts the garbage. If it finds any, a *pass* walks them in
// batches, and a new survey follows. The collection is over when a survey finds nothing, under one
// table from its beginning to its end.
//
// To *hide* is to checkpoint, raise reuse_count, and outwait this host's older requests. Nobody
// goes by an older map after that. It fails while another host has a reader lease.
//
// A batch is: hide, fill, hide if a fill downwards has widened a mask, shed the sources of those
// fills, hide, drop the garbage. That order keeps P6 and P11 for readers whose leaves are of any
// age, as spec/snapshot_collect.pml and spec/snapshot_merge.pml show.
//
// A survey may find small versions, and then every other pass packs those. Its batch is a merge
// down into their twins: hide, write packs, hide, shed, hide, drop.
#pragma once

#include "image/freeing.h"

namespace atsfs {

struct CollectorsTurn {
  bool is_brief = false;  // others may be waiting for it to end
  TidyTurn::Release release = TidyTurn::Release::goes_first;
};

// For less time than a write waits for space, unless a block comes back meanwhile. So a collection
// that is slow or stuck ends in ENOSPC, at which QEMU pauses, and not in EAGAIN.
void promise_space(ImageContext& context, TidyQueue::Job& job);

// The collection is over, but for closing snapshots that still have heirs. It needs no lease.
Task<bool> awaits_only_heirs(ImageContext& context, const FileRecords& records,
                             const RootPage& root, const TidyQueue::Job& job);

// One turn at a file whose root says `collection_due`.
Task<Result<Tidied>> collect(Image& image, TidyTurn& turn, Freeing& freeing, TidyQueue::Job& job,
                             ChorePace::Step step, CollectorsTurn kind);

}  // namespace atsfs
