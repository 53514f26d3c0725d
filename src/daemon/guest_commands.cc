#include "daemon/guest_commands.h"

#include <algorithm>
#include <functional>

#include "base/hooks.h"
#include "daemon/daemon.h"
#include "guest/guest_notes.h"
#include "guest/saved_bases.h"
#include "image/image.h"
#include "image/snapshot_id.h"
#include "image/tickets.h"
#include "lease/file_records.h"
#include "lease/lasting_holds.h"
#include "lease/live_tickets.h"

namespace atsfs {
namespace {

Result<FileId> file_in(const Json& request) {
  ASSIGN(const uint64_t inode, field<uint64_t>(request, "inode"));
  return FileId::from_inode_number(inode);
}

Task<Result<Json>> handoff(Daemon* daemon, Json request) {
  CO_ASSIGN(const FileId file, file_in(request));
  CO_ASSIGN(const std::string host, field<std::string>(request, "to"));
  CO_ASSIGN(const bool name_only, field<bool>(request, "name_only"));
  if (host.empty()) daemon->vouchers().cancel(file);
  const std::shared_ptr<Volume> volume = daemon->volume();
  CO_TRY(co_await volume->handoff(file, host,
                                  name_only ? HandoffMode::name_only : HandoffMode::release));
  co_return Json::object();
}

Task<Result<Json>> cancel_handoff(Daemon* daemon, Json request) {
  CO_ASSIGN(const FileId file, file_in(request));
  CO_ASSIGN(const std::string host, field<std::string>(request, "to"));
  if (host == daemon->host_name()) daemon->vouchers().cancel(file);
  const std::shared_ptr<Volume> volume = daemon->volume();
  CO_TRY(co_await volume->cancel_handoff(file, host));
  co_return Json::object();
}

Result<Voucher> voucher_in(const Json& request) {
  if (field<bool>(request, "unchecked").value_or(false))
    return Voucher{.kind = Voucher::Kind::unchecked};
  if (const Result<std::string> host = field<std::string>(request, "from"))
    return Voucher{.kind = Voucher::Kind::from_host, .host = *host};
  ASSIGN(const std::string text, field<std::string>(request, "ticket"));
  const std::optional<Ticket> ticket = parse_ticket(text.substr(0, text.find('+')));
  if (!ticket) {
    return fail(Code::invalid, "'{}' is not a ticket; give what 'atsfs ticket' prints", text);
  }
  return Voucher{.kind = Voucher::Kind::ticket, .ticket = *ticket};
}

// The ticket is the holder's, so a stale guest beside that one would pass for it.
Task<Status> check_names_one_guest(const Voucher& voucher, Image& image) {
  if (voucher.kind != Voucher::Kind::from_host) co_return ok();
  CO_ASSIGN(const std::string host,
            co_await find_host_with(second_guest_byte, image.context(), image.id()));
  if (host.empty()) co_return ok();
  co_return fail(Code::busy,
                 "{} has two guests with this image. End the one that is left over, or give "
                 "--ticket what 'atsfs ticket IMAGE --process PID' prints there",
                 host);
}

Task<Result<Credential>> redeem(std::shared_ptr<Volume> volume, FileId file, Voucher voucher,
                                bool names_its_own_target) {
  CO_ASSIGN(const std::unique_ptr<Handle> handle, co_await volume->open(file));
  Status is_clear;
  if (!names_its_own_target) is_clear = co_await check_names_one_guest(voucher, handle->image());
  Result<Credential> credential = is_clear ? Result<Credential>() : fail(is_clear.error());
  if (credential) credential = co_await tickets::redeem(*handle, voucher);
  (void)co_await handle->close();  // it has changed no content
  co_return credential;
}

Result<std::vector<Handle*>> handles_of(Daemon* daemon, FileId file, int32_t process) {
  std::vector<Handle*> handles = daemon->guests_handles(file);
  std::erase_if(handles,
                [&](const Handle* handle) { return handle->token().process.id != process; });
  if (handles.empty())
    return fail(Code::not_found, "process {} is not a guest that has this image open", process);
  return handles;
}

void give_list(Daemon& daemon, const Handle& guests, std::optional<std::string> list) {
  const Token& token = guests.token();
  if (has_an_entry(daemon, token.process, token.file))
    note_brought_list(daemon, token.process, token.file, std::move(list));
}

// The ticket of a guest that only reads the file is a mere list, which must have that file.
Task<Result<Json>> vouch_for_a_reader(Daemon* daemon, FileId file, Json request) {
  CO_ASSIGN(const std::string list, field<std::string>(request, "ticket"));
  CO_ASSIGN(const std::vector<SavedBase> bases, parse_bases(list));
  if (std::ranges::count(bases, file.inode_number(), &SavedBase::inode) == 0)
    co_return fail(Code::superseded, "this is not a file that the guest of that ticket has read");
  const std::shared_ptr<Volume> volume = daemon->volume();
  CO_TRY(co_await check_bases(volume, list, std::nullopt));
  if (const Result<int32_t> process = field<int32_t>(request, "process")) {
    CO_ASSIGN(const std::vector<Handle*> handles, handles_of(daemon, file, *process));
    give_list(*daemon, *handles.front(), list);
  } else {
    Credential credential = Credential::missing();
    credential.history = volume->lineage().history;
    CO_TRY(note_bases(*daemon, file, credential.ticket, list));
    CO_TRY(daemon->vouchers().leave(file, credential));
  }
  co_return Json::object();
}

Task<Result<Json>> vouch(Daemon* daemon, Json request) {
  CO_ASSIGN(const FileId file, file_in(request));
  if (SnapshotId::is_inode_number(file.inode_number())) {  // that number is its whole ticket
    Credential credential = Credential::needless();
    credential.history = daemon->volume()->lineage().history;
    CO_TRY(daemon->vouchers().leave(file, credential));
    co_return Json::object();
  }
  const Result<std::string> text = field<std::string>(request, "ticket");
  if (text && text->starts_with('+')) co_return co_await vouch_for_a_reader(daemon, file, request);
  CO_ASSIGN(const Voucher voucher, voucher_in(request));
  const Result<int32_t> process = field<int32_t>(request, "process");
  if (process) CO_TRY(handles_of(daemon, file, *process));  // before the lease names this host
  const std::optional<std::string> bases = text ? std::optional(bases_in(*text)) : std::nullopt;
  CO_TRY(co_await check_bases(daemon->volume(), bases.value_or(""), std::nullopt));
  std::set<Process> guests;
  for (const Handle* handle : daemon->guests_handles(file)) guests.insert(handle->token().process);
  const bool names_its_own_target =
      process && voucher.host == daemon->host_name() && guests.size() == 2;
  CO_ASSIGN(const Credential credential,
            co_await redeem(daemon->volume(), file, voucher, names_its_own_target));
  CO_TRY(note_bases(*daemon, file, credential.ticket, bases));
  if (process) {
    CO_ASSIGN(const std::vector<Handle*> handles, handles_of(daemon, file, *process));
    give_list(*daemon, *handles.front(), bases);
    for (Handle* handle : handles) tickets::show(*handle, credential);
  } else {
    CO_TRY(daemon->vouchers().leave(file, credential));
  }
  co_return Json::object();
}

std::string bases_of(Daemon& daemon, Process guest, FileId disk) {
  std::string text;
  for (const auto& [file, meter] : daemon.activity().meters()) {
    for (const Handle* handle : daemon.guests_handles(file)) {
      const Token& token = handle->token();
      if (file == disk || token.process != guest || token.unseen_from == Tenure{}) continue;
      if (!token.guest.is_holding)
        text += to_string(SavedBase{file.inode_number(), token.unseen_from});
      break;
    }
  }
  return text;
}

// One that has arrived with no locks has no lease, and its reads fail once the file has changed.
Json readers_ticket(Daemon& daemon, const Token& token) {
  const Credential& shown = token.guest.credential;
  if (shown.is_missing() && !is_admitted_reader(daemon, token.process, token.file)) return {};
  const bool is_dated = shown.is_missing() && token.unseen_from == Tenure{};
  const Tenure unseen_from = is_dated ? shown.tenure : token.unseen_from;
  if (unseen_from == Tenure{}) return {};
  return to_string(SavedBase{token.file.inode_number(), unseen_from});
}

Task<Result<std::string>> without_media(std::shared_ptr<Volume> volume, std::string bases) {
  CO_ASSIGN(const std::vector<SavedBase> all, parse_bases(bases));
  std::string text;
  for (const SavedBase base : all) {
    const FileId file = FileId::from_inode_number(base.inode);
    const Result<std::string> mark = co_await volume->get_xattr(file, "user.atsfs.rewritable");
    if (mark != "1") text += to_string(base);
  }
  co_return text;
}

// Unless it is asked for the path or to leave media out, it answers from memory, so it works while
// the LUN does not.
Task<Result<Json>> list_tickets(Daemon* daemon, Json request) {
  CO_ASSIGN(const FileId file, file_in(request));
  Json path;
  if (field<bool>(request, "with_path").value_or(false)) {
    const std::shared_ptr<Volume> volume = daemon->volume();
    CO_ASSIGN(path, co_await volume->path_of(file));
  }
  std::map<Process, Json> by_process, written_in;
  std::set<Process> stopped, unsaved;
  std::map<Process, bool> writes_without_locks;  // by its latest handle
  const bool is_for_a_save = field<bool>(request, "for_a_save").value_or(false);
  for (Handle* handle : daemon->guests_handles(file)) {
    const Token& token = handle->token();
    const Credential& credential = token.guest.credential;
    if (!credential.is_a_guests() || !is_alive(token.process)) continue;
    const bool has_a_ticket = credential.kind == Credential::Kind::ticket;
    // Its memory fits the file as it is while it has a lease.
    const bool has_a_lease = token.needs_lease() && handle->image().content();
    const bool is_stopped = handle->is_suspended() || handle->user().is_superseded();
    if (is_stopped) stopped.insert(token.process);
    // On a file, a save ends that lock.
    if (runs_a_guest(token.program) && token.access == Access::exclusive)
      unsaved.insert(token.process);
    writes_without_locks[token.process] = token.is_open_for_writing && !token.has_run;
    const bool is_a_qemu = runs_a_guest(token.program) && token.program != Program::tpm;
    if (is_for_a_save && is_a_qemu && !token.has_run) tickets::give_to_a_save(*handle);
    if (has_a_lease && !is_stopped)
      written_in[token.process] = handle->image().lease_holder().written_in().value;
    by_process[token.process] = {
        {"reads", readers_ticket(*daemon, token)},
        {"process", token.process.id},
        {"birth", token.process.birth},
        {"ticket", has_a_ticket ? Json(to_string(ticket_for_a_save(token))) : Json()},
        {"needs_no_ticket", credential.kind == Credential::Kind::needless},
        {"has_a_word", daemon->vouchers().is_taken_by(file, token.process)},
        {"has_held", token.guest.has_held},
        {"holds", token.guest.is_holding && !handle->is_suspended()}};
  }
  Json guests = Json::array();
  for (auto& [process, guest] : by_process) {
    guest["is_stopped"] = stopped.contains(process);
    if (request.contains("for_a_save")) guest["bases"] = bases_of(*daemon, process, file);
    // With auto-read-only and no locks, a save opens the file again only to read.
    if (is_for_a_save && writes_without_locks[process] && is_reopener(*daemon, process, file) &&
        guard("save_shows_by_a_reopening"))
      unsaved.insert(process);
    guest["is_unsaved"] = unsaved.contains(process);
    guest["written_in"] = stopped.contains(process) ? Json() : written_in[process];
    guests.push_back(std::move(guest));
  }
  for (Json& guest : guests) {
    if (!field<bool>(request, "no_media").value_or(false)) break;
    CO_ASSIGN(guest["bases"], co_await without_media(daemon->volume(), guest.value("bases", "")));
  }
  co_return Json{{"guests", guests}, {"path", path}, {"vouched_for", daemon->vouchers().has(file)}};
}

// `source` is the guest's host, or empty for any other. Only there can its guest be asked about,
// but a takeover also ends its lease, and only a resume brings that back.
Task<Status> check_source(Daemon* daemon, FileId file, std::string source) {
  if (source == daemon->host_name()) {
    for (const StoppedDisk& disk : daemon->stopped_disks()) {
      if (disk.file != file || !disk.is_guests) continue;
      co_return fail(Code::fenced, "its guest, process {}, is stopped; try 'atsfs resume'",
                     disk.process.id);
    }
    co_return ok();
  }
  const std::shared_ptr<Volume> volume = daemon->volume();
  CO_ASSIGN(const std::string writer, co_await volume->writer_of(file));
  if (!writer.empty() && (source.empty() || writer == source)) co_return ok();
  if (source.empty()) source = "its host";
  co_return fail(Code::fenced,
                 "{} holds it, so its guest may remember an older disk. If {} was fenced, try "
                 "'atsfs resume' there",
                 writer.empty() ? "no host" : writer, source);
}

Task<Result<Json>> can_migrate(Daemon* daemon, Json request) {
  CO_ASSIGN(const FileId file, file_in(request));
  const std::string source = field<std::string>(request, "from").value_or(daemon->host_name());
  CO_TRY(co_await check_source(daemon, file, source));
  co_return Json::object();
}

// A holder that has been silent for the grace is taken over, as for a guest that starts. The
// lease has only a hash of its last holder's name, so that is looked for among `hosts`.
Task<Result<Json>> find_writer(Image& image, Json hosts) {
  Registry& registry = image.context().registry;
  HostSession& session = image.context().session;
  CO_ASSIGN(const FileRecords before, co_await read_file(session, image.id()));
  CO_TRY(co_await registry.refresh(before.lease.writer));
  if (is_being_written(before.lease, registry))
    CO_TRY(co_await registry.need_and_await(before.lease.writer));
  CO_ASSIGN(const FileRecords records, co_await read_file(session, image.id()));
  const LeaseRecord& lease = records.lease;
  CO_TRY(co_await registry.refresh(lease.writer));
  const bool is_held = is_being_written(lease, registry);
  Json last_holder;
  for (const Json& host : hosts) {
    if (host.is_string() &&
        tag_of_host(image.context().geometry(), host.get<std::string>()) == lease.last_holder)
      last_holder = host;
  }
  co_return Json{{"last_holder", last_holder},
                 {"tenure", lease.last_held_in.value},
                 {"holder", is_held ? Json(registry.peer(lease.writer.slot).record.name) : Json()},
                 {"beats", is_held ? registry.peer(lease.writer.slot).record.beats : 0},
                 {"is_lost", !is_held && is_unreleased(lease)}};
}

Task<Result<Json>> need_writer(Daemon* daemon, Json request) {
  CO_ASSIGN(const FileId file, file_in(request));
  const std::shared_ptr<Volume> volume = daemon->volume();
  CO_ASSIGN(const std::unique_ptr<Handle> handle, co_await volume->open(file));
  const Result<Json> writer = co_await find_writer(handle->image(), request["hosts"]);
  (void)co_await handle->close();  // it has changed no content
  co_return writer;
}

// Likewise for a host whose guest holds no file.
Task<Result<Json>> need_host(Daemon* daemon, Json request) {
  CO_ASSIGN(const FileId file, file_in(request));
  CO_ASSIGN(const std::string name, field<std::string>(request, "host"));
  const std::shared_ptr<Volume> volume = daemon->volume();
  CO_ASSIGN(const std::unique_ptr<Handle> handle, co_await volume->open(file));
  Registry& registry = handle->image().context().registry;
  (void)co_await handle->close();  // it has changed no content
  CO_TRY(co_await registry.refresh());
  if (const Peer* const live = registry.find_live(name))
    CO_TRY(co_await registry.need_and_await(live->incarnation()));
  auto may_run = [&](const Peer& peer) {
    return peer.record.name == name && !peer.record.is_reusable();
  };
  co_return Json{{"has_ended", std::ranges::none_of(registry.peers(), may_run)}};
}

Task<Result<Json>> last_ticket(Daemon* daemon, Json request) {
  CO_ASSIGN(const FileId file, file_in(request));
  const std::shared_ptr<Volume> volume = daemon->volume();
  CO_ASSIGN(const std::unique_ptr<Handle> handle, co_await volume->open(file));
  Image& image = handle->image();
  const LeaseRecord lease = image.lease_holder().with_ended_holds();
  const bool is_held = handle->is_held_for(Access::exclusive);
  // After a rollback the list has a snapshot's ticket, which is of no hold.
  const Tenure written_in = image.latest_possible_writer();
  const bool has_one = !is_held && is_good(lease.ticket, lease, written_in);
  (void)co_await handle->close();  // it has changed no content
  co_return Json{{"ticket", has_one ? Json(to_string(plain_form(lease.good.front()))) : Json()},
                 {"is_held", is_held},
                 {"written_in", written_in.value}};
}

}  // namespace

void add_guest_commands(Daemon& daemon) {
  daemon.add_command("handoff", std::bind_front(handoff, &daemon));
  daemon.add_command("cancel_handoff", std::bind_front(cancel_handoff, &daemon));
  daemon.add_command("vouch", std::bind_front(vouch, &daemon));
  daemon.add_command("ticket", std::bind_front(list_tickets, &daemon));
  daemon.add_command("last_ticket", std::bind_front(last_ticket, &daemon));
  daemon.add_command("need_writer", std::bind_front(need_writer, &daemon));
  daemon.add_command("need_host", std::bind_front(need_host, &daemon));
  daemon.add_command("can-migrate", std::bind_front(can_migrate, &daemon));
}

}  // namespace atsfs
