#include "names/directories.h"

#include "base/hooks.h"

namespace atsfs {
namespace {

constexpr int max_attempts = 100;
constexpr size_t parallel_inode_reads = 64;

Status check_name(std::string_view name) {
  if (name.size() > max_name_bytes) {
    return fail(Code::name_too_long, "a name can be at most {} bytes", max_name_bytes);
  }
  if (name.empty() || name == "." || name == ".." ||
      name.find_first_of(std::string_view("/\0", 2)) != std::string_view::npos) {
    return fail(Code::invalid, "'{}' cannot be a file's name", name);
  }
  return ok();
}

Error no_such_name() { return {Code::not_found, "no such file or directory"}; }
Error name_is_taken() { return {Code::exists, "the name is taken"}; }
Error keeps_changing() { return {Code::not_ready, "the name keeps changing; try again"}; }

InodeRecord new_inode(FileId file, FileKind kind, Ownership ownership, WallTime now) {
  ownership.mode &= 07777;
  return {.generation = file.generation,
          .kind = kind,
          .ownership = ownership,
          .accessed = now,
          .changed = now,
          .modified = now};
}

}  // namespace

Directories::Directories(ImageContext& context, Images& images, FileAttributes& attributes)
    : context_(context),
      session_(context.session),
      images_(images),
      attributes_(attributes),
      index_(context) {}

Result<Directories::RunningChange> Directories::begin_change() {
  if (closed_) return fail(Code::fenced, "the volume is being unmounted");
  ++running_changes_;
  return RunningChange(this);
}

void Directories::EndChange::operator()(Directories* directories) const {
  --directories->running_changes_;
  directories->change_ended_.notify_all();
}

Task<Status> Directories::close() {
  closed_ = true;
  while (running_changes_ > 0) CO_TRY(co_await session_.wait(change_ended_));
  co_return ok();
}

Task<Result<Named>> Directories::lookup(FileId directory, std::string name) {
  CO_TRY(check_name(name));
  CO_ASSIGN(auto named, co_await index_.resolve(index_.name_of(directory, name)));
  if (!named || named->inode.name != name) co_return fail(no_such_name());
  co_return *named;
}

Task<Result<std::vector<DirectoryEntry>>> Directories::list(FileId directory) {
  CO_ASSIGN(FileRecords records, co_await read_file(session_, directory));
  if (records.inode.kind != FileKind::directory)
    co_return fail(Code::not_directory, "not a directory");
  CO_ASSIGN(auto entries, co_await index_.entries(directory));
  std::vector<DirectoryEntry> listing;
  TaskGroup group(session_.runtime());
  for (const NameEntry& entry : entries) {
    co_await group.wait_until_fewer_than(parallel_inode_reads);
    group.spawn(list_entry(directory, entry, listing));
  }
  CO_TRY(co_await group.join());
  std::ranges::sort(listing, {}, &DirectoryEntry::name);
  auto repeats = std::ranges::unique(listing, {}, &DirectoryEntry::name);
  listing.erase(repeats.begin(), repeats.end());
  co_return listing;
}

Task<Status> Directories::list_entry(FileId directory, NameEntry entry,
                                     std::vector<DirectoryEntry>& into) {
  auto named = co_await index_.resolve(directory, entry);
  if (named && !*named) named = co_await index_.resolve(Name{directory, entry.hash});
  // A damaged inode has no name to show, and must not hide its neighbours.
  if (failed_with(named, Code::damaged)) co_return ok();
  CO_TRY(named);
  if (*named) into.push_back({(*named)->inode.name, (*named)->id, (*named)->inode.kind});
  co_return ok();
}

Task<Result<OpenedFile>> Directories::create(FileId directory, std::string name, FileKind kind,
                                             Ownership ownership) {
  CO_ASSIGN(RunningChange running, begin_change());
  Result<Named> existing = co_await lookup(directory, name);
  if (existing) co_return fail(name_is_taken());
  if (existing.error().code != Code::not_found) co_return fail(existing.error());

  CO_ASSIGN(std::unique_ptr<Handle> handle, co_await images_.create());
  const FileId file = handle->id();
  if (kind == FileKind::directory) handle->image().mark_as_directory();
  Move first_name{
      .file = file, .kind = kind, .directory = directory, .name = name, .ownership = ownership};
  Status status = co_await move(std::move(first_name));
  Result<Attributes> attributes = fail(no_such_name());
  if (status) attributes = co_await attributes_.get(file);
  if (!attributes || kind == FileKind::directory) (void)co_await handle->close();
  CO_TRY(status);
  CO_TRY(attributes);
  co_return OpenedFile{*attributes, std::move(handle)};
}

Task<Result<OpenedFile>> Directories::create_unnamed(Ownership ownership) {
  CO_ASSIGN(RunningChange running, begin_change());
  CO_ASSIGN(std::unique_ptr<Handle> handle, co_await images_.create());
  const FileId file = handle->id();
  Claim<InodeRecord> inode(session_, context_.geometry().inode(file.index));
  Status status = co_await inode.load_and_update([&](InodeRecord& next) {
    next = new_inode(file, FileKind::regular, ownership, session_.runtime().wall_time());
    return Decision::write;
  });
  Result<Attributes> attributes = co_await attributes_.describe(file, inode.record());
  if (!status || !attributes) (void)co_await handle->close();
  CO_TRY(status);
  CO_TRY(attributes);
  co_return OpenedFile{*attributes, std::move(handle)};
}

Task<Status> Directories::link(Handle& unnamed, FileId directory, std::string name,
                               RenameMode mode) {
  CO_ASSIGN(RunningChange running, begin_change());
  CO_TRY(check_name(name));
  CO_ASSIGN(FileRecords records, co_await read_file(session_, unnamed.id()));
  if (!records.inode.name.empty() || !unnamed.image().is_writer()) {
    co_return fail(Code::unsupported, "a file can be given a name only once");
  }
  // The name must never lead to less than the whole file.
  CO_TRY(co_await unnamed.publish());
  CO_TRY(co_await unnamed.sync());
  Move first_name{.file = unnamed.id(), .directory = directory, .name = name, .mode = mode};
  co_return co_await move(std::move(first_name));
}

Task<Status> Directories::rename(FileId from_directory, std::string from_name, FileId to_directory,
                                 std::string to_name, RenameMode mode) {
  CO_ASSIGN(RunningChange running, begin_change());
  CO_TRY(check_name(to_name));
  const Name from = index_.name_of(from_directory, from_name);
  const Name moving_directories = index_.name_of(root_directory, "");
  for (int attempt = 0; attempt < max_attempts; ++attempt) {
    CO_ASSIGN(Named source, co_await lookup(from_directory, from_name));
    if (from == index_.name_of(to_directory, to_name)) {
      co_return mode == RenameMode::replace ? ok() : fail(name_is_taken());
    }
    const Move wanted{source.id, source.inode.kind, to_directory, to_name, mode, from};
    const bool may_loop = wanted.kind == FileKind::directory && from_directory != to_directory;
    if (may_loop) CO_TRY(co_await index_.lock(moving_directories));
    Status allowed;
    if (may_loop) allowed = co_await check_not_inside(to_directory, source.id);
    Result<bool> done = false;
    if (allowed) done = co_await try_move(wanted);
    if (may_loop) (void)co_await index_.unlock(moving_directories);
    CO_TRY(allowed);
    CO_TRY(done);
    if (*done) co_return ok();
  }
  co_return fail(keeps_changing());
}

Task<Status> Directories::move(Move wanted) {
  for (int attempt = 0; attempt < max_attempts; ++attempt) {
    CO_ASSIGN(bool done, co_await try_move(wanted));
    if (done) co_return ok();
  }
  co_return fail(keeps_changing());
}

Directories::Attempt Directories::try_move(const Move& move) {
  const Name to = index_.name_of(move.directory, move.name);
  std::unique_ptr<Handle> replaced;
  if (move.mode == RenameMode::replace) {
    CO_ASSIGN(auto existing, co_await index_.resolve(to));
    if (existing && existing->id == move.file) co_return false;
    if (existing) {
      CO_ASSIGN(replaced, co_await hold_for_removal(*existing, move.kind));
      if (!replaced) co_return false;
    }
  }
  std::vector<Name> names{to}, locked;
  if (move.from) names.insert(*move.from < to ? names.begin() : names.end(), *move.from);
  Result<bool> done = true;
  NameEntry target;
  for (Name name : names) {
    auto entry = co_await index_.lock(name, name == to ? move.file.index : FileIndex{});
    if (!entry) {
      done = fail(entry.error());
      break;
    }
    locked.push_back(name);
    if (name == to) target = *entry;
  }
  if (done) done = co_await move_locked(move, target, replaced.get());
  // The commit stands even if this fails: the next host to want the name settles it.
  for (Name name : locked) (void)co_await index_.unlock(name);
  if (replaced) (void)co_await replaced->close();
  if (done == true) {
    co_await note_change(move.directory);
    if (move.from && move.from->directory != move.directory)
      co_await note_change(move.from->directory);
    if (replaced) (void)co_await context_.tidy_queue.announced();
  }
  co_return done;
}

Directories::Attempt Directories::move_locked(const Move& move, NameEntry target,
                                              Handle* replaced) {
  if (move.from) {
    CO_ASSIGN(auto source, co_await index_.resolve(*move.from));
    if (!source || source->id != move.file) co_return false;
  }
  CO_ASSIGN(auto existing, co_await index_.resolve(move.directory, target));
  if (existing && move.mode == RenameMode::no_replace) co_return fail(name_is_taken());
  if (existing ? !replaced || replaced->id() != existing->id : replaced != nullptr) co_return false;
  if (existing && existing->inode.name != move.name) {
    co_return fail(Code::no_space, "another name here has the same hash; choose a different one");
  }
  CO_TRY(co_await check_open_for_names(move.directory));
  CO_TRY(co_await commit(move));
  // While the name is still locked, or an unlink on this host could come first.
  if (!move.from) images_.get(move.file)->set_linked(true);
  if (replaced) replaced->image().set_linked(false);
  co_return true;
}

Task<Status> Directories::commit(const Move& move) {
  Claim<InodeRecord> inode(session_, context_.geometry().inode(move.file.index));
  co_return co_await inode.load_and_update([&](InodeRecord& next) -> Result<Decision> {
    const WallTime now = session_.runtime().wall_time();
    if (move.ownership && next.generation != move.file.generation) {
      next = new_inode(move.file, move.kind, *move.ownership, now);
    }
    if (next.generation != move.file.generation) return fail(file_is_gone());
    next.linked = true;
    next.parent = move.directory;
    next.name = move.name;
    next.changed = now;
    return Decision::write;
  });
}

Task<Status> Directories::remove(FileId directory, std::string name, FileKind kind) {
  CO_ASSIGN(RunningChange running, begin_change());
  for (int attempt = 0; attempt < max_attempts; ++attempt) {
    CO_ASSIGN(bool done, co_await try_remove(directory, name, kind));
    if (!done) continue;
    co_await note_change(directory);
    (void)co_await context_.tidy_queue.announced();
    co_return ok();
  }
  co_return fail(keeps_changing());
}

Directories::Attempt Directories::try_remove(FileId directory, const std::string& name,
                                             FileKind kind) {
  CO_ASSIGN(Named named, co_await lookup(directory, name));
  CO_ASSIGN(std::unique_ptr<Handle> held, co_await hold_for_removal(named, kind));
  if (!held) co_return false;
  const Name locked = index_.name_of(directory, name);
  Result<NameEntry> entry = co_await index_.lock(locked);
  Result<bool> done = false;
  if (entry) {
    done = co_await remove_locked(directory, *entry, *held);
    (void)co_await index_.unlock(locked);
  }
  (void)co_await held->close();
  CO_TRY(entry);
  co_return done;
}

Directories::Attempt Directories::remove_locked(FileId directory, NameEntry entry, Handle& held) {
  CO_ASSIGN(auto named, co_await index_.resolve(directory, entry));
  if (!named || named->id != held.id()) co_return false;
  Claim<InodeRecord> inode(session_, context_.geometry().inode(held.id().index));
  Status unlinked = co_await inode.load_and_update([&](InodeRecord& next) {
    next.linked = false;
    next.changed = session_.runtime().wall_time();
    return Decision::write;
  });
  if (!unlinked) context_.tidy_queue.add(held.id());  // it may have won, and the tidier will look
  CO_TRY(unlinked);
  held.image().set_linked(false);
  co_return true;
}

// Null if the file has gone meanwhile.
Task<Result<std::unique_ptr<Handle>>> Directories::hold_for_removal(const Named& named,
                                                                    FileKind kind) {
  if (named.inode.kind != kind) {
    co_return kind == FileKind::directory ? fail(Code::not_directory, "not a directory")
                                          : fail(Code::is_directory, "a directory");
  }
  auto handle = std::make_unique<Handle>(images_.get(named.id));
  Status status = co_await handle->image().hold_for_removal(handle->user());
  if (status && kind == FileKind::directory) status = co_await check_empty(named.id);
  if (status) co_return handle;
  (void)co_await handle->close();
  if (status.error().code == Code::stale) co_return nullptr;
  co_return fail(status.error());
}

// We hold its lease, so any host that locks a name in it from now on will wait for us.
Task<Status> Directories::check_empty(FileId directory) {
  CO_ASSIGN(auto entries, co_await index_.entries(directory));
  for (const NameEntry& entry : entries) {
    CO_TRY(co_await context_.registry.refresh(entry.holder));
    const bool in_progress = !context_.registry.has_ended(entry.holder);
    CO_ASSIGN(auto named, co_await index_.resolve(Name{directory, entry.hash}));
    if (named || (in_progress && guard("rmdir_sees_locked_names"))) {
      co_return fail(Code::not_empty, "the directory is not empty");
    }
    const Name abandoned{directory, entry.hash};
    if (!entry.holder || in_progress) continue;
    CO_TRY(co_await index_.lock(abandoned));
    CO_TRY(co_await index_.unlock(abandoned));
  }
  co_return ok();
}

// We have locked a name in it, so any host that takes its lease from now on will find it not empty.
Task<Status> Directories::check_open_for_names(FileId directory) {
  const Geometry& geometry = context_.geometry();
  const Duration deadline = context_.deadline(session_.patience());
  Claim<LeaseRecord> lease(session_, geometry.lease(directory.index));
  Backoff backoff(session_, 500us, 50ms);
  while (directory != root_directory && guard("create_waits_for_rmdir")) {
    CO_TRY(co_await lease.load());
    CO_TRY(co_await context_.registry.refresh(lease->writer));
    if (lease->background || lease->generation != directory.generation ||
        context_.registry.has_ended(lease->writer)) {
      break;
    }
    if (context_.has_passed(deadline)) co_return fail(keeps_changing());
    CO_TRY(co_await backoff.pause());
    // Its remover may keep the lease for as long as it likes, once the name is gone.
    auto records = co_await read_file(session_, directory);
    if (!records || !records->is_linked()) break;
  }
  auto records = co_await read_file(session_, directory);
  if (failed_with(records, Code::stale) || (records && !records->is_linked())) {
    co_return fail(no_such_name());
  }
  CO_TRY(records);
  if (records->inode.kind != FileKind::directory)
    co_return fail(Code::not_directory, "not a directory");
  if (directory == root_directory || !guard("create_resolves_its_directory")) co_return ok();
  co_return co_await check_not_replaced(directory, records->inode);
}

// A host that died in a rename over `directory` has left it linked, and outranked.
Task<Status> Directories::check_not_replaced(FileId directory, InodeRecord inode) {
  for (int attempt = 0; attempt < max_attempts; ++attempt) {
    auto named = co_await index_.resolve(index_.name_of(inode.parent, inode.name));
    if (!failed_with(named, Code::stale)) CO_TRY(named);
    if (named && *named && (*named)->id == directory) co_return ok();
    // It has lost that name. Only a rename, which rewrites the inode, can have given it another.
    auto now = co_await read_file(session_, directory);
    if (!failed_with(now, Code::stale)) CO_TRY(now);
    if (!now || !now->is_linked()) co_return fail(no_such_name());
    if (std::tie(now->inode.parent, now->inode.name, now->inode.changed) ==
        std::tie(inode.parent, inode.name, inode.changed)) {
      reached("create_in_replaced_directory");
      co_return fail(no_such_name());
    }
    inode = now->inode;
  }
  co_return fail(keeps_changing());
}

Task<Status> Directories::check_not_inside(FileId directory, FileId ancestor) {
  for (uint32_t depth = 0; depth < context_.geometry().files; ++depth) {
    if (directory == ancestor) co_return fail(Code::invalid, "a directory cannot go inside itself");
    if (directory == root_directory) co_return ok();
    CO_ASSIGN(FileRecords records, co_await read_file(session_, directory));
    directory = records.inode.parent;
  }
  co_return fail(Code::damaged, "the directories form a loop; run 'atsfs check'");
}

// One attempt: if it loses, another host has just done the same.
Task<> Directories::note_change(FileId directory) {
  Claim<InodeRecord> inode(session_, context_.geometry().inode(directory.index));
  Status loaded = co_await inode.load();
  if (!loaded || inode->generation != directory.generation || !inode->linked) co_return;
  InodeRecord next = inode.record();
  next.modified = next.changed = session_.runtime().wall_time();
  (void)co_await inode.try_write(std::move(next));
}

Task<Status> Directories::settle(FileId directory, std::string name) {
  const Name abandoned = index_.name_of(directory, name);
  CO_TRY(co_await index_.lock(abandoned));
  co_return co_await index_.unlock(abandoned);
}

}  // namespace atsfs
