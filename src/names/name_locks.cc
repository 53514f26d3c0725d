#include "names/name_locks.h"

#include "base/hooks.h"

namespace atsfs {

NameLocks::NameLocks(ImageContext& context, NameIndex& index)
    : context_(context),
      session_(context.session),
      index_(index),
      doubts_(session_, [this](Name name) { return unlock_if_left_locked(name); }),
      unlocked_(session_.runtime()) {}

Task<Result<NameEntry>> NameLocks::lock(Name name, FileIndex incoming, For purpose) {
  while (locked_here_.contains(name)) CO_TRY(co_await session_.wait(unlocked_));
  locked_here_.insert(name);
  Result<NameEntry> entry = co_await lock_on_disk(name, incoming, purpose);
  if (!entry) end_lock(name, fail(entry.error()));
  co_return entry;
}

Task<Result<NameEntry>> NameLocks::lock_on_disk(Name name, FileIndex incoming, For purpose) {
  const Incarnation self = session_.self();
  const Duration deadline = context_.deadline(session_.patience());
  Backoff backoff(session_, 200us, 50ms);
  while (!context_.has_passed(deadline)) {
    CO_ASSIGN(auto located, co_await index_.locate(name));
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
      CO_TRY(co_await unlock_on_disk(name));
      continue;
    }
    Registry& registry = context_.registry;
    if (purpose == For::request || !guard("sweep_is_no_need")) {
      if (guard("name_is_a_need")) registry.need(holder);
    } else if (registry.is_past_its_grace(registry.peer(holder.slot)) && guard("sweep_gives_way")) {
      break;
    }
    CO_TRY(co_await backoff.pause());
  }
  co_return fail(name_is_contended());
}

Task<Status> NameLocks::unlock(Name name) {
  ATSFS_ASSERT(locked_here_.contains(name));
  Status status = co_await unlock_on_disk(name);
  end_lock(name, status);
  co_return status;
}

Task<Status> NameLocks::settle(Name name, For purpose) {
  CO_TRY(co_await lock(name, {}, purpose));
  co_return co_await unlock(name);
}

void NameLocks::end_lock(Name name, const Status& outcome) {
  locked_here_.erase(name);
  unlocked_.notify_all();
  // A wait that ran out may have followed a claim that won behind a miscompare.
  if (may_pass(outcome) || failed_with(outcome, Code::not_ready)) doubts_.add(name);
}

Task<Status> NameLocks::unlock_if_left_locked(Name name) {
  reached("name_left_locked");
  while (locked_here_.contains(name)) CO_TRY(co_await session_.wait(unlocked_));
  locked_here_.insert(name);
  co_return co_await unlock(name);
}

Task<Status> NameLocks::unlock_on_disk(Name name) {
  CO_ASSIGN(auto located, co_await index_.locate(name));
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

Task<Result<uint16_t>> NameLocks::choose_winner(Name name, NameEntry entry) {
  auto settled = co_await index_.read_if_named(name, entry.file);
  CO_ASSIGN(auto incoming, co_await index_.read_if_named(name, entry.incoming));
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
