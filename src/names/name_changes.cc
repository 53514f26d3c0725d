#include "names/name_changes.h"

#include "claim/claim.h"
#include "lease/lasting_holds.h"
#include "map/snapshots.h"
#include "names/attributes.h"

namespace atsfs {
namespace {

// Long enough for the kernel to tell us of the close of a guest that has ended.
constexpr Duration wait_for_a_guests_end = 2s, look_for_a_guests_end = 20ms;

// As its disk, or beneath that.
bool is_used_by_a_guest(const User& user) {
  const Token& token = user.token;
  const bool is_a_guest = runs_a_guest(token.program) || token.guest.credential.is_a_guests();
  // One that has arrived paused takes no lease until it runs. The lock record has its other files.
  if (is_arriving(token) && (token.is_open_for_writing || token.guest.credential.names_a_hold()))
    return true;
  return is_a_guest && token.needs_lease() && !user.is_suspended;
}

// QEMU unlinks a temporary overlay once it has opened that.
Task<Status> check_no_guest_awaits_it(Image& image, const Caller& caller) {
  ImageContext& context = image.context();
  const bool is_its_own = std::ranges::any_of(image.users(), [&](const User& user) {
    return is_arriving(user.token) && caller.is_process(user.token.process.id);
  });
  const Incarnation except = is_its_own ? context.session.self() : Incarnation{};
  CO_ASSIGN(const std::string host,
            co_await find_host_with(arrival_byte, context, image.id(), except));
  if (host.empty()) co_return ok();
  co_return fail(Code::busy, "a guest on {} is waiting to run with this file; end it first", host);
}

// It looks before the lease, since taking that can cost such a guest its ticket, and again after
// it, since the release that it has waited for may have been a switchover. A damaged record does
// not keep a file that no guest has left.
Task<Status> hold_unless_a_guest_awaits_it(Handle& outgoing, const Caller& caller) {
  Image& image = outgoing.image();
  const Status unused = co_await check_no_guest_awaits_it(image, caller);
  if (!failed_with(unused, Code::damaged)) CO_TRY(unused);
  CO_TRY(co_await image.hold_for_removal(outgoing.user(), FileKind::regular));
  if (image.lease_holder().lease().record().good.front() == Ticket{}) co_return ok();
  co_return co_await check_no_guest_awaits_it(image, caller);
}

// Its lease keeps other hosts from deleting a running guest's file, but not its own.
Status check_no_guest_uses_it(Image& image, const Caller& caller) {
  const auto guest = std::ranges::find_if(image.users(), is_used_by_a_guest);
  // QEMU unlinks a temporary overlay once it has opened that.
  if (guest == image.users().end() || caller.is_process(guest->token.process.id) ||
      !guard("running_guests_file_is_not_removed"))
    return ok();
  return fail(Code::busy, "a guest on this host, process {}, is using this file; end it first",
              guest->token.process.id);
}

// The lease keeps only other hosts from taking one.
Task<Status> keep_snapshots_away(ImageContext& context, Handle& outgoing) {
  const std::shared_ptr<Content> content = outgoing.image().content();
  outgoing.user().is_removing = guard("removal_and_snapshot_exclude_each_other");
  if (outgoing.user().is_removing) {
    const Semaphore::Permit after_any_that_has_begun =
        co_await content->map()->epochs().take_turn();
  }
  if (!content->root().has_table) co_return ok();
  co_return co_await check_loses_no_snapshot(context, outgoing.id());
}

}  // namespace

InodeRecord new_inode(FileId file, FileKind kind, Ownership ownership, WallTime now) {
  ownership.mode &= 07777;
  return {.generation = file.generation,
          .kind = kind,
          .ownership = ownership,
          .accessed = now,
          .changed = now,
          .modified = now};
}

NameChanges::NameChanges(ImageContext& context, Images& images, NameIndex& index, NameLocks& locks)
    : context_(context),
      session_(context.session),
      images_(images),
      index_(index),
      locks_(locks),
      rules_(context, index, locks) {}

template <typename Try>
Task<Status> NameChanges::repeat(Try try_once) {
  const Duration deadline = context_.deadline(session_.patience());
  for (int count = 0; count < max_name_attempts;) {
    Attempt attempt{index_.new_look()};
    Result<Tried> tried = co_await try_once(attempt);
    ++count_;
    TaskGroup notes(session_.runtime());
    if (tried == Tried::done) {
      for (FileId directory : attempt.changed_directories)
        notes.spawn(note_change(attempt.look, directory));
      if (attempt.deletion) notes.spawn(log_deletion(context_, *attempt.deletion));
    }
    // A commit stands even if these fail. They are finished in the background.
    for (; !attempt.locked.empty(); attempt.locked.pop_back()) {
      (void)co_await locks_.unlock(attempt.locked.back());
    }
    if (attempt.outgoing) (void)co_await attempt.outgoing->close();
    (void)co_await notes.join();
    CO_TRY(tried);
    if (attempt.directory_in_removal) {
      CO_TRY(co_await rules_.wait_for_remover(*attempt.directory_in_removal, deadline));
    } else {
      ++count;
    }
    if (*tried == Tried::again) continue;
    // From here on no host may report a full volume until the outgoing file's blocks are free (P7).
    if (attempt.outgoing) (void)co_await context_.tidy_queue.announced();
    co_return ok();
  }
  co_return fail(name_is_contended());
}

Task<Result<InodeRecord>> NameChanges::give_first_name(Move move) {
  ATSFS_ASSERT(!move.from);
  InodeRecord committed;
  auto try_once = [&](Attempt& attempt) {
    attempt.committed = &committed;
    return try_move(attempt, move);
  };
  CO_TRY(co_await repeat(try_once));
  co_return committed;
}

Task<Status> NameChanges::rename(FileId from_directory, std::string from_name, Move move) {
  ATSFS_ASSERT(!move.ownership);
  auto try_once = [&](Attempt& attempt) {
    return try_rename(attempt, from_directory, from_name, move);
  };
  co_return co_await repeat(try_once);
}

Task<Status> NameChanges::remove(FileId directory, std::string name, FileKind kind,
                                 CommitNote* note, Caller caller, std::optional<FileId> only) {
  auto try_once = [&](Attempt& attempt) {
    return try_remove(attempt, directory, name, kind, note, caller, only);
  };
  co_return co_await repeat(try_once);
}

// As in repeat(), the commit stands even if this fails.
Task<> NameChanges::finish(FileId directory, std::string name) {
  (void)co_await locks_.settle(index_.name_of(directory, name), NameLocks::For::request);
  co_await note_change(index_.new_look(), directory);
  (void)co_await context_.tidy_queue.announced();
}

NameChanges::Outcome NameChanges::try_rename(Attempt& attempt, FileId from_directory,
                                             std::string from_name, Move move) {
  CO_ASSIGN(Named source, co_await index_.lookup(from_directory, from_name));
  move.file = source.id;
  move.kind = source.inode.kind;
  move.from = index_.name_of(from_directory, from_name);
  if (move.from == index_.name_of(move.directory, move.name)) {
    if (move.mode == RenameMode::no_replace) co_return fail(name_is_taken());
    co_return Tried::done;
  }
  if (move.kind == FileKind::regular) {
    const Result<FileRecords> records = co_await read_file(session_, move.file);
    if (records && records->lease.is_protected) co_return fail(file_is_protected());
  }
  if (from_directory != move.directory) {
    attempt.changed_directories.push_back(from_directory);
    if (move.kind == FileKind::directory) {
      ATSFS_ASSERT(attempt.locked.empty() && !attempt.outgoing);
      CO_TRY(co_await lock(attempt, rules_.moving_directories()));
      CO_TRY(co_await rules_.check_not_inside(move.directory, move.file));
    }
  }
  co_return co_await try_move(attempt, move);
}

NameChanges::Outcome NameChanges::try_move(Attempt& attempt, const Move& move) {
  const Name to = index_.name_of(move.directory, move.name);
  if (move.mode == RenameMode::replace) {
    CO_ASSIGN(auto seen, co_await index_.resolve(to));
    if (seen && seen->id == move.file) co_return Tried::again;
    if (seen) {
      CO_ASSIGN(bool held, co_await hold_outgoing(attempt, *seen, move.kind, move.caller));
      if (!held) co_return Tried::again;
    }
  }
  NameEntry target;
  for (const Name& name : in_lock_order(move.from, to)) {
    const FileIndex incoming = name == to ? move.file.index : FileIndex{};
    CO_ASSIGN(const NameEntry entry, co_await lock(attempt, name, incoming, move.earlier));
    if (name == to) target = entry;
  }
  if (move.await_lease) CO_TRY(co_await move.await_lease());

  Look& look = attempt.look;
  look.expect_file(move.file.index);
  std::optional<Named> source;
  if (move.from) {
    CO_ASSIGN(source, co_await index_.resolve(look, *move.from));
    if (!source || source->id != move.file) co_return Tried::again;
  }
  if (!move.from) target.incoming = 0;  // it has never had a name
  CO_ASSIGN(const auto owner, co_await index_.resolve(look, move.directory, target));
  Handle* const outgoing = attempt.outgoing.get();
  const auto leased = outgoing ? std::optional(outgoing->id()) : std::nullopt;
  CO_ASSIGN(const bool may_commit, may_take_name(move.name, move.mode, owner, leased));
  if (!may_commit) co_return Tried::again;
  CO_ASSIGN(const bool is_open, co_await rules_.is_open_for_names(look, to));
  if (!is_open) {
    attempt.directory_in_removal = move.directory;
    co_return Tried::again;
  }
  CO_TRY(co_await check_move(look, move, source, owner));
  CO_ASSIGN(InodeRecord inode, co_await commit(look, move));
  note_win(move.note);
  if (attempt.committed) *attempt.committed = inode;
  locks_.note_commit(to, {move.file, std::move(inode)});
  // While the name is still locked, or an unlink on this host could come first.
  if (!move.from) images_.get(move.file)->lease_holder().set_linked(true);
  if (attempt.deletion) attempt.deletion->is_replaced = true;
  if (outgoing) outgoing->image().lease_holder().set_linked(false);
  attempt.changed_directories.push_back(move.directory);
  co_return Tried::done;
}

NameChanges::Outcome NameChanges::try_remove(Attempt& attempt, FileId directory, std::string name,
                                             FileKind kind, CommitNote* note, const Caller& caller,
                                             std::optional<FileId> only) {
  CO_ASSIGN(Named seen, co_await index_.lookup(directory, name));
  if (only && seen.id != *only && guard("removal_is_of_the_file_that_was_meant"))
    co_return fail(Code::not_found, "another file has that name now");
  CO_ASSIGN(bool held, co_await hold_outgoing(attempt, seen, kind, caller));
  if (!held) co_return Tried::again;
  CO_ASSIGN(NameEntry entry, co_await lock(attempt, index_.name_of(directory, name)));
  attempt.look.expect_file(directory.index);
  CO_ASSIGN(auto named, co_await index_.resolve(attempt.look, directory, entry));
  if (!named || named->id != seen.id) co_return Tried::again;
  CO_TRY(co_await check_removal(attempt.look, caller, *named));

  Claim<InodeRecord> inode(session_, context_.geometry().inode(seen.id.index));
  CO_TRY(co_await attempt.look.load_any_copy(inode));
  Status unlinked = co_await inode.update([&](InodeRecord& next) {
    next.linked = false;
    next.note_change(session_.runtime().wall_time());
    note_attempt(note, {.file = seen.id, .receipt = inode.receipt_of(next)});
    return Decision::write;
  });
  if (!unlinked) context_.tidy_queue.add(seen.id);  // it may have won, and the tidier will look
  CO_TRY(unlinked);
  note_win(note);
  attempt.outgoing->image().lease_holder().set_linked(false);
  attempt.changed_directories.push_back(directory);
  co_return Tried::done;
}

bool NameChanges::has_locked_a_name(const Attempt& attempt) const {
  return !attempt.locked.empty() && attempt.locked.back() != rules_.moving_directories();
}

Task<Result<NameEntry>> NameChanges::lock(Attempt& attempt, Name name, FileIndex incoming,
                                          const Look* earlier) {
  ATSFS_ASSERT(!has_locked_a_name(attempt) || attempt.locked.back() < name);
  CO_ASSIGN(NameEntry entry,
            co_await locks_.lock(name, incoming, NameLocks::For::request, earlier));
  attempt.locked.push_back(name);
  co_return entry;
}

// False if the file has gone meanwhile, or has lost that name.
Task<Result<bool>> NameChanges::hold_outgoing(Attempt& attempt, const Named& named, FileKind kind,
                                              const Caller& caller) {
  ATSFS_ASSERT(!attempt.outgoing && !has_locked_a_name(attempt));
  if (named.inode.kind != kind) {
    co_return kind == FileKind::directory ? fail(not_a_directory())
                                          : fail(Code::is_directory, "a directory");
  }
  CO_TRY(co_await outwait_guests(named.id, caller));
  // Before the lease too, since taking that costs a fenced guest its resume.
  if (kind == FileKind::regular) CO_TRY(co_await check_loses_no_snapshot(context_, named.id));
  attempt.outgoing = std::make_unique<Handle>(images_.get(named.id));
  Handle& outgoing = *attempt.outgoing;
  Task<Status> holding = kind == FileKind::regular
                             ? hold_unless_a_guest_awaits_it(outgoing, caller)
                             : outgoing.image().hold_for_removal(outgoing.user(), kind);
  Status status = co_await holding;
  // Whoever has taken the name first keeps the lease for as long as it has the file open.
  if (failed_with(status, Code::busy)) {
    const Name name = index_.name_of(named.inode.parent, named.inode.name);
    CO_ASSIGN(const auto owner, co_await index_.resolve(name));
    if (!owner || owner->id != named.id) co_return false;
  }
  if (status && kind == FileKind::directory) status = co_await rules_.check_empty(named.id);
  // One may have been resumed or started meanwhile. There is no wait from here to `is_removing`.
  if (status && kind == FileKind::regular)
    status = check_no_guest_uses_it(outgoing.image(), caller);
  if (status && kind == FileKind::regular)
    status = co_await keep_snapshots_away(context_, *attempt.outgoing);
  if (failed_with(status, Code::stale)) co_return false;
  CO_TRY(status);
  if (kind == FileKind::regular)
    attempt.deletion = {named.id, named.inode.parent, named.inode.name, outgoing.size(), caller};
  co_return true;
}

Task<Status> NameChanges::outwait_guests(FileId file, const Caller& caller) {
  const std::shared_ptr<Image> image = images_.find(file);
  if (!image) co_return ok();
  for (const Duration deadline = context_.deadline(wait_for_a_guests_end);;) {
    const Status unused = check_no_guest_uses_it(*image, caller);
    if (unused || context_.has_passed(deadline)) co_return unused;
    CO_TRY(co_await session_.sleep(look_for_a_guests_end));
  }
}

Task<Status> NameChanges::check_removal(Look& look, const Caller& caller, const Named& named) {
  if (caller.is_trusted()) co_return ok();
  CO_ASSIGN(const FileRecords directory, co_await look.file(named.inode.parent));
  co_return caller.check_removal(directory.inode.ownership, named.inode.ownership);
}

Task<Status> NameChanges::check_move(Look& look, const Move& move,
                                     const std::optional<Named>& source,
                                     const std::optional<Named>& replaced) {
  const Caller& caller = move.caller;
  if (source) CO_TRY(co_await check_removal(look, caller, *source));
  if (source && move.kind == FileKind::directory && source->inode.parent != move.directory) {
    CO_TRY(caller.check_access(source->inode.ownership, move.kind, right_to_write));  // for ".."
  }
  if (replaced) co_return co_await check_removal(look, caller, *replaced);
  co_return co_await check_access(look, move.directory, right_to_change_names, caller);
}

Task<Result<InodeRecord>> NameChanges::commit(const Look& look, const Move& move) {
  ATSFS_ASSERT(locks_.is_locked_here(index_.name_of(move.directory, move.name)));
  ATSFS_ASSERT(!move.from || locks_.is_locked_here(*move.from));
  Claim<InodeRecord> inode(session_, context_.geometry().inode(move.file.index));
  CO_TRY(co_await look.load_any_copy(inode));
  const Status status = co_await inode.update([&](InodeRecord& next) -> Result<Decision> {
    const WallTime now = session_.runtime().wall_time();
    if (move.ownership && next.generation != move.file.generation) {
      next = new_inode(move.file, move.kind, *move.ownership, now);
    }
    if (next.generation != move.file.generation) return fail(file_is_gone());
    next.linked = true;
    next.parent = move.directory;
    next.name = move.name;
    next.note_change(now);
    note_attempt(move.note, {.file = move.file, .receipt = inode.receipt_of(next)});
    return Decision::write;
  });
  CO_TRY(status);
  co_return inode.record();
}

// The first attempt may lose to what came before the commit. If the second loses, another host has
// just done the same.
Task<> NameChanges::note_change(Look earlier, FileId directory) {
  Claim<InodeRecord> inode(session_, context_.geometry().inode(directory.index));
  const Status loaded = co_await earlier.load_any_copy(inode);
  for (int attempt = 0; loaded && attempt < 2; ++attempt) {
    if (inode->generation != directory.generation || !inode->linked) co_return;
    InodeRecord next = inode.record();
    next.modified = next.changed = session_.runtime().wall_time();
    const Result<bool> won = co_await inode.try_write(std::move(next));
    if (won != false) co_return;
  }
}

}  // namespace atsfs
