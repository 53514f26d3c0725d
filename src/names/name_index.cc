#include "names/name_index.h"

namespace atsfs {

Name NameIndex::name_of(FileId directory, std::string_view text) const {
  return {directory, hash_name(session_.geometry(), directory, text)};
}

NameEntry* NameIndex::Located::find(NameHash hash) {
  auto found = std::ranges::find(record.entries, hash, &NameEntry::hash);
  return found == record.entries.end() ? nullptr : &*found;
}

Task<Result<NameIndex::Located>> NameIndex::locate(Name name) {
  const Geometry& geometry = session_.geometry();
  if (name.directory.index.value >= geometry.files) co_return fail(file_is_gone());
  Located located;
  located.bucket =
      std::make_unique<Claim<BucketRecord>>(session_, geometry.directory(name.directory.index));
  CO_TRY(co_await located.bucket->load());
  CO_ASSIGN(located.record, own_bucket(located.bucket->record(), name.directory));
  if (located.find(name.hash) || !located.record.overflowed) co_return located;

  located.is_own = false;
  located.bucket = std::make_unique<Claim<BucketRecord>>(
      session_, overflow_window(geometry, name.directory).bucket_of(name.hash));
  CO_TRY(co_await located.bucket->load());
  located.record = located.bucket->record();
  co_return located;
}

Task<Result<std::optional<Named>>> NameIndex::read_if_named(Name name, uint16_t file) {
  if (file == 0) co_return std::nullopt;
  Claim<InodeRecord> inode(session_, session_.geometry().inode({file}));
  CO_TRY(co_await inode.load());
  if (!bears(session_.geometry(), inode.record(), name)) co_return std::nullopt;
  co_return Named{{{file}, inode->generation}, inode.record()};
}

Task<Result<std::optional<Named>>> NameIndex::resolve(FileId directory, NameEntry entry) {
  // In this order: the old file loses the name only after the incoming one has gained it.
  const Name name{directory, entry.hash};
  CO_ASSIGN(auto settled, co_await read_if_named(name, entry.file));
  CO_ASSIGN(auto incoming, co_await read_if_named(name, entry.incoming));
  co_return owner_of_name(std::move(settled), std::move(incoming));
}

Task<Result<std::optional<Named>>> NameIndex::resolve(Name name) {
  std::optional<uint64_t> last_version;
  for (int attempt = 0; attempt < max_name_attempts; ++attempt) {
    CO_ASSIGN(Located located, co_await locate(name));
    const NameEntry* entry = located.find(name.hash);
    // An entry that leads nowhere may have been overtaken by a rename onto this name.
    if (!entry || located.bucket->version() == last_version) co_return std::nullopt;
    CO_ASSIGN(auto named, co_await resolve(name.directory, *entry));
    if (named) co_return named;
    last_version = located.bucket->version();
  }
  co_return fail(name_is_contended());
}

Task<Result<Named>> NameIndex::lookup(FileId directory, std::string text) {
  CO_TRY(check_name(text));
  CO_ASSIGN(auto named, co_await resolve(name_of(directory, text)));
  if (!named || named->inode.name != text) co_return fail(no_such_name());
  co_return *named;
}

Task<Result<std::vector<NameEntry>>> NameIndex::entries(FileId directory) {
  const Geometry& geometry = session_.geometry();
  Claim<BucketRecord> claim(session_, geometry.directory(directory.index));
  CO_TRY(co_await claim.load());
  CO_ASSIGN(BucketRecord own, own_bucket(claim.record(), directory));
  std::vector<NameEntry> found = std::move(own.entries);
  const BucketWindow window = overflow_window(geometry, directory);
  constexpr uint32_t buckets_per_read = 512;
  for (uint32_t done = 0; own.overflowed && done < window.buckets; done += buckets_per_read) {
    const uint32_t count = std::min(buckets_per_read, window.buckets - done);
    Bytes table(count * sector_bytes);
    CO_TRY(co_await session_.read(window.first + done, table, Lane::metadata));
    for (uint32_t step = 0; step < count; ++step) {
      const Sector address = window.first + (done + step);
      CO_ASSIGN(auto bucket, decode<BucketRecord>(sector_at(table, step), geometry, address));
      for (const NameEntry& entry : bucket.record.entries) {
        if (entry.directory == directory.index.value) found.push_back(entry);
      }
    }
  }
  co_return found;
}

}  // namespace atsfs
