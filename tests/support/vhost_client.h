// Plays both QEMU and the guest's driver to a vhost-user-blk server, ours or another.
//
//   auto client = VhostClient::connect(socket, {.depth = 64});
//   fill(client->buffer(slot));
//   client->submit({.type = VIRTIO_BLK_T_OUT, .slot = slot, .offset = 0, .bytes = 4096});
//   client->kick();
//   for (auto [slot, status] : client->wait(1s)) ...
//
// A slot is one request that may be in flight, with a buffer of its own in the shared memory.
// Messages wait for their replies; requests never wait. One thread at a time may use a client.
#pragma once

#include <filesystem>
#include <memory>

#include "vhost/message.h"

namespace atsfs {

struct VhostClientOptions {
  uint16_t queues = 1;
  uint16_t depth = 64;  // slots for each queue, at most 256. Slot n uses queue n % queues.
  uint64_t buffer_bytes = MiB;
  uint64_t common_bytes = 0;  // a buffer that any number of requests may use at once
  uint64_t declined_features = 0;
  bool sealed_memory = true;
  bool start = true;  // false: like the target of a migration
};

struct VhostRequest {
  uint32_t type = VIRTIO_BLK_T_IN;
  uint32_t slot = 0;
  uint64_t offset = 0;
  uint64_t bytes = 0;
  uint32_t zeroing_flags = 0;
  bool uses_common_buffer = false;
};

struct VhostCompletion {
  uint32_t slot = 0;
  uint8_t status = 0;  // VIRTIO_BLK_S_OK is 0
};

class VhostClient {
 public:
  static Result<std::unique_ptr<VhostClient>> connect(const std::filesystem::path& socket,
                                                      VhostClientOptions options = {});
  ~VhostClient();

  std::span<uint8_t> buffer(uint32_t slot);
  void submit(const VhostRequest& request);
  // Tells the server of what has been submitted, if it wants telling.
  void kick();
  // Whatever has completed. After it, completion_event() is readable once there is more.
  std::vector<VhostCompletion> collect();
  int completion_event() const { return call_.number(); }
  // Empty if the time ran out or the server has gone.
  std::vector<VhostCompletion> wait(Duration limit);
  // One request, from start to end, while no other is in flight. None if it was not answered.
  std::optional<uint8_t> perform(const VhostRequest& request, Duration limit = 60s);

  Result<virtio_blk_config> config();
  // As a Linux guest decides it. Without a write cache, it sends no flush.
  Result<bool> sees_write_cache();
  Status set_write_cache(bool on);
  bool is_granted_a_write_cache();  // as QEMU asks, which goes by the acknowledgement
  // As QEMU does when the guest runs or pauses. With the dirty log on, a stop is a switchover.
  Status start();
  Status stop();
  Status start_logging();
  // Whether the server has logged a write to this part of the shared memory.
  bool is_logged(const void* place) const;
  bool wait_for_config_change(Duration limit);

  bool is_connected() const;
  int socket() const { return socket_.number(); }
  void disconnect() { socket_ = {}; }
  // As QEMU does after the server's restart. Requests that were in flight complete afterwards.
  Status reconnect();

  // For tests that misbehave. A guest address is an offset in memory().
  struct RingView {
    vring_desc* descriptors;
    vring_avail* available;
    vring_used* used;
    vhost::Descriptor kick;
    uint16_t published = 0, collected = 0;
  };
  RingView& ring(uint16_t queue) { return rings_[queue]; }
  std::span<uint8_t> memory() { return memory_; }
  int memory_file() const { return memory_file_.number(); }
  void publish(uint16_t queue, uint16_t head);
  Status tell(vhost::Message message, int descriptor = -1);
  Result<vhost::Message> ask(vhost::Message message, int descriptor = -1);

 private:
  VhostClient(std::filesystem::path socket, VhostClientOptions options);
  static Result<std::span<uint8_t>> map_whole(const vhost::Descriptor& file, uint64_t bytes);
  Status make_memory();
  Status negotiate();
  Status share_inflight_area();
  Status share_log();
  Status start_ring(uint16_t queue);
  Status send_addresses(uint16_t queue);
  Status send_features();
  uint64_t address_of(const void* place) const;

  std::filesystem::path path_;
  VhostClientOptions options_;
  uint16_t ring_size_ = 0;
  vhost::Descriptor socket_, back_channel_, call_, memory_file_, log_file_, inflight_file_;
  std::span<uint8_t> memory_, log_;
  std::vector<RingView> rings_;
  uint8_t* slots_ = nullptr;
  uint64_t features_ = 0, protocol_features_ = 0;
  vhost::InflightDescription inflight_;
  bool started_ = false;
};

}  // namespace atsfs
