// The device's side of a split virtqueue (virtio 1.2, section 2.7).
//
// The guest can change any byte of it at any time. So each value is read once, into our own
// memory, and checked there.
#pragma once

#include <optional>
#include <vector>

#include "vhost/guest_memory.h"
#include "vhost/inflight.h"

namespace atsfs::vhost {

// The buffers of one request. Reused, so that its vectors seldom allocate.
struct Chain {
  uint16_t head = 0;
  std::vector<iovec> readable, writable;
  std::vector<GuestRange> writable_ranges;
};

struct RingSetup {
  uint32_t size = 0;
  uint16_t next_available = 0;
  RingAddresses addresses;
  bool event_index = false;
  InflightTable* inflight = nullptr;
};

class Ring {
 public:
  // With an inflight table, the ring resumes where that says, and not at `next_available`.
  static Result<Ring> attach(const GuestMemory& memory, const RingSetup& setup);

  bool is_empty() const;
  // Requests that an earlier daemon took and did not answer, and that we have yet to take.
  bool has_repeats() const { return !repeats_.empty(); }
  // False if the ring is empty. After an error, the guest has broken the ring.
  Result<bool> take(Chain& chain);
  void answer(const Chain& chain, uint32_t written_bytes);
  // Makes it the next to be taken, here or wherever the guest runs next. QEMU migrates only a
  // position, so its head goes into the slot that was taken last, which no driver reuses or reads
  // while a request is unanswered.
  void put_back(const Chain& chain);

  // Asks for a kick at the next request. False if one has come meanwhile.
  bool arm();
  // Whether the guest wants an interrupt for the answers since the last call.
  bool wants_interrupt();

  uint16_t next_available() const { return next_available_; }
  void set_logged_address(const RingAddresses& addresses);

 private:
  Ring(const GuestMemory& memory, const RingSetup& setup);
  Status walk(Chain& chain) const;
  Status add_buffer(Chain& chain, const vring_desc& descriptor) const;
  template <typename T>
  void write_used(T& place, T value);

  const GuestMemory* memory_;
  uint16_t size_;
  bool event_index_;
  InflightTable* inflight_;
  const uint8_t* descriptors_ = nullptr;
  vring_avail* available_ = nullptr;
  vring_used* used_ = nullptr;
  std::optional<uint64_t> used_in_guest_;

  uint16_t next_available_;
  uint16_t next_used_ = 0;
  uint16_t used_at_last_interrupt_ = 0;
  std::vector<uint16_t> repeats_;  // left by an earlier daemon; the oldest is last
};

}  // namespace atsfs::vhost
