#include "fuse/header_reads.h"

#include <array>

#include "machine/process.h"

namespace atsfs::fuse {
namespace {

using Magic = std::array<uint8_t, 4>;
constexpr Magic qcow2_magic{'Q', 'F', 'I', 0xfb};
constexpr Duration look_period = 250ms;

// Through the host's next incarnation, and with no lease, so that the guest can still be resumed.
Task<Result<Magic>> read_magic(Request request, FileId file) {
  const std::shared_ptr<Volume> volume = co_await request.volume();
  CO_ASSIGN(const std::unique_ptr<Handle> handle, co_await volume->open(file));
  Magic magic{};
  const iovec into{.iov_base = magic.data(), .iov_len = magic.size()};
  const Result<uint64_t> read = co_await handle->read(0, Buffers(&into, 1));
  (void)co_await handle->close();  // it has changed no content
  CO_TRY(read);
  co_return magic;
}

}  // namespace

Task<bool> hold_header_read(Request request, Opening& opening) {
  if (!opening.may_be_resumed()) co_return false;
  const Result<Magic> magic = co_await read_magic(request, opening.handle->id());
  if (magic != qcow2_magic) co_return false;
  request.note.inheritances = 0;  // it may wait through any number of restarts
  EventLoop& core = request.filesystem.host.loop();
  while (opening.may_be_resumed() && !request.connection.stopping) {
    const bool has_been_killed = co_await is_ending(core, opening.handle->token().process);
    if (has_been_killed) co_return false;
    co_await core.sleep(look_period);
  }
  co_return !opening.handle->is_suspended();
}

}  // namespace atsfs::fuse
