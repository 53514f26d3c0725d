// A file's pages of layout/leaf_use.h in memory. It is a part of WidePlanes.
//
// Workers call only may_have_entries(). The core holds the lock while it changes what that reads.
#pragma once

#include <functional>

#include "layout/leaf_use.h"
#include "map/page_io.h"

namespace atsfs {

class UsedLeaves {
 public:
  using Exists = std::function<bool(LeafIndex)>;  // in any plane

  bool covers(LeafIndex leaf) const { return use_page_of(leaf) < pages_.size(); }
  bool may_have_entries(LeafIndex leaf) const { return !covers(leaf) || at(leaf).has(leaf); }
  bool may_have_entries_in_group_of(LeafIndex leaf) const {
    return !covers(leaf) || at(leaf).has_any_in_group_of(leaf);
  }
  // No less than the version on the disk, of a leaf that is taken for empty without being read.
  uint64_t version_of_unread(LeafIndex leaf) const {
    return covers(leaf) ? at(leaf).last_version : WideLeaf::first_version;
  }

  // Of the pages that `root` counts. One that is lost is made again.
  Status adopt(const PageCopies& copies, const Geometry& geometry, const RootPage& root,
               const Exists& exists);
  // Adds pages up to that leaf's, and counts them in `root`.
  void cover(LeafIndex leaf, RootPage& root, const Exists& exists);
  // These two need the leaf covered. The first is for each change of it, before that is made.
  void note_change(LeafIndex leaf);
  // It has been written empty in every plane, with that version at most.
  void note_empty(LeafIndex leaf, uint64_t version);
  // Pages whose copies were found to differ go into the next checkpoint. No other use of the map
  // may ask for one, since it may have no lease, or be about to free the index blocks.
  void mend_copies();

  // As in Leaves. The pages are new ones, in that the rest of the checkpoint must wait for them.
  bool has_changes() const;
  void note_head_encoded(const RootPage& root);
  void add_new_pages(const HostSession& session, const RootPage& root, uint64_t roots_version,
                     std::vector<PageWrite>& into);
  void note_new_pages_written();
  void finish_checkpoint();

 private:
  struct Page {
    enum class Write { none, due, under_way };

    LeafUse use;
    StoredAs stored;
    bool is_changed = false, do_copies_differ = false;
    Write write = Write::none;
  };

  const LeafUse& at(LeafIndex leaf) const { return pages_[use_page_of(leaf)].use; }
  LeafUse next_page_of_all_that_exist(FileId file, const Exists& exists) const;

  std::vector<Page> pages_;
};

}  // namespace atsfs
