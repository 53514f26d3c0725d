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

// A snapshot of a file that has lost its name would go with it. Code::busy brings a new look.
Status check_keeps_its_name(Image& image, const Member& member) {
  if (member.has_lost_its_name) return fail(file_is_gone());
  const bool is_going =
      std::ranges::any_of(image.users(), &User::is_removing) ||
      (image.lease_holder().condition() == Condition::orphan && !member.name.empty());
  return is_going ? fail(Code::busy, "the file is being deleted or replaced") : ok();
}

// That of the last guest to stop, unless anything has been written since.
Ticket fitting_ticket(Image& image) {
  for (const User& user : image.users()) {
    const GuestState& guest = user.token.guest;
    if (guest.is_holding && !user.is_suspended && user.in_its_rings != Ticket{} &&
        user.in_its_rings == guest.credential.ticket)
      return user.in_its_rings;
  }
  const LeaseRecord lease = image.lease_holder().with_ended_holds();
  return has_good_tickets(lease, image.lease_holder().written_in()) ? lease.good.front() : Ticket{};
}

Task<Status> remove_or_undo(Content& file, const SnapshotRequest& request) {
  if (request.operation == SnapshotRequest::Operation::undo)
    return undo_snapshot(file, request.name, request.id);
  std::optional<SnapshotKey> only;
  if (request.identity != SnapshotIdentity{})
    only = {Epoch{uint32_t(request.size)}, request.identity};
  return remove_snapshot(file, request.name, only);
}

Task<Status> change_tables(ImageContext& context, Images& images, const SnapshotRequest& request,
                           std::span<const Member> members, std::vector<Content*> files) {
  using enum SnapshotRequest::Operation;
  if (request.operation == remove || request.operation == undo) {
    CO_TRY(co_await remove_or_undo(*files[0], request));
    co_return co_await context.tidy_queue.announced();  // or a peer could find the volume full
  }
  if (request.operation == make_clonable)
    co_return co_await atsfs::make_clonable(*files[0], request.name);
  if (request.operation == flatten) co_return co_await begin_flattening(context, *files[0]);

  const size_t new_tables =
      std::ranges::count_if(files, [](Content* file) { return !file->root().has_index(); });
  CO_TRY(co_await make_room_for_snapshots(context, 2 * new_tables));
  auto member_of = [members](FileId file) -> const Member& {
    return *std::ranges::lower_bound(members, file, {}, &Member::file);
  };
  const SnapshotOptions options{
      .identity = request.identity,
      .taken = request.taken,
      .name_of = [&](FileId file) { return member_of(file).name; },
      .may_take =
          [&](FileId file) { return check_keeps_its_name(*images.get(file), member_of(file)); },
      .past_requests = request.count_before(),
      .identify =
          [&](FileId file, uint64_t random) {
            return identity_for(random, fitting_ticket(*images.get(file)));
          }};
  co_return co_await take_snapshots(std::move(files), request.name, request.id, options);
}

Status check_only_grows(const Handle& handle, const SnapshotRequest& request) {
  if (request.size >= handle.size()) return ok();
  if (request.count_before()) return fail(cut_off_in_doubt());
  return fail(Code::invalid, "it has {} bytes already, and shrinking would lose data",
              handle.size());
}

Task<Status> grow(Handle& handle, const SnapshotRequest& request) {
  Image& image = handle.image();
  CO_TRY(co_await image.refresh());
  CO_TRY(check_only_grows(handle, request));
  if (request.size == handle.size()) co_return ok();
  CO_ASSIGN(const Pass pass, co_await image.begin_change(handle.user(), UINT64_MAX));
  CO_TRY(check_only_grows(handle, request));
  const uint32_t shrinks = pass->root().shrinks;
  if (request.count_before().value_or(shrinks) != shrinks && guard("resize_spares_a_later_shrink"))
    co_return fail(cut_off_in_doubt());
  co_return co_await pass->grow_by_command(request.size);
}

}  // namespace

Task<Status> SnapshotWorker::resize(const SnapshotRequest& request) {
  Handle handle(images_.get(request.files[0]));
  handle.user().has_changed = handle.image().lease_holder().state() == ImageState::writing;
  const Status status = co_await grow(handle, request);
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
  if (status)
    status = co_await change_tables(context_, images_, request, members, turns.contents());
  co_await turns.end();
  CO_TRY(co_await session.vouch_for(asked));
  co_return status;
}

}  // namespace atsfs
