#include "volume/snapshots.h"

#include "base/hooks.h"
#include "image/snapshot_reader.h"
#include "locks/command_locks.h"
#include "map/snapshots.h"
#include "volume/clones.h"
#include "volume/flattening.h"
#include "volume/rollback.h"
#include "volume/snapshot_mail.h"
#include "volume/undated_attempts.h"

namespace atsfs {
namespace {

using Operation = SnapshotRequest::Operation;
using Reply = SnapshotMail::Reply;

// A migration moves a guest's disks one after the other.
constexpr Duration wait_for_one_holder = 2s;

static_assert(Snapshots::max_targets < max_files_per_request);

Status check_targets(const std::vector<FileId>& targets) {
  if (!targets.empty() && targets.size() <= Snapshots::max_targets) return ok();
  return fail(Code::invalid, "name 1 to {} images; for more, name their directory with -r",
              Snapshots::max_targets);
}

Task<Status> require_a_file(HostSession& session, FileId file) {
  CO_ASSIGN(const FileRecords records, co_await read_file(session, file));
  co_return records.inode.kind == FileKind::regular ? ok()
                                                    : fail(Code::is_directory, "a directory");
}

Task<Status> add_past_requests(HostSession& session, FileId file, uint32_t& sum) {
  const auto root = co_await read_root(session, file, false);
  if (failed_with(root, Code::damaged)) co_return ok();  // the command will say which file that is
  CO_TRY(root);
  sum += root->page.past_requests;
  co_return ok();
}

// Other failures come before the first write.
bool may_have_written(const Error& error) {
  return error.code == Code::io || error.code == Code::no_space || error.code == Code::not_ready ||
         error.code == Code::damaged;
}

}  // namespace

struct Snapshots::Parts {
  ImageContext& context;
  Images& images;
  Directories& directories;
  Locks& locks;
  HostSession& session = context.session;
  Registry& registry = context.registry;
  SnapshotWorker worker{context, images};
  SnapshotMail mail{context, images, directories, worker};
  std::map<SnapshotId, std::weak_ptr<SnapshotReader>> readers{};

