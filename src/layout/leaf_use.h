// Which of a file's wide leaves may have an entry, in any plane. Nobody reads the others.
// journal/leaves-in-use.md has the argument.
//
// - A bit is set in both copies before that leaf is written, and cleared only after the leaf has
//   been written empty in every plane. So the page is true of the disk at every instant, and has no
//   record in the journal.
// - A page that does not exist, or is lost, says that any leaf may have an entry.
#pragma once

#include "layout/planes.h"

namespace atsfs {

inline constexpr uint32_t groups_per_use_page = 1760;
inline constexpr uint32_t leaves_per_use_page = groups_per_use_page * leaves_per_group;
static_assert(max_use_pages * leaves_per_use_page >= max_wide_stretches * leaves_per_stretch);

constexpr uint32_t use_page_of(LeafIndex leaf) { return leaf.value / leaves_per_use_page; }

struct LeafUse {
  static constexpr Magic magic{'U', 'S', 'E', 'D'};
  static constexpr const char* title = "list of map pages in use";
  static constexpr bool may_be_blank = false;

  FileId file;
  // No leaf whose bit is clear has a later version. So one can be written without being read.
  uint64_t last_version = WideLeaf::first_version;
  std::array<uint16_t, groups_per_use_page> groups{};  // a bit for each leaf

  static void fields(auto& codec, auto& self) { codec(self.file, self.last_version, self.groups); }
  bool is_valid(const Geometry&) const { return last_version >= WideLeaf::first_version; }

  // For a leaf of this page.
  bool has(LeafIndex leaf) const { return groups[group_of(leaf)] & bit_of(leaf); }
  bool has_any_in_group_of(LeafIndex leaf) const { return groups[group_of(leaf)] != 0; }
  void add(LeafIndex leaf) { groups[group_of(leaf)] |= bit_of(leaf); }
  void remove(LeafIndex leaf) { groups[group_of(leaf)] &= ~bit_of(leaf); }

 private:
  static uint32_t group_of(LeafIndex leaf) {
    return leaf.value % leaves_per_use_page / leaves_per_group;
  }
  static uint16_t bit_of(LeafIndex leaf) { return 1 << leaf.value % leaves_per_group; }
};

}  // namespace atsfs
