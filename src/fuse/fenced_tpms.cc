#include "fuse/fenced_tpms.h"

namespace atsfs::fuse {

Status refuse_a_fenced_tpm(const Request& request) {
  const OpenFiles& files = request.filesystem.files;
  std::optional<Process> caller;
  for (const FileId file : files.ids()) {
    for (const Opening& opening : files.find(file)->openings) {
      if (opening.closing || !opening.handle->is_suspended()) continue;
      if (!caller) caller = process_of(pid_t(request.header.pid));
      if (opening.handle->token().process != *caller) continue;
      if (name_of(*caller) != "swtpm") return ok();
      return fail(Code::io, "this TPM is from before a takeover, so its state may be old");
    }
  }
  return ok();
}

}  // namespace atsfs::fuse
