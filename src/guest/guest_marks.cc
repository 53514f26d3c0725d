#include "guest/guest_marks.h"

#include "guest/host.h"
#include "locks/file_locks.h"

namespace atsfs {
namespace {

// No process or description has such a small number.
constexpr LockOwner owner{1};

}  // namespace

Task<Status> GuestMarks::enter(Mark mark) {
  Entry entry{host_.locks(mark.first), host_.volume()};
  CO_ASSIGN(const std::unique_ptr<Handle> image, co_await entry.volume->open(mark.first));
  entry.locks = entry.volume->locks(*image, entry.table);
  const ByteLock lock{.range = mark.second, .owner = owner, .opening = {owner.value}};
  const Result<bool> granted = co_await entry.locks->try_lock(*image, lock);
  if (granted == true) entries_.emplace(mark, entry);
  co_return co_await image->close();
}

Task<> GuestMarks::tend(Set due) {
  for (auto next = entries_.begin(); next != entries_.end();) {
    const auto [mark, entry] = *next++;
    if (due.contains(mark) && !entry.volume->is_fenced()) continue;
    entries_.erase(mark);
    entry.table->unlock(owner, mark.second);
    (void)co_await entry.locks->settle();  // the next heartbeat tries again
  }
  for (const Mark& mark : due) {
    if (!entries_.contains(mark)) (void)co_await enter(mark);
  }
}

}  // namespace atsfs
