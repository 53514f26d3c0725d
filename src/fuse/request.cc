#include "fuse/request.h"

#include <fcntl.h>
#include <linux/fuse.h>

#include "base/hooks.h"
#include "fuse/backing_files.h"
#include "fuse/guest_tickets.h"
#include "guest/set_aside_image.h"
#include "image/tickets.h"
#include "machine/process.h"

namespace atsfs::fuse {
namespace {

constexpr Duration longest_wait_for_rejoin = 10s;

// Without this the kernel sends one write to a file at a time. libfuse 3.14.0 cannot ask for it,
// which is why these answers are laid out here.
constexpr uint32_t parallel_direct_writes = 1 << 6;

void split_time(WallTime time, uint64_t& seconds, uint32_t& nanoseconds) {
  auto whole = std::chrono::floor<std::chrono::seconds>(time);
  seconds = whole.time_since_epoch().count();
  nanoseconds = (time - whole).count();
}

template <typename Answer>
bool send(fuse_req_t request, const Answer& answer) {
  return fuse_reply_buf(request, reinterpret_cast<const char*>(&answer), sizeof answer) == 0;
}

// For a size that was found without the writer's journal, and so must not overtake a stat's.
SeenSize undated(SeenSize seen) {
  seen.asked_at = {};
  return seen;
}

// The kernel counts it as a lookup, unless the answer fails to reach it.
fuse_entry_out to_entry(const Request& request, Attributes attributes) {
  if (attributes.kind == FileKind::directory) {
    return {.nodeid = attributes.id.inode_number(), .attr = to_kernel(attributes)};
  }
  const SeenSize seen = request.seen_size(attributes);
  const uint64_t node = request.filesystem.nodes.look_up(request.id, attributes.id, seen);
  attributes.size = request.filesystem.nodes.tell(node, undated(seen));
  return {.nodeid = node, .attr = to_kernel(attributes)};
}

Task<> answer_failure(Request request, Task<Status> operation, std::string name,
                      [[maybe_unused]] KeptRequests::Kept kept) {
  request.connection.interruptible.insert(request.header.unique);
  Status status = co_await operation;
  request.connection.interruptible.erase(request.header.unique);
  if (!status) request.reply_error(status.error(), name);
}

// `program` is by its executable, and `as_a_guest` by its command line if it is taken for a guest.
// Its other descriptors of the file pass on what it has shown.
Task<Status> assign(Request request, Opening& opening, Process process, Program program,
                    std::optional<Program> as_a_guest, bool is_guests_disk) {
  Host& host = request.filesystem.host;
  OpenFiles& files = request.filesystem.files;
  Handle& handle = *opening.handle;
  auto has_shown = [&](const Opening& any) {
    return !any.closing && any.handle->token().process == process &&
           any.handle->token().guest.credential.is_a_guests();
  };
  if (has_shown(opening)) co_return ok();
  std::optional<Credential> credential;
  const auto earlier = std::ranges::find_if(opening.file.openings, has_shown);
  if (earlier != opening.file.openings.end()) {
    opening.marks.path_hash = earlier->marks.path_hash;
    opening.marks.qcow2_parts = earlier->marks.qcow2_parts;
  } else if (as_a_guest) {
    credential = co_await first_credential(request, opening, process, *as_a_guest);
    opening.marks.is_yet_to_seek = true;
  }
  CO_TRY(files.assign(opening, process, program, request.user(), is_guests_disk));
  if (credential) tickets::show(handle, *credential);
  if (has_shown(opening)) host.link_watch().add(handle, opening.marks.user);
  co_return ok();
}

Task<Program> by_command_line(Request request, Process caller) {
  return request.filesystem.programs.as_a_guest(caller, pid_t(request.header.pid),
                                                request.header.uid);
}

}  // namespace

fuse_attr to_kernel(const Attributes& attributes) {
  fuse_attr result{
      .ino = attributes.id.inode_number(),
      .size = attributes.size,
      .blocks = divide_up(attributes.allocated_bytes, 512),
      .mode =
          attributes.ownership.mode | (attributes.kind == FileKind::directory ? S_IFDIR : S_IFREG),
      .nlink = attributes.linked,  // for a directory, 1 means that subdirectories are not counted
      .uid = attributes.ownership.user,
      .gid = attributes.ownership.group,
      .blksize = block_bytes,
  };
  split_time(attributes.accessed, result.atime, result.atimensec);
  split_time(attributes.modified, result.mtime, result.mtimensec);
  split_time(attributes.changed, result.ctime, result.ctimensec);
  return result;
}

Task<std::shared_ptr<Volume>> Request::volume() const {
  Host& host = filesystem.host;
  Instant deadline = host.loop().now() + longest_wait_for_rejoin;
  while (host.volume()->is_fenced() && !connection.stopping && host.loop().now() < deadline) {
    co_await host.loop().sleep(20ms);
  }
  co_return host.volume();
}

Task<Result<Opening*>> Request::open(Marks marks, uint32_t rights) const {
  if (Opening* inherited = filesystem.files.find_opening({id})) co_return inherited;
  const std::shared_ptr<Volume> present = co_await volume();
  CO_TRY(require_same_lineage(*present));
  CO_TRY(co_await present->check_access(file(), rights, caller()));
  if (connection.number != the_mount) {
    CO_TRY(co_await refuse_if_set_aside(*present, file(), connection.terms.exported_as));
  }
  const auto keeps_the_caps = filesystem.host.activity().meter(file());
  filesystem.host.cap_watch().begin_learning(file());
  std::shared_ptr<const Walks::Step> step;
  if (header.opcode == FUSE_OPEN && connection.is_the_mount())
    step = filesystem.walks.step_of(header.pid, *present, file());
  const LookAhead* const ahead = step ? &step->ahead : nullptr;
  CO_ASSIGN(std::unique_ptr<Handle> handle, co_await present->open(file(), ahead));
  marks.node = inode;
  // Only now, or any number of calls could pass at once.
  marks.user = user();
  Status admitted = filesystem.files.check_room(marks.user, handle->id());
  if (admitted && !connection.is_the_mount()) admitted = handle->check_is_named();
  if (!admitted) {
    (void)co_await handle->close();
    co_return fail(admitted.error());
  }
  co_return &filesystem.files.add({id}, present, std::move(handle), marks);
}

// The owner and mode that an export with an owner shows never change, so the kernel is right.
Caller Request::caller() const {
  if (connection.terms.owner) return {};
  return {header.uid, header.gid, std::bind_front(privileges_of, pid_t(header.pid), header.uid),
          [thread = pid_t(header.pid)] { return process_of(thread).id; }};
}

Task<Program> Request::identify_caller(int flags) const {
  if ((flags & O_ACCMODE) == O_WRONLY) co_return Program::unknown;
  const auto thread = pid_t(header.pid);
  const Program program =
      co_await filesystem.programs.identify(process_of(thread), thread, header.uid);
  co_return program == Program::tpm && (flags & O_ACCMODE) != O_RDWR ? Program::other : program;
}

// What a guest cannot read is its log, and no disk.
Task<Status> Request::assign_to_caller(Opening& opening, Program program, int flags) const {
  const Process caller = process_of(pid_t(header.pid));
  const bool is_guests_disk =
      (flags & O_ACCMODE) != O_WRONLY &&
      (is_part_of_qemu(program) || is_qemu(caller) || filesystem.host.is_exported_to(caller));
  const bool is_for_writing = (flags & O_ACCMODE) == O_RDWR;
  std::optional<Program> as_a_guest;
  if (runs_a_guest(program)) as_a_guest = program;
  if (program == Program::unknown && is_guests_disk)
    as_a_guest = co_await by_command_line(*this, caller);
  Status assigned = co_await assign(*this, opening, caller, program, as_a_guest, is_guests_disk);
  if (assigned && is_for_writing) excuse_backing_file(filesystem.host, opening);
  if (assigned) co_await note_commit(*this, opening, is_for_writing);
  if (assigned) assigned = co_await lock_for_guest(opening, is_for_writing);
  if (assigned && is_guests_disk)
    assigned = co_await filesystem.files.note_backing_files(opening, is_for_writing);
  if (!assigned) (void)co_await filesystem.files.close(opening);
  co_return assigned;
}

// It may be under another name, or have been given the descriptor.
Task<Status> Request::assign_to_locker(Opening& opening, Process locker) const {
  const Token& token = opening.handle->token();
  if (locker == token.process && token.guest.credential.is_a_guests()) co_return ok();
  Program program = opening.program();
  if (locker != token.process) program = co_await identify_caller(O_RDWR);
  std::optional<Program> as_a_guest;
  if (runs_a_guest(program)) as_a_guest = program;
  if (!is_part_of_qemu(program)) as_a_guest = co_await by_command_line(*this, locker);
  co_return co_await assign(*this, opening, locker, program, as_a_guest, true);
}

// A QEMU may have any name, but it brings no memory without its option.
Task<Status> Request::assign_to_seeker(Opening& opening) const {
  const Token& token = opening.handle->token();
  if (token.guest.credential.is_a_guests() || opening.handle->is_suspended()) co_return ok();
  const Process seeker = process_of(pid_t(header.pid));
  Program program = opening.program();
  if (seeker != token.process) program = co_await identify_caller(O_RDWR);
  Program as_a_guest = program;
  if (program == Program::other) as_a_guest = co_await by_command_line(*this, seeker);
  if (!runs_a_guest(program) && as_a_guest != Program::incoming_guest) co_return ok();
  CO_TRY(co_await assign(*this, opening, seeker, program, as_a_guest, true));
  co_return co_await note_guests_open(*this, opening);
}

Task<Result<bool>> Request::is_done(Volume& volume) const {
  CO_ASSIGN(const bool was_committed, co_await volume.was_committed(note.commit));
  if (!was_committed) CO_TRY(require_same_lineage(volume));
  co_return was_committed;
}

Status Request::require_same_lineage(const Volume& volume) const {
  const uint64_t present = volume.lineage().breaks + 1;
  if (note.lineage == 0) store_in_order(note.lineage, present);
  const bool was_taken_over =
      note.lineage != present && guard("inherited_change_fails_after_a_takeover");
  if (!was_taken_over) return ok();
  return fail(Code::io, "this host was taken over in the middle of this call; make it again");
}

SeenSize Request::seen_size(const Attributes& found) const {
  return leased_size(filesystem.files.find(found.id)).value_or(SeenSize{found.size, arrived});
}

Status Request::reply_errno(int number) const {
  fuse_reply_err(raw, number);
  return ok();
}

void Request::reply_error(const Error& error, std::string_view name) const {
  filesystem.failures.report(error, file(), name);
  if (error.code == Code::damaged) filesystem.host.activity().note_damage(file(), arrived);
  fuse_reply_err(raw, to_errno(error.code));
}

Status Request::reply_entry(const Attributes& found) const {
  const fuse_entry_out entry = to_entry(*this, found);
  if (!send(raw, entry)) filesystem.nodes.forget(entry.nodeid, 1);
  return ok();
}

Status Request::reply_node(uint64_t node, const Attributes& found) const {
  if (!filesystem.nodes.find(node)) return reply_errno(ENOENT);
  fuse_entry_out entry{.nodeid = node, .attr = to_kernel(found)};
  entry.attr.size = filesystem.nodes.tell(node, seen_size(found));
  filesystem.nodes.note_lookup(node);
  if (!send(raw, entry)) filesystem.nodes.forget(node, 1);
  return ok();
}

Status Request::reply_attributes(const Attributes& found) const {
  Attributes attributes = found;
  if (filesystem.nodes.find(inode)) {
    const SeenSize seen = seen_size(found);
    const bool may_lag = header.opcode == FUSE_SETATTR && !filesystem.files.find(found.id);
    attributes.size = filesystem.nodes.tell(inode, may_lag ? undated(seen) : seen);
  }
  if (const std::optional<Owner>& owner = connection.terms.owner) {
    attributes.ownership.user = owner->user;
    attributes.ownership.group = owner->group;
    attributes.ownership.mode = S_IRUSR | S_IWUSR;
  }
  send(raw, fuse_attr_out{.attr = to_kernel(attributes)});
  return ok();
}

Task<Status> Request::reply_opened(Opening& opening, const Attributes* created) const {
  struct Created {
    fuse_entry_out entry;
    fuse_open_out open;
  };
  if (const Status noted = co_await note_guests_open(*this, opening); !noted) {
    (void)co_await filesystem.files.close(opening);
    co_return noted;
  }
  fuse_open_out open{.fh = opening.id().value};
  if (opening.program() != Program::tpm) open.open_flags = FOPEN_DIRECT_IO | parallel_direct_writes;
  fuse_entry_out entry{};
  if (created) {
    entry = to_entry(*this, *created);
    opening.marks.node = entry.nodeid;
    filesystem.files.keep(opening);
  }
  const bool delivered = created ? send(raw, Created{entry, open}) : send(raw, open);
  if (!delivered && created) filesystem.nodes.forget(entry.nodeid, 1);
  if (!delivered) (void)co_await filesystem.files.close(opening);
  co_return ok();
}

void Request::serve(Task<Status> operation, std::string name) const {
  connection.routed.emplace(
      answer_failure(*this, std::move(operation), std::move(name), std::move(connection.incoming)));
}

}  // namespace atsfs::fuse
