#include "volume/rollback.h"

#include "base/hooks.h"
#include "lease/file_records.h"
#include "lease/snapshot_ticket.h"
#include "lease/ticket_rule.h"
#include "locks/command_locks.h"
#include "map/snapshots.h"

namespace atsfs {
namespace {

// The kernel tells us of a close after it has returned.
constexpr Duration wait_for_a_close = 2s, gap_between_looks = 20ms;

// Leases stand for a guest's locks, and their refusal names its host. So those bytes come later.
constexpr std::array<ByteRange, 3> all_but_qemus_bytes{
    {{0, qemus_bytes.first - 1}, {qemus_bytes.last + 1, every_byte.last}, flock_byte}};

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
Task<Status> admit_saved_memory(Image& image, SnapshotIdentity snapshot) {
  LeaseHolder& holder = image.lease_holder();
  co_return co_await holder.amend_tickets([&](LeaseRecord& next) {
    enter_ticket(next, ticket_of(snapshot), false, holder.written_in());
  });
}

class Rollback {
 public:
  Rollback(ImageContext& context, Images& images, Aim aim, SnapshotCall call)
      : context_(context), images_(images), aim_(std::move(aim)), call_(std::move(call)) {}

  Task<Status> run(Locks& all_locks) {
    // Even the lease costs a fenced guest its resume, so whatever can be told without it is.
    CO_ASSIGN(const Verdict early, co_await judge_by_the_disk(true));
    if (early) co_return *early;
    CO_ASSIGN(const std::unique_ptr<Handle> handle, co_await images_.open(aim_.snapshot.file));
    CommandLocks locks(all_locks, call_.lock_tables, images_.get(handle->id()));
    const Status status = co_await run_through(*handle, locks);
    const Status closed = co_await handle->close();
    co_await locks.release();
    if (!failed_with(status, Code::busy)) co_return own_up(status ? closed : status);
    CO_ASSIGN(const Verdict late, co_await judge_by_the_disk(false));
    if (late) co_return *late;
    co_return fail(Code::busy, "it cannot be rolled back while it is in use: {}",
                   status.error().message);
  }

 private:
  using Verdict = std::optional<Status>;  // the command's outcome, or nothing if it is to go on
  struct Alone {
    Semaphore::Permit step;
    Pass pass;
  };

  // A bare error would pass for a refusal.
  Status own_up(Status status) const {
    if (status || !has_changed_it_) return status;
    return fail(status.error().code, "{}. The rollback may have been made; run it again",
                status.error().message);
  }

  // Each tenure that changes a file counts once, so only the rollback's own host can have written.
  bool may_be_unfinished(const SnapshotTable& table, const RootPage& root, Epoch begun) const {
    return root.write_count <= aim_.write_count + 1 && table.epoch == begun &&
           (root.size == aim_.size || root.size == std::max(aim_.size, aim_.images_size));
  }

  Status leave_with(uint64_t size) const {
    if (size == aim_.size) return ok();
    return fail(Code::io,
                "it has been rolled back, but the command was cut off, and the image may have been "
                "used since. It is left with {} bytes, where the snapshot has {}",
                size, aim_.size);
  }

  // The file grows before the table is written, and others may have gone on from that.
  Verdict judge_growth(const RootPage& root, bool may_finish) const {
    if (aim_.size <= aim_.images_size) return std::nullopt;
    const bool was_written = root.write_count > aim_.write_count + 1;
    if (!was_written && (may_finish || root.size == aim_.images_size)) return std::nullopt;
    return fail(Code::io,
                "the command was cut off, and the image has been used since, so it was not rolled "
                "back. It may have grown by zeros, from {} bytes to {}",
                aim_.images_size, aim_.size);
  }

  Verdict judge(const SnapshotTable& table, const RootPage& root, bool may_finish = true) const {
    if (!call_.is_repeated) return std::nullopt;
    if (table.epoch <= aim_.images_epoch) return judge_growth(root, may_finish);
    const PastRequest* const made = table.find_past(call_.request);
    if (!made) return fail(cut_off_in_doubt());
    if (may_finish && may_be_unfinished(table, root, made->epoch)) return std::nullopt;
    return leave_with(root.size);
  }

  Task<Result<Verdict>> judge_by_the_disk(bool may_finish) {
    if (!call_.is_repeated) co_return Verdict();
    const FileId file = aim_.snapshot.file;
    CO_ASSIGN(const StoredTable stored, co_await read_stored_table(context_.session, file));
    CO_ASSIGN(const auto root, co_await read_root(context_.session, file, false));
    const Verdict verdict = judge(stored.table, root.page, may_finish);
    if (stored.are_copies_equal || !verdict) co_return verdict;
    // A power cut can take one copy back.
    co_return may_finish ? Verdict() : Verdict(fail(cut_off_in_doubt()));
  }

