#include "names/name_locks.h"

#include "base/hooks.h"

namespace atsfs {
namespace {

// No other task here has the name locked, so our own lock on it is as good as a dead host's.
bool may_take_lock(const Registry& registry, Incarnation self, Incarnation holder) {
  return holder == self || registry.has_ended(holder) || !guard("name_lock_excludes");
}

bool needs_the_holder(NameLocks::For purpose) {
  return purpose == NameLocks::For::request || !guard("sweep_is_no_need");
}

bool background_gives_way(const Registry& registry, Incarnation holder) {
  return registry.is_past_its_grace(registry.peer(holder.slot)) && guard("sweep_gives_way");
}

// A lock that could not be given up is still there once the damage has been mended.
bool may_be_mended(const HostSession& session, const Status& unlocked) {
  return failed_with(unlocked, Code::damaged) && session.damage_watch() &&
         guard("unlock_of_a_name_outlasts_damage");
}

}  // namespace

NameLocks::NameLocks(ImageContext& context, NameIndex& index)
    : context_(context),
      session_(context.session),
      index_(index),
      doubts_(session_, [this](Name name) { return unlock_if_left_locked(name); }),
      unlocked_(session_.runtime()) {}

Task<Result<NameEntry>> NameLocks::lock(Name name, FileIndex incoming, For purpose,
                                        const Look* earlier) {
  while (is_locked_here(name)) CO_TRY(co_await session_.wait(unlocked_));
  locked_here_.try_emplace(name);
  Result<NameEntry> entry =
      co_await lock_on_disk(name, incoming, purpose, earlier ? *earlier : index_.new_look());
  if (!entry) end_lock(name, fail(entry.error()));
  co_return entry;
}

void NameLocks::note_commit(Name name, Named incoming) {
  locked_here_.at(name).incoming = std::move(incoming);
}

Task<Result<NameEntry>> NameLocks::lock_on_disk(Name name, FileIndex incoming, For purpose,
                                                Look look) {
  ATSFS_ASSERT(is_locked_here(name));
  Registry& registry = context_.registry;
  const Incarnation self = session_.self();
  const Duration deadline = context_.deadline(session_.patience());
  Backoff backoff(session_, 200us, 50ms);
  while (!context_.has_passed(deadline)) {
    look.reopen();
    CO_ASSIGN(auto located, co_await index_.locate(look, name));
    look = index_.new_look();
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
    const Incarnation holder = std::exchange(entry->holder, self);
    if (holder != self) CO_TRY(co_await registry.refresh(holder));
    bool won = false;
    if (may_take_lock(registry, self, holder)) {
      if (!holder) entry->incoming = uint16_t(incoming.value);
      CO_ASSIGN(won, co_await located.bucket->try_write(located.record));
    }
    if (won && !holder) {
      const NameEntry locked = *entry;
      locked_here_.at(name).located = std::move(located);
      co_return locked;
    }
    if (won) {
      reached("abandoned_name_lock_settled");
      CO_TRY(co_await unlock_on_disk(name));
      continue;
    }
    if (needs_the_holder(purpose)) {
      if (guard("name_is_a_need")) registry.need(holder);
    } else if (background_gives_way(registry, holder)) {
      break;
    }
    CO_TRY(co_await backoff.pause());
  }
  co_return fail(name_is_contended());
}

Task<Status> NameLocks::unlock(Name name) {
  Status status = co_await unlock_on_disk(name);
  end_lock(name, status);
  if (may_be_mended(session_, status)) doubts_.add(name);
  co_return status;
}

Task<Status> NameLocks::settle(Name name, For purpose) {
  CO_TRY(co_await lock(name, {}, purpose));
  co_return co_await unlock(name);
}

void NameLocks::end_lock(Name name, const Status& outcome) {
  ATSFS_ASSERT(is_locked_here(name));
  locked_here_.erase(name);
  unlocked_.notify_all();
  // A wait that ran out may have followed a claim that won behind a miscompare.
  if (may_pass(outcome) || failed_with(outcome, Code::not_ready)) doubts_.add(name);
}

Task<Status> NameLocks::unlock_if_left_locked(Name name) {
  reached("name_left_locked");
  while (is_locked_here(name)) CO_TRY(co_await session_.wait(unlocked_));
  locked_here_.try_emplace(name);
  Status status = co_await unlock(name);
  const bool is_an_outage =
      failed_with(status, Code::not_ready) && guard("doubt_outlasts_an_outage");
  if (is_an_outage || may_be_mended(session_, status))
    status.error().code = Code::io;  // so it is tried again
  co_return status;
}

Task<Status> NameLocks::unlock_on_disk(Name name) {
  ATSFS_ASSERT(is_locked_here(name));
  Held held = std::exchange(locked_here_.at(name), {});
  Look look = index_.new_look();
  if (!held.located) {
    CO_ASSIGN(held.located, co_await index_.locate(look, name));
  }
  NameIndex::Located& located = *held.located;
  const NameEntry* locked = located.find(name.hash);
  if (!locked || locked->holder != session_.self()) co_return ok();
  const auto settled = co_await index_.read_if_named(look, name, locked->file);
  if (!held.incoming) {
    CO_ASSIGN(held.incoming, co_await index_.read_if_named(look, name, locked->incoming));
  }
  CO_ASSIGN(const SettledEntry settlement, settlement_of(*locked, settled, held.incoming));
  if (settlement.outranked) CO_TRY(co_await unlink_outranked(*settlement.outranked));
  co_return co_await located.bucket->update([&](BucketRecord& next) {
    auto entry = std::ranges::find(next.entries, name.hash, &NameEntry::hash);
    if (entry == next.entries.end() || entry->holder != session_.self()) return Decision::leave;
    *entry = {entry->hash, entry->directory, settlement.file};
    if (settlement.file == 0) next.entries.erase(entry);
    return Decision::write;
  });
}

Task<Status> NameLocks::unlink_outranked(FileId file) {
  Claim<InodeRecord> inode(session_, context_.geometry().inode(file.index));
  Status unlinked = co_await inode.load_and_update([&](InodeRecord& next) {
    if (next.generation != file.generation || !next.linked) return Decision::leave;
    next.linked = false;
    return Decision::write;
  });
  context_.tidy_queue.add(file);  // a failure may have won all the same
  co_return unlinked;
}

}  // namespace atsfs
