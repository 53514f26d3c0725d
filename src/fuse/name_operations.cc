// Directories and the names in them. A node id stands for a FileId (nodes.h), so the kernel's
// inodes stay valid across a rejoin.
#include <fcntl.h>
#include <linux/fs.h>
#include <unistd.h>

#include "fuse/fenced_tpms.h"
#include "fuse/request.h"
#include "layout/caps.h"

namespace atsfs::fuse {
namespace {

// How the front end passes O_TMPFILE on: as a create of the one name that no file can have.
constexpr std::string_view no_name = "/";

// Fails unless the caller may make a file there.
Task<Result<Ownership>> new_ownership(Request request, Volume& volume, FileId directory,
                                      mode_t mode, FileKind kind,
                                      const LookAhead* ahead = nullptr) {
  const fuse_ctx* caller = fuse_req_ctx(request.raw);
  Ownership ownership{.mode = mode & 07777, .user = caller->uid, .group = caller->gid};
  CO_ASSIGN(Attributes parent, co_await volume.attributes(directory, ahead));
  CO_TRY(request.caller().check_access(parent.ownership, parent.kind, right_to_change_names));
  if (parent.ownership.mode & S_ISGID) {
    ownership.group = parent.ownership.group;
    if (kind == FileKind::directory) ownership.mode |= S_ISGID;
  }
  co_return ownership;
}

// What an earlier daemon has made for this request, if anything.
Task<Result<std::optional<Attributes>>> find_made(Request request, Volume& volume, FileId directory,
                                                  std::string name) {
  const Result<bool> is_done = co_await volume.was_committed(request.note.commit);
  if (is_done == false) {
    CO_TRY(request.require_same_lineage(volume));
    co_return std::nullopt;
  }
  const Result<Attributes> made = co_await volume.attributes(request.note.commit.attempt.file);
  // Nobody else can have given it its first name.
  if (!made || !made->linked) CO_TRY(is_done);
  CO_TRY(made);
  co_await volume.finish_name_change(directory, std::move(name));
  co_return *made;
}

Task<Result<OpenedFile>> create_file(Request request, Volume& volume, FileId directory,
                                     std::string name, mode_t mode) {
  CO_ASSIGN(const std::optional<Attributes> made,
            co_await find_made(request, volume, directory, name));
  if (made) {
    CO_ASSIGN(std::unique_ptr<Handle> handle, co_await volume.open(made->id));
    co_return OpenedFile{*made, std::move(handle)};
  }
  const auto step = request.filesystem.walks.step_of(request.header.pid, volume, directory);
  const LookAhead* const ahead = step ? &step->ahead : nullptr;
  CO_ASSIGN(Ownership ownership,
            co_await new_ownership(request, volume, directory, mode, FileKind::regular, ahead));
  if (name == no_name) co_return co_await volume.create_unnamed(ownership, directory);
  co_return co_await volume.create(directory, name, ownership, &request.note.commit, ahead);
}

Task<Status> lookup(Request request, fuse_ino_t parent, std::string name) {
  auto volume = co_await request.volume();
  const std::optional<uint64_t> node = request.filesystem.size_refresher.node_named(name);
  if (node && parent == FUSE_ROOT_ID && request.user() == geteuid()) {
    CO_ASSIGN(Attributes found,
              co_await volume->attributes(request.filesystem.nodes.file_of(*node)));
    co_return request.reply_node(*node, found);
  }
  Walks& walks = request.filesystem.walks;
  walks.note_lookup(file_id(parent), name);
  const auto step = walks.step_of(request.header.pid, *volume, file_id(parent));
  if (step) request.arrived = step->sent;
  const Result<Attributes> found = co_await volume->lookup(file_id(parent), name, request.caller(),
                                                           step ? &step->ahead : nullptr);
  // IMAGE@NAME may be longer than a file's name.
  if (failed_with(found, Code::not_found) || failed_with(found, Code::name_too_long)) {
    const Status answered = co_await look_up_snapshot(request, *volume, file_id(parent), name);
    if (!failed_with(answered, Code::not_found)) co_return answered;
  }
  CO_ASSIGN(const Attributes attributes, found);
  request.filesystem.failures.remember(attributes.id, file_id(parent), name);
  co_return request.reply_entry(attributes);
}

void forget(fuse_req_t raw, fuse_ino_t inode, uint64_t lookups) {
  Filesystem& filesystem = Request(raw).filesystem;
  filesystem.nodes.forget(inode, lookups);
  filesystem.snapshot_nodes.forget(inode, lookups);
  fuse_reply_none(raw);
}

Task<Status> create(Request request, fuse_ino_t parent, std::string name, mode_t mode,
                    fuse_file_info info) {
  CO_TRY(refuse_a_fenced_tpm(request));
  const Program program = co_await request.identify_caller(info.flags);
  auto volume = co_await request.volume();
  if (Opening* inherited = request.filesystem.files.find_opening({request.id})) {
    if ((info.flags & O_ACCMODE) != O_RDONLY) inherited->handle->open_for_writing();
    CO_TRY(co_await request.assign_to_caller(*inherited, program, info.flags));
    const Result<Attributes> made = co_await volume->attributes(inherited->handle->id());
    if (made) co_return co_await request.reply_opened(*inherited, &*made);
    (void)co_await request.filesystem.files.close(*inherited);
    co_return fail(made.error());
  }
  if (request.note.commit.state == CommitNote::State::unsent)
    CO_TRY(request.filesystem.files.check_room(request.user()));
  auto created = co_await create_file(request, *volume, file_id(parent), name, mode);
  if (failed_with(created, Code::exists) && !(info.flags & O_EXCL)) {
    // Another host made it after the kernel's lookup. This answer makes the kernel look again, and
    // open that file with the proper check of permissions.
    co_return request.reply_errno(ESTALE);
  }
  if (!created) co_return fail(created.error());
  Opening& opening = request.filesystem.files.add({request.id}, volume, std::move(created->handle),
                                                  {.is_synchronous = bool(info.flags & O_DSYNC),
                                                   .unnamed = name == no_name,
                                                   .user = request.user()});
  if ((info.flags & O_ACCMODE) != O_RDONLY) opening.handle->open_for_writing();
  co_await request.filesystem.host.cap_watch().learn_of_new(created->attributes.id, file_id(parent),
                                                            name != no_name);
  if (name != no_name)
    request.filesystem.failures.remember(created->attributes.id, file_id(parent), name);
  CO_TRY(co_await request.assign_to_caller(opening, program, info.flags));
  if (request.header.pid != 0) opening.as_created = {request.header.pid, created->attributes};
  co_return co_await request.reply_opened(opening, &created->attributes);
}

Task<Status> make_node(Request request, fuse_ino_t parent, std::string name, mode_t mode, dev_t) {
  if (!S_ISREG(mode)) co_return request.reply_errno(EPERM);
  auto volume = co_await request.volume();
  CO_ASSIGN(OpenedFile created,
            co_await create_file(request, *volume, file_id(parent), name, mode));
  CO_TRY(co_await created.handle->close());
  co_return request.reply_entry(created.attributes);
}

Task<Status> make_directory(Request request, fuse_ino_t parent, std::string name, mode_t mode) {
  auto volume = co_await request.volume();
  CO_ASSIGN(const std::optional<Attributes> earlier,
            co_await find_made(request, *volume, file_id(parent), name));
  if (earlier) co_return request.reply_entry(*earlier);
  CO_ASSIGN(Ownership ownership,
            co_await new_ownership(request, *volume, file_id(parent), mode, FileKind::directory));
  CO_ASSIGN(Attributes made, co_await volume->make_directory(file_id(parent), name, ownership,
                                                             &request.note.commit));
  co_return request.reply_entry(made);
}

// A file has at most one name, so only a file from O_TMPFILE can be linked.
Task<Status> link(Request request, fuse_ino_t node, fuse_ino_t parent, std::string name) {
  const FileId file = request.filesystem.nodes.file_of(node);
  auto present = co_await request.volume();
  CO_ASSIGN(const std::optional<Attributes> linked,
            co_await find_made(request, *present, file_id(parent), name));
  Opening* opening = request.filesystem.files.find_unnamed(file);
  auto note_its_name = [&] {
    opening->marks.unnamed = false;
    request.filesystem.files.keep(*opening);
  };
  if (linked && opening) note_its_name();
  if (linked) co_return request.reply_entry(*linked);
  if (!opening) co_return request.reply_errno(EPERM);
  // The caller need not be the one who has it open, so this keeps the opening from closing.
  auto permit = co_await opening->file.lock_changes.acquire();
  Volume& volume = *opening->volume;
  CO_TRY(co_await volume.check_access(file_id(parent), right_to_change_names, request.caller()));
  CO_TRY(co_await volume.link(*opening->handle, file_id(parent), name, RenameMode::no_replace,
                              &request.note.commit));
  note_its_name();
  CO_ASSIGN(Attributes attributes, co_await volume.attributes(file));
  co_return request.reply_entry(attributes);
}

Task<Status> unlink(Request request, fuse_ino_t parent, std::string name) {
  CO_TRY(refuse_a_fenced_tpm(request));
  auto volume = co_await request.volume();
  CO_ASSIGN(const bool is_done, co_await request.is_done(*volume));
  if (is_done) co_await volume->finish_name_change(file_id(parent), name);
  Status status;
  if (!is_done)
    status = co_await volume->unlink(file_id(parent), name, &request.note.commit, request.caller());
  if (failed_with(status, Code::not_found))
    co_return co_await refuse_to_unlink(request, *volume, file_id(parent), name);
  CO_TRY(status);
  co_return request.reply_done();
}

Task<Status> remove_directory(Request request, fuse_ino_t parent, std::string name) {
  auto volume = co_await request.volume();
  CO_ASSIGN(const bool is_done, co_await request.is_done(*volume));
  if (is_done) co_await volume->finish_name_change(file_id(parent), name);
  if (!is_done)
    CO_TRY(co_await volume->remove_directory(file_id(parent), name, &request.note.commit,
                                             request.caller()));
  co_return request.reply_done();
}

Task<Result<Caps>> own_caps_of(Request request, Volume& volume, FileId directory,
                               std::string name) {
  const Result<Attributes> file = co_await volume.lookup(directory, name, request.caller());
  if (failed_with(file, Code::not_found)) co_return Caps{};
  CO_TRY(file);
  const Result<std::string> text = co_await volume.get_xattr(file->id, caps_xattr);
  if (failed_with(text, Code::no_attribute) || failed_with(text, Code::stale)) co_return Caps{};
  CO_TRY(text);
  co_return decode_caps(*text);
}

Task<Status> rename(Request request, fuse_ino_t from_parent, std::string from_name,
                    fuse_ino_t to_parent, std::string to_name, unsigned flags) {
  CO_TRY(refuse_a_fenced_tpm(request));
  if (flags & ~RENAME_NOREPLACE) co_return request.reply_errno(EINVAL);
  RenameMode mode = flags ? RenameMode::no_replace : RenameMode::replace;
  auto volume = co_await request.volume();
  CO_ASSIGN(const bool is_done, co_await request.is_done(*volume));
  if (is_done) {
    co_await volume->finish_name_change(file_id(to_parent), to_name);
    co_await volume->finish_name_change(file_id(from_parent), from_name);
    co_return request.reply_done();
  }
  // Or an owner could shed an image's limit, by putting a copy in its place.
  if (mode == RenameMode::replace && !request.caller().is_trusted()) {
    CO_ASSIGN(const Caps caps, co_await own_caps_of(request, *volume, file_id(to_parent), to_name));
    if (caps) co_return request.reply_errno(EPERM);
  }
  CO_TRY(co_await volume->rename(file_id(from_parent), from_name, file_id(to_parent), to_name, mode,
                                 &request.note.commit, request.caller()));
  co_return request.reply_done();
}

Task<Status> open_directory(Request request, fuse_ino_t inode, fuse_file_info info) {
  if (!request.caller().is_trusted()) {  // root need not wait for a rejoin
    auto volume = co_await request.volume();
    CO_TRY(co_await volume->check_access(file_id(inode), right_to_read, request.caller()));
  }
  info.fh = request.id;
  fuse_reply_open(request.raw, &info);
  co_return ok();
}

void release_directory(fuse_req_t raw, fuse_ino_t, fuse_file_info* info) {
  Request(raw).filesystem.listings.drop(info->fh);
  fuse_reply_err(raw, 0);
}

// By the position that follows each. That comes from its name alone, so a pass over a directory can
// go on in another daemon's listing.
Task<Result<Listings::Listing>> list_with_dots(Volume& volume, FileId directory) {
  CO_ASSIGN(auto entries, co_await volume.list(directory));
  FileId parent = directory;
  if (directory != root_directory) {
    CO_ASSIGN(parent, co_await volume.parent(directory));
  }
  Listings::Listing listing{{1, {".", directory, FileKind::directory}},
                            {2, {"..", parent, FileKind::directory}}};
  for (DirectoryEntry& entry : entries) {
    off_t position = Listings::position_of(entry.name);
    while (!listing.try_emplace(position, std::move(entry)).second) ++position;
  }
  co_return listing;
}

// No name that stays in the directory is missed or repeated in one pass over it.
Task<Status> read_directory(Request request, fuse_ino_t inode, size_t size, off_t offset,
                            fuse_file_info info) {
  Listings& listings = request.filesystem.listings;
  if (offset == 0 || !listings.find(info.fh, offset)) {
    const uint32_t user = fuse_req_ctx(request.raw)->uid;
    auto volume = co_await request.volume();
    const FairRoom::Place turn = co_await listings.wait_for_turn(user);
    CO_ASSIGN(Listings::Listing listing, co_await list_with_dots(*volume, file_id(inode)));
    listings.keep(info.fh, user, offset, std::move(listing));
  }
  request.filesystem.walks.note_listing(file_id(inode), info.fh);
  const Listings::Listing& entries = *listings.find(info.fh, offset);
  std::vector<char> answer(size);
  size_t used = 0;
  for (auto next = entries.upper_bound(offset); next != entries.end(); ++next) {
    const auto& [position, entry] = *next;
    struct stat status{};
    status.st_ino = entry.id.inode_number();
    status.st_mode = entry.kind == FileKind::directory ? S_IFDIR : S_IFREG;
    size_t needed = fuse_add_direntry(request.raw, answer.data() + used, size - used,
                                      entry.name.c_str(), &status, position);
    if (needed > size - used) break;
    used += needed;
  }
  fuse_reply_buf(request.raw, answer.data(), used);
  co_return ok();
}

}  // namespace

void add_name_operations(fuse_lowlevel_ops& operations) {
  operations.lookup = route<lookup>;
  operations.forget = forget;
  operations.create = route<create>;
  operations.mknod = route<make_node>;
  operations.mkdir = route<make_directory>;
  operations.link = route<link>;
  operations.unlink = route<unlink>;
  operations.rmdir = route<remove_directory>;
  operations.rename = route<rename>;
  operations.opendir = route<open_directory>;
  operations.readdir = route<read_directory>;
  operations.releasedir = release_directory;
  operations.symlink = [](fuse_req_t raw, const char*, fuse_ino_t, const char*) {
    fuse_reply_err(raw, EPERM);
  };
  // There is no fsyncdir: a change of names is durable before it is answered.
}

}  // namespace atsfs::fuse
