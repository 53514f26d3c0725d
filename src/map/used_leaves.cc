#include "map/used_leaves.h"

#include "base/hooks.h"

namespace atsfs {

LeafUse UsedLeaves::next_page_of_all_that_exist(FileId file, const Exists& exists) const {
  LeafUse use{file};
  const LeafIndex first{uint32_t(pages_.size()) * leaves_per_use_page};
  const LeafIndex end = std::min(first + leaves_per_use_page, first_leaf(max_wide_stretches));
  for (LeafIndex group = first; group < end; group = group + leaves_per_group) {
    if (!exists(group) || !guard("new_use_page_has_every_leaf")) continue;
    for (LeafIndex leaf = group; leaf < group + leaves_per_group; ++leaf) use.add(leaf);
  }
  return use;
}

Status UsedLeaves::adopt(const PageCopies& copies, const Geometry& geometry, const RootPage& root,
                         const Exists& exists) {
  pages_.clear();
  for (uint32_t index = 0; index < root.use_pages; ++index) {
    const auto chosen = copies.choose<LeafUse>(index, geometry, root.file);
    if (failed_with(chosen, Code::unsupported)) return fail(chosen.error());
    if (!chosen) reached("use_page_was_lost");
    pages_.push_back({chosen ? chosen->page : next_page_of_all_that_exist(root.file, exists),
                      chosen ? StoredAs{chosen->version, chosen->spare_copy} : StoredAs{}});
    pages_.back().do_copies_differ = !chosen || !copies.are_equal(index);
  }
  return ok();
}

void UsedLeaves::cover(LeafIndex leaf, RootPage& root, const Exists& exists) {
  ATSFS_ASSERT(pages_.size() == root.use_pages && root.planes > 0);
  for (; !covers(leaf); ++root.use_pages) {
    pages_.push_back({.use = next_page_of_all_that_exist(root.file, exists), .is_changed = true});
  }
}

void UsedLeaves::note_change(LeafIndex leaf) {
  Page& page = pages_.at(use_page_of(leaf));
  page.is_changed |= !page.use.has(leaf);
  page.is_changed |= page.do_copies_differ && guard("use_pages_are_equal_before_a_leaf");
  page.use.add(leaf);
}

void UsedLeaves::note_empty(LeafIndex leaf, uint64_t version) {
  Page& page = pages_.at(use_page_of(leaf));
  if (!page.use.has(leaf)) return;
  reached("leaf_was_noted_as_empty");
  page.use.remove(leaf);
  if (guard("unread_leaf_gets_a_later_version"))
    page.use.last_version = std::max(page.use.last_version, version);
  page.is_changed = true;
}

void UsedLeaves::mend_copies() {
  for (Page& page : pages_) page.is_changed |= page.do_copies_differ;
}

bool UsedLeaves::has_changes() const { return std::ranges::any_of(pages_, &Page::is_changed); }

void UsedLeaves::note_head_encoded(const RootPage& root) {
  pages_.resize(std::min<size_t>(pages_.size(), root.use_pages));  // their blocks may have gone
  for (Page& page : pages_) {
    if (std::exchange(page.is_changed, false)) page.write = Page::Write::due;
  }
}

// The place may hold a page from before a loss or a repair, which the root's version outranks.
void UsedLeaves::add_new_pages(const HostSession& session, const RootPage& root,
                               uint64_t roots_version, std::vector<PageWrite>& into) {
  for (uint32_t index = 0; index < pages_.size(); ++index) {
    Page& page = pages_[index];
    if (page.write != Page::Write::due) continue;
    page.write = Page::Write::under_way;
    page.stored.version = std::max(page.stored.version, roots_version);
    into.push_back(page.stored.next_write(session, page.use, root.use_address(index)));
  }
}

void UsedLeaves::note_new_pages_written() {
  for (Page& page : pages_) {
    if (page.write != Page::Write::under_way) continue;
    page.write = Page::Write::none;
    page.stored.note_write(PagesWritten::both_copies);
    page.do_copies_differ = false;
  }
}

void UsedLeaves::finish_checkpoint() {
  for (Page& page : pages_) {
    page.is_changed |= std::exchange(page.write, Page::Write::none) != Page::Write::none;
  }
}

}  // namespace atsfs
