#include "locks/locks.h"

namespace atsfs {

void Locks::start() { context_.session.background().spawn(retry_unlocks()); }

std::shared_ptr<FileLocks> Locks::of(FileId file, std::shared_ptr<ByteLocks> table) {
  if (auto found = files_.find(file); found != files_.end()) return found->second;
  auto locks = std::make_shared<FileLocks>(images_.get(file), std::move(table), traffic_);
  if (!context_.session.is_fenced()) files_.emplace(file, locks);
  return locks;
}

Task<> Locks::retry_unlocks() {
  while (co_await context_.heartbeat.next_tick()) {
    std::erase_if(files_, [](const auto& entry) {
      return entry.second.use_count() == 1 && entry.second->is_idle();
    });
    std::vector<std::shared_ptr<FileLocks>> unsettled;
    for (const auto& [file, locks] : files_) {
      if (!locks->is_settled()) unsettled.push_back(locks);
    }
    for (const auto& locks : unsettled) (void)co_await locks->settle();
  }
  files_.clear();  // their tables are not ours to keep
}

}  // namespace atsfs
