#include "check/reading/name_index.h"
#include "mend/rebuild.h"

namespace atsfs::mend {
namespace {

// The inodes are read before the other buckets, and again after them. A name that they have both
// times and that no other bucket has belongs in a damaged one. One that is changing is locked, and
// its holder has put its entry into the draft.
struct Names {
  check::Catalog before;
  check::NameIndex index;
  check::Catalog after;
};

Task<Result<check::Catalog>> read_whole_catalog(const check::Reader& reader) {
  CO_ASSIGN(auto catalog, co_await check::Catalog::read(reader));
  for (const auto& [index, file] : catalog.files()) {
    if (file.is_damaged()) co_return fail(more_is_damaged());
  }
  co_return catalog;
}

Task<Result<Names>> read_names(const check::Reader& reader) {
  Names names;
  CO_ASSIGN(names.before, co_await read_whole_catalog(reader));
  CO_ASSIGN(names.index, co_await check::NameIndex::read(reader));
  CO_ASSIGN(names.after, co_await read_whole_catalog(reader));
  co_return names;
}

Result<BucketRecord> bucket_at(const Names& names, Sector address) {
  const auto found = names.index.buckets.find(address);
  if (found == names.index.buckets.end()) return BucketRecord{};
  if (!found->second) return fail(more_is_damaged());
  return found->second->record;
}

// Whether the entry of that name belongs in the damaged bucket at `address`.
Result<bool> belongs_in(const Names& names, const Geometry& geometry, Sector address,
                        FileId directory, NameHash hash) {
  const Sector own = geometry.directory(directory.index);
  const Sector shared = overflow_window(geometry, directory).bucket_of(hash);
  if (address != own && address != shared) return false;
  ASSIGN(const BucketRecord other, bucket_at(names, address == own ? shared : own));
  if (address == shared && (other.generation != directory.generation || !other.overflowed))
    return false;
  return std::ranges::count(other.entries, hash, &NameEntry::hash) == 0;
}

Result<BucketRecord> with_its_names(BucketRecord bucket, const Names& names,
                                    const Geometry& geometry, Sector address) {
  const std::vector<NameEntry> locked = bucket.entries;
  for (const auto& [index, file] : names.before.files()) {
    if (index == root_directory.index || !file.is_linked()) continue;
    const InodeRecord& inode = *file.current_inode();
    const InodeRecord* later = names.after.at(index).current_inode();
    if (!later || !later->linked || later->generation != inode.generation ||
        later->parent != inode.parent || later->name != inode.name) {
      continue;
    }
    const NameHash hash = hash_name(geometry, inode.parent, inode.name);
    ASSIGN(const bool belongs, belongs_in(names, geometry, address, inode.parent, hash));
    if (!belongs || std::ranges::count(locked, hash, &NameEntry::hash) > 0) continue;
    if (std::ranges::count(bucket.entries, hash, &NameEntry::hash) > 0)
      return fail(Code::damaged, "a dead host has left two files with one name");
    bucket.entries.push_back({hash, uint16_t(inode.parent.index.value), uint16_t(index.value)});
  }
  if (bucket.entries.size() > bucket_capacity) return fail(more_is_damaged());
  return bucket;
}

}  // namespace

Task<Status> rebuild_buckets(Job job) {
  const Geometry& geometry = job.geometry();
  std::optional<Names> names;
  for (Sector address : job.drafts.addresses()) {
    BucketRecord bucket = job.drafts.at<BucketRecord>(address).record;
    if (address < geometry.name_table) {
      const FileIndex index{uint32_t(address - geometry.directory_table)};
      CO_ASSIGN(const auto lease,
                co_await read_record<LeaseRecord>(job.reader, geometry.lease(index)));
      CO_ASSIGN(const auto inode,
                co_await read_record<InodeRecord>(job.reader, geometry.inode(index)));
      const check::CatalogEntry file{lease, inode};
      if (file.is_damaged()) co_return fail(more_is_damaged());
      const uint32_t generation = lease->record.generation;
      if (!file.is_directory()) {
        LockRecord locks = job.drafts.at<LockRecord>(address).record;
        if (locks.generation != generation) locks = {generation};
        CO_TRY(co_await job.drafts.finish(address, locks));
        continue;
      }
      if (bucket.generation != generation) bucket = {generation};
      // A host may have seen that it had, and be about to put a name into the shared table.
      bucket.overflowed = true;
    }
    if (!names) {
      CO_ASSIGN(names, co_await read_names(job.reader));
    }
    CO_ASSIGN(bucket, with_its_names(std::move(bucket), *names, geometry, address));
    CO_TRY(co_await job.drafts.finish(address, bucket));
  }
  co_return ok();
}

}  // namespace atsfs::mend
