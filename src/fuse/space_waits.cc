#include "fuse/space_waits.h"

#include "machine/system_calls.h"
#include "map/versioned_io.h"

namespace atsfs::fuse {
namespace {

constexpr Duration pause_before_a_repeat = 200ms;
constexpr size_t most_known_threads = 256;

// QEMU's threads each write in only one way, so each is asked about once.
Task<bool> can_repeat(EventLoop& core, Opening& opening, uint32_t thread, uint64_t offset) {
  if (opening.uses_pwrite.size() >= most_known_threads) opening.uses_pwrite.clear();
  if (const auto [known, is_new] = opening.uses_pwrite.try_emplace(thread, false); !is_new)
    co_return known->second;
  const bool is_pwrite = co_await is_in_pwrite(core, pid_t(thread), offset);
  opening.uses_pwrite.insert_or_assign(thread, is_pwrite);
  co_return is_pwrite;
}

Task<Status> write_for_a_guest(Filesystem& filesystem, Opening& opening, uint32_t thread,
                               uint64_t offset, Buffers from) {
  const Status status = co_await opening.handle->write(offset, from, SpaceWait::gives_way);
  if (!met_a_dry_pool(status)) co_return status;
  EventLoop& core = filesystem.host.loop();
  if (!co_await can_repeat(core, opening, thread, offset))
    co_return pausing_a_guest(filesystem, opening, co_await opening.handle->write(offset, from));
  co_await core.sleep(pause_before_a_repeat);
  co_return status;
}

}  // namespace

Task<Status> write_or_give_way(Filesystem& filesystem, Opening& opening, uint32_t thread,
                               uint64_t offset, Buffers from) {
  const bool is_qemus = opening.is_trusted_as_qemu() || opening.access() == Access::exclusive;
  return is_qemus ? write_for_a_guest(filesystem, opening, thread, offset, from)
                  : opening.handle->write(offset, from);
}

Status pausing_a_guest(const Filesystem& filesystem, const Opening& opening, Status outcome) {
  if (failed_with(outcome, Code::not_ready) && filesystem.files.is_qemus(opening))
    outcome.error().code = Code::no_space;
  return outcome;
}

}  // namespace atsfs::fuse
