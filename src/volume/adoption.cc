#include "volume/adoption.h"

#include <spdlog/spdlog.h>

#include "base/hooks.h"
#include "claim/damage_watch.h"
#include "locks/roster.h"

namespace atsfs {
namespace {

constexpr size_t parallel_claims = 256;
constexpr int reads_until_damaged = 3, beats_until_damaged = 3;

// A successor's time is counted in its own heartbeats.
uint64_t carried_deadline(uint64_t deadline, const SlotRecord& from, const SlotRecord& to) {
  return to.beats + (deadline - std::min(deadline, from.beats));
}

// A background lease is left to lapse: the sweep finds its work.
Task<Status> pass_lease(ImageContext& context, FileId file, Incarnation from, Incarnation to) {
  const bool have_marks = std::max(from.slot, to.slot).value < context.geometry().host_slots;
  Claim<LeaseRecord> lease(context.session, context.geometry().lease(file.index), Lane::recovery);
  co_return co_await lease.load_and_update([&](LeaseRecord& next) {
    if (!is_generation(next, file)) return Decision::leave;
    const bool writes = next.writer == from && !next.background && guard("writer_is_adopted");
    const bool reads = have_marks && next.readers[from.slot.value] == reader_mark(from.number) &&
                       guard("reader_is_adopted");
    const bool is_named = next.successor == from;
    if (writes) next.writer = to;
    if (writes) ++next.reuse_count;  // the scrub that follows may finish a truncate
    if (reads) {
      next.readers[from.slot.value] = 0;
      next.readers[to.slot.value] = reader_mark(to.number);
    }
    if (is_named) {
      next.successor = to;
      next.successor_deadline =
          carried_deadline(next.successor_deadline, context.registry.peer(from.slot).record,
                           context.registry.peer(to.slot).record);
    }
    return writes || reads || is_named ? Decision::write : Decision::leave;
  });
}

// No mending ends before the last life has, so this life can still answer for that one's locks.
void vouch_for_locks(HostSession& session, FileId file, const Holdings& held) {
  Roster roster(LockRecord{});
  roster.put({session.self(), held});
  const std::optional<LockRecord> record = roster.to_record(file.generation);
  if (!record || held.is_empty()) return;
  const Sector address = session.geometry().directory(file.index);
  SectorBytes bytes;
  encode(*record, session.geometry(), address, {1, session.self()}, bytes);
  DamageWatch& watch = *session.damage_watch();
  watch.end(address, watch.begin(address, {}), bytes);
}

// Claim::load() would wait for the mending, which waits for this. False if it stays damaged.
Task<Result<bool>> load_unless_damaged(HostSession& session, Claim<LockRecord>& record) {
  const Instant deadline = session.runtime().now() + beats_until_damaged * session.beat_interval();
  Backoff backoff(session, 1ms, 20ms);
  for (int reads = 1;; ++reads) {
    CO_ASSIGN(const Bytes bytes, co_await session.read_table(record.address(), 1, Lane::recovery));
    if (record.adopt(bytes)) co_return true;
    if (reads >= reads_until_damaged && session.runtime().now() > deadline) co_return false;
    CO_TRY(co_await backoff.pause());
  }
}

Task<Status> pass_locks(HostSession& session, FileId file, Holdings held, bool& is_damaged,
                        Incarnation from, Incarnation to) {
  Claim<LockRecord> record(session, session.geometry().directory(file.index), Lane::recovery);
  if (session.damage_watch()) {
    CO_ASSIGN(const bool is_sound, co_await load_unless_damaged(session, record));
    is_damaged = !is_sound;
    if (is_damaged && to == session.self()) vouch_for_locks(session, file, held);
    if (is_damaged) co_return ok();
  } else {
    CO_TRY(co_await record.load());
  }
  co_return co_await record.update([&](LockRecord& next) {
    const auto place = std::ranges::find(next.hosts, from);
    const bool passes = next.generation == file.generation && place != next.hosts.end() &&
                        std::ranges::count(next.hosts, to) == 0 && guard("locks_are_adopted");
    if (!passes) return Decision::leave;
    *place = to;
    return Decision::write;
  });
}

bool has_recorded_locks(const ByteLocks& table) {
  return std::ranges::any_of(table.all(), [](const ByteLock& lock) { return bool(lock.life); });
}

Task<> close(std::unique_ptr<Handle> handle) {
  (void)co_await handle->close();  // a release that fails is finished in the background
}

}  // namespace

Adoption::Adoption(ImageContext& context, Images& images, Locks& locks, Directories& directories,
                   std::span<const InheritedFile> inherited_files)
    : context_(context),
      session_(context.session),
      images_(images),
      locks_(locks),
      directories_(directories),
      passing_(session_.runtime()),
      given_back_(session_.runtime()) {
  for (const InheritedFile& inherited_file : inherited_files) {
    const bool has_locks = inherited_file.locks && has_recorded_locks(*inherited_file.locks);
    if (inherited_file.file.index.value >= context.geometry().files) {
      if (has_locks) inherited_file.locks->pass_to({});
      continue;
    }
    HeldFile& held_file = held_files_[inherited_file.file];
    held_file.lineages.push_back(inherited_file.lineage);
    if (has_locks) held_file.locks = inherited_file.locks;
  }
}

Task<> Adoption::pass_claims(Incarnation from, Incarnation to) {
  if (has_joined_) co_return;
  const auto entry = passing_.enter();
  TaskGroup group(session_.runtime());
  for (auto& [file, held_file] : held_files_) {
    co_await group.wait_until_fewer_than(parallel_claims);
    group.spawn(pass_lease(context_, file, from, to));
    if (held_file.locks)
      group.spawn(pass_locks(session_, file, held_file.locks->holdings_of(from),
                             held_file.has_damaged_locks, from, to));
  }
  if (const Status passed = co_await group.join(); !passed) {
    spdlog::warn("cannot adopt all that the last mount held: {}", passed.error().message);
  }
}

Task<Sequence> Adoption::take_up() {
  ATSFS_ASSERT(!has_joined_);
  has_joined_ = true;
  while (!passing_.is_empty()) co_await passing_.emptied().wait();
  TaskGroup group(session_.runtime());
  for (auto& [file, held_file] : held_files_) {
    const bool keep = std::ranges::count(held_file.lineages, context_.lineage) > 0 ||
                      !guard("adoption_needs_the_lineage");
    co_await group.wait_until_fewer_than(parallel_claims);
    group.spawn(take_up_lease(file, held_file, keep));
    if (held_file.locks) group.spawn(take_up_locks(file, held_file, keep));
  }
  co_await group.wait_until_fewer_than(1);

  // A root says how far its tenure's records have been applied, and the tenure goes on with ours.
  Sequence first;
  for (const auto& [file, held_file] : held_files_) {
    const bool tenure_goes_on =
        held_file.adopted.writer && guard("journal_goes_on_with_the_tenure");
    if (!tenure_goes_on) continue;
    first = std::max(first, held_file.handle->image().content()->root().applied_sequence);
  }
  co_return first;
}

Task<> Adoption::take_up_lease(FileId file, HeldFile& held_file, bool keep) {
  ATSFS_ASSERT(passing_.is_empty() && !held_file.handle);
  auto handle = std::make_unique<Handle>(images_.get(file));
  const Status adopted = co_await handle->image().adopt(handle->user());
  // A kept slot keeps a reader's mark even if the writer beside it could not be passed.
  const Lease& lease = handle->image().lease_holder().lease();
  const bool has_lapsed = lease.record().writer && !lease.record().background && !lease.is_writer();
  if (!adopted || !keep || has_lapsed) co_return co_await close(std::move(handle));
  if (handle->image().is_writer()) (void)co_await finish_replacement(handle->image());
  held_file.adopted.writer = handle->image().is_writer();
  held_file.adopted.reader = lease.is_reader();
  held_file.handle = std::move(handle);
  leased_.insert(file);
}

// A rename onto a file's name commits before that file's inode says that it has none. Left to the
// tidier, the file would be freed while it is open.
Task<Status> Adoption::finish_replacement(Image& image) {
  CO_ASSIGN(const FileRecords before, co_await read_file(session_, image.id()));
  if (before.inode.linked) {
    CO_ASSIGN(const Named bearer,
              co_await directories_.lookup(before.inode.parent, before.inode.name));
    if (bearer.id == image.id()) co_return ok();
    CO_TRY(co_await directories_.settle(before.inode.parent, before.inode.name));
  }
  CO_ASSIGN(const FileRecords after, co_await read_file(session_, image.id()));
  image.lease_holder().set_linked(after.inode.linked);
  co_return ok();
}

Task<> Adoption::take_up_locks(FileId file, HeldFile& held_file, bool keep) {
  ATSFS_ASSERT(passing_.is_empty());
  held_file.locks->pass_to(keep ? session_.self() : Incarnation{});
  // Again, for a life that has come through a rescue slot.
  if (held_file.has_damaged_locks)
    vouch_for_locks(session_, file, held_file.locks->holdings_of(session_.self()));
  const std::shared_ptr<FileLocks> locks = locks_.of(file, held_file.locks);
  const bool are_recorded = co_await locks->adopt();
  held_file.adopted.locks = keep && are_recorded;
}

Adopted Adoption::find(FileId file) const {
  const auto found = held_files_.find(file);
  return found == held_files_.end() ? Adopted{} : found->second.adopted;
}

Task<> Adoption::end() {
  ATSFS_ASSERT(has_joined_);
  auto held_files = std::exchange(held_files_, {});
  TaskGroup group(session_.runtime());
  for (auto& [file, held_file] : held_files) {
    co_await group.wait_until_fewer_than(parallel_claims);
    if (held_file.handle) group.spawn(give_back(std::move(held_file.handle)));
  }
  co_await group.wait_until_fewer_than(1);
}

Task<> Adoption::give_back(std::unique_ptr<Handle> handle) {
  const FileId file = handle->id();
  co_await close(std::move(handle));
  leased_.erase(file);
  given_back_.notify_all();
}

Task<> Adoption::wait_for_end(FileId file) {
  while (leased_.contains(file)) co_await given_back_.wait();
}

}  // namespace atsfs