  Task<Status> outwait_users(Image& image, const User& except) {
    for (const Duration deadline = context_.deadline(wait_for_a_close);;) {
      const Status unused = check_is_unused(image, except);
      if (unused || context_.has_passed(deadline)) co_return unused;
      CO_TRY(co_await context_.session.sleep(gap_between_looks));
    }
  }

  static Task<Status> lock(CommandLocks& locks, ByteRange range) {
    CO_ASSIGN(const bool is_taken, co_await locks.take(range));
    co_return is_taken ? ok()
                       : fail(Code::busy, "a program has locked it; see 'atsfs inspect locks'");
  }

  Task<Status> run_through(Handle& handle, CommandLocks& locks) {
    Image& image = handle.image();
    CO_TRY(co_await outwait_users(image, handle.user()));
    for (const ByteRange range : all_but_qemus_bytes) CO_TRY(co_await lock(locks, range));
    CO_TRY(co_await handle.set_access(Access::exclusive));
    CO_TRY(check_is_unused(image, handle.user()));
    CO_TRY(co_await lock(locks, qemus_bytes));

    if (call_.is_repeated) {
      CO_ASSIGN(const Verdict verdict, co_await conclude_earlier_attempt(handle));
      if (verdict) co_return *verdict;
    }
    const auto spares = guard("rollback_voids_tickets") ? std::nullopt : std::optional(UINT64_MAX);
    CO_TRY(co_await image.begin_change(handle.user(), spares));
    CO_ASSIGN(const Alone alone, co_await have_it_alone(handle));
    const SnapshotKey key{aim_.snapshot.epoch, aim_.snapshot.identity};
    Content& file = *alone.pass;
    const Epochs& epochs = file.map()->epochs();
    auto state = [&] { return std::pair(epochs.table().branches, file.root().size); };
    const auto before = state();
    const Status made = co_await roll_back(file, aim_.name, call_.request, key);
    has_changed_it_ = epochs.is_settled() && state() != before;  // of a doubt, `made` tells
    CO_TRY(made);
    CO_TRY(co_await admit_saved_memory(image, aim_.snapshot.identity));
    co_return co_await context_.tidy_queue.announced();
  }

  // Whoever on this host wants the lease waits for this step.
  static Task<Result<Alone>> have_it_alone(Handle& handle) {
    LeaseHolder& holder = handle.image().lease_holder();
    CO_ASSIGN(Semaphore::Permit step, co_await holder.begin_writers_step());
    CO_TRY(check_is_unused(handle.image(), handle.user()));
    co_return Alone{std::move(step),
                    holder.admit(&Admits::changes, Admission::Counts::as_a_change).value()};
  }

  // It judges before it touches, which would void the tickets of whoever has run on the file since.
  Task<Result<Verdict>> conclude_earlier_attempt(Handle& handle) {
    CO_ASSIGN(const Alone alone, co_await have_it_alone(handle));
    Content& file = *alone.pass;
    CO_TRY(co_await file.map()->settle_table());
    const SnapshotTable& table = file.map()->epochs().table();
    const Verdict verdict = judge(table, file.root());
    const PastRequest* const made = table.find_past(call_.request);
    if (verdict || !made) co_return verdict;
    has_changed_it_ = true;
    // Any write opens a version in the new epoch, but so may the scrub after a crash.
    const bool is_unwritten = file.root().newest_epoch < made->epoch;
    if (!is_unwritten) {
      CO_ASSIGN(const bool loses_nothing, co_await has_only_zeros_from(file, aim_.size));
      if (!loses_nothing || file.size() == aim_.size) co_return Verdict(leave_with(file.size()));
    }
    CO_TRY(co_await file.touch());
    CO_TRY(co_await file.truncate(aim_.size));
    if (is_unwritten) CO_TRY(co_await admit_saved_memory(handle.image(), aim_.snapshot.identity));
    CO_TRY(co_await context_.tidy_queue.announced());
    co_return Verdict(ok());
  }

  ImageContext& context_;
  Images& images_;
  const Aim aim_;
  const SnapshotCall call_;
  bool has_changed_it_ = false;
};

}  // namespace

Task<Result<bool>> has_only_zeros_from(Content& file, uint64_t offset) {
  for (Bytes bytes(block_bytes); offset < file.size(); offset += block_bytes) {
    const Result<uint64_t> data = co_await file.seek(offset, true);
    if (failed_with(data, Code::no_more_data)) break;
    CO_ASSIGN(offset, data);
    const iovec into = as_iovec(bytes);
    CO_TRY(co_await file.read(offset, {&into, 1}));
    if (!is_all_zeros(bytes)) co_return false;
  }
  co_return true;
}

Task<Status> make_rollback(ImageContext& context, Images& images, Locks& locks, Aim aim,
                           SnapshotCall call) {
  call.is_repeated &= guard("rollback_is_made_once");
  Rollback rollback(context, images, std::move(aim), std::move(call));
  co_return co_await rollback.run(locks);
}

}  // namespace atsfs
