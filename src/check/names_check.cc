#include "check/names_check.h"

#include <algorithm>
#include <set>

namespace atsfs::check {
namespace {

// One record names the next, so two looks may follow it to different records. A sum of their
// versions could then come out the same by chance.
uint64_t chain(uint64_t evidence, uint64_t next) { return evidence * 0x9E37'79B9'7F4A'7C15 + next; }

class NamesCheck {
 public:
  NamesCheck(const Geometry& geometry, const Catalog& catalog, const NameIndex& names,
             Findings& findings)
      : geometry_(geometry), catalog_(catalog), names_(names), findings_(findings) {}

  void run() {
    const FileIndex root = root_directory.index;
    if (!catalog_.is_linked_directory(root_directory) && !catalog_.at(root).is_damaged()) {
      findings_.add(about(root), "the root directory is missing");
    }
    for (const auto& [index, file] : catalog_.files()) {
      if (index == root || !file.is_linked()) continue;
      check_parent(index, *file.current_inode());
      check_entry(index, *file.current_inode());
      check_for_cycle(index);
    }
    for (const auto& [address, bucket] : names_.buckets) {
      if (bucket && is_current(address, bucket->record)) check_bucket(address, bucket->record);
    }
  }

 private:
  uint64_t inode_version(FileIndex index) const {
    return catalog_.at(index).inode ? catalog_.at(index).inode->stamp.version : 0;
  }
  Suspicion about(FileIndex index, uint64_t more_evidence = 0) const {
    return {Problem::bad_name, geometry_.inode(index).value,
            chain(inode_version(index), more_evidence)};
  }

  void check_parent(FileIndex index, const InodeRecord& inode) {
    const CatalogEntry& parent = catalog_.at(inode.parent.index);
    if (inode.name.empty() || inode.name == "." || inode.name == "..") {
      findings_.add(about(index), "file {} has the impossible name '{}'", index, inode.name);
    } else if (!catalog_.is_linked_directory(inode.parent) && !parent.is_damaged()) {
      findings_.add(about(index, parent.evidence()),
                    "file {}, '{}', is in a directory that does not exist", index, inode.name);
    }
  }

  void check_entry(FileIndex index, const InodeRecord& inode) {
    const NameHash hash = hash_name(geometry_, inode.parent, inode.name);
    const NameIndex::Search search = names_.search(geometry_, inode.parent, hash);
    if (search.met_damage) return;
    if (search.entries.size() > 1) {
      findings_.add(about(index, search.evidence), "the name {} is in the index twice",
                    catalog_.path_of(index));
    }
    // While a name is locked, the file that is losing it and the one that is taking it both count.
    bool is_listed = std::ranges::any_of(search.entries, [&](const NameEntry& entry) {
      return entry.file == index.value || (entry.holder && entry.incoming == index.value);
    });
    if (!is_listed) {
      findings_.add(about(index), "{} (file {}) cannot be found by its name",
                    catalog_.path_of(index), index);
    }
  }

  void check_for_cycle(FileIndex start) {
    std::set<FileIndex> passed;
    uint64_t evidence = 0;
    FileIndex step = start;
    while (catalog_.at(step).is_linked() && !leads_out_.contains(step)) {
      if (!passed.insert(step).second) {
        findings_.add(about(step, evidence), "directory {}, '{}', is inside itself", step,
                      catalog_.at(step).current_inode()->name);
        break;
      }
      evidence = chain(evidence, inode_version(step));
      step = catalog_.at(step).current_inode()->parent.index;
    }
    leads_out_.merge(passed);
  }

  bool is_current(Sector address, const BucketRecord& bucket) const {
    if (address >= geometry_.name_table) return true;
    const FileIndex directory{uint32_t(address - geometry_.directory_table)};
    return catalog_.at(directory).is_in_use() &&
           catalog_.id_of(directory).generation == bucket.generation;
  }

  // A locked entry may say anything. An unlocked one was settled from what the inodes said.
  void check_bucket(Sector address, const BucketRecord& bucket) {
    for (const NameEntry& entry : bucket.entries) {
      const CatalogEntry& file = catalog_.at({entry.file});
      if (entry.holder || file.is_damaged()) continue;
      const InodeRecord* inode = file.current_inode();
      if (file.is_linked() && hash_name(geometry_, inode->parent, inode->name) == entry.hash) {
        continue;
      }
      // Not the bucket's version, which in a busy directory is never the same twice.
      const uint64_t evidence = chain(chain(entry.hash.value, entry.file), file.evidence());
      findings_.add({Problem::bad_name, address.value, evidence},
                    "a name in {} leads to file {}, which does not have that name",
                    catalog_.path_of({entry.directory}), entry.file);
    }
  }

  const Geometry& geometry_;
  const Catalog& catalog_;
  const NameIndex& names_;
  Findings& findings_;
  std::set<FileIndex> leads_out_{root_directory.index};  // followed already
};

}  // namespace

void check_names(const Geometry& geometry, const Catalog& catalog, const NameIndex& names,
                 Findings& findings) {
  NamesCheck(geometry, catalog, names, findings).run();
}

}  // namespace atsfs::check
