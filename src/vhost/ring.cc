#include "vhost/ring.h"

#include <algorithm>
#include <atomic>
#include <cstring>

#include "base/assert.h"
#include "base/hooks.h"

namespace atsfs::vhost {
namespace {

uint16_t load(uint16_t& place) { return std::atomic_ref(place).load(std::memory_order_acquire); }

vring_desc copy_descriptor(const uint8_t* table, uint32_t index) {
  vring_desc descriptor;
  std::memcpy(&descriptor, table + index * sizeof descriptor, sizeof descriptor);
  std::atomic_signal_fence(std::memory_order_seq_cst);  // or the compiler may read it again
  return descriptor;
}

}  // namespace

Ring::Ring(const GuestMemory& memory, const RingSetup& setup)
    : memory_(&memory),
      size_(setup.size),
      event_index_(setup.event_index),
      inflight_(setup.inflight),
      next_available_(setup.next_available) {}

Result<Ring> Ring::attach(const GuestMemory& memory, const RingSetup& setup) {
  if (!std::has_single_bit(setup.size) || setup.size > max_ring_size) {
    return fail(Code::invalid, "a ring's size must be a power of two, up to {}", max_ring_size);
  }
  auto locate = [&](uint64_t address, size_t entry_bytes, size_t other_bytes, size_t alignment) {
    uint8_t* place = memory.at_front_end_address(address, setup.size * entry_bytes + other_bytes);
    return uintptr_t(place) % alignment == 0 ? place : nullptr;
  };
  constexpr size_t counters_bytes = 3 * sizeof(uint16_t);  // flags, index, event index
  Ring ring(memory, setup);
  ring.descriptors_ = locate(setup.addresses.descriptors, sizeof(vring_desc), 0, 1);
  ring.available_ = reinterpret_cast<vring_avail*>(
      locate(setup.addresses.available, sizeof(uint16_t), counters_bytes, alignof(vring_avail)));
  ring.used_ = reinterpret_cast<vring_used*>(
      locate(setup.addresses.used, sizeof(vring_used_elem), counters_bytes, alignof(vring_used)));
  if (!ring.descriptors_ || !ring.available_ || !ring.used_) {
    return fail(Code::invalid, "a ring is misaligned or outside the guest's memory");
  }

  ring.next_used_ = ring.used_at_last_interrupt_ = load(ring.used_->idx);
  ring.set_logged_address(setup.addresses);
  const bool resumes_from_the_table = setup.inflight && guard("inflight_requests_are_recovered");
  if (resumes_from_the_table) {
    ASSIGN(ring.repeats_, setup.inflight->recover(ring.next_used_, ring.size_));
    std::ranges::reverse(ring.repeats_);
    ring.next_available_ = ring.next_used_ + ring.repeats_.size();
  }
  return ring;
}

void Ring::set_logged_address(const RingAddresses& addresses) {
  used_in_guest_.reset();
  if (addresses.flags & ring_logs_used) used_in_guest_ = addresses.used_in_guest;
}

bool Ring::is_empty() const { return repeats_.empty() && load(available_->idx) == next_available_; }

Result<bool> Ring::take(Chain& chain) {
  if (!repeats_.empty()) {
    reached("request_repeated_after_restart");
    chain.head = repeats_.back();
    TRY(walk(chain));
    repeats_.pop_back();
    return true;
  }
  uint16_t waiting = load(available_->idx) - next_available_;
  if (waiting == 0) return false;
  if (waiting > size_) return fail(Code::invalid, "{} requests in a ring of {}", waiting, size_);
  chain.head = load(available_->ring[next_available_ & (size_ - 1)]);
  TRY(walk(chain));
  if (inflight_) inflight_->taken(chain.head);
  ++next_available_;
  return true;
}

Status Ring::walk(Chain& chain) const {
  chain.readable.clear();
  chain.writable.clear();
  chain.writable_ranges.clear();
  const uint8_t* table = descriptors_;
  uint32_t table_size = size_, index = chain.head;
  bool indirect = false;
  for (uint32_t steps = 0; steps <= max_ring_size; ++steps) {
    if (index >= table_size) return fail(Code::invalid, "a descriptor lies outside its table");
    vring_desc descriptor = copy_descriptor(table, index);
    if (descriptor.flags & VRING_DESC_F_INDIRECT) {
      table = memory_->at_guest_address({descriptor.addr, descriptor.len});
      if (!table || std::exchange(indirect, true)) {
        return fail(Code::invalid, "an indirect table is nested or outside the guest's memory");
      }
      table_size = descriptor.len / sizeof(vring_desc);
      index = 0;
      continue;
    }
    TRY(add_buffer(chain, descriptor));
    if (!(descriptor.flags & VRING_DESC_F_NEXT)) return ok();
    index = descriptor.next;
  }
  return fail(Code::invalid, "a chain of descriptors does not end");
}

Status Ring::add_buffer(Chain& chain, const vring_desc& descriptor) const {
  GuestRange range{descriptor.addr, descriptor.len};
  bool writable = descriptor.flags & VRING_DESC_F_WRITE;
  if (!writable && !chain.writable.empty()) {
    return fail(Code::invalid, "a readable buffer follows a writable one");
  }
  if (!memory_->translate(range, writable ? chain.writable : chain.readable)) {
    return fail(Code::invalid, "a buffer lies outside the guest's memory");
  }
  if (writable) chain.writable_ranges.push_back(range);
  return ok();
}

template <typename T>
void Ring::write_used(T& place, T value) {
  std::atomic_ref(place).store(value, std::memory_order_release);
  if (!used_in_guest_) return;
  memory_->log_write({*used_in_guest_ + (uintptr_t(&place) - uintptr_t(used_)), sizeof place});
}

void Ring::answer(const Chain& chain, uint32_t written_bytes) {
  ATSFS_ASSERT(chain.head < size_);
  // Nothing writes past `written_bytes` but the status, which is the last byte of all.
  uint64_t unlogged = written_bytes;
  for (GuestRange range : chain.writable_ranges) {
    uint64_t bytes = std::min(unlogged, range.bytes);
    memory_->log_write({range.address, bytes});
    if (bytes < range.bytes) memory_->log_write({range.address + range.bytes - 1, 1});
    unlogged -= bytes;
  }

  if (inflight_) inflight_->answering(chain.head);
  vring_used_elem& entry = used_->ring[next_used_ & (size_ - 1)];
  write_used(entry.id, uint32_t(chain.head));
  write_used(entry.len, written_bytes);
  write_used(used_->idx, ++next_used_);
  if (inflight_) inflight_->answered(chain.head, next_used_);
}

// The next daemon finds it in the table or in the ring, wherever this one dies.
void Ring::put_back(const Chain& chain) {
  ATSFS_ASSERT(chain.head < size_);
  uint16_t& slot = available_->ring[--next_available_ & (size_ - 1)];
  std::atomic_ref(slot).store(chain.head, std::memory_order_release);
  memory_->log_write_at(&slot, sizeof slot);
  if (inflight_) inflight_->put_back(chain.head);
}

bool Ring::arm() {
  if (event_index_) write_used(*reinterpret_cast<uint16_t*>(&used_->ring[size_]), next_available_);
  std::atomic_thread_fence(std::memory_order_seq_cst);
  return is_empty();
}

bool Ring::wants_interrupt() {
  uint16_t before = std::exchange(used_at_last_interrupt_, next_used_);
  if (before == next_used_) return false;
  std::atomic_thread_fence(std::memory_order_seq_cst);
  if (!event_index_) return !(load(available_->flags) & VRING_AVAIL_F_NO_INTERRUPT);
  return vring_need_event(load(available_->ring[size_]), next_used_, before);
}

}  // namespace atsfs::vhost
