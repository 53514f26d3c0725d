// For this directory's tests and fuzzers: CDBs, and an initiator that waits in virtual time.
#pragma once

#include "base/virtual_time.h"
#include "san/model/reservation_table.h"
#include "san/model/sense.h"
#include "san/model/wire.h"

namespace atsfs::san::rig {

inline constexpr uint8_t exclusive_all_registrants = 8;

inline Bytes sectors_of(uint8_t value, uint64_t count = 1) {
  return Bytes(count * sector_bytes, value);
}

inline Request ranged(Opcode opcode, SectorRange range, Bytes data = {}, uint8_t flags = 0) {
  Request request{{uint8_t(opcode), flags}, std::move(data)};
  put(request.cdb, 2, 8, range.first);
  put(request.cdb, 10, 4, range.count);
  return request;
}

inline Request read(uint64_t first, uint64_t count = 1) {
  return ranged(Opcode::read16, {first, count});
}
inline Request write(uint64_t first, uint8_t value, uint64_t count = 1, bool fua = false) {
  return ranged(Opcode::write16, {first, count}, sectors_of(value, count), fua ? 0x08 : 0);
}
inline Request write_same(SectorRange range, uint8_t value) {
  return ranged(Opcode::write_same16, range, sectors_of(value));
}
inline Request flush() { return ranged(Opcode::synchronize_cache16, {}); }

inline Request compare_and_write(uint64_t sector, uint8_t expected, uint8_t desired) {
  Bytes data = sectors_of(expected);
  data.resize(2 * sector_bytes, desired);
  return ranged(Opcode::compare_and_write, {sector, 1}, std::move(data));
}

inline Request unmap(const std::vector<SectorRange>& ranges) {
  Request request{{uint8_t(Opcode::unmap)}, Bytes(8 + 16 * ranges.size())};
  put(request.cdb, 7, 2, request.data.size());
  put(request.data, 2, 2, 16 * ranges.size());
  for (size_t i = 0; i < ranges.size(); ++i) {
    put(request.data, 8 + 16 * i, 8, ranges[i].first);
    put(request.data, 16 + 16 * i, 4, ranges[i].count);
  }
  return request;
}

inline Request reserve_out(ReserveAction action, uint64_t key, uint64_t action_key = 0,
                           bool persist = true) {
  Request request{{uint8_t(Opcode::reserve_out), uint8_t(action), exclusive_all_registrants},
                  Bytes(24)};
  request.cdb[8] = 24;
  put(request.data, 0, 8, key);
  put(request.data, 8, 8, action_key);
  request.data[20] = persist;
  return request;
}
inline Request register_key(uint64_t key, bool persist = true) {
  return reserve_out(ReserveAction::register_and_ignore, 0, key, persist);
}
inline Request preempt_and_abort(uint64_t key, uint64_t victim) {
  return reserve_out(ReserveAction::preempt_and_abort, key, victim);
}

using Pending = std::shared_ptr<std::optional<Reply>>;

class Initiator {
 public:
  Initiator(VirtualTime& time, Array& array, std::string_view host, uint64_t isid = 1,
            uint16_t portal = 1)
      : time_(time), array_(array), nexus_{fmt::format("iqn.test:{}:x", host), isid, portal} {
    log_in();
  }

  // False if it is refused. Unit attentions are left for the caller only if it asks.
  bool log_in(bool keep_attentions = false) {
    std::optional<SessionHandle> session;
    array_.login(nexus_, [&](SessionHandle given) { session = given; }, nullptr);
    ATSFS_ASSERT(time_.run_until([&] { return session.has_value(); }, 1h));
    if (!*session) return false;
    session_ = *session;
    while (!keep_attentions && run({}).sense.key == sense::unit_attention) {
    }
    return true;
  }

  Pending send(Request request) {
    Pending pending = std::make_shared<std::optional<Reply>>();
    array_.submit(session_, std::move(request), completing(pending));
    return pending;
  }
  Pending manage(Management function, uint32_t tag = 0) {
    Pending pending = std::make_shared<std::optional<Reply>>();
    array_.manage(session_, function, tag, completing(pending));
    return pending;
  }
  Reply wait(const Pending& pending) {
    ATSFS_ASSERT(time_.run_until([&] { return pending->has_value(); }, 1h));
    return **pending;
  }
  Reply run(Request request) { return wait(send(std::move(request))); }
  void die() { array_.disconnect(session_); }

 private:
  static Completion completing(Pending pending) {
    return [pending](Reply reply) {
      ATSFS_ASSERT(!pending->has_value());
      *pending = std::move(reply);
    };
  }

  VirtualTime& time_;
  Array& array_;
  Nexus nexus_;
  SessionHandle session_;
};

// Hosts a and b, with the keys 0xA and 0xB, under the reservation that atsfs uses.
struct Bench {
  explicit Bench(Options options = {}, uint64_t seed = 1) : time(seed), array(time, options) {
    a.run(register_key(0xA));
    b.run(register_key(0xB));
    a.run(reserve_out(ReserveAction::reserve, 0xA));
  }

  // The byte that fills the sector, or -1 if it has several.
  int content(uint64_t sector) const {
    Bytes bytes(sector_bytes);
    array.peek({sector}, bytes);
    return bytes == sectors_of(bytes[0]) ? bytes[0] : -1;
  }
  FaultId inject(Effect effect, std::string host) { return array.inject({effect, {host}}); }

  VirtualTime time;
  Array array;
  Initiator a{time, array, "a"}, b{time, array, "b"};
};

}  // namespace atsfs::san::rig
