// What the core tells a ring proxy, one call at a time. Requests take another way: see hatch.h.
#pragma once

#include "base/threads.h"
#include "vhost/ring_state.h"

namespace atsfs::vhost {

struct RingCall {
  enum class Kind : uint8_t {
    join_cgroup,
    set_table,
    set_log,
    set_logging,
    set_inflight_area,
    open_channel,  // with the bells of that thread and of the proxy
    set_kick,
    set_call,
    set_addresses,
    attach,
    route,
    find_repeats,
    detach,  // it forgets the requests that have had no answer
    find_unanswered,
    mark_settled,
  };

  Kind kind;
  uint32_t ring = 0;
  std::optional<ThreadId> thread{};  // a ring that is routed to none is left alone
  pid_t qemu = 0;
  bool is_logging = false;
  RingSetup setup{};
  RingMark mark{};
  FileWindow window{};
  MemoryTable table{};
};

struct RingReply {
  RingMark mark{};
  uint16_t next_available = 0;
  bool has_repeats = false, has_unanswered = false;
};

}  // namespace atsfs::vhost
