// sparse-reader SOCKET [orphan]: as nobody, reads 64 MiB into memory that it has never touched,
// says whether that was served, and stays. An orphan has a child connect, and speaks once that has
// ended.
#include <sys/socket.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstdio>

#include "tests/support/vhost_client.h"

namespace atsfs {
namespace {

bool is_served(const char* path) {
  constexpr uint16_t slots = 64;
  const auto client = VhostClient::connect(path, {.depth = slots});
  if (!client) return false;
  for (uint32_t slot = 0; slot < slots; ++slot) {
    if ((*client)->perform({.slot = slot, .bytes = MiB}) != VIRTIO_BLK_S_OK) return false;
  }
  return dup((*client)->memory_file()) >= 0;  // so that its pages stay
}

bool is_heard_as_an_orphan(std::string_view path) {
  sockaddr_un address{.sun_family = AF_UNIX};
  path.copy(address.sun_path, sizeof address.sun_path - 1);
  const int connection = socket(AF_UNIX, SOCK_STREAM, 0);
  if (fork() == 0)
    _exit(connect(connection, reinterpret_cast<sockaddr*>(&address), sizeof address));
  int status = 0;
  ATSFS_ASSERT(wait(&status) > 0 && status == 0);
  for (const vhost::Verb verb : {vhost::Verb::set_owner, vhost::Verb::get_features})
    std::ignore = vhost::send_message(connection, {{.verb = verb}});
  char first = 0;
  return read(connection, &first, 1) == 1;
}

}  // namespace
}  // namespace atsfs

int main(int count, char** words) {
  constexpr uid_t nobody = 65534;
  if (count < 2 || setuid(nobody) != 0) return 2;
  const bool is_served =
      count > 2 ? atsfs::is_heard_as_an_orphan(words[1]) : atsfs::is_served(words[1]);
  dprintf(STDOUT_FILENO, is_served ? "served\n" : "refused\n");
  return pause();
}
