#include "fuse/pool_probes.h"

#include <fcntl.h>

#include "image/read_ahead.h"
#include "machine/process.h"

namespace atsfs::fuse {
namespace {

// A name will do, since whoever takes it misleads only itself.
bool is_libvirt(Process process) {
  const std::string name = name_of(process);
  return name == "libvirtd" || name == "virtstoraged";
}

}  // namespace

void note_probe(Opening& opening, int flags) {
  opening.may_be_a_probe = (flags & (O_ACCMODE | O_NONBLOCK)) == (O_RDONLY | O_NONBLOCK);
  Handle& handle = *opening.handle;
  if (opening.may_be_a_probe && !handle.is_suspended() && is_libvirt(handle.token().process))
    ReadAhead::expect_a_read_of_the_start(handle.image());
}

const Opening* find_probe_of_deleted(OpenFiles& files, const fuse_in_header& header, FileId file,
                                     const Error& error) {
  if (error.code != Code::stale) return nullptr;
  const Process caller = process_of(pid_t(header.pid));
  if (!is_libvirt(caller)) return nullptr;
  for (const Opening* opening : files.openings_on(header.nodeid, file)) {
    if (opening->may_be_a_probe && opening->handle->token().process == caller) return opening;
  }
  return nullptr;
}

}  // namespace atsfs::fuse
