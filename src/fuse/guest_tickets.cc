#include "fuse/guest_tickets.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstring>

#include "base/hooks.h"
#include "fuse/arriving_readers.h"
#include "fuse/backing_files.h"
#include "guest/guest_notes.h"
#include "guest/plugged_disks.h"
#include "guest/saved_bases.h"
#include "image/early_reads.h"
#include "image/image.h"
#include "image/tickets.h"
#include "layout/bucket.h"
#include "machine/links.h"
#include "machine/system_calls.h"

namespace atsfs::fuse {
namespace {

constexpr Duration patience = 2s, gap_between_attempts = 50ms;
constexpr Duration gap_between_explanations = 1min, time_to_hear = 4s;

const GuestState& state_of(const Opening& opening) { return opening.handle->token().guest; }

bool takes_locks(const Opening& opening) {
  return opening.handle->token().has_run ||
         std::ranges::any_of(opening.of_its_process(), [](const Opening* any) {
           return any->file.locks->holds_exactly(any->id(), qemu_reads);
         });
}

// With no locks, the next chance to refuse it is its first write, when its source may have ended.
Task<Status> await_ticket(Request request, Opening& opening) {
  Handle& handle = *opening.handle;
  EventLoop& loop = request.filesystem.host.loop();
  for (const Instant deadline = loop.now() + patience;;) {
    const Result<bool> has_one = co_await tickets::match_links(handle);
    if (has_one.value_or(true) || opening.marks.had_readers) co_return ok();
    if (loop.now() >= deadline || !handle.is_being_handed_here()) break;
    co_await loop.sleep(gap_between_attempts);
  }
  co_await explain_missing_ticket(request.filesystem, opening);
  co_return fail(Code::superseded, "this QEMU's guest comes from elsewhere, and has no ticket");
}

// A `cont` that fails can be repeated. The close of a target that has just ended may be on its way.
Task<Status> take_back(Request request, Opening& opening) {
  EventLoop& loop = request.filesystem.host.loop();
  for (const Instant deadline = loop.now() + patience;;) {
    const Status begun = co_await tickets::begin_hold(*opening.handle);
    if (!failed_with(begun, Code::busy))
      co_return failed_with(begun, Code::superseded) ? begun : ok();
    if (loop.now() >= deadline) co_return begun;
    co_await loop.sleep(gap_between_attempts);
  }
}

Task<Startup> startup_of_caller(Request request) {
  return request.filesystem.programs.startup_of(pid_t(request.header.pid), request.header.uid);
}

// No source's end will begin its hold, and it could not migrate with a disk that it never writes.
Task<Status> hold_if_it_loads_state(Request request, Opening& opening) {
  const Handle& handle = *opening.handle;
  if (handle.is_being_handed_here() || handle.is_held_for(Access::exclusive)) co_return ok();
  const Startup startup = co_await startup_of_caller(request);
  co_return startup == Startup::loads_state ? co_await take_back(request, opening) : ok();
}

// Only its first open comes before its memory does.
Task<> hold_once_it_has_arrived(Opening& opening) {
  if (!opening.marks.is_yet_to_seek && opening.program() != Program::tpm)
    co_await tickets::note_arrival(*opening.handle);
}

// A QEMU with no locks takes up a disk that it may write. An error of the array's must not keep it
// from running, so its next change makes up for that.
Task<Status> take_up(Request request, Opening& opening) {
  CO_TRY(co_await check_saved_bases(request.filesystem, opening));
  co_await request.filesystem.host.link_watch().note_start(*opening.handle);
  const GuestState& guest = state_of(opening);
  if (guest.credential.is_missing()) {
    CO_TRY(co_await await_ticket(request, opening));
    co_await hold_once_it_has_arrived(opening);
  } else if (guest.is_holding) {
    if (guard("seek_shows_a_source_running_on")) co_await tickets::go_on(*opening.handle);
  } else if (guest.has_held) {
    const Status taken = co_await take_back(request, opening);
    if (guard("old_source_is_refused_its_seek")) co_return taken;
  } else if (!guest.credential.names_a_hold()) {
    (void)co_await tickets::begin_hold(*opening.handle);
  } else {
    CO_TRY(co_await hold_if_it_loads_state(request, opening));
    co_await hold_once_it_has_arrived(opening);
  }
  co_return ok();
}

// A daemon that dies must leave the next the same answer.
bool is_a_routine_seek(Request request, Opening& opening) {
  using enum RequestNote::Seek;
  Marks& marks = opening.marks;
  const bool is_expected = marks.has_truncated || marks.is_yet_to_seek;
  if (request.note.seek == unjudged)
    store_in_order(request.note.seek, is_expected ? ordinary : shows_running_on);
  marks.has_truncated = marks.is_yet_to_seek = false;
  if (is_expected) request.filesystem.files.keep(opening);
  return request.note.seek == ordinary;
}

// QEMU opens a disk again by its name, at a switchover and at `cont`.
bool has_another_disk_of_that_name(OpenFiles& files, Process guest, const Opening& opening) {
  if (opening.marks.path_hash == 0 || !guard("reopened_name_is_the_same_file")) return false;
  return std::ranges::any_of(files.files_of(guest), [&](FileId file) {
    const Opening* const other = files.find_latest(guest, file);
    return other && file != opening.handle->id() && other->handle->token().guest.has_held &&
           other->marks.path_hash == opening.marks.path_hash;
  });
}

// It has held a file, and has opened all that its memory knows of.
Task<bool> has_settled_in(Request request, Process guest) {
  if (!request.filesystem.host.link_watch().has_arrived(guest)) co_return false;
  const Startup startup = co_await startup_of_caller(request);
  co_return startup == Startup::over || !guard("starting_guest_plugs_nothing_in");
}

// No link can bring it a ticket, so it is refused before it has its memory.
Task<Status> refuse_if_hopeless(Request request, Opening& opening) {
  Handle& handle = *opening.handle;
  if (opening.program() == Program::tpm)
    co_return fail(Code::superseded, "this TPM's state comes from elsewhere, and has no ticket");
  if (!handle.token().is_open_for_writing || opening.marks.had_readers) co_return ok();
  const Startup startup = co_await startup_of_caller(request);
  if (startup != Startup::loads_state) co_return ok();
  co_return fail(Code::superseded, "this QEMU loads a saved guest, and has no ticket");
}

// Only then does its ticket outlast a takeover of its source. If either host has just mounted, that
// takes a heartbeat.
Task<> hear_source(Request request, Handle& handle) {
  EventLoop& loop = request.filesystem.host.loop();
  auto is_unheard = [&] {
    if (handle.is_suspended() || !handle.is_held_for(Access::exclusive)) return false;
    ImageContext& context = handle.image().context();
    const Incarnation source = handle.image().lease_holder().basis().writer;
    context.pulses.look();
    return source != context.session.self() && !context.pulses.is_heard(source);
  };
  // Each daemon would begin the wait anew, so the open could outlast too many of them.
  if (request.note.inheritances > 0 || !is_unheard()) co_return;
  for (const Instant deadline = loop.now() + time_to_hear; is_unheard() && loop.now() < deadline;)
    co_await loop.sleep(gap_between_attempts);
  (void)co_await tickets::match_links(handle);
}

// Its source has gone on since, as after a failed attempt. A connection may yet bring a better one.
// Of a file that waits for a resume nothing may have been read. Its first hold judges the ticket.
bool is_outdated(const Credential& left, Handle& handle) {
  Image& image = handle.image();
  if (!image.content()) return false;
  const LeaseRecord lease = image.lease_holder().with_ended_holds();
  return left.kind == Credential::Kind::ticket && !is_of_the_latest_hold(left, lease) &&
         !is_good(left.ticket, lease, image.latest_possible_writer()) &&
         !image.lease_holder().holds().find_holder(left.ticket);
}

// swtpm opens its file only once its QEMU has connected. A QEMU that arrives sends it the state,
// and that is saved at once, before any disk has been judged.
enum class QemuOfATpm { none, has_its_disks, arrives, lacks_a_ticket };

Task<QemuOfATpm> find_qemu_of(Request request, Process tpm) {
  Host& host = request.filesystem.host;
  LinkReader reader(host.loop(), tpm);
  const auto links = co_await reader.read();
  if (!links) co_return QemuOfATpm::arrives;
  QemuOfATpm found = QemuOfATpm::none;
  for (const ProcessLink& link : *links) {
    if (link.peer == 0) continue;
    const Process peer{link.peer, link.peers_birth};
    if (host.link_watch().is_waiting(peer)) co_return QemuOfATpm::lacks_a_ticket;
    const Program program =
        co_await request.filesystem.programs.identify_a_bystander(peer.id, request.header.uid);
    const bool may_arrive = program == Program::incoming_guest || program == Program::unknown;
    if (may_arrive && !host.link_watch().has_arrived(peer)) co_return QemuOfATpm::arrives;
    if (may_arrive || program == Program::guest) found = QemuOfATpm::has_its_disks;
  }
  co_return found;
}

// Both would map the same pages of the kernel's, and nothing tells us whose store a page has.
Task<Status> refuse_a_second_tpm(Request request, Opening& opening) {
  auto shares_its_pages = [&](const Opening& other) {
    return !other.closing && other.program() == Program::tpm && other.node() == opening.node() &&
           connection_of(other.id().value) == connection_of(opening.id().value) &&
           other.handle->token().process != opening.handle->token().process;
  };
  EventLoop& loop = request.filesystem.host.loop();
  const Instant deadline = loop.now() + patience;
  while (std::ranges::any_of(opening.file.openings, shares_its_pages)) {
    if (loop.now() >= deadline) {
      co_return fail(Code::busy,
                     "another swtpm has this state open by the same path; end it, or give each "
                     "its own 'atsfs export --file'");
    }
    co_await loop.sleep(gap_between_attempts);
  }
  co_return ok();
}

Task<Credential> credential_of_a_tpm(Request request, Opening& opening, Process tpm) {
  Host& host = request.filesystem.host;
  const QemuOfATpm qemu = co_await find_qemu_of(request, tpm);
  if (qemu == QemuOfATpm::none || host.link_watch().has_arrived(tpm)) co_return has_read_nothing;
  // Then a word for the TPM was left for an earlier QEMU, which has used up those for the disks.
  if (qemu == QemuOfATpm::lacks_a_ticket) co_return Credential::missing();
  const std::optional<Credential> left = host.vouchers().take_late(opening.handle->id(), tpm);
  if (left && !is_outdated(*left, *opening.handle)) co_return *left;
  co_return qemu == QemuOfATpm::arrives ? Credential::missing() : has_read_nothing;
}

// A mere probe of the file makes no seek, or is closed by now.
bool is_opened_again_to_write(const Opening& opening) {
  return opening.handle->token().is_open_for_writing && opening.program() != Program::tpm &&
         std::ranges::any_of(opening.of_its_process(), [](const Opening* other) {
           return !other->handle->token().is_open_for_writing && !other->marks.is_yet_to_seek &&
                  !other->marks.flushed;
         });
}

// Beneath an overlay its old disk would need no ticket, so it could migrate although that changed.
Status check_may_get_another_file(OpenFiles& files, const Opening& opening) {
  const Process guest = opening.handle->token().process;
  for (const FileId file : files.files_of(guest)) {
    const Opening* const other = files.find_latest(guest, file, &opening);
    if (!other || !other->handle->is_suspended() || !state_of(*other).has_held) continue;
    return fail(Code::fenced,
                "process {} lost a disk when this host was fenced, and gets no other file until "
                "'atsfs resume' has resumed it",
                guest.id);
  }
  return ok();
}

// Nothing tells a hidden process from a QEMU with stale memory and no locks, which reads and writes
// its disk through one descriptor. All such processes count as one, so a word is good for one open.
Status check_hidden_writer(Request request, const Opening& opening) {
  const Handle& handle = *opening.handle;
  const bool is_an_open = request.header.opcode == FUSE_OPEN;
  if (request.header.pid != 0 || !is_an_open || handle.size() < sector_bytes) return ok();
  const uint32_t flags = reinterpret_cast<const fuse_open_in*>(request.buffer.body)->flags;
  if ((flags & O_ACCMODE) != O_RDWR) return ok();
  LeftVouchers& vouchers = request.filesystem.host.vouchers();
  const std::optional<Credential> left = vouchers.take(handle.id(), {});
  vouchers.use_up(handle.id(), {});
  if (left && left->kind == Credential::Kind::needless) return ok();
  return fail(Code::busy,
              "a process outside this daemon's PID namespace may be a stale guest, so it cannot "
              "open this file to read and write. Run the daemon in the host's namespace, or first "
              "run 'atsfs handoff IMAGE --here --unchecked'");
}

}  // namespace

// A process that is hidden from us is judged by check_hidden_writer().
Task<Credential> first_credential(Request request, Opening& opening, Process guest,
                                  Program program) {
  if (guest.id == 0) co_return Credential::needless();
  Filesystem& filesystem = request.filesystem;
  Host& host = filesystem.host;
  const std::shared_ptr<Volume> volume = opening.volume;
  const FileId file = opening.handle->id();
  const Result<std::string> path = co_await volume->path_of(file);
  const Geometry& geometry = opening.handle->image().context().geometry();
  if (path) opening.marks.path_hash = hash_name(geometry, {}, *path).value;
  if (has_another_disk_of_that_name(filesystem.files, guest, opening))
    co_return host.vouchers().take(file, guest).value_or(Credential::of({}));
  if (program == Program::tpm) co_return co_await credential_of_a_tpm(request, opening, guest);
  const bool brings_memory = program != Program::guest;
  bool has_arrived = host.link_watch().has_arrived(guest);
  if (brings_memory) has_arrived = co_await has_settled_in(request, guest);
  if (has_arrived) co_return has_read_nothing;
  const bool is_new_to_it = co_await is_plugged_in(*volume, guest, file);
  if (is_new_to_it) co_return has_read_nothing;
  // One that boots uses it up, for that word was not given about any later QEMU.
  const std::optional<Credential> left = host.vouchers().take(file, guest);
  if (!brings_memory) co_return has_read_nothing;
  co_return left && !is_outdated(*left, *opening.handle) ? *left : Credential::missing();
}

Task<Status> check_saved_bases(Filesystem& filesystem, Opening& opening) {
  const Process guest = opening.handle->token().process;
  const Credential shown = state_of(opening).credential;
  if (state_of(opening).has_held || !shown.names_a_hold()) co_return ok();
  const std::string bases =
      bases_for(filesystem.host, opening.handle->id(), shown.ticket).value_or("");
  if (bases.empty() || !guard("bases_are_checked_at_the_start")) co_return ok();
  const Startup startup = co_await filesystem.programs.startup_of(guest.id, opening.marks.user);
  std::optional<std::set<FileId>> opened;
  if (startup == Startup::over) opened = filesystem.files.files_of(guest);
  co_return co_await check_bases(filesystem.host.volume(), bases, opened);
}

void excuse_backing_file(Host& host, Opening& opening) {
  if (!state_of(opening).credential.is_missing()) return;
  const bool has_a_reader_lease =
      std::ranges::count(opening.of_its_process(), Access::shared, &Opening::access) > 0;
  if (has_a_reader_lease && host.link_watch().has_arrived(opening.handle->token().process))
    tickets::show(*opening.handle, Credential::needless());
}

Task<Status> note_guests_open(Request request, Opening& opening) {
  Handle& handle = *opening.handle;
  const Credential credential = state_of(opening).credential;
  CO_TRY(check_hidden_writer(request, opening));
  if (!credential.is_a_guests()) co_return ok();
  if (opening.marks.is_yet_to_seek)
    CO_TRY(check_may_get_another_file(request.filesystem.files, opening));
  if (handle.token().is_open_for_writing && !state_of(opening).has_held)
    CO_TRY(co_await announce_disk(request.filesystem.host, handle.token().process));
  if (is_opened_again_to_write(opening) && request.filesystem.files.is_guests(opening))
    note_reopener(request.filesystem.host, handle.token().process, handle.id());
  if (opening.marks.is_yet_to_seek && opening.program() != Program::tpm &&
      request.filesystem.files.is_guests(opening))
    note_brought_list(request.filesystem.host, opening);
  if (opening.program() == Program::tpm) CO_TRY(co_await refuse_a_second_tpm(request, opening));
  if (opening.program() == Program::guest && opening.marks.is_yet_to_seek)
    CO_TRY(co_await check_named_bases(request.filesystem, handle.token().process));
  if ((opening.program() == Program::incoming_guest || credential.is_missing()) &&
      opening.marks.is_yet_to_seek)
    co_await keep_bases_of_an_arrival(request.filesystem, opening);
  if (opening.marks.is_yet_to_seek && credential.is_missing()) {
    opening.marks.had_readers =
        handle.is_held_for(Access::shared) && !handle.is_being_handed_here();
    request.filesystem.files.keep(opening);
    const Status may_wait = co_await refuse_if_hopeless(request, opening);
    if (!may_wait) co_await explain_missing_ticket(request.filesystem, opening);
    if (may_wait) co_await hear_source(request, handle);
    co_return may_wait;
  }
  // A hold would count as its arrival, and end the search for the tickets of its other disks.
  const bool is_vouched_for = credential.kind == Credential::Kind::needless &&
                              credential.tenure == Tenure{} && handle.token().process.id != 0;
  if (opening.marks.is_yet_to_seek && is_vouched_for) {
    const Startup startup = co_await startup_of_caller(request);
    if (startup != Startup::over) co_return ok();
  }
  const bool is_for_writing = handle.token().is_open_for_writing;
  if (is_for_writing && !takes_locks(opening)) co_return co_await take_up(request, opening);
  // It may close its other descriptor next, and the kernel tells us of that too late.
  if (!is_for_writing && state_of(opening).is_holding && !handle.is_suspended()) {
    // A named target would take a free file while it is paused, and this guest could not go on.
    if (!takes_locks(opening) && tickets::has_a_successor(handle)) tickets::extend_hold(handle);
    co_await request.filesystem.host.link_watch().note_stop(handle);
    if (!takes_locks(opening)) (void)co_await tickets::publish(handle);  // else its release does
  }
  co_return ok();
}

// With auto-read-only, QEMU opens the file to write only after this.
Task<Status> note_guests_seek(Request request, Opening& opening) {
  const bool is_routine = is_a_routine_seek(request, opening);
  if (is_routine) co_return co_await admit_if_it_loads_state(request.filesystem, opening);
  if (!state_of(opening).credential.is_a_guests() || takes_locks(opening)) co_return ok();
  Handle& handle = *opening.handle;
  if (guard("old_source_is_refused_its_seek")) CO_TRY(co_await handle.check_may_go_on());
  if (!handle.token().is_open_for_writing) {
    CO_TRY(co_await admit_arriving_reader(request.filesystem, opening));
    co_return co_await lock_if_named_as_a_base(request.filesystem, opening);
  }
  const GuestState& guest = state_of(opening);
  if (guest.is_holding && guest.is_overwritten && guard("overwritten_guest_stays_stopped")) {
    co_return fail(Code::superseded,
                   "another process has begun to write this image since the guest of process {0} "
                   "last did. If they share it on purpose, run 'atsfs handoff IMAGE --here "
                   "--unchecked --process {0}' and give that QEMU 'cont' again",
                   handle.token().process.id);
  }
  co_return co_await take_up(request, opening);
}

Task<> note_guests_truncate(Request request, Opening& opening, uint64_t before, uint64_t size) {
  const bool may_undo = std::exchange(opening.may_be_undoing, false);
  if (!state_of(opening).credential.is_a_guests() || takes_locks(opening)) co_return;
  bool is_a_resize = size > before || !guard("undoing_hides_no_cont");
  if (!is_a_resize && size == before && !may_undo)
    is_a_resize =
        co_await is_in_ftruncate(request.filesystem.host.loop(), request.header.pid, size);
  opening.marks.has_truncated = is_a_resize;
}

Task<Result<bool>> is_a_needless_save(Opening& opening, uint64_t offset, Buffers data) {
  ATSFS_ASSERT(opening.program() == Program::tpm);
  if (opening.changes > 0) co_return false;
  Handle& handle = *opening.handle;
  CO_TRY(co_await handle.prepare_change());
  Bytes stored(total_bytes(data));
  const iovec into = as_iovec(stored);
  const Result<uint64_t> length = co_await handle.read(offset, {&into, 1});
  if (length != stored.size()) co_return false;
  const uint8_t* next = stored.data();
  for (const iovec& piece : data) {
    if (std::memcmp(next, piece.iov_base, piece.iov_len) != 0) co_return false;
    next += piece.iov_len;
  }
  co_return true;
}

Task<> explain_missing_ticket(Filesystem& filesystem, Opening& opening) {
  const Instant now = filesystem.host.loop().now();
  if (!state_of(opening).credential.is_missing() || now < opening.next_explanation) co_return;
  opening.next_explanation = now + gap_between_explanations;
  const int32_t process = opening.handle->token().process.id;
  const std::shared_ptr<Volume> volume = opening.volume;
  const std::string mountpoint = filesystem.connections.at(the_mount)->path;
  const Result<std::string> path = co_await volume->path_of(opening.handle->id());
  spdlog::warn(
      "process {0} is refused {1:?}: its guest comes from elsewhere, and has no ticket. If its "
      "source is still there, end this QEMU, give the source 'cont', and before the next attempt "
      "run 'atsfs handoff {1:?} --here --from HOST'. Otherwise, if nothing has written the image "
      "since that guest stopped, run 'atsfs handoff {1:?} --here --unchecked --process {0}' and "
      "give this QEMU 'cont'. If it has ended or does not go on, leave out --process and start it "
      "again",
      process, path ? mountpoint + *path : "IMAGE");
}

}  // namespace atsfs::fuse
