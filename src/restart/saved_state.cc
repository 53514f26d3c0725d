#include "restart/saved_state.h"

#include <spdlog/spdlog.h>

#include "base/hooks.h"

namespace atsfs {

Status check_saved_state_version(uint64_t version, const std::filesystem::path& mountpoint) {
  if (version == saved_state_version) return ok();
  return fail(Code::unsupported,
              "the open files of {0} are saved in version {1}, and this atsfs reads only version "
              "{2}. To change to it, move this host's guests away, unmount {0} and mount it again",
              mountpoint.string(), version, saved_state_version);
}

Status SavedFiles::drop_if_of_another_version(HostLock& lock) const {
  const uint64_t version = lock.saved_version();
  if (version == saved_state_version || !guard("state_of_another_version_is_dropped")) return ok();
  std::error_code error;
  if (std::filesystem::exists(exports, error) && !std::filesystem::is_empty(exports, error)) {
    spdlog::warn("another version of atsfs had exports here. Export those images again");
  }
  for (const std::filesystem::path& path : {exports, unflushed}) {
    std::filesystem::remove_all(path, error);
    if (error) return fail(Code::io, "cannot remove {}: {}", path.string(), error.message());
  }
  return lock.set_saved_version(saved_state_version);  // last, in case we are killed
}

}  // namespace atsfs
