// SPC-4 persistent reservations, as a plain state machine.
#pragma once

#include <map>
#include <vector>

#include "san/model/array.h"
#include "san/model/decode.h"

namespace atsfs::san {

enum class ReserveAction : uint8_t {
  register_key,
  reserve,
  release,
  clear,
  preempt,
  preempt_and_abort,
  register_and_ignore,
};

// What the reservation lets one path do.
struct Access {
  uint64_t key = 0;
  bool may_read = true;
  bool may_write = true;

  bool allows(Need need) const {
    return need == Need::nothing || (need == Need::reading ? may_read : may_write);
  }
};

class ReservationTable {
 public:
  // What the array must do about the other paths. It affects every path of the same registrant().
  struct Outcome {
    Reply reply;
    std::vector<std::pair<Nexus, Sense>> attentions;
    std::vector<Nexus> to_abort;
  };

  ReservationTable(const Options& options, const ReservationState& saved);

  Nexus registrant(Nexus path) const;  // who gains access by a registration made on `path`
  Access access(const Nexus& path) const;
  Access access_without_key() const;
  ReservationState state() const;

  Reply reserve_in(const Cdb& cdb) const;
  Outcome reserve_out(const Nexus& path, const Request& request);
  void lose_power();

 private:
  struct Order {
    Nexus sender;
    uint64_t key, action_key;
    uint8_t type;
    bool persist;
  };

  Nexus owner(Nexus path) const;  // whose registration one made on `path` is
  bool for_all_registrants() const;
  bool holds(const Nexus& who) const;
  uint64_t key_of(const Nexus& who) const;
  void add(const Nexus& who, uint64_t key);
  void remove(const Nexus& who);
  void tell_others(const Nexus& sender, Sense what, Outcome& outcome) const;
  void drop_reservation(const Nexus& sender, Outcome& outcome);
  Bytes full_status() const;

  Outcome register_key(const Order& order);
  Outcome reserve(const Order& order);
  Outcome release(const Order& order);
  Outcome clear(const Order& order);
  Outcome preempt(const Order& order);

  const Reservations kind_;
  const bool by_name_, repeats_keys_;
  const uint32_t max_registrations_, max_room_for_keys_;
  std::map<Nexus, uint64_t> keys_;
  // By registrant(). Where several paths share one, the last to register or unregister decides.
  std::map<Nexus, uint64_t> access_keys_;
  uint32_t generation_ = 0;
  uint8_t type_;
  Nexus holder_;
  bool persistent_;
};

}  // namespace atsfs::san
