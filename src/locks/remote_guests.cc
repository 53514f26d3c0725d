#include "locks/remote_guests.h"

#include "base/hooks.h"
#include "lease/file_records.h"
#include "lease/lease_rules.h"
#include "locks/byte_locks.h"

namespace atsfs {
namespace {

constexpr int max_attempts = 8;

// What F_GETLK shows of a guest: the byte that took its lease, if that is in the way.
LockedRange shown_as(ByteRange byte, LockedRange wanted) {
  const uint64_t first = std::max(wanted.range.first, qemus_bytes.first);
  return {wanted.range.overlaps(byte) ? byte : ByteRange{first, first}};
}

Task<Status> need(Registry& registry, Incarnation host, Asks asks) {
  const bool is_a_need = asks == Asks::to_lock && guard("lock_needs_a_silent_guest");
  if (is_a_need) CO_TRY(co_await registry.need_and_await(host));
  co_return ok();
}

}  // namespace

Task<Result<std::optional<LockedRange>>> find_remote_guest(ImageContext& context, FileId file,
                                                           LockedRange wanted, Asks asks) {
  const bool may_meet_a_guest =
      wanted.conflicts_with({qemus_bytes}) && guard("lock_meets_a_remote_guest");
  if (!may_meet_a_guest) co_return std::nullopt;
  const Incarnation self = context.session.self();
  // Those that have ended. A restarted daemon may have taken their place since the lease was read.
  Incarnation ended_writer;
  decltype(LeaseRecord::readers) ended_readers{};
  for (int attempt = 0; attempt < max_attempts; ++attempt) {
    const Result<FileRecords> records = co_await read_file(context.session, file);
    if (failed_with(records, Code::stale)) co_return std::nullopt;
    CO_TRY(records);
    LeaseRecord lease = records->lease;
    if (!lease.is_locked || lease.writer == self) lease.writer = {};
    lease.readers[self.slot.value] = 0;
    if (lease.writer == ended_writer && lease.readers == ended_readers) co_return std::nullopt;

    CO_TRY(co_await context.registry.refresh(lease.writer));
    CO_TRY(co_await need(context.registry, lease.writer, asks));
    if (!context.registry.has_ended(lease.writer)) co_return shown_as(qemu_writes, wanted);
    if (!is_all_zeros(lease.readers)) CO_TRY(co_await context.registry.refresh());
    for (Incarnation needed;
         const auto reader = find_other_reader(lease, context.registry, self);) {
      if (std::exchange(needed, reader->host) == reader->host)
        co_return shown_as(qemu_forbids_writers, wanted);
      CO_TRY(co_await need(context.registry, needed, asks));
    }
    ended_writer = lease.writer;
    ended_readers = lease.readers;
  }
  co_return fail(Code::not_ready, "the file's lease keeps changing; try again");
}

}  // namespace atsfs
