#include "names/name_index.h"

#include "base/hooks.h"

namespace atsfs {
namespace {

constexpr int max_resolve_attempts = 100;

Error name_is_contended() {
  return {Code::not_ready, "other hosts keep this name busy; try again"};
}

// A directory's own bucket is handed down with its index.
Result<BucketRecord> own_bucket(BucketRecord record, FileId directory) {
  if (record.generation > directory.generation) return fail(file_is_gone());
  if (record.generation < directory.generation) return BucketRecord{directory.generation};
  return record;
}

}  // namespace

NameIndex::NameIndex(ImageContext& context)
    : context_(context), session_(context.session), unlocked_(session_.runtime()) {}

Name NameIndex::name_of(FileId directory, std::string_view text) const {
  return {directory, hash_name(context_.geometry(), directory, text)};
}

NameEntry* NameIndex::Located::find(NameHash hash) {
  auto found = std::ranges::find(record.entries, hash, &NameEntry::hash);
  return found == record.entries.end() ? nullptr : &*found;
}

// The bucket that has the name's entry, or where it would have to go.
Task<Result<NameIndex::Located>> NameIndex::locate(Name name) {
  const Geometry& geometry = context_.geometry();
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
  Claim<InodeRecord> inode(session_, context_.geometry().inode({file}));
  CO_TRY(co_await inode.load());
  if (!inode->linked || name_of(inode->parent, inode->name) != name) co_return std::nullopt;
  co_return Named{{{file}, inode->generation}, inode.record()};
}

Task<Result<std::optional<Named>>> NameIndex::resolve(FileId directory, NameEntry entry) {
  // In this order: the old file loses the name only after the incoming one has gained it.
  const Name name{directory, entry.hash};
  CO_ASSIGN(auto settled, co_await read_if_named(name, entry.file));
  CO_ASSIGN(auto incoming, co_await read_if_named(name, entry.incoming));
  co_return incoming ? incoming : settled;
}

Task<Result<std::optional<Named>>> NameIndex::resolve(Name name) {
  std::optional<uint64_t> last_version;
  for (int attempt = 0; attempt < max_resolve_attempts; ++attempt) {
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

Task<Result<std::vector<NameEntry>>> NameIndex::entries(FileId directory) {
  const Geometry& geometry = context_.geometry();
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

Task<Result<NameEntry>> NameIndex::lock(Name name, FileIndex incoming) {
  while (locked_here_.contains(name)) CO_TRY(co_await session_.wait(unlocked_));
  locked_here_.insert(name);
  Result<NameEntry> entry = co_await lock_on_disk(name, incoming);
  if (!entry) end_lock(name, entry.error());
  co_return entry;
}

Task<Result<NameEntry>> NameIndex::lock_on_disk(Name name, FileIndex incoming) {
  const Incarnation self = session_.self();
  const Duration deadline = context_.deadline(session_.patience());
  Backoff backoff(session_, 200us, 50ms);
  while (!context_.has_passed(deadline)) {
    CO_ASSIGN(Located located, co_await locate(name));
    NameEntry* entry = located.find(name.hash);
    if (!entry && located.record.entries.size() == bucket_capacity) {
      if (!located.is_own) {
        co_return fail(Code::no_space, "this name's bucket is full; choose another name");
      }
      located.record.overflowed = true;
      CO_TRY(co_await located.bucket->try_write(located.record));
      continue;
    }
    if (!entry) {
      entry = &located.record.entries.emplace_back(name.hash, uint16_t(name.directory.index.value));
    }
    // No other task here has it locked, so our own name on it is as good as a dead host's.
    const Incarnation holder = std::exchange(entry->holder, self);
    if (holder != self) CO_TRY(co_await context_.registry.refresh(holder));
    bool won = false;
    if (holder == self || context_.registry.has_ended(holder) || !guard("name_lock_excludes")) {
      if (!holder) entry->incoming = uint16_t(incoming.value);
      CO_ASSIGN(won, co_await located.bucket->try_write(located.record));
    }
    if (won && !holder) co_return *entry;
    if (won) {
      reached("abandoned_name_lock_settled");
      CO_TRY(co_await settle(name));
    } else {
      CO_TRY(co_await backoff.pause());
    }
  }
  co_return fail(name_is_contended());
}

Task<Status> NameIndex::unlock(Name name) {
  ATSFS_ASSERT(locked_here_.contains(name));
  Status status = co_await settle(name);
  end_lock(name, status ? std::nullopt : std::optional(status.error()));
  co_return status;
}

void NameIndex::end_lock(Name name, std::optional<Error> failure) {
  locked_here_.erase(name);
  unlocked_.notify_all();
  bool may_pass = failure && (failure->code == Code::io || failure->code == Code::no_space);
  if (may_pass && !session_.is_fenced() && left_locked_.insert(name).second) {
    session_.background().spawn(unlock_later(name));
  }
}

// The disk may still show the name as ours, and peers would wait for as long as we live.
Task<> NameIndex::unlock_later(Name name) {
  reached("name_left_locked");
  while (co_await session_.sleep(session_.beat_interval())) {
    if (!locked_here_.insert(name).second) continue;
    Status status = co_await settle(name);
    end_lock(name, std::nullopt);
    if (!failed_with(status, Code::io) && !failed_with(status, Code::no_space)) break;
  }
  left_locked_.erase(name);
}

Task<Status> NameIndex::settle(Name name) {
  CO_ASSIGN(Located located, co_await locate(name));
  const NameEntry* locked = located.find(name.hash);
  if (!locked || locked->holder != session_.self()) co_return ok();
  CO_ASSIGN(uint16_t winner, co_await choose_winner(name, *locked));
  co_return co_await located.bucket->update([&](BucketRecord& next) {
    auto entry = std::ranges::find(next.entries, name.hash, &NameEntry::hash);
    if (entry == next.entries.end() || entry->holder != session_.self()) return Decision::leave;
    *entry = {entry->hash, entry->directory, winner};
    if (winner == 0) next.entries.erase(entry);
    return Decision::write;
  });
}

Task<Result<uint16_t>> NameIndex::choose_winner(Name name, NameEntry entry) {
  auto settled = co_await read_if_named(name, entry.file);
  CO_ASSIGN(auto incoming, co_await read_if_named(name, entry.incoming));
  // A damaged inode keeps its entry, so that lookups report it and a repair can find it.
  if (!incoming && failed_with(settled, Code::damaged)) co_return entry.file;
  CO_TRY(settled);
  if (!incoming) co_return *settled ? entry.file : 0;
  if (!*settled || entry.file == entry.incoming) co_return entry.incoming;

  const FileId replaced = (*settled)->id;
  Claim<InodeRecord> inode(session_, context_.geometry().inode(replaced.index));
  Status unlinked = co_await inode.load_and_update([&](InodeRecord& next) {
    if (next.generation != replaced.generation || !next.linked) return Decision::leave;
    next.linked = false;
    return Decision::write;
  });
  context_.tidy_queue.add(replaced);  // a failure may have won all the same
  CO_TRY(unlinked);
  co_return entry.incoming;
}

}  // namespace atsfs
