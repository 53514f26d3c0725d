#include "locks/command_locks.h"

namespace atsfs {
namespace {

constexpr Duration wait_for_a_close = 2s, gap_between_attempts = 50ms;

}  // namespace

CommandLocks::CommandLocks(Locks& locks, const LockTables& tables, std::shared_ptr<Image> image)
    : handle_(std::move(image)),
      table_(tables ? tables(handle_.id()) : nullptr),
      locks_(table_ ? locks.of(handle_.id(), table_) : nullptr) {}

Task<Result<bool>> CommandLocks::try_to_take(ByteRange range) {
  const auto self = reinterpret_cast<uintptr_t>(this);
  const ByteLock lock{.range = range, .exclusive = true, .owner = {self}, .opening = {self}};
  const Result<bool> granted = co_await locks_->try_lock(handle_, lock);
  if (failed_with(granted, Code::damaged)) co_return true;  // nobody can have a lock from it
  if (!failed_with(granted, Code::too_large)) co_return granted;
  // Or any reader could block the command, by filling the record with other ranges.
  CO_ASSIGN(const auto holder, co_await locks_->find_remote_holder(lock.lock()));
  co_return !holder;
}

Task<Result<bool>> CommandLocks::take(ByteRange range) {
  if (!locks_) co_return true;
  ImageContext& context = handle_.image().context();
  for (const Duration deadline = context.deadline(wait_for_a_close);;) {
    CO_ASSIGN(const bool granted, co_await try_to_take(range));
    if (granted || context.has_passed(deadline)) co_return granted;
    CO_TRY(co_await context.session.sleep(gap_between_attempts));
  }
}

Task<> CommandLocks::release() {
  if (table_ && table_->drop_opening({reinterpret_cast<uintptr_t>(this)}))
    (void)co_await locks_->settle();
  (void)co_await handle_.close();
}

}  // namespace atsfs
