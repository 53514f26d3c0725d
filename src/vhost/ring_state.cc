#include "vhost/ring_state.h"

#include <atomic>

#include "base/hooks.h"

namespace atsfs::vhost {
namespace {

constexpr uint16_t stamp_bits = uint16_t(RingStamp::paused) << 1;
constexpr uint16_t stamps_of_a_kind = uint16_t(RingStamp::paused) / 2;
constexpr auto settled_writing_through = RingState(3 << 14);

vring_used* find_used(const GuestMemory& memory, const RingSetup& setup) {
  uint8_t* place = memory.at_front_end_address(setup.addresses.used, sizeof(vring_used));
  return uintptr_t(place) % alignof(vring_used) == 0 ? reinterpret_cast<vring_used*>(place)
                                                     : nullptr;
}

void write_mark(const GuestMemory& memory, const RingSetup& setup, vring_used& used,
                RingMark mark) {
  const RingState state = mark.writes_through ? settled_writing_through : mark.state;
  std::atomic_ref(used.flags).store(uint16_t(state) | uint16_t(mark.stamp) << 1);
  if (setup.addresses.flags & ring_logs_used) {
    memory.log_write({setup.addresses.used_in_guest, sizeof used.flags});
  }
}

}  // namespace

RingStamp stamp_of_hand_over(uint32_t write_count, Stamps stamps) {
  return RingStamp(write_count % (stamps_of_a_kind * (stamps == Stamps::older ? 2 : 1)) + 1);
}

RingStamp stamp_of_pause(uint32_t write_count, Stamps stamps) {
  if (stamps == Stamps::older) return RingStamp::paused;
  return RingStamp(uint16_t(stamp_of_hand_over(write_count, stamps)) + stamps_of_a_kind);
}

bool is_of_another_count(RingStamp stamp, uint32_t write_count) {
  return stamp != RingStamp::none && stamp != RingStamp::paused &&
         stamp != stamp_of_hand_over(write_count, Stamps::with_counted_pauses) &&
         stamp != stamp_of_pause(write_count, Stamps::with_counted_pauses);
}

bool is_of_another_pause(RingStamp stamp, uint32_t write_count) {
  return uint16_t(stamp) > stamps_of_a_kind && is_of_another_count(stamp, write_count);
}

RingMark read_mark(const GuestMemory& memory, const RingSetup& setup) {
  vring_used* used = find_used(memory, setup);
  if (!used) return {};
  const uint16_t flags = std::atomic_ref(used->flags).load();
  const auto state = RingState(flags & ~stamp_bits);
  const auto stamp = RingStamp((flags & stamp_bits) >> 1);
  if (state == settled_writing_through) return {RingState::settled, stamp, true};
  if (state == RingState::running || state == RingState::settled) return {state, stamp};
  // Another server leaves no state.
  return {std::atomic_ref(used->idx).load() == 0 ? RingState::unused : RingState::settled};
}

void mark_running(const GuestMemory& memory, const RingSetup& setup) {
  if (vring_used* used = find_used(memory, setup))
    write_mark(memory, setup, *used, {RingState::running});
}

bool has_unanswered_request(const GuestMemory& memory, const RingSetup& setup) {
  vring_used* used = find_used(memory, setup);
  return used && std::atomic_ref(used->idx).load() != setup.next_available &&
         guard("unanswered_request_unsettles_ring");
}

void mark_settled(const GuestMemory& memory, const RingSetup& setup, RingStamp stamp,
                  bool writes_through) {
  if (vring_used* used = find_used(memory, setup))
    write_mark(memory, setup, *used, {RingState::settled, stamp, writes_through});
}

}  // namespace atsfs::vhost
