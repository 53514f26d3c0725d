#include "names/directories.h"

#include <charconv>

namespace atsfs {
namespace {

constexpr size_t parallel_inode_reads = 64;
// A damaged inode has no name to show. To leave it out would tell a backup that the file has been
// deleted, and to fail the listing would hide its neighbours. So it is listed under this and its
// index, and a lookup of that name fails, even if the inode can be read again by then.
constexpr std::string_view stand_in = "atsfs-damaged-file-";

Task<Status> load_inode(HostSession& session, FileIndex index) {
  Claim<InodeRecord> inode(session, session.geometry().inode(index));
  co_return co_await inode.load();
}

bool is_bad_sector(const auto& result) {
  return failed_with(result, Code::damaged) || failed_with(result, Code::io);
}

}  // namespace

Directories::Directories(ImageContext& context, Images& images, FileAttributes& attributes)
    : session_(context.session),
      images_(images),
      attributes_(attributes),
      index_(context),
      locks_(context, index_),
      changes_(context, images, index_, locks_),
      running_(session_.runtime()) {}

Result<Gate::Entry> Directories::begin_change() {
  if (closed_) return fail(being_unmounted());
  return running_.enter();
}

Task<Status> Directories::close() {
  closed_ = true;
  while (!running_.is_empty()) CO_TRY(co_await session_.wait(running_.emptied()));
  co_return ok();
}

void Directories::expect(Look& look, FileId directory, std::string_view name) const {
  if (const std::optional<FileId> file = index_.expect(look, index_.name_of(directory, name)))
    attributes_.expect(look, *file);
}

LookAhead Directories::look_ahead(FileId directory, std::span<const std::string> names) const {
  Look look = index_.new_look();
  look.expect_file(directory.index);
  for (const std::string& name : names) expect(look, directory, name);
  if (names.empty() && look.has_seen_root(directory.index)) attributes_.expect(look, directory);
  look.send();
  return {std::move(look), changes_.count(), images_.mark(directory)};
}

// The kernel orders this host's calls in one directory, and must get their answers in that order.
Look Directories::look_from(const LookAhead* ahead) const {
  return ahead && ahead->changes == changes_.count() ? ahead->look : index_.new_look();
}

Task<Result<Attributes>> Directories::describe(Look look, FileId directory, std::string name,
                                               Caller caller) {
  expect(look, directory, name);
  CO_TRY(co_await check_access(look, directory, right_to_search, std::move(caller)));
  CO_ASSIGN(Named named, co_await lookup(look, directory, std::move(name)));
  co_return co_await attributes_.describe(look, named.id, std::move(named.inode));
}

Task<Result<Named>> Directories::lookup(FileId directory, std::string name) {
  Look look = index_.new_look();
  co_return co_await lookup(look, directory, std::move(name));
}

Task<Result<Named>> Directories::lookup(Look& look, FileId directory, std::string name) {
  Result<Named> named = co_await index_.lookup(look, directory, name);
  if (failed_with(named, Code::not_found) && name.starts_with(stand_in)) {
    FileIndex index;
    std::from_chars(name.data() + stand_in.size(), name.data() + name.size(), index.value);
    if (index == FileIndex{} || index.value >= session_.geometry().files) co_return named;
    Claim<InodeRecord> inode(session_, session_.geometry().inode(index));
    CO_TRY(co_await inode.load());
    if (inode.record().linked && inode.record().parent == directory)
      co_return fail(Code::io, "{} stands for a file that is still there; list it again", name);
  }
  co_return named;
}

Task<Result<std::vector<DirectoryEntry>>> Directories::list(FileId directory) {
  CO_ASSIGN(FileRecords records, co_await read_file(session_, directory));
  if (records.inode.kind != FileKind::directory) co_return fail(not_a_directory());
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
  Look look = index_.new_look();
  auto named = co_await index_.resolve(look, directory, entry);
  if (named && !*named) named = co_await index_.resolve(Name{directory, entry.hash});
  for (FileIndex index : {FileIndex{entry.file}, FileIndex{entry.incoming}}) {
    if (!is_bad_sector(named)) break;
    if (index == FileIndex{}) continue;
    // An array that fails every read says nothing about this file.
    if (failed_with(named, Code::io)) CO_TRY(co_await load_inode(session_, directory.index));
    const Status loaded = co_await load_inode(session_, index);
    if (!is_bad_sector(loaded)) continue;
    into.push_back({fmt::format("{}{}", stand_in, index), {index}, FileKind::regular});
    co_return ok();
  }
  CO_TRY(named);
  if (*named) into.push_back({(*named)->inode.name, (*named)->id, (*named)->inode.kind});
  co_return ok();
}

struct Directories::Claimed {
  explicit Claimed(Runtime& runtime) : task(runtime) {}

  bool has_likely() const { return handle && *handle && (*handle)->id() == likely; }
  Task<Status> await_likely() {
    (void)co_await task.join();
    co_return has_likely() ? ok() : fail(file_is_gone());
  }

