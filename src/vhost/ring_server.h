// All that touches one guest's memory, as calls of a fixed size. Any of them can block for as long
// as its QEMU likes, so it runs in the ring proxy.
#pragma once

#include <map>

#include "vhost/block_request.h"

namespace atsfs::vhost {

struct RingCall {
  enum class Kind : uint8_t {
    join_cgroup,
    set_table,
    set_log,
    set_logging,
    set_inflight_area,
    set_addresses,
    attach,
    detach,
    take,
    copy_from_guest,
    copy_to_guest,
    answer,
    put_back,
    find_unanswered,
    mark_running,
    mark_settled,
  };

  Kind kind;
  uint32_t ring = 0;
  uint64_t request = 0;
  uint64_t start = 0, bytes = 0;  // within that request's data
  uint64_t small_bytes = 0;       // a take ends with a request that weighs more
  pid_t qemu = 0;
  uint8_t status = 0;
  bool is_logging = false;
  DiskShape disk{};
  RingSetup setup{};
  RingMark mark{};
  FileWindow window{};
  MemoryTable table{};
};

struct TakenRequest {
  uint64_t number = 0;
  BlockRequest request;  // without its pointers
};

struct RingReply {
  uint32_t taken = 0;
  RingMark mark{};
  uint16_t next_available = 0;
  bool is_armed = false;  // it is empty, and the next request comes with a kick
  bool has_repeats = false, has_unanswered = false, wants_interrupt = false;
};

class RingServer {
 public:
  // `data` is what a copy reads or fills. A take puts each TakenRequest there, while it has room.
  Result<RingReply> serve(const RingCall& call, std::span<const Descriptor> files,
                          std::span<uint8_t> data);

 private:
  struct Taken {
    Chain chain;
    BlockRequest request;
  };

  Result<RingReply> attach(uint32_t index, RingSetup setup);
  Result<RingReply> take(const RingCall& call, std::span<uint8_t> room);
  Status copy(const RingCall& call, std::span<uint8_t> data);
  bool answer(const RingCall& call);
  Status check_memory() const;

  GuestMemory memory_;
  std::unique_ptr<Mapping> inflight_area_;
  std::map<uint32_t, Ring> rings_;
  std::map<uint64_t, Taken> requests_;
  uint64_t last_request_ = 0;
};

}  // namespace atsfs::vhost
