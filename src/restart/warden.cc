#include "restart/warden.h"

#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <thread>

#include "base/units.h"

namespace atsfs {
namespace {

// A daemon that lives has started another keeper long before, and so another warden.
constexpr Duration longest_watch = 5s, gap_between_looks = 50ms;

// A daemon or a keeper listens there for as long as it has the mount. The wrong type of socket
// shows that, and neither notices.
bool is_abandoned(const MountEntry& mount) {
  const FileDescriptor probe(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  sockaddr_un address{.sun_family = AF_UNIX};
  mount.keeper_socket().native().copy(address.sun_path, sizeof address.sun_path - 1);
  return connect(probe.number(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0 &&
         errno == ECONNREFUSED;
}

// A later mount may get the same number, but this file stays with the connection that it was
// opened for, and reads as empty once that has gone. It can be read only once.
bool exists(const FileDescriptor& setting) {
  char digit = 0;
  return read(setting.number(), &digit, 1) == 1;
}

}  // namespace

void run_warden(const MountEntry& mount) {
  const auto abort = open_fuse_control(mount.device_number, "abort");
  const auto setting = open_fuse_control(mount.device_number, "max_background", O_RDONLY);
  char byte = 0;
  // Only while its keeper lives is that known to be the keeper's mount.
  if (!abort || !setting || recv(STDIN_FILENO, &byte, 1, MSG_DONTWAIT) >= 0) return;
  if (TEMP_FAILURE_RETRY(read(STDIN_FILENO, &byte, 1)) != 0) return;
  for (Duration left = longest_watch; !is_abandoned(mount); left -= gap_between_looks) {
    if (left <= 0s) return;
    std::this_thread::sleep_for(gap_between_looks);
  }
  const std::vector<FileDescriptor> of_exports = mount.open_aborts_of_exports();
  if (!exists(*setting)) return;
  for (const FileDescriptor& each : of_exports) std::ignore = write(each.number(), "1", 1);
  std::ignore = write(abort->number(), "1", 1);
}

}  // namespace atsfs
