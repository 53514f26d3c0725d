#include "fuse/capped.h"

namespace atsfs::fuse {

Task<> wait_for_cap(Filesystem& filesystem, Opening& opening, uint64_t bytes) {
  EventLoop& loop = filesystem.host.loop();
  Limiter& limiter = opening.file.meter->limiter;
  auto turn = co_await opening.file.capped_line.acquire();
  const Limiter::Debt debt = limiter.whole_debt();
  while (!filesystem.stopping && !opening.handle->is_suspended()) {
    const Duration wait = limiter.next_wait(debt, loop.now());
    if (wait == 0s) break;
    co_await loop.sleep(wait);
  }
  if (!opening.handle->is_suspended()) (void)limiter.charge(loop.now(), bytes);
}

}  // namespace atsfs::fuse
