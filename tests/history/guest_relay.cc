// Lets the Python client be a guest of a vhost-user-blk export: atsfs-guest-relay SOCKET.
//
// Each request on stdin is a Request, followed by the data of a write. Each answer on stdout is a
// status byte, followed by the data of a successful read. Like QEMU, the relay connects again when
// the daemon restarts, and expects the request that was in flight to complete.
#include <chrono>
#include <cstdio>
#include <thread>

#include "tests/support/vhost_client.h"

namespace atsfs {
namespace {

struct Request {
  uint64_t type, offset, bytes;
};

constexpr uint64_t largest_transfer = 2 * MiB;
constexpr int reconnect_attempts = 100;

std::optional<uint8_t> perform(VhostClient& client, const Request& request) {
  client.submit({.type = uint32_t(request.type), .offset = request.offset, .bytes = request.bytes});
  client.kick();
  for (int attempts = 0; attempts < reconnect_attempts;) {
    if (auto done = client.wait(1s); !done.empty()) return done.front().status;
    while (!client.is_connected() && attempts++ < reconnect_attempts) {
      if (client.reconnect()) break;
      client.disconnect();
      std::this_thread::sleep_for(100ms);
    }
  }
  return std::nullopt;
}

int relay(const char* socket) {
  auto client = VhostClient::connect(socket, {.depth = 1, .buffer_bytes = largest_transfer});
  if (!client) return 1;
  uint8_t* buffer = (*client)->buffer(0).data();
  for (Request request; std::fread(&request, sizeof request, 1, stdin) == 1;) {
    bool reads = request.type == VIRTIO_BLK_T_IN, writes = request.type == VIRTIO_BLK_T_OUT;
    if ((reads || writes) && request.bytes > largest_transfer) return 2;
    if (writes && std::fread(buffer, request.bytes, 1, stdin) != 1) return 1;
    std::optional<uint8_t> status = perform(**client, request);
    if (!status) return 1;
    std::fputc(*status, stdout);
    if (reads && *status == VIRTIO_BLK_S_OK) std::fwrite(buffer, request.bytes, 1, stdout);
    std::fflush(stdout);
  }
  return 0;
}

}  // namespace
}  // namespace atsfs

int main(int count, char** arguments) { return count == 2 ? atsfs::relay(arguments[1]) : 2; }
