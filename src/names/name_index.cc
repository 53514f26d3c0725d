#include "names/name_index.h"

#include "claim/damage_watch.h"

namespace atsfs {

Name NameIndex::name_of(FileId directory, std::string_view text) const {
  return {directory, hash_name(session_.geometry(), directory, text)};
}

NameEntry* NameIndex::Located::find(NameHash hash) {
  auto found = std::ranges::find(record.entries, hash, &NameEntry::hash);
  return found == record.entries.end() ? nullptr : &*found;
}

std::optional<FileId> NameIndex::expect(Look& look, Name name) const {
  const Geometry& geometry = session_.geometry();
  if (name.directory.index.value >= geometry.files) return std::nullopt;
  look.expect({geometry.directory(name.directory.index), 1});
  if (has_overflowed_.find(name.directory))
    look.expect({overflow_window(geometry, name.directory).bucket_of(name.hash), 1});
  const Bearer* const bearer = bearers_.find(name);
  if (!bearer) return std::nullopt;
  look.expect_file(bearer->id.index);
  return bearer->kind == FileKind::regular ? std::optional(bearer->id) : std::nullopt;
}

void NameIndex::expect_name_of(Look& look, FileId directory) const {
  if (const Name* const name = names_of_directories_.find(directory)) expect(look, *name);
}

Task<Result<NameIndex::Located>> NameIndex::locate(Look& look, Name name) {
  const Geometry& geometry = session_.geometry();
  if (name.directory.index.value >= geometry.files) co_return fail(file_is_gone());
  Located located;
  located.bucket =
      std::make_unique<Claim<BucketRecord>>(session_, geometry.directory(name.directory.index));
  CO_TRY(co_await look.load(*located.bucket));
  CO_ASSIGN(located.record, own_bucket(located.bucket->record(), name.directory));
  if (located.record.overflowed) has_overflowed_.put(name.directory, true);
  if (located.find(name.hash) || !located.record.overflowed) co_return located;

  located.is_own = false;
  located.bucket = std::make_unique<Claim<BucketRecord>>(
      session_, overflow_window(geometry, name.directory).bucket_of(name.hash));
  CO_TRY(co_await look.load(*located.bucket));
  located.record = located.bucket->record();
  co_return located;
}

Task<Result<std::optional<Named>>> NameIndex::read_if_named(Look& look, Name name, uint16_t file) {
  if (file == 0) co_return std::nullopt;
  Claim<InodeRecord> inode(session_, session_.geometry().inode({file}));
  look.expect_file({file});
  CO_TRY(co_await look.load(inode));
  if (!bears(session_.geometry(), inode.record(), name)) co_return std::nullopt;
  const FileId id{{file}, inode->generation};
  bearers_.put(name, {id, inode->kind});
  if (inode->kind == FileKind::directory) names_of_directories_.put(id, name);
  co_return Named{id, inode.record()};
}

Task<Result<std::optional<Named>>> NameIndex::resolve(Look& look, FileId directory,
                                                      NameEntry entry) {
  // In this order: the old file loses the name only after the incoming one has gained it.
  const Name name{directory, entry.hash};
  CO_ASSIGN(auto settled, co_await read_if_named(look, name, entry.file));
  CO_ASSIGN(auto incoming, co_await read_if_named(look, name, entry.incoming));
  co_return owner_of_name(std::move(settled), std::move(incoming));
}

Task<Result<std::optional<Named>>> NameIndex::resolve(Name name) {
  Look look = new_look();
  co_return co_await resolve(look, name);
}

Task<Result<std::optional<Named>>> NameIndex::resolve(Look& look, Name name) {
  expect(look, name);
  bearers_.erase(name);
  std::optional<uint64_t> last_version;
  for (int attempt = 0; attempt < max_name_attempts; ++attempt) {
    CO_ASSIGN(Located located, co_await locate(look, name));
    const NameEntry* entry = located.find(name.hash);
    // An entry that leads nowhere may have been overtaken by a rename onto this name.
    if (!entry || located.bucket->version() == last_version) co_return std::nullopt;
    CO_ASSIGN(auto named, co_await resolve(look, name.directory, *entry));
    if (named) co_return named;
    last_version = located.bucket->version();
  }
  co_return fail(name_is_contended());
}

Task<Result<Named>> NameIndex::lookup(FileId directory, std::string text) {
  Look look = new_look();
  co_return co_await lookup(look, directory, std::move(text));
}

Task<Result<Named>> NameIndex::lookup(Look& look, FileId directory, std::string text) {
  CO_TRY(check_name(text));
  CO_ASSIGN(auto named, co_await resolve(look, name_of(directory, text)));
  if (!named || named->inode.name != text) co_return fail(no_such_name());
  co_return *named;
}

Task<Result<std::vector<NameEntry>>> NameIndex::entries(FileId directory) {
  const Geometry& geometry = session_.geometry();
  Claim<BucketRecord> claim(session_, geometry.directory(directory.index));
  Look look = new_look();
  CO_TRY(co_await look.load(claim));
  CO_ASSIGN(BucketRecord own, own_bucket(claim.record(), directory));
  if (own.overflowed) has_overflowed_.put(directory, true);
  std::vector<NameEntry> found = std::move(own.entries);
  const BucketWindow window = overflow_window(geometry, directory);
  constexpr uint32_t buckets_per_read = 512;
  for (uint32_t done = 0; own.overflowed && done < window.buckets; done += buckets_per_read) {
    const uint32_t count = std::min(buckets_per_read, window.buckets - done);
    Bytes table(count * sector_bytes);
    CO_TRY(co_await read_records(session_, window.first + done, table));
    for (uint32_t step = 0; step < count; ++step) {
      const Sector address = window.first + (done + step);
      CO_ASSIGN(auto bucket, decode<BucketRecord>(sector_at(table, step), geometry, address));
      for (const NameEntry& entry : bucket.record.entries) {
        if (entry.directory != directory.index.value) continue;
        found.push_back(entry);
        sightings_.note(address, sector_at(table, step));
      }
    }
  }
  co_return found;
}

}  // namespace atsfs
