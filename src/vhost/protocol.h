// The messages of vhost-user, as far as a block device needs them. QEMU's
// docs/interop/vhost-user.rst is the specification. QEMU is the "front end"; we are the "back end".
#pragma once

#define VIRTIO_RING_NO_LEGACY  // those helpers are not valid C++
#include <linux/virtio_blk.h>
#include <linux/virtio_config.h>
#include <linux/virtio_ring.h>

#include <array>
#include <bit>
#include <cstdint>

#include "base/units.h"

namespace atsfs::vhost {

static_assert(std::endian::native == std::endian::little, "rings are read without conversion");

enum class Verb : uint32_t {
  get_features = 1,
  set_features = 2,
  set_owner = 3,
  set_memory_table = 5,
  set_log_base = 6,
  set_ring_size = 8,
  set_ring_address = 9,
  set_ring_base = 10,
  get_ring_base = 11,  // also stops the ring
  set_ring_kick = 12,  // also starts it
  set_ring_call = 13,
  set_ring_error = 14,
  get_protocol_features = 15,
  set_protocol_features = 16,
  get_queue_count = 17,
  set_ring_enable = 18,
  set_back_channel = 21,
  get_config = 24,
  set_config = 25,
  get_inflight = 31,
  set_inflight = 32,
};

inline constexpr Verb config_changed{2};  // on the back channel, which has its own numbers

constexpr uint64_t bit(int number) { return uint64_t(1) << number; }

inline constexpr uint64_t feature_log_all = bit(26), feature_protocol = bit(30);
inline constexpr uint64_t protocol_many_queues = bit(0), protocol_shared_log = bit(1),
                          protocol_acknowledge = bit(3), protocol_back_channel = bit(5),
                          protocol_config = bit(9), protocol_inflight = bit(12);

inline constexpr uint32_t flag_version = 1, flag_version_mask = 3, flag_reply = 4,
                          flag_wants_acknowledgement = 8;
inline constexpr uint64_t ring_index_mask = 0xFF, ring_has_no_descriptor = 0x100;
inline constexpr uint32_t ring_logs_used = 1;

inline constexpr size_t max_regions = 8;
inline constexpr size_t max_config_bytes = 256;
inline constexpr uint64_t log_page_bytes = 4 * KiB;

// Our own limits.
inline constexpr uint32_t max_queues = 255;
inline constexpr uint32_t max_ring_size = 1024;

struct MessageHeader {
  Verb verb{};
  uint32_t flags = flag_version;
  uint32_t payload_bytes = 0;
};

struct RingNumber {
  uint32_t ring = 0;
  uint32_t number = 0;
};

struct RingAddresses {
  uint32_t ring = 0;
  uint32_t flags = 0;
  uint64_t descriptors = 0, used = 0, available = 0;  // in the front end's address space
  uint64_t used_in_guest = 0;
};

struct RegionDescription {
  uint64_t guest_address = 0;
  uint64_t bytes = 0;
  uint64_t front_end_address = 0;
  uint64_t file_offset = 0;
};

struct MemoryTable {
  uint32_t count = 0;
  uint32_t padding = 0;
  std::array<RegionDescription, max_regions> regions{};
};

struct FileWindow {
  uint64_t bytes = 0;
  uint64_t offset = 0;
};

struct InflightDescription {
  FileWindow window;
  uint16_t queues = 0;
  uint16_t ring_size = 0;
  uint32_t padding = 0;
};

struct ConfigWindow {
  uint32_t offset = 0;
  uint32_t bytes = 0;
  uint32_t flags = 0;
  std::array<uint8_t, max_config_bytes> content{};

  size_t payload_bytes() const { return offsetof(ConfigWindow, content) + bytes; }
};

}  // namespace atsfs::vhost
