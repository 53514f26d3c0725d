#include "check/repair/planners.h"

namespace atsfs::check {
namespace {

using Generations = std::map<FileIndex, uint32_t>;

// A file whose lease and inode are both gone is still known by its root page.
Task<Result<Generations>> generations_of_roots(const Reader& reader) {
  const Geometry& geometry = reader.geometry();
  Generations generations;
  Reader::SectorVisitor peek = [&](Sector sector, std::span<const uint8_t> bytes) {
    Envelope envelope;
    FileId file;
    Decoder{bytes}(envelope, file);
    if (envelope.magic != RootPage::magic || envelope.volume_id != geometry.volume_id ||
        file.index.value >= geometry.files ||
        std::ranges::count(root_address(geometry, file.index).copies, sector) == 0) {
      return;
    }
    generations[file.index] = std::max(generations[file.index], file.generation);
  };
  CO_TRY(co_await reader.scan({geometry.root_table, 2 * page_sectors * geometry.files}, peek));
  co_return generations;
}

// A directory has no root page, and nor has an empty file. Whatever else names a generation would
// come to life if the index reached that again.
Task<Status> add_other_traces(const Wreck& wreck, Generations& generations) {
  const Geometry& geometry = wreck.geometry();
  auto note = [&](FileId file) {
    const Found<InodeRecord>& inode = wreck.catalog.at(file.index).inode;
    if (file.generation == 0 || (inode && inode->record.linked)) return;
    generations[file.index] = std::max(generations[file.index], file.generation);
  };
  for (const auto& [index, child] : wreck.catalog.files()) {
    if (child.inode && child.inode->record.linked) note(child.inode->record.parent);
  }
  for (const auto& [address, bucket] : wreck.names.buckets) {
    const uint64_t index = address - geometry.directory_table;
    if (bucket && index < geometry.files) note({{uint32_t(index)}, bucket->record.generation});
  }
  Reader::SectorVisitor peek = [&](Sector address, std::span<const uint8_t> bytes) {
    const Found<XattrRecord> found = decode<XattrRecord>(bytes, geometry, address);
    const uint64_t index = (address - geometry.xattr_table) / xattr_sectors_per_file;
    if (found) note({{uint32_t(index)}, found->record.generation});
  };
  co_return co_await wreck.reader.scan(all_xattrs(geometry), peek);
}

FileFate fate_of(FileId id, const Catalog& catalog) {
  const CatalogEntry& entry = catalog.at(id.index);
  FileFate fate{.id = id, .path = catalog.path_of(id.index)};
  if (entry.lease) fate.tenure = entry.lease->record.tenure;
  if (entry.inode && entry.inode->stamp.version != 0 &&
      entry.inode->record.generation == id.generation) {
    fate.inode = entry.inode->record;
    fate.is_deleted = !fate.inode->linked && id != root_directory;
  }
  return fate;
}

// A rename that died after its commit leaves the replaced file linked, and the name locked.
void finish_renames(const NameIndex& names, Fates& fates) {
  for (const auto& [address, bucket] : names.buckets) {
    if (!bucket) continue;
    for (const NameEntry& entry : bucket->record.entries) {
      if (!entry.holder || !entry.file || !entry.incoming || entry.file == entry.incoming) continue;
      auto old = fates.find({entry.file}), incoming = fates.find({entry.incoming});
      if (old == fates.end() || incoming == fates.end()) continue;
      const auto &loser = old->second.inode, &winner = incoming->second.inode;
      if (loser && winner && winner->linked && winner->parent == loser->parent &&
          winner->name == loser->name) {
        old->second.is_deleted = true;
      }
    }
  }
}

}  // namespace

Task<Result<Fates>> find_files(const Wreck& wreck) {
  const Catalog& catalog = wreck.catalog;
  Fates fates;
  for (const auto& [index, entry] : catalog.files()) {
    const bool lease_says_free =
        entry.lease && entry.lease->stamp.version != 0 && !entry.is_in_use() && !entry.inode;
    if (entry.may_exist() && !lease_says_free) {
      fates[index] = fate_of(catalog.id_of(index), catalog);
    }
  }
  CO_ASSIGN(Generations generations, co_await generations_of_roots(wreck.reader));
  CO_TRY(co_await add_other_traces(wreck, generations));
  for (auto [index, generation] : generations) {
    const Found<LeaseRecord>& lease = catalog.at(index).lease;
    const bool lease_is_gone = !lease || lease->stamp.version == 0;
    if (lease_is_gone && generation > catalog.id_of(index).generation) {
      fates[index] = fate_of({index, generation}, catalog);
    }
  }
  fates[root_directory.index] = fate_of(root_directory, catalog);
  finish_renames(wreck.names, fates);
  co_return fates;
}

}  // namespace atsfs::check