  Task<Result<SnapshotRequest>> new_request(Operation operation, std::vector<FileId> targets,
                                            std::string name, SnapshotCall call);
  // One member for each host that is writing some.
  Task<Result<std::vector<Member>>> find_holders(const std::vector<Member>& members);
  Task<Reply> try_once(SnapshotRequest request, Duration began, bool& is_final);
  Task<Result<bool>> was_done_undated(SnapshotRequest request, std::optional<uint64_t> epochs);
  Task<Reply> deliver(SnapshotRequest request, SnapshotCall call = {});
  Task<Status> undo(SnapshotRequest request);
  Task<Status> undo_in(SnapshotRequest request);
  Task<Result<StoredTable>> read_settled_table(FileId file);
  Task<Status> aim_in(FileId file, const std::optional<std::string>& name, std::vector<Aim>& aims);
  Task<Status> remove(const Aim& aim, const SnapshotCall& call);
  Task<Status> remove_locked(const Aim& aim, const SnapshotCall& call, CommandLocks& held);
  Task<Status> remove_in_turn(std::span<const Aim> aims, const SnapshotCall& call);
};

Task<Result<SnapshotRequest>> Snapshots::Parts::new_request(Operation operation,
                                                            std::vector<FileId> targets,
                                                            std::string name, SnapshotCall call) {
  CO_TRY(check_targets(targets));
  CO_TRY(check_snapshot_name(name));
  if (call.request == RequestId{}) call.request = {session.runtime().random() | 1};
  co_return SnapshotRequest{.id = call.request,
                            .operation = operation,
                            .name = std::move(name),
                            .files = std::move(targets),
                            .identity = call.identity.value_or(SnapshotIdentity{}),
                            .taken = call.taken};
}

Task<Result<std::vector<Member>>> Snapshots::Parts::find_holders(
    const std::vector<Member>& members) {
  std::vector<Member> holders;
  std::set<Incarnation> asked;
  for (const Member& member : members) {
    const Incarnation writer = member.lease.writer;
    if (writer != session.self() && asked.insert(writer).second)
      CO_TRY(co_await registry.refresh(writer));
    if (registry.has_ended(writer)) continue;
    if (writer != session.self()) registry.need(writer);
    const bool is_known = std::ranges::any_of(
        holders, [&](const Member& other) { return other.lease.writer == writer; });
    if (!member.lease.background && !is_known) holders.push_back(member);
  }
  co_return holders;
}

Task<Reply> Snapshots::Parts::try_once(SnapshotRequest request, Duration began, bool& is_final) {
  const auto members = co_await find_members(session, directories, request.files);
  if (!members) co_return {fail(members.error())};
  if (members->empty()) co_return {fail(Code::not_found, "there are no files in that directory")};
  if (members->size() > UINT16_MAX) co_return {fail(Code::too_large, "that is too many files")};
  const auto holders = co_await find_holders(*members);
  if (!holders) co_return {fail(holders.error())};

  if (holders->size() > 1) {
    const bool is_one_silent = std::ranges::any_of(*holders, [&](const Member& member) {
      return member.lease.writer != session.self() &&
             registry.has_missed_a_beat(member.lease.writer);
    });
    is_final = !is_one_silent && context.has_passed(began + wait_for_one_holder);
    const Member &first = (*holders)[0], &second = (*holders)[1];
    co_return {fail(Code::busy,
                    "{} holds {} and {} holds {}, and two hosts cannot take one instant; take "
                    "their snapshots apart",
                    registry.name_of(first.lease.writer), first.name,
                    registry.name_of(second.lease.writer), second.name)};
  }
  if (holders->empty() || holders->front().lease.writer == session.self()) {
    if (request.operation != Operation::resize)
      co_return {co_await worker.perform(request, *members)};
    is_final = context.has_passed(began + wait_for_one_holder);  // a reader may be in the way
    co_return {co_await worker.resize(request)};
  }

  const Member& mailbox = holders->front();
  std::erase(request.files, mailbox.file);
  request.files.insert(request.files.begin(), mailbox.file);
  request.holder = mailbox.lease.writer;
  request.tenure = mailbox.lease.tenure;
  co_return co_await mail.ask(std::move(request), began + session.patience());
}

Task<Result<bool>> Snapshots::Parts::was_done_undated(SnapshotRequest request,
                                                      std::optional<uint64_t> epochs) {
  if (request.operation == Operation::resize) co_return co_await was_resized(images, request);
  // That waits for an attempt that is still running, and settles the tables.
  CO_ASSIGN(SnapshotRequest nothing,
            co_await new_request(Operation::undo, request.files, "nothing", {}));
  CO_TRY(co_await undo(std::move(nothing)));
  co_return co_await was_taken(session, directories, request, epochs);
}

Task<Reply> Snapshots::Parts::deliver(SnapshotRequest request, SnapshotCall call) {
  const bool is_undated =
      (request.operation == Operation::create || request.operation == Operation::resize) &&
      (call.epochs_before || !session.has(Feature::dated_sizes));
  const Duration began = context.deadline(0s);
  Backoff backoff(session, 2ms, 100ms);
  for (bool is_in_doubt = false, is_final = false;;) {
    if (is_undated && (call.is_repeated || is_in_doubt)) {
      const Result<bool> was_done = co_await was_done_undated(request, call.epochs_before);
      if (!was_done) co_return {fail(was_done.error()), true};
      if (*was_done) co_return {};
    }
    if (call.count_before && (call.is_repeated || is_in_doubt))
      request.set_count_before(*call.count_before);
    Reply reply = co_await try_once(request, began, is_final);
    reply.is_in_doubt = is_in_doubt |= reply.is_in_doubt;
    is_final |= context.has_passed(began + session.patience()) || context.is_hurried;
    if (!failed_with(reply.status, Code::busy) || is_final) co_return reply;
    reached("snapshot_command_was_repeated");
    if (const Status paused = co_await backoff.pause(); !paused) co_return {paused, is_in_doubt};
  }
}

// One file at a time, since several hosts may hold them by now.
Task<Status> Snapshots::Parts::undo(SnapshotRequest request) {
  CO_ASSIGN(const auto members, co_await find_members(session, directories, request.files));
  request.operation = Operation::undo;
  TaskGroup group(session.runtime());
  for (const Member& member : members) {
    co_await group.wait_until_fewer_than(members_at_once);
    request.files = {member.file};
    group.spawn(undo_in(request));
  }
  co_return co_await group.join();
}

Task<Status> Snapshots::Parts::undo_in(SnapshotRequest request) {
  const Reply reply = co_await deliver(std::move(request));
  co_return failed_with(reply.status, Code::stale) ? ok() : reply.status;
}

// A change that is in only one copy is not for good yet. The holder settles that before any work,
// so it is asked to undo what nobody has done.
Task<Result<StoredTable>> Snapshots::Parts::read_settled_table(FileId file) {
  CO_ASSIGN(const StoredTable stored, co_await read_stored_table(session, file));
  if (stored.are_copies_equal) co_return stored;
  CO_ASSIGN(SnapshotRequest request, co_await new_request(Operation::undo, {file}, "nothing", {}));
  CO_TRY(co_await undo_in(std::move(request)));
  co_return co_await read_stored_table(session, file);
}

Task<Status> Snapshots::Parts::aim_in(FileId file, const std::optional<std::string>& name,
                                      std::vector<Aim>& aims) {
  CO_ASSIGN(const StoredTable stored, co_await read_settled_table(file));
  for (const SnapshotRow& row : stored.table.snapshots) {
    if (row.name.empty() || (name && row.name != *name)) continue;
    aims.push_back({.snapshot = SnapshotId::of(file, row),
                    .name = row.name,
                    .size = row.size,
                    .images_size = stored.size,
                    .images_epoch = stored.table.epoch,
                    .write_count = stored.write_count});
  }
  co_return ok();
}

Task<Status> Snapshots::Parts::remove(const Aim& aim, const SnapshotCall& call) {
  CO_TRY(co_await require_a_file(session, aim.snapshot.file));
  CommandLocks held(locks, call.lock_tables, images.get(aim.snapshot.file));
  const Status status = co_await remove_locked(aim, call, held);
  co_await held.release();
  co_return status;
}

Task<Status> Snapshots::Parts::remove_locked(const Aim& aim, const SnapshotCall& call,
                                             CommandLocks& held) {
  // With an id of its own, or it could take the answer about another snapshot of the same command.
  CO_ASSIGN(SnapshotRequest request,
            co_await new_request(Operation::remove, {aim.snapshot.file}, aim.name, {}));
  request.identity = aim.snapshot.identity;
  request.size = aim.snapshot.epoch.value;
  CO_ASSIGN(const bool is_unused, co_await held.take(snapshot_byte(aim.snapshot.epoch.value)));
  if (!is_unused) {
    co_return fail(Code::busy,
                   "the snapshot '{}' is in use, perhaps beneath a guest's overlay; 'atsfs inspect "
                   "locks' shows on which host",
                   aim.name);
  }
  const Reply reply = co_await deliver(std::move(request));
  const bool may_have_removed_it = reply.is_in_doubt || call.is_repeated;
  co_return may_have_removed_it&& failed_with(reply.status, Code::not_found) ? ok() : reply.status;
}

// They are of one file.
Task<Status> Snapshots::Parts::remove_in_turn(std::span<const Aim> aims, const SnapshotCall& call) {
  for (const Aim& aim : aims) {
    const Status status = co_await remove(aim, call);
    if (status || failed_with(status, Code::stale)) continue;
    const Result<FileRecords> records = co_await read_file(session, aim.snapshot.file);
    if (!records) co_return status;
    co_return fail(status.error().code, "{}: {}", records->inode.name, status.error().message);
  }
  co_return ok();
}

Snapshots::Snapshots(ImageContext& context, Images& images, Directories& directories, Locks& locks)
    : parts_(new Parts{context, images, directories, locks}) {}
Snapshots::~Snapshots() = default;

void Snapshots::start() { parts_->mail.start(); }
ImageContext& Snapshots::context() const { return parts_->context; }

std::shared_ptr<SnapshotReader> Snapshots::reader_of(SnapshotId snapshot) {
  std::erase_if(parts_->readers, [](const auto& each) { return each.second.expired(); });
  std::weak_ptr<SnapshotReader>& known = parts_->readers[snapshot];
  std::shared_ptr<SnapshotReader> reader = known.lock();
  if (!reader) known = reader = std::make_shared<SnapshotReader>(context(), snapshot);
  return reader;
}

Task<Status> Snapshots::create(std::vector<FileId> targets, std::string name, SnapshotCall call) {
  CO_ASSIGN(const SnapshotRequest request,
            co_await parts_->new_request(Operation::create, std::move(targets), name, call));
  if (!parts_->session.has(Feature::dated_sizes) && !call.epochs_before && !call.is_repeated) {
    CO_ASSIGN(call.epochs_before, co_await sum_of_epochs(request.files));
  }
  const Reply reply = co_await parts_->deliver(request, call);
  if (reply.status) co_return ok();
  const Error& error = reply.status.error();
  const bool may_have_left_some = reply.is_in_doubt || call.is_repeated || may_have_written(error);
  if (!may_have_left_some || error.code == Code::fenced || !guard("failed_group_is_undone"))
    co_return reply.status;
  if (!reply.may_be_running && co_await parts_->undo(request)) co_return reply.status;
  co_return fail(parts_->session.is_fenced() ? Code::fenced : error.code,
                 "{}. {}; if so, delete it", error.message,
                 reply.may_be_running ? snapshot_may_yet_come : snapshot_may_be_left);
}

Task<Result<std::vector<Aim>>> Snapshots::aim_at_all(std::vector<FileId> targets,
                                                     std::optional<std::string> name) {
  if (name) CO_TRY(check_snapshot_name(*name));
  CO_ASSIGN(const std::vector<Member> members,
            co_await find_members(parts_->session, parts_->directories, std::move(targets)));
  std::vector<Aim> aims;
  TaskGroup group(parts_->session.runtime());
  for (const Member& member : members) {
    co_await group.wait_until_fewer_than(members_at_once);
    group.spawn(parts_->aim_in(member.file, name, aims));
  }
  CO_TRY(co_await group.join());
  co_return aims;
}

Task<Result<Aim>> Snapshots::aim_at(FileId file, std::string name) {
  CO_TRY(co_await require_a_file(parts_->session, file));
  CO_ASSIGN(const std::vector<Aim> aims, co_await aim_at_all({file}, name));
  if (aims.empty()) co_return fail(no_such_snapshot(name));
  co_return aims[0];
}

Task<Status> Snapshots::remove(Aim aim, SnapshotCall call) {
  const Status status = co_await parts_->remove(aim, call);
  const bool has_gone_with_its_file = call.is_repeated && failed_with(status, Code::stale);
  co_return has_gone_with_its_file ? ok() : status;
}

Task<Status> Snapshots::remove(FileId file, std::string name) {
  CO_ASSIGN(Aim aim, co_await aim_at(file, std::move(name)));
  co_return co_await remove(std::move(aim), {});
}

Task<Status> Snapshots::remove_all(std::vector<Aim> aims, SnapshotCall call) {
  call.is_repeated = true;
  std::ranges::sort(aims, {}, &Aim::snapshot);
  auto file_of = [](const Aim& aim) { return aim.snapshot.file; };
  TaskGroup group(parts_->session.runtime());
  for (auto first = aims.begin(); first != aims.end();) {
    const auto end = std::ranges::upper_bound(aims, file_of(*first), {}, file_of);
    co_await group.wait_until_fewer_than(members_at_once);
    group.spawn(parts_->remove_in_turn({std::exchange(first, end), end}, call));
  }
  co_return co_await group.join();
}

Task<Result<FileId>> Snapshots::clone(const CloneOrder& order) {
  return make_clone(*this, parts_->directories, order);
}

Task<Status> Snapshots::make_clonable(FileId file, std::string name) {
  CO_ASSIGN(SnapshotRequest request,
            co_await parts_->new_request(Operation::make_clonable, {file}, std::move(name), {}));
  const Reply reply = co_await parts_->deliver(std::move(request));
  co_return reply.status;
}

Task<Status> Snapshots::flatten(FileId file) {
  CO_ASSIGN(const auto progress, co_await look_at_flattening(parts_->context, file, 0));
  if (progress.state != FlatteningProgress::State::not_begun) co_return ok();
  const Reply reply = co_await parts_->deliver({.id = {parts_->session.runtime().random()},
                                                .operation = Operation::flatten,
                                                .files = {file}});
  co_return reply.status;
}

Task<Status> Snapshots::resize(FileId file, uint64_t size, SnapshotCall call) {
  CO_TRY(check_range(size, 0));
  CO_TRY(co_await require_a_file(parts_->session, file));
  const Reply reply = co_await parts_->deliver({.id = {parts_->session.runtime().random()},
                                                .operation = Operation::resize,
                                                .files = {file},
                                                .size = size},
                                               std::move(call));
  co_return reply.status;
}

Task<Result<uint32_t>> Snapshots::count_shrinks(FileId file) {
  CO_TRY(co_await require_a_file(parts_->session, file));
  CO_ASSIGN(const auto root, co_await read_root(parts_->session, file, false));
  co_return root.page.shrinks;
}

Task<Result<uint32_t>> Snapshots::count_past_requests(std::vector<FileId> targets) {
  CO_TRY(check_targets(targets));
  CO_ASSIGN(const std::vector<Member> members,
            co_await find_members(parts_->session, parts_->directories, std::move(targets)));
  uint32_t sum = 0;
  TaskGroup group(parts_->session.runtime());
  for (const Member& member : members) {
    co_await group.wait_until_fewer_than(members_at_once);
    group.spawn(add_past_requests(parts_->session, member.file, sum));
  }
  CO_TRY(co_await group.join());
  co_return sum;
}

Task<Result<uint64_t>> Snapshots::sum_of_epochs(std::vector<FileId> targets) {
  CO_TRY(check_targets(targets));
  co_return co_await atsfs::sum_of_epochs(parts_->session, parts_->directories, std::move(targets));
}

Task<Status> Snapshots::roll_back(Aim aim, SnapshotCall call) {
  return make_rollback(parts_->context, parts_->images, parts_->locks, std::move(aim),
                       std::move(call));
}

Task<Status> Snapshots::roll_back(FileId file, std::string name) {
  CO_ASSIGN(Aim aim, co_await aim_at(file, std::move(name)));
  co_return co_await roll_back(std::move(aim), {});
}

}  // namespace atsfs
