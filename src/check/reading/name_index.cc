#include "check/reading/name_index.h"

namespace atsfs::check {

Task<Result<NameIndex>> NameIndex::read(const Reader& reader) {
  const Geometry& geometry = reader.geometry();
  NameIndex index;
  Reader::SectorVisitor keep = [&](Sector address, std::span<const uint8_t> bytes) {
    auto bucket = decode<BucketRecord>(bytes, geometry, address);
    if (bucket && magic_of(bytes) == LockRecord::magic) {
      index.locks.emplace(address, decode<LockRecord>(bytes, geometry, address));
    } else if (is_unused(bucket)) {
      return;
    }
    index.buckets.emplace(address, std::move(bucket));
  };
  CO_TRY(co_await reader.scan({geometry.directory_table, geometry.files}, keep));
  CO_TRY(co_await reader.scan({geometry.name_table, geometry.name_buckets()}, keep));
  co_return index;
}

NameIndex::Search NameIndex::search(const Geometry& geometry, FileId directory,
                                    NameHash hash) const {
  Search result;
  auto look_in = [&](Sector address, uint32_t generation) {
    auto bucket = buckets.find(address);
    if (bucket == buckets.end()) return false;
    if (!bucket->second) {
      result.met_damage = true;
      return false;
    }
    const auto& [record, stamp] = *bucket->second;
    result.evidence += stamp.version;
    if (record.generation != generation) return false;
    for (const NameEntry& entry : record.entries) {
      if (entry.hash == hash && entry.directory == directory.index.value) {
        result.entries.push_back(entry);
      }
    }
    return record.overflowed;
  };
  if (look_in(geometry.directory(directory.index), directory.generation)) {
    look_in(overflow_window(geometry, directory).bucket_of(hash), 0);
  }
  return result;
}

}  // namespace atsfs::check
