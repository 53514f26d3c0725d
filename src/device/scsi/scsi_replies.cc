#include "base/hooks.h"
#include "device/scsi/codes.h"
#include "device/scsi/in_words.h"
#include "device/scsi/ports.h"
#include "device/scsi/scsi.h"

namespace atsfs::scsi {
namespace {

bool gives_no_reason(Sense sense) {
  return sense.code == not_given && guard("not_ready_needs_no_reason");
}

bool has_sense(const Reply& reply, SenseKey key) {
  return reply.outcome == Outcome::check_condition && reply.sense.key == key;
}

Remedy remedy_for(Sense sense) {
  switch (sense.key) {
    case unit_attention: {
      // Not a change in the list of LUNs, after which ours may have another in its place.
      bool harmless = sense.code == access_state_changed || sense.code == capacity_changed ||
                      sense.code == space_running_low;
      return harmless ? Remedy::retry : Remedy::reconnect;
    }
    case not_ready:
      if (sense.code == space_allocation_in_progress) return Remedy::retry;
      if (gives_no_reason(sense)) return Remedy::reconnect;
      // 04h is a port that is starting. LIO reports failed I/O as not ready too.
      return sense.code >> 8 == 0x04 ? Remedy::reconnect : Remedy::none;
    case illegal_request:
      return sense.code == no_such_unit ? Remedy::reconnect : Remedy::none;
    case no_sense:  // a remark, such as a warning, that does not say whether the command ran
      return guard("no_sense_is_no_verdict") ? Remedy::retry : Remedy::none;
    case aborted_command:
      return Remedy::retry;
    default:
      return Remedy::none;
  }
}

Status sense_to_status(Sense sense, std::string_view action) {
  const std::string detail = in_words(sense);
  if (sense.key == not_ready && remedy_for(sense) != Remedy::none) {
    return fail(Code::not_ready, "cannot {}: the LUN is not ready ({})", action, detail);
  }
  switch (sense.code) {
    case space_allocation_failed:
      return fail(Code::no_space, "cannot {}: the array is out of space; give its pool more",
                  action);
    case no_room_for_registration:
      return fail(
          {Code::no_space,
           fmt::format("cannot {}: the LUN has no room for another key; {}", action, short_of_room),
           Cause::no_room_for_a_key});
    case no_such_unit:
      return fail(Code::not_found, "cannot {}: the target shows this initiator no such LUN",
                  action);
    case sector_out_of_range:
      return fail(Code::io, "cannot {}: that is past the end of the LUN", action);
    default:
      if (sense.key == illegal_request) {
        return fail(Code::unsupported, "cannot {}: the array rejects the command ({})", action,
                    detail);
      }
      if (sense.key == data_protect) {
        return fail(Code::io, "cannot {}: the LUN is write-protected ({}); lift that on the array",
                    action, detail);
      }
      return fail(Code::io, "cannot {}: the array reports {}", action, detail);
  }
}

}  // namespace

bool make_room_for_keys(std::span<const uint8_t> data, uint16_t& room) {
  constexpr uint64_t most = 65528;
  const uint64_t needed = 8 + get_number(data, 4, 4);
  if (needed <= room || room == most) return false;
  room = uint16_t(std::min(round_up(needed, first_room_for_keys), most));
  return true;
}

Result<std::vector<uint64_t>> parse_keys(std::span<const uint8_t> data) {
  uint64_t length = get_number(data, 4, 4);
  // A partial list could hide the key of a host that is being fenced.
  if (data.size() < 8 + length) return fail(Code::io, "the array's list of keys is cut short");
  std::vector<uint64_t> keys;
  for (size_t offset = 8; offset + 8 <= 8 + length; offset += 8) {
    keys.push_back(get_number(data, offset, 8));
  }
  return keys;
}

Result<bool> parse_is_reserved(std::span<const uint8_t> data) {
  constexpr size_t type_offset = 21;
  const bool is_reserved = get_number(data, 4, 4) != 0;
  if (data.size() < (is_reserved ? type_offset + 1 : 8)) {
    return fail(Code::io, "the array's account of its reservation is cut short");
  }
  if (!is_reserved) return false;
  uint64_t type = get_number(data, type_offset, 1) & 0x0F;
  if (type == exclusive_access_all_registrants) return true;
  return fail(Code::unsupported,
              "the LUN has a reservation of type {}, so other software is using it", type);
}

Remedy remedy_for(const Reply& reply) {
  switch (reply.outcome) {
    case Outcome::good:
    case Outcome::reservation_conflict:
      return Remedy::none;
    case Outcome::busy:
    case Outcome::aborted:
      return Remedy::retry;
    case Outcome::lost:
      return Remedy::reconnect;
    case Outcome::check_condition:
      return refusing_state(reply) ? Remedy::reroute : remedy_for(reply.sense);
  }
}

bool may_be_the_ports_fault(const Reply& reply) {
  return remedy_for(reply) == Remedy::none &&
         (has_sense(reply, not_ready) || has_sense(reply, hardware_error));
}
bool is_not_ready(const Reply& reply) { return has_sense(reply, not_ready); }
bool is_unit_attention(const Reply& reply) { return has_sense(reply, unit_attention); }
bool is_allocating(const Reply& reply) {
  return has_sense(reply, not_ready) && reply.sense.code == space_allocation_in_progress;
}
bool is_low_space_notice(const Reply& reply) {
  return is_unit_attention(reply) && reply.sense.code == space_running_low;
}
bool is_miscompare(const Reply& reply) { return has_sense(reply, miscompare); }
bool is_rejected(const Reply& reply) { return has_sense(reply, illegal_request); }
bool is_unsupported(const Reply& reply) {
  return is_rejected(reply) && reply.sense.code != sector_out_of_range &&
         reply.sense.code != no_such_unit;
}
bool is_reset_notice(const Reply& reply) {
  const uint16_t code = reply.sense.code;
  // An array may name the wider event, or just say that there was one.
  const bool is_wider =
      code >> 8 == power_on_or_reset >> 8 && code != nexus_lost && guard("any_reset_notice_counts");
  return is_unit_attention(reply) && (code == logical_unit_reset || is_wider);
}
bool is_power_on_notice(const Reply& reply) {
  uint16_t code = reply.sense.code;
  return is_unit_attention(reply) &&
         (code == power_on_or_reset || code == power_on || code == internal_reset);
}

Status to_status(const Reply& reply, std::string_view action) {
  switch (reply.outcome) {
    case Outcome::good:
      return ok();
    case Outcome::check_condition:
      return sense_to_status(reply.sense, action);
    case Outcome::reservation_conflict:
      return fail(Code::denied, "cannot {}: the LUN is reserved", action);
    case Outcome::busy:
    case Outcome::aborted:
      return fail(Code::not_ready, "cannot {}: the array is busy", action);
    case Outcome::lost:
      return fail(Code::not_ready, "cannot {}: the connection was lost", action);
  }
}

}  // namespace atsfs::scsi
