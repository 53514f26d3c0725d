// Lets the Python client be a guest of a vhost-user-blk export:
//
//   qemu-system-relay SOCKET SECONDS running|-incoming sealed|unsealed
//
// Each request on stdin is a Request, followed by the data of a write. Each answer on stdout is the
// slot and a status, a byte each, followed by the data of a successful read. Many may be in flight.
// Like QEMU, the relay connects again for as long as it takes, and expects those requests to
// complete. Only when the run's SECONDS are over does it give up on a daemon that is not there.
// A switchover returns the start of the guest's memory, with its rings, for the target to run with.
// A probe returns whether the disk showed a write cache when the relay first connected. After a
// read_busily order, further slots read its place over and over, and the relay ends if they differ.
#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdio>
#include <string>
#include <thread>

#include "tests/history/clients/busy_reader.h"
#include "tests/support/vhost_client.h"

namespace atsfs {
namespace {

using Clock = std::chrono::steady_clock;

struct Request {
  uint64_t type, slot, offset, bytes;
};

// Beside virtio's types.
constexpr uint64_t run_guest = 100, switch_over = 101, greet = 102, probe = 103, read_busily = 104;
constexpr uint64_t largest_transfer = 2 * MiB;
constexpr uint16_t queues = 2, depth = 32;
constexpr uint32_t client_slots = 32;  // the others are for busy reads

bool read_exactly(void* place, size_t bytes) {
  for (size_t done = 0; done < bytes;) {
    ssize_t got = read(STDIN_FILENO, static_cast<char*>(place) + done, bytes - done);
    if (got <= 0) return false;
    done += got;
  }
  return true;
}

// False if the time ran out first.
bool keep_trying(Clock::time_point limit, auto attempt) {
  while (!attempt()) {
    if (Clock::now() > limit) return false;
    std::this_thread::sleep_for(100ms);
  }
  return true;
}

class Relay {
 public:
  Relay(VhostClient& client, bool sees_cache) : client_(client), sees_cache_(sees_cache) {}

  // False when there are no more requests.
  bool take_request() {
    Request request;
    if (!read_exactly(&request, sizeof request)) return false;
    bool reads = request.type == VIRTIO_BLK_T_IN, writes = request.type == VIRTIO_BLK_T_OUT;
    if ((reads || writes) && request.bytes > largest_transfer) return false;
    uint32_t slot = request.slot;
    to_return_.at(slot) = client_.buffer(slot).first(reads ? request.bytes : 0);
    if (request.type == greet) {
      answer({slot, VIRTIO_BLK_S_OK});  // requests are taken only once it has connected
    } else if (request.type == probe) {
      to_return_[slot] = {&sees_cache_, 1};
      answer({slot, VIRTIO_BLK_S_OK});
    } else if (request.type == read_busily) {
      busy_read_ = {.offset = request.offset, .bytes = request.bytes};
      for (uint32_t runner = client_slots; runner < queues * depth; ++runner) run_lap(runner);
      answer({slot, VIRTIO_BLK_S_OK});
    } else if (request.type == run_guest) {
      if (request.bytes > 0 && !take_memory(request.bytes)) return false;
      if (!client_.start()) client_.disconnect();  // the next connection starts it
      answer({slot, VIRTIO_BLK_S_OK});
    } else if (request.type == switch_over) {
      to_return_[slot] = client_.memory().first(request.bytes);
      bool stopped = client_.start_logging() && client_.stop();
      answer({slot, uint8_t(stopped ? VIRTIO_BLK_S_OK : VIRTIO_BLK_S_IOERR)});
    } else {
      if (writes && !read_exactly(client_.buffer(slot).data(), request.bytes)) return false;
      client_.submit({uint32_t(request.type), slot, request.offset, request.bytes});
      client_.kick();
    }
    return true;
  }

  // A slot for busy reads that has had an error rests for good.
  void complete(VhostCompletion done) {
    if (done.slot < client_slots) return answer(done);
    if (done.status != VIRTIO_BLK_S_OK) return;
    place_.compare(client_.buffer(done.slot).first(busy_read_.bytes));
    run_lap(done.slot);
  }

 private:
  void run_lap(uint32_t slot) {
    busy_read_.slot = slot;
    std::ranges::fill(client_.buffer(slot).first(busy_read_.bytes), 0xee);
    client_.submit(busy_read_);
    client_.kick();
  }

  void answer(VhostCompletion done) {
    std::fputc(done.slot, stdout);
    std::fputc(done.status, stdout);
    if (done.status == VIRTIO_BLK_S_OK) {
      std::fwrite(to_return_.at(done.slot).data(), 1, to_return_[done.slot].size(), stdout);
    }
    std::fflush(stdout);
  }

  bool take_memory(uint64_t bytes) {
    if (client_.buffer(0).data() > client_.memory().data() + bytes) return false;
    if (!read_exactly(client_.memory().data(), bytes)) return false;
    for (uint16_t queue = 0; queue < queues; ++queue) {
      VhostClient::RingView& ring = client_.ring(queue);
      ring.published = ring.available->idx;
      ring.collected = ring.used->idx;
    }
    return true;
  }

  VhostClient& client_;
  uint8_t sees_cache_;
  std::array<std::span<uint8_t>, client_slots> to_return_;
  VhostRequest busy_read_;
  UnchangingPlace place_;
};

int relay(const char* socket, Clock::time_point limit, const VhostClientOptions& options) {
  std::unique_ptr<VhostClient> client;
  bool sees_cache = true;
  auto connect = [&] {
    auto connected = VhostClient::connect(socket, options);
    if (!connected) return false;
    auto seen = (*connected)->sees_write_cache();
    if (!seen) return false;
    client = std::move(*connected);
    sees_cache = *seen;
    return true;
  };
  if (!keep_trying(limit, connect)) return 1;
  for (Relay relay(*client, sees_cache);;) {
    for (VhostCompletion done : client->collect()) relay.complete(done);
    pollfd events[] = {{STDIN_FILENO, POLLIN},
                       {client->completion_event(), POLLIN},
                       {client->socket(), POLLRDHUP}};
    poll(events, std::size(events), 100);
    if (events[0].revents && !relay.take_request()) return 0;
    if (client->is_connected()) continue;
    if (client->reconnect()) continue;
    client->disconnect();
    if (Clock::now() > limit) return 1;
  }
}

}  // namespace
}  // namespace atsfs

int main(int count, char** arguments) {
  using namespace atsfs;
  if (count != 5) return 2;
  return relay(arguments[1], Clock::now() + std::chrono::seconds(std::stol(arguments[2])),
               {.queues = queues,
                .depth = depth,
                .buffer_bytes = largest_transfer,
                .sealed_memory = std::string_view(arguments[4]) == "sealed",
                .start = std::string_view(arguments[3]) == "running"});
}
