#include "volume/snapshot_worker.h"

#include "base/hooks.h"
#include "lease/snapshot_ticket.h"
#include "lease/ticket_rule.h"
#include "map/flatten.h"
#include "map/headroom.h"
#include "map/snapshots.h"

namespace atsfs {
namespace {

// A tidier, here or elsewhere, may have some of the files for a brief turn.
constexpr int rounds_for_leases = 8;
constexpr Duration gap_between_rounds = 20ms;
// The kernel tells us of a close after it has returned.
constexpr Duration wait_for_a_close = 2s;

// The writer leases of some files, all at once.
class Turns {
 public:
  Turns(HostSession& session, Images& images, std::span<const Member> members)
      : session_(session), members_(members) {
    for (const Member& member : members) images_.push_back(images.get(member.file));
  }

  // end() must follow, also after a failure.
  Task<Status> begin() {
    Status status;
    for (int round = 0; round < rounds_for_leases; ++round) {
      if (round > 0) CO_TRY(co_await session_.sleep(gap_between_rounds));
      status = co_await for_each(&take_lease);
      if (status) status = take_passes();
      if (!failed_with(status, Code::busy)) break;
    }
    co_return status;
  }

  // A release that fails is finished in the background.
  Task<> end() {
    passes_.clear();
    (void)co_await for_each(&give_back);
  }

  const std::vector<Content*>& contents() const { return contents_; }

 private:
  static Task<Status> take_lease(Image& image) {
    const Status taken = co_await image.lease_holder().take(Purpose::tidy, {});
    if (failed_with(taken, Code::not_ready))
      co_return fail(Code::busy, "{}", taken.error().message);
    co_return taken;
  }

  static Task<Status> give_back(Image& image) {
    const Status ended = co_await image.lease_holder().end_tidying();
    if (!ended && guard("tidier_ends_a_snapshots_lease"))
      image.context().tidy_queue.add(image.id());
    co_return ended;
  }

  Task<Status> for_each(Task<Status> (*step)(Image&)) {
    TaskGroup group(session_.runtime());
    for (const std::shared_ptr<Image>& image : images_) {
      co_await group.wait_until_fewer_than(members_at_once);
      group.spawn(step(*image));
    }
    co_return co_await group.join();
  }

  // All or none, and with no wait: a release that waits for one may hold up the next one's lease.
  Status take_passes() {
    std::vector<Pass> passes;
    for (const std::shared_ptr<Image>& image : images_) {
      LeaseHolder& holder = image->lease_holder();
      const bool is_held =
          holder.state() == ImageState::writing || holder.state() == ImageState::tidying;
      if (!is_held) return fail(Code::busy, "{}", lease_is_changing().message);
      if (const Status usable = holder.usability(); !usable) {
        if (members_.size() == 1) return usable;
        return fail(usable.error().code, "{}: {}", members_[passes.size()].name,
                    usable.error().message);
      }
      TRY(holder.check_tenure(holder.content()->tenure()));
      passes.push_back(holder.admit(&Admits::frees, Admission::Counts::as_a_change).value());
    }
    for (const Pass& pass : passes) contents_.push_back(&*pass);
    if (guard("seal_holds_a_pass")) passes_ = std::move(passes);
    return ok();
  }

