#include "check/reading/catalog.h"

#include <set>

namespace atsfs::check {

const InodeRecord* CatalogEntry::current_inode() const {
  bool is_current = is_in_use() && inode && inode->stamp.version != 0 &&
                    inode->record.generation == lease->record.generation;
  return is_current ? &inode->record : nullptr;
}

bool CatalogEntry::is_damaged() const {
  if (!lease || !inode) return true;
  // A lease that has been put back to its unused form is given away only by the inode.
  const InodeRecord& named = inode->record;
  return named.generation > lease->record.generation ||
         (named.generation == lease->record.generation && named.linked && !is_in_use());
}

uint64_t CatalogEntry::evidence() const {
  return (lease ? lease->stamp.version : 0) + (inode ? inode->stamp.version : 0);
}

Task<Result<Catalog>> Catalog::read(const Reader& reader) {
  const Geometry& geometry = reader.geometry();
  Catalog catalog;
  Reader::SectorVisitor keep = [&](Sector address, std::span<const uint8_t> bytes) {
    const FileIndex index{uint32_t((address - geometry.file_table) / 2)};
    if (address == geometry.lease(index)) {
      auto lease = decode<LeaseRecord>(bytes, geometry, address);
      if (!is_unused(lease)) catalog.files_[index].lease = std::move(lease);
    } else {
      auto inode = decode<InodeRecord>(bytes, geometry, address);
      if (!is_unused(inode)) catalog.files_[index].inode = std::move(inode);
    }
  };
  CO_TRY(co_await reader.scan({geometry.file_table, 2 * uint64_t(geometry.files)}, keep));
  catalog.find_kept_origins();
  co_return catalog;
}

void Catalog::find_kept_origins() {
  for (const auto& [index, file] : files_) {
    if (!file.is_in_use() || (!file.is_linked() && !file.is_damaged())) continue;
    for (CloneOrigin next = file.lease->record.origin; next != CloneOrigin{};) {
      const CatalogEntry& origin = at(next.file.index);
      const bool is_deleted = origin.is_in_use() && !origin.is_linked() && !origin.is_damaged();
      if (!is_deleted || id_of(next.file.index) != next.file) break;
      if (!kept_origins_.insert(next.file.index).second) break;
      next = origin.lease->record.origin;
    }
  }
}

const CatalogEntry& Catalog::at(FileIndex index) const {
  static const CatalogEntry blank;
  auto found = files_.find(index);
  return found == files_.end() ? blank : found->second;
}

FileId Catalog::id_of(FileIndex index) const {
  const CatalogEntry& file = at(index);
  return {index, std::max(file.lease ? file.lease->record.generation : 0,
                          file.inode ? file.inode->record.generation : 0)};
}

bool Catalog::is_linked_directory(FileId id) const {
  return at(id.index).is_linked() && at(id.index).is_directory() && id_of(id.index) == id;
}

std::string Catalog::path_of(FileIndex index) const {
  std::string path;
  std::set<FileIndex> passed;
  for (FileIndex step = index; step != root_directory.index;) {
    const Found<InodeRecord>& inode = at(step).inode;
    if (!inode || !inode->record.linked || inode->record.generation != id_of(step).generation ||
        !passed.insert(step).second) {
      return fmt::format("file {}", index);
    }
    path.insert(0, "/" + inode->record.name);
    step = inode->record.parent.index;
  }
  return path.empty() ? "/" : path;
}

}  // namespace atsfs::check
