#include "vhost/inflight.h"

#include <algorithm>

#include "base/assert.h"
#include "base/hooks.h"
#include "restart/saved_state.h"

namespace atsfs::vhost {

uint64_t InflightTable::bytes_for(uint32_t rings) { return rings * sizeof(InflightTable); }

InflightTable& InflightTable::within(const Mapping& area, uint32_t ring) {
  ATSFS_ASSERT(bytes_for(ring + 1) <= area.bytes().size());
  return reinterpret_cast<InflightTable*>(area.bytes().data())[ring];
}

Result<std::vector<uint16_t>> InflightTable::recover(uint16_t used_index, uint16_t ring_size) {
  ATSFS_ASSERT(ring_size <= max_ring_size);
  if (version_ != 0 && !can_read_saved_state(version_)) {
    return fail(Code::unsupported, "another version of atsfs has served this guest; restart it");
  }
  version_ = saved_state_version;
  const bool guest_has_the_last_answer =
      used_index_ != used_index && guard("half_answered_request_is_not_repeated");
  if (guest_has_the_last_answer) answered(answering_ % max_ring_size, used_index);

  std::vector<std::pair<uint64_t, uint16_t>> by_order;
  for (uint16_t head = 0; head < ring_size; ++head) {
    if (uint64_t order = order_[head]) by_order.emplace_back(order, head);
  }
  std::ranges::sort(by_order);
  std::vector<uint16_t> heads;
  heads.reserve(by_order.size());
  for (auto [order, head] : by_order) heads.push_back(head);
  return heads;
}

}  // namespace atsfs::vhost
