#include "fuse/held_up.h"

#include <algorithm>
#include <array>

namespace atsfs::fuse {
namespace {

// The rest have no answer, or give something back, or are never sent again if they fail.
bool can_fail(uint32_t opcode) {
  constexpr std::array others{FUSE_FORGET,     FUSE_BATCH_FORGET, FUSE_INTERRUPT, FUSE_RELEASE,
                              FUSE_RELEASEDIR, FUSE_FLUSH,        FUSE_SETLK,     FUSE_SETLKW,
                              FUSE_INIT,       FUSE_DESTROY};
  return std::ranges::count(others, opcode) == 0;
}

// A notice may wait for a page whose read we have yet to take from the kernel.
bool waits_for_a_notice(const OpenFile& file) {
  return file.awaited_notices > 0 || file.pages->is_dropping();
}

}  // namespace

bool is_held_up(const OpenFiles& files, FileId id) {
  const OpenFile* file = files.find(id);
  if (file && waits_for_a_notice(*file)) return true;
  return file && std::ranges::any_of(file->openings, [](const Opening& opening) {
           return opening.handle->is_held_up();
         });
}

bool may_refuse(OpenFiles& files, const fuse_in_header& request) {
  if (request.opcode != FUSE_READ && request.opcode != FUSE_WRITE) {
    return can_fail(request.opcode);
  }
  static_assert(offsetof(fuse_read_in, fh) == offsetof(fuse_write_in, fh));
  const auto& write = *reinterpret_cast<const fuse_write_in*>(&request + 1);
  const Opening* opening = files.find_opening({write.fh});
  if (!opening) return false;
  if (opening->file.queue.is_delaying()) return true;
  if (request.opcode == FUSE_READ) return !opening->handle->is_leased();
  if (waits_for_a_notice(opening->file) && !files.is_qemus(*opening)) return true;
  return !opening->handle->can_write_at_once(write.offset, write.size);
}

}  // namespace atsfs::fuse
