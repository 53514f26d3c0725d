#include "san/model/reservation_table.h"

#include "san/model/sense.h"
#include "san/model/wire.h"

namespace atsfs::san {
namespace {

enum Type : uint8_t {
  unreserved = 0,
  write_exclusive = 1,
  exclusive_access = 3,
  write_exclusive_registrants_only = 5,
  exclusive_access_registrants_only = 6,
  write_exclusive_all_registrants = 7,
  exclusive_access_all_registrants = 8,
};

bool admits_registrants(uint8_t type) { return type >= write_exclusive_registrants_only; }

bool is_valid(uint8_t type) {
  return type == write_exclusive || type == exclusive_access ||
         (admits_registrants(type) && type <= exclusive_access_all_registrants);
}

bool admits_readers(uint8_t type) {
  return type == write_exclusive || type == write_exclusive_registrants_only ||
         type == write_exclusive_all_registrants;
}

Bytes transport_id(const Nexus& nexus) {
  std::string name = fmt::format("{},i,0x{:012x}", nexus.initiator, nexus.isid);
  Bytes bytes(4 + std::max<size_t>(20, round_up(name.size() + 1, 4)));
  bytes[0] = 0x45;  // an iSCSI initiator port
  put(bytes, 2, 2, bytes.size() - 4);
  std::ranges::copy(name, bytes.begin() + 4);
  return bytes;
}

}  // namespace

ReservationTable::ReservationTable(const Options& options, const ReservationState& saved)
    : kind_(options.reservations),
      by_name_(options.reservations == Reservations::by_name),
      repeats_keys_(options.repeated_keys),
      max_registrations_(options.max_registrations),
      max_room_for_keys_(options.max_room_for_keys),
      type_(saved.type),
      holder_(saved.holder),
      persistent_(saved.persistent) {
  for (const auto& [nexus, key] : saved.registrations) add(nexus, key);
}

void ReservationTable::add(const Nexus& who, uint64_t key) {
  bool is_new = keys_.insert_or_assign(who, key).second;
  if (is_new || access_keys_.contains(registrant(who))) access_keys_[registrant(who)] = key;
}

void ReservationTable::remove(const Nexus& who) {
  keys_.erase(who);
  access_keys_.erase(registrant(who));
  if (who == holder_ && for_all_registrants() && !keys_.empty()) holder_ = keys_.begin()->first;
}

Nexus ReservationTable::registrant(Nexus path) const {
  if (by_name_) path.isid = 0;
  return owner(std::move(path));
}

Nexus ReservationTable::owner(Nexus path) const {
  if (kind_ == Reservations::by_initiator) path.isid = 0;
  if (kind_ == Reservations::by_initiator || kind_ == Reservations::by_port) path.portal = 1;
  return path;
}

bool ReservationTable::for_all_registrants() const {
  return type_ >= write_exclusive_all_registrants;
}

bool ReservationTable::holds(const Nexus& who) const {
  return type_ != unreserved && (for_all_registrants() ? keys_.contains(who) : who == holder_);
}

uint64_t ReservationTable::key_of(const Nexus& who) const {
  auto found = keys_.find(who);
  return found == keys_.end() ? 0 : found->second;
}

Access ReservationTable::access(const Nexus& path) const {
  Nexus who = registrant(path);
  auto found = access_keys_.find(who);
  uint64_t key = found == access_keys_.end() ? 0 : found->second;
  bool admitted =
      type_ == unreserved || (admits_registrants(type_) ? key != 0 : who == registrant(holder_));
  // LIO has one holder even for All Registrants, and admits no other ISID of the holder's name.
  if (type_ != unreserved && owner(path) != holder_ && who == registrant(holder_) &&
      keys_.contains(holder_)) {
    admitted = false;
  }
  return {.key = key, .may_read = admitted || admits_readers(type_), .may_write = admitted};
}

Access ReservationTable::access_without_key() const {
  return {.may_read = type_ == unreserved || admits_readers(type_),
          .may_write = type_ == unreserved};
}

ReservationState ReservationTable::state() const {
  ReservationState state{generation_, {}, type_, holder_, persistent_};
  for (const auto& [nexus, key] : keys_) state.registrations.push_back({nexus, key});
  return state;
}

void ReservationTable::lose_power() {
  generation_ = 0;
  if (persistent_) return;
  keys_.clear();
  access_keys_.clear();
  type_ = unreserved;
}

Bytes ReservationTable::full_status() const {
  Bytes bytes;
  for (const auto& [nexus, key] : keys_) {
    Bytes port = transport_id(nexus), descriptor(24);
    put(descriptor, 0, 8, key);
    descriptor[12] = holds(nexus);
    descriptor[13] = holds(nexus) ? type_ : 0;
    put(descriptor, 18, 2, nexus.portal);
    put(descriptor, 20, 4, port.size());
    bytes.insert(bytes.end(), descriptor.begin(), descriptor.end());
    bytes.insert(bytes.end(), port.begin(), port.end());
  }
  return bytes;
}

Reply ReservationTable::reserve_in(const Cdb& cdb) const {
  enum { read_keys, read_reservation, report_capabilities, read_full_status };
  uint64_t limit = get(cdb, 7, 2);
  Bytes body;
  switch (service_action_of(cdb)) {
    case read_keys:
      if (limit > max_room_for_keys_) return refusal(sense::invalid_field_in_cdb);
      for (const auto& [nexus, key] : keys_) {
        body.resize(body.size() + 8);
        put(body, body.size() - 8, 8, key);
      }
      if (repeats_keys_) {
        const Bytes once = body;
        body.insert(body.end(), once.begin(), once.end());
      }
      break;
    case read_reservation:
      if (type_ == unreserved) break;
      body.resize(16);
      put(body, 0, 8, for_all_registrants() ? 0 : key_of(holder_));
      body[13] = type_;
      break;
    case report_capabilities:  // APTPL and whether it is on, then the mask of all six types
      return answer({0, 8, 0x01, uint8_t(0x80 | persistent_), 0xEA, 0x01, 0, 0}, limit);
    case read_full_status:
      body = full_status();
      break;
    default:
      return refusal(sense::invalid_field_in_cdb);
  }
  body.insert(body.begin(), 8, 0);
  put(body, 0, 4, generation_);
  put(body, 4, 4, body.size() - 8);
  return answer(std::move(body), limit);
}

ReservationTable::Outcome ReservationTable::reserve_out(const Nexus& path, const Request& request) {
  constexpr size_t parameter_bytes = 24;
  constexpr uint8_t persist_bit = 0x01, other_ports_bits = 0x0C;
  using enum ReserveAction;
  auto action = ReserveAction(service_action_of(request.cdb));
  if (action > register_and_ignore) return {refusal(sense::invalid_field_in_cdb)};
  if (get(request.cdb, 5, 4) != parameter_bytes || request.data.size() < parameter_bytes) {
    return {refusal(sense::parameter_list_length_error)};
  }
  Order order{owner(path), get(request.data, 0, 8), get(request.data, 8, 8), request.cdb[2],
              bool(request.data[20] & persist_bit)};
  bool registers = action == register_key || action == register_and_ignore;
  if (registers && (request.data[20] & other_ports_bits)) {
    return {refusal(sense::invalid_field_in_parameter_list)};
  }
  if (by_name_ && action == reserve && !keys_.contains(path)) {
    return {refusal(sense::communication_failure)};
  }
  if (action != register_and_ignore && order.key != key_of(order.sender)) return {conflict()};
  if (registers) return this->register_key(order);
  if (order.key == 0) return {conflict()};
  if (action == reserve) return this->reserve(order);
  if (action == release) return this->release(order);
  if (action == clear) return this->clear(order);
  Outcome outcome = this->preempt(order);
  if (action == preempt) outcome.to_abort.clear();
  return outcome;
}

void ReservationTable::tell_others(const Nexus& sender, Sense what, Outcome& outcome) const {
  for (const auto& [nexus, key] : keys_) {
    if (nexus != sender) outcome.attentions.emplace_back(nexus, what);
  }
}

void ReservationTable::drop_reservation(const Nexus& sender, Outcome& outcome) {
  if (admits_registrants(type_)) tell_others(sender, sense::reservations_released, outcome);
  type_ = unreserved;
}

ReservationTable::Outcome ReservationTable::register_key(const Order& order) {
  Outcome outcome;
  bool known = keys_.contains(order.sender);
  if (order.action_key != 0) {
    if (!known && keys_.size() >= max_registrations_) {
      return {refusal(sense::insufficient_registration_resources)};
    }
    add(order.sender, order.action_key);
  } else if (known) {
    bool last_holder = holds(order.sender) && (!for_all_registrants() || keys_.size() == 1);
    remove(order.sender);
    if (last_holder) drop_reservation(order.sender, outcome);
  }
  if (known || order.action_key != 0) persistent_ = order.persist;
  ++generation_;
  return outcome;
}

ReservationTable::Outcome ReservationTable::reserve(const Order& order) {
  if (!is_valid(order.type)) return {refusal(sense::invalid_field_in_cdb)};
  if (type_ != unreserved) {
    return {holds(order.sender) && type_ == order.type ? Reply{} : conflict()};
  }
  type_ = order.type;
  holder_ = order.sender;
  return {};
}

ReservationTable::Outcome ReservationTable::release(const Order& order) {
  Outcome outcome;
  if (!holds(order.sender)) return outcome;
  if (order.type != type_) return {refusal(sense::invalid_release)};
  drop_reservation(order.sender, outcome);
  return outcome;
}

ReservationTable::Outcome ReservationTable::clear(const Order& order) {
  Outcome outcome;
  tell_others(order.sender, sense::reservations_preempted, outcome);
  keys_.clear();
  access_keys_.clear();
  type_ = unreserved;
  ++generation_;
  return outcome;
}

// Preempting the holder's key, or key 0 under All Registrants, also takes over the reservation.
ReservationTable::Outcome ReservationTable::preempt(const Order& order) {
  bool takes_over =
      type_ != unreserved && order.action_key == (for_all_registrants() ? 0 : key_of(holder_));
  if (takes_over && !is_valid(order.type)) return {refusal(sense::invalid_field_in_cdb)};
  if (!takes_over && order.action_key == 0) {
    return {refusal(sense::invalid_field_in_parameter_list)};
  }
  Outcome outcome;
  for (const auto& [nexus, key] : keys_) {
    bool named = key == order.action_key || order.action_key == 0;
    if (named && !(takes_over && nexus == order.sender)) outcome.to_abort.push_back(nexus);
  }
  if (!takes_over && outcome.to_abort.empty()) return {conflict()};

  for (const Nexus& victim : outcome.to_abort) {
    remove(victim);
    if (victim != order.sender) {
      outcome.attentions.emplace_back(victim, sense::registrations_preempted);
    }
  }
  if (takes_over) {
    if (order.type != type_) tell_others(order.sender, sense::reservations_released, outcome);
    type_ = order.type;
    holder_ = order.sender;
  }
  if (keys_.empty()) type_ = unreserved;
  ++generation_;
  return outcome;
}

}  // namespace atsfs::san
