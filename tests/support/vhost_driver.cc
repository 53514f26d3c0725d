// The guest's half of the client. Its memory holds the rings, and then for each slot a page for
// the header and status, and the buffer. The common buffer is last.
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>

#include "base/assert.h"
#include "tests/support/vhost_client.h"
#include "vhost/mapping.h"

namespace atsfs {

using namespace vhost;

namespace {

constexpr uint64_t page_bytes = 4 * KiB;
constexpr uint16_t descriptors_per_slot = 4;  // header, data, status, and one to spare
constexpr uint64_t ring_part_bytes = max_ring_size * sizeof(vring_desc);

struct SlotPage {
  virtio_blk_outhdr header;
  virtio_blk_discard_write_zeroes range;
  uint8_t status;
};

SlotPage& page_before(std::span<uint8_t> buffer) {
  return *reinterpret_cast<SlotPage*>(buffer.data() - page_bytes);
}

}  // namespace

Status VhostClient::make_memory() {
  ring_size_ = std::bit_ceil<uint16_t>(options_.depth * descriptors_per_slot);
  ATSFS_ASSERT(ring_size_ <= max_ring_size);
  options_.buffer_bytes = round_up(options_.buffer_bytes, page_bytes);
  uint64_t bytes = options_.queues *
                   (3 * ring_part_bytes + options_.depth * (page_bytes + options_.buffer_bytes));
  bytes += round_up(options_.common_bytes, page_bytes);
  if (options_.sealed_memory) {
    ASSIGN(memory_file_, make_memory_file("guest", bytes));
  } else {
    memory_file_ = Descriptor(memfd_create("guest", MFD_CLOEXEC));
    if (ftruncate(memory_file(), bytes) != 0)
      return fail_with_errno(Code::io, "cannot make a memory file");
  }
  ASSIGN(memory_, map_whole(memory_file_, bytes));

  slots_ = memory_.data();
  for (uint16_t queue = 0; queue < options_.queues; ++queue, slots_ += 3 * ring_part_bytes) {
    rings_.push_back({reinterpret_cast<vring_desc*>(slots_),
                      reinterpret_cast<vring_avail*>(slots_ + ring_part_bytes),
                      reinterpret_cast<vring_used*>(slots_ + 2 * ring_part_bytes),
                      Descriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK))});
  }
  call_ = Descriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  return ok();
}

uint64_t VhostClient::address_of(const void* place) const {
  return static_cast<const uint8_t*>(place) - memory_.data();
}

std::span<uint8_t> VhostClient::buffer(uint32_t slot) {
  ATSFS_ASSERT(slot < uint32_t(options_.queues) * options_.depth);
  return {slots_ + slot * (page_bytes + options_.buffer_bytes) + page_bytes, options_.buffer_bytes};
}

void VhostClient::submit(const VhostRequest& request) {
  std::span data = buffer(request.slot);
  SlotPage& page = page_before(data);
  uint64_t sector = request.offset / sector_bytes;
  page = {.header = {.type = request.type, .sector = sector},
          .range = {sector, uint32_t(request.bytes / sector_bytes), request.zeroing_flags},
          .status = 0xFF};

  uint16_t queue = request.slot % options_.queues;
  uint16_t head = request.slot / options_.queues * descriptors_per_slot, next = head;
  auto add = [&](const void* place, uint64_t bytes, uint16_t flags) {
    uint16_t index = next++;
    rings_[queue].descriptors[index] = {address_of(place), uint32_t(bytes), flags, next};
  };
  add(&page.header, sizeof page.header, VRING_DESC_F_NEXT);
  if (request.type == VIRTIO_BLK_T_DISCARD || request.type == VIRTIO_BLK_T_WRITE_ZEROES) {
    add(&page.range, sizeof page.range, VRING_DESC_F_NEXT);
  } else if (request.bytes > 0) {
    if (request.uses_common_buffer) data = memory_.last(options_.common_bytes);
    ATSFS_ASSERT(request.bytes <= data.size());
    bool filled = request.type != VIRTIO_BLK_T_OUT;
    add(data.data(), request.bytes, VRING_DESC_F_NEXT | (filled ? VRING_DESC_F_WRITE : 0));
  }
  add(&page.status, 1, VRING_DESC_F_WRITE);
  publish(queue, head);
}

void VhostClient::publish(uint16_t queue, uint16_t head) {
  vring_avail& available = *rings_[queue].available;
  available.ring[available.idx % ring_size_] = head;
  std::atomic_ref(available.idx).store(available.idx + 1);
}

void VhostClient::kick() {
  for (RingView& view : rings_) {
    uint16_t now = view.available->idx, before = std::exchange(view.published, now);
    if (now == before) continue;
    auto& event = *reinterpret_cast<uint16_t*>(&view.used->ring[ring_size_]);
    bool wanted = features_ & bit(VIRTIO_RING_F_EVENT_IDX)
                      ? vring_need_event(std::atomic_ref(event).load(), now, before)
                      : !(std::atomic_ref(view.used->flags).load() & VRING_USED_F_NO_NOTIFY);
    if (wanted) eventfd_write(view.kick.number(), 1);
  }
}

std::vector<VhostCompletion> VhostClient::collect() {
  clear_event(call_.number());
  std::vector<VhostCompletion> completions;
  for (uint16_t queue = 0; queue < options_.queues; ++queue) {
    RingView& view = rings_[queue];
    while (view.collected != std::atomic_ref(view.used->idx).load()) {
      uint32_t head = view.used->ring[view.collected++ % ring_size_].id;
      uint32_t slot = head / descriptors_per_slot * options_.queues + queue;
      completions.push_back({slot, page_before(buffer(slot)).status});
      std::atomic_ref(view.available->ring[ring_size_]).store(view.collected);
    }
  }
  return completions;
}

std::vector<VhostCompletion> VhostClient::wait(Duration limit) {
  auto deadline = std::chrono::steady_clock::now() + limit;
  while (true) {
    pollfd events[] = {{call_.number(), POLLIN}, {socket(), POLLRDHUP}};
    Duration left = std::max<Duration>(deadline - std::chrono::steady_clock::now(), 0s);
    int ready =
        poll(events, std::size(events), std::chrono::ceil<std::chrono::milliseconds>(left).count());
    // With no interrupt there is no look at the ring, so that a test notices a lost one.
    if (ready == 0) return {};
    std::vector<VhostCompletion> completions = collect();
    if (!completions.empty() || events[1].revents) return completions;
  }
}

std::optional<uint8_t> VhostClient::perform(const VhostRequest& request, Duration limit) {
  submit(request);
  kick();
  std::vector<VhostCompletion> completions = wait(limit);
  if (completions.empty()) return std::nullopt;
  ATSFS_ASSERT(completions.size() == 1 && completions[0].slot == request.slot);
  return completions[0].status;
}

}  // namespace atsfs
