#include "tests/simulation/users/checked_locks.h"

namespace atsfs::sim {
namespace {

LockRequest as_request(LockedRange lock) {
  LockRequest request{.exclusive = lock.exclusive};
  for (uint64_t cell = 0; cell < cells; ++cell) {
    request.bytes[cell] = lock.range.first <= cell && cell <= lock.range.last;
  }
  request.bytes[cells] = lock.range == flock_byte;
  return request;
}

}  // namespace

CheckedLocks::CheckedLocks(Referee& referee, Life& life, CheckedFile& file,
                           std::shared_ptr<ByteLocks> table)
    : referee_(referee),
      life_(life),
      file_(file),
      history_(referee.file(file.id())),
      owner_(history_.locks.add_owner(life.fate)),
      name_{referee.new_stamp()},
      table_(std::move(table)),
      locks_(life.volume().locks(file.handle(), table_)) {}

bool CheckedLocks::accept(const Error* error, std::string_view what, LockedRange lock) {
  trace("{} file {}.{}: owner {} {} {}{} -> {}", life_.fate.name, file_.id().index,
        file_.id().generation, name_, what, as_request(lock).bytes.to_string(),
        lock.exclusive ? " exclusively" : "", error ? std::string_view(error->message) : "ok");
  referee_.check_outcome(life_, error);
  return !error && !life_.has_crashed();
}

Task<Status> CheckedLocks::lock(LockedRange wanted, std::function<bool()> keep_waiting) {
  const LockRequest request = as_request(wanted);
  const ByteLock lock{wanted.range, wanted.exclusive, name_, {name_.value}};
  const Moment began = referee_.now();
  auto& interest = history_.locks.begin_lock(owner_, request, began);
  file_.note_taking_turns();
  const Asking asking = referee_.asking(life_);
  const Result<bool> granted = co_await (keep_waiting ? wait_for(lock, keep_waiting)
                                                      : locks_->try_lock(file_.handle(), lock));
  if (!accept(error_of(granted), granted == false ? "is refused" : "locks", wanted)) {
    co_return fail(granted ? Error{Code::fenced, "its host has crashed"} : granted.error());
  }
  if (*granted) {
    require(life_.fate.shut_out > began, "P3", "{} got a lock after its takeover", life_.fate.name);
    history_.locks.check_granted(owner_, request, referee_.now());
    co_return ok();
  }
  history_.locks.check_refused(owner_, request, {began, referee_.now()});
  if (!keep_waiting || co_await settle()) interest.when.ended = referee_.now();
  co_return fail(Code::busy, "the lock is held");
}

Task<Result<bool>> CheckedLocks::wait_for(ByteLock wanted, std::function<bool()> keep_waiting) {
  FileLocks::Waiter waiter(*locks_);
  for (;;) {
    CO_ASSIGN(bool granted, co_await locks_->try_lock(file_.handle(), wanted, &waiter));
    if (granted || !keep_waiting()) co_return granted;
    const Duration rest = waiter.next_attempt() - life_.runtime().now();
    co_await life_.runtime().sleep(rest > 0s ? rest : 20ms);
  }
}

Task<Status> CheckedLocks::settle() {
  Status status = co_await locks_->settle();
  referee_.check_outcome(life_, error_of(status));
  co_return status;
}

Task<Status> CheckedLocks::unlock(ByteRange range) {
  history_.locks.begin_unlock(owner_, as_request({range}).bytes);
  table_->unlock(name_, range);
  Status status = co_await locks_->settle();
  accept(error_of(status), "unlocks", {range});
  require(status || !is_refusal(status.error().code), "lock release", "{} was refused an unlock",
          life_.fate.name);
  co_return status;
}

Task<Status> CheckedLocks::unlock_all() {
  history_.locks.begin_unlock(owner_, LockBytes().set());
  table_->unlock(name_, flock_byte);
  CO_TRY(co_await unlock(every_byte));
  // Another owner's unlock may have left this one's range inside one that is too wide.
  if (locks_->is_settled() && !life_.has_crashed()) {
    history_.locks.note_all_unlocked(owner_, referee_.now());
  }
  co_return ok();
}

Task<Status> CheckedLocks::test(LockedRange wanted) {
  const Moment began = referee_.now();
  const auto holder = co_await locks_->find_remote_holder(wanted);
  if (!accept(error_of(holder), "tests", wanted)) co_return holder ? ok() : fail(holder.error());
  const Interval when{began, referee_.now()};
  if (*holder) {
    history_.locks.check_refused(owner_, as_request(wanted), when);
  } else {
    history_.locks.check_free(owner_, as_request(wanted), when);
  }
  co_return ok();
}

Task<Status> CheckedLocks::read(uint64_t cell) {
  ATSFS_ASSERT(holds(cell, false));
  const uint64_t offset = offset_of_cell(cell);
  const auto attributes = co_await life_.volume().attributes(file_.id());
  if (accept(error_of(attributes), "finds the size at", {{cell, cell}}) && attributes->linked) {
    history_.locks.check_size(owner_, history_.content, offset, attributes->size);
  }
  std::array<uint8_t, cell_bytes> bytes;
  const iovec buffer = as_iovec(bytes);
  const Result<uint64_t> count = co_await file_.handle().read(offset, {&buffer, 1});
  if (accept(error_of(count), "reads", {{cell, cell}})) {
    history_.locks.check_cell(owner_, history_.content, offset, std::span(bytes).first(*count));
  }
  co_return count ? ok() : fail(count.error());
}

}  // namespace atsfs::sim
