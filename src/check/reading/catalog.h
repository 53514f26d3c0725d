// The file table as one read found it: each file's lease and inode.
#pragma once

#include <map>
#include <set>
#include <string>

#include "check/reading/reader.h"
#include "layout/file.h"

namespace atsfs::check {

struct CatalogEntry {
  Found<LeaseRecord> lease;
  Found<InodeRecord> inode;

  bool is_in_use() const { return lease && lease->record.in_use; }
  bool has_root() const { return is_in_use() && lease->record.has_root; }
  // The inode, if the file is in use and the inode is intact and of the same generation.
  const InodeRecord* current_inode() const;
  bool is_linked() const { return current_inode() && current_inode()->linked; }
  bool is_directory() const {
    return current_inode() && current_inode()->kind == FileKind::directory;
  }
  bool is_damaged() const;
  bool may_exist() const { return is_in_use() || is_damaged(); }
  // Differs between two reads if either record changed in between.
  uint64_t evidence() const;
};

class Catalog {
 public:
  static Task<Result<Catalog>> read(const Reader& reader);

  // Those whose records are not both unused.
  const std::map<FileIndex, CatalogEntry>& files() const { return files_; }
  const CatalogEntry& at(FileIndex index) const;

  // The generation is the inode's if the lease is lost.
  FileId id_of(FileIndex index) const;
  bool is_linked_directory(FileId id) const;
  // It has been deleted, and stays for a clone that has not.
  bool is_a_kept_origin(FileIndex index) const { return kept_origins_.contains(index); }
  // "/vms/web.raw", or "file 17" for one whose names do not lead to the root.
  std::string path_of(FileIndex index) const;

 private:
  void find_kept_origins();

  std::map<FileIndex, CatalogEntry> files_;
  std::set<FileIndex> kept_origins_;
};

}  // namespace atsfs::check
