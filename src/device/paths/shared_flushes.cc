#include "device/paths/shared_flushes.h"

#include "base/hooks.h"

namespace atsfs {

Task<bool> SharedFlushes::write(Command command) {
  const SessionLoan::Calm before = loan_.calm();
  if (!co_await loan_.send(worker_, command, Durability::by_flush)) co_return false;
  if (!guard("workers_write_is_flushed")) co_return true;
  if (!co_await flush()) co_return false;
  co_return loan_.calm() == before || !guard("workers_flush_must_cover_its_write");
}

Task<bool> SharedFlushes::flush() {
  if (const std::shared_ptr<Flush> shared = unsent_) {
    co_await shared->ended.wait();
    co_return shared->is_done;
  }
  const std::shared_ptr<Flush> own = unsent_ = std::make_shared<Flush>(worker_);
  co_await worker_.yield();
  const auto place = co_await places_.acquire();
  unsent_.reset();
  own->is_done = co_await loan_.send(worker_, scsi::synchronize_cache(), Durability::by_flush);
  own->ended.notify_all();
  co_return own->is_done;
}

}  // namespace atsfs