  TaskGroup task;
  std::optional<FileId> likely;
  Result<std::unique_ptr<Handle>> handle;
};

Task<> Directories::claim(Claimed& claimed, FileKind kind, bool is_quick) {
  auto creating = is_quick ? images_.create_quickly(&claimed.likely) : images_.create();
  claimed.handle = co_await creating;
  if (claimed.handle && *claimed.handle && kind == FileKind::directory)
    (*claimed.handle)->image().lease_holder().mark_as_directory();
}

Task<Result<OpenedFile>> Directories::create(FileId directory, std::string name, FileKind kind,
                                             Ownership ownership, CommitNote* note,
                                             const LookAhead* ahead) {
  CO_ASSIGN(auto running, begin_change());
  Look look = look_from(ahead);
  Result<Named> existing = co_await lookup(look, directory, name);
  if (existing) co_return fail(name_is_taken());
  if (existing.error().code != Code::not_found) co_return fail(existing.error());

  Move first_name{.kind = kind,
                  .directory = directory,
                  .name = name,
                  .ownership = ownership,
                  .note = note,
                  .earlier = &look};
  Result<InodeRecord> status = fail(no_such_name());
  // The name is locked while the lease is claimed. That is seldom lost, and then both begin again.
  Claimed claimed(session_.runtime());
  claimed.task.spawn(claim(claimed, kind, true));
  if (claimed.likely) {
    Move early = first_name;
    early.file = *claimed.likely;
    early.await_lease = std::bind_front(&Claimed::await_likely, &claimed);
    status = co_await changes_.give_first_name(std::move(early));
  }
  (void)co_await claimed.task.join();
  if (!status && !claimed.has_likely()) {
    if (claimed.handle == nullptr) co_await claim(claimed, kind, false);
    if (!claimed.handle) co_return fail(claimed.handle.error());
    first_name.file = (*claimed.handle)->id();
    status = co_await changes_.give_first_name(std::move(first_name));
  }
  CO_ASSIGN(std::unique_ptr<Handle> handle, std::move(claimed.handle));
  const FileId file = handle->id();
  look = index_.new_look();
  Result<Attributes> attributes = fail(no_such_name());
  if (status) attributes = co_await attributes_.describe(look, file, *status);
  if (!attributes || kind == FileKind::directory) (void)co_await handle->close();
  CO_TRY(status);
  CO_TRY(attributes);
  co_return OpenedFile{*attributes, std::move(handle)};
}

Task<Result<OpenedFile>> Directories::create_unnamed(Ownership ownership, FileId made_in) {
  CO_ASSIGN(auto running, begin_change());
  CO_ASSIGN(std::unique_ptr<Handle> handle, co_await images_.create());
  const FileId file = handle->id();
  Claim<InodeRecord> inode(session_, session_.geometry().inode(file.index));
  Status status = co_await inode.load_and_update([&](InodeRecord& next) {
    next = new_inode(file, FileKind::regular, ownership, session_.runtime().wall_time());
    next.parent = made_in;
    return Decision::write;
  });
  Look look = index_.new_look();
  Result<Attributes> attributes = co_await attributes_.describe(look, file, inode.record());
  if (!status || !attributes) (void)co_await handle->close();
  CO_TRY(status);
  CO_TRY(attributes);
  co_return OpenedFile{*attributes, std::move(handle)};
}

Task<Status> Directories::link(Handle& unnamed, FileId directory, std::string name, RenameMode mode,
                               CommitNote* note) {
  CO_ASSIGN(auto running, begin_change());
  CO_TRY(check_name(name));
  CO_ASSIGN(FileRecords records, co_await read_file(session_, unnamed.id()));
  if (!records.inode.name.empty() || !unnamed.image().is_writer()) {
    co_return fail(Code::unsupported, "a file can be given a name only once");
  }
  // The name must never lead to less than the whole file.
  CO_TRY(co_await unnamed.publish());
  CO_TRY(co_await unnamed.sync());
  Move first_name{
      .file = unnamed.id(), .directory = directory, .name = name, .mode = mode, .note = note};
  CO_TRY(co_await changes_.give_first_name(std::move(first_name)));
  co_return ok();
}

Task<Status> Directories::rename(FileId from_directory, std::string from_name, FileId to_directory,
                                 std::string to_name, RenameMode mode, CommitNote* note,
                                 Caller caller) {
  CO_ASSIGN(auto running, begin_change());
  CO_TRY(check_name(to_name));
  Move move{.directory = to_directory,
            .name = std::move(to_name),
            .mode = mode,
            .note = note,
            .caller = std::move(caller)};
  co_return co_await changes_.rename(from_directory, std::move(from_name), std::move(move));
}

Task<Status> Directories::remove(FileId directory, std::string name, FileKind kind,
                                 CommitNote* note, Caller caller, std::optional<FileId> only) {
  CO_ASSIGN(auto running, begin_change());
  co_return co_await changes_.remove(directory, std::move(name), kind, note, std::move(caller),
                                     only);
}

Task<Status> Directories::settle(FileId directory, std::string name) {
  return locks_.settle(index_.name_of(directory, name), NameLocks::For::background);
}

Task<> Directories::finish_change(FileId directory, std::string name) {
  const Result<Gate::Entry> running = begin_change();
  if (running) co_await changes_.finish(directory, std::move(name));
}

}  // namespace atsfs