  HostSession& session_;
  const std::span<const Member> members_;
  std::vector<std::shared_ptr<Image>> images_;
  std::vector<Pass> passes_;
  std::vector<Content*> contents_;
};

Task<Status> change_tables(ImageContext& context, const SnapshotRequest& request,
                           std::span<const Member> members, std::vector<Content*> files) {
  using enum SnapshotRequest::Operation;
  if (request.operation == remove || request.operation == undo) {
    CO_TRY(co_await (request.operation == remove
                         ? remove_snapshot(*files[0], request.name)
                         : undo_snapshot(*files[0], request.name, request.id)));
    co_return co_await context.tidy_queue.announced();  // or a peer could find the volume full
  }
  if (request.operation == make_clonable)
    co_return co_await atsfs::make_clonable(*files[0], request.name);
  if (request.operation == flatten) co_return co_await begin_flattening(context, *files[0]);

  const size_t new_tables =
      std::ranges::count_if(files, [](Content* file) { return !file->root().has_index(); });
  CO_TRY(co_await make_room_for_snapshots(context, 2 * new_tables));
  auto name_of = [members](FileId file) {
    return std::ranges::find(members, file, &Member::file)->name;
  };
  co_return co_await take_snapshots(std::move(files), request.name, request.id,
                                    {request.identity, name_of});
}

// With no lease, a guest may be booting or arriving, and a program may remember what it has read.
bool is_using(const User& user) {
  return user.needs_writer() || user.access != Access::none || user.token.needs_lease() ||
         user.token.is_open_for_writing || user.token.is_guests;
}

Status check_is_unused(Image& image, const User& except) {
  for (const User& user : image.users()) {
    if (&user == &except || !is_using(user) || !guard("rollback_is_alone")) continue;
    const int32_t process = user.token.process.id;
    return fail(Code::busy, "{} on this host is using this file",
                process ? fmt::format("process {}", process) : "a program");
  }
  return ok();
}

// It comes last, so a rollback that is cut off admits nobody.
Task<Status> admit_saved_memory(LeaseHolder& holder, SnapshotIdentity snapshot) {
  co_return co_await holder.amend_tickets([&](LeaseRecord& next) {
    enter_ticket(next, ticket_of(snapshot), false, holder.written_in());
  });
}

Status check_only_grows(const Handle& handle, uint64_t size) {
  if (size >= handle.size()) return ok();
  return fail(Code::invalid, "it has {} bytes already, and shrinking would lose data",
              handle.size());
}

Task<Status> grow(Handle& handle, uint64_t size) {
  Image& image = handle.image();
  CO_TRY(co_await image.refresh());
  CO_TRY(check_only_grows(handle, size));
  if (size == handle.size()) co_return ok();
  CO_ASSIGN(const Pass pass, co_await image.begin_change(handle.user(), UINT64_MAX));
  CO_TRY(check_only_grows(handle, size));
  co_return co_await pass->grow_by_command(size);
}

}  // namespace

Task<Status> SnapshotWorker::resize(FileId file, uint64_t size) {
  Handle handle(images_.get(file));
  handle.user().has_changed = handle.image().lease_holder().state() == ImageState::writing;
  const Status status = co_await grow(handle, size);
  const Status closed = co_await handle.close();
  co_return status ? closed : status;
}

// The tidier may need a Pass to end, or a table's turn, before it can say that no space will come.
Task<Status> SnapshotWorker::perform(const SnapshotRequest& request,
                                     std::span<const Member> members) {
  const Duration deadline = context_.deadline(context_.session.patience());
  while (!context_.has_passed(deadline)) {
    const Status status = co_await perform_once(request, members);
    if (!met_a_dry_pool(status)) co_return status;
    CO_TRY(co_await context_.pool.wait_for_block(deadline));
  }
  co_return fail(Code::not_ready, "other hosts take all space that is freed; try again");
}

Task<Status> SnapshotWorker::perform_once(const SnapshotRequest& request,
                                          std::span<const Member> members) {
  HostSession& session = context_.session;
  CO_TRY(co_await session.confirmed());
  const HostSession::Moment asked = session.moment();
  Turns turns(session, images_, members);
  Status status = co_await turns.begin();
  // The next look at the targets tells whether that file was named, or only listed.
  if (failed_with(status, Code::stale)) status.error().code = Code::busy;
  if (status) status = co_await change_tables(context_, request, members, turns.contents());
  co_await turns.end();
  CO_TRY(co_await session.vouch_for(asked));
  co_return status;
}

Task<Status> SnapshotWorker::outwait_users(Image& image, const User& except) {
  for (const Duration deadline = context_.deadline(wait_for_a_close);;) {
    const Status unused = check_is_unused(image, except);
    if (unused || context_.has_passed(deadline)) co_return unused;
    CO_TRY(co_await context_.session.sleep(gap_between_rounds));
  }
}

Task<Status> SnapshotWorker::roll_back(FileId file, std::string name) {
  CO_ASSIGN(const std::unique_ptr<Handle> handle, co_await images_.open(file));
  const Status status = co_await roll_back_through(*handle, name);
  const Status closed = co_await handle->close();
  co_return status ? closed : status;
}

Task<Status> SnapshotWorker::roll_back_through(Handle& handle, const std::string& name) {
  Image& image = handle.image();
  // Even the lease costs a fenced guest its resume, so a wrong name must fail before that.
  CO_ASSIGN(const SnapshotTable table, co_await read_snapshot_table(context_.session, image.id()));
  if (!table.find(name)) co_return fail(no_such_snapshot(name));
  CO_TRY(co_await outwait_users(image, handle.user()));
  CO_TRY(co_await handle.set_access(Access::exclusive));
  CO_TRY(check_is_unused(image, handle.user()));
  const auto spares = guard("rollback_voids_tickets") ? std::nullopt : std::optional(UINT64_MAX);
  CO_TRY(co_await image.begin_change(handle.user(), spares));

  // Whoever on this host wants the lease from here on waits for this step.
  CO_ASSIGN(const Semaphore::Permit step, co_await image.lease_holder().begin_writers_step());
  CO_TRY(check_is_unused(image, handle.user()));
  const std::optional<Pass> pass =
      image.lease_holder().admit(&Admits::changes, Admission::Counts::as_a_change);
  CO_TRY(co_await atsfs::roll_back(*pass.value(), name));
  const SnapshotRow* const row = pass.value()->map()->epochs().table().find(name);
  if (row && row->identity == table.find(name)->identity && context_.session.has(Feature::tickets))
    CO_TRY(co_await admit_saved_memory(image.lease_holder(), row->identity));
  co_return co_await context_.tidy_queue.announced();
}

}  // namespace atsfs
