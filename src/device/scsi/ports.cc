#include "device/scsi/ports.h"

#include "base/hooks.h"
#include "device/scsi/codes.h"
#include "device/scsi/scsi.h"

namespace atsfs {

std::string_view name_of(PortState state) {
  constexpr std::string_view names[] = {"optimised", "non-optimised", "transitioning", "standby",
                                        "unavailable"};
  return names[size_t(state)];
}

namespace scsi {

std::optional<PortGroup> parse_port_group(std::span<const uint8_t> standard,
                                          std::span<const uint8_t> designators) {
  constexpr uint8_t has_port_groups = 0x30, group_of_this_port = 0x15;
  if (!(get_number(standard, 5, 1) & has_port_groups)) return std::nullopt;
  for (size_t at = 4; at + 8 <= designators.size(); at += 4 + designators[at + 3]) {
    if ((designators[at + 1] & 0x3F) == group_of_this_port) {
      return PortGroup{uint16_t(get_number(designators, at + 6, 2))};
    }
  }
  return std::nullopt;
}

std::optional<PortState> parse_port_state(std::span<const uint8_t> groups, PortGroup group) {
  const size_t end = std::min<uint64_t>(groups.size(), 4 + get_number(groups, 0, 4));
  for (size_t at = 4; at + 8 <= end; at += 8 + 4 * groups[at + 7]) {
    if (get_number(groups, at + 2, 2) != group.value) continue;
    switch (groups[at] & 0x0F) {
      case 0x0:
        return PortState::optimised;
      case 0x1:
      case 0x4:  // it depends on the sector
        return PortState::non_optimised;
      case 0x2:
        return PortState::standby;
      case 0x3:
      case 0xE:  // offline
        return PortState::unavailable;
      case 0xF:
        return PortState::transitioning;
      default:
        return std::nullopt;
    }
  }
  return std::nullopt;
}

std::optional<PortState> refusing_state(const Reply& reply) {
  const bool is_not_ready =
      reply.outcome == Outcome::check_condition && reply.sense.key == not_ready;
  if (!is_not_ready || !guard("standby_port_keeps_its_session")) return std::nullopt;
  switch (reply.sense.code) {
    case port_in_transition:
      return PortState::transitioning;
    case port_on_standby:
      return PortState::standby;
    case port_unavailable:
      return PortState::unavailable;
    default:
      return std::nullopt;
  }
}

bool is_port_notice(const Reply& reply) {
  return is_unit_attention(reply) && (reply.sense.code == access_state_changed ||
                                      reply.sense.code == access_state_change_failed);
}

// Neither command will do alone: SCST is ready on standby, and not every array has port groups.
Task<std::optional<PortState>> read_port_state(const Send& send, std::optional<PortGroup> group) {
  const auto is_no_answer = [](const Reply& reply) {
    return remedy_for(reply) == Remedy::retry || remedy_for(reply) == Remedy::reconnect;
  };
  const Reply readiness = co_await send(test_unit_ready());
  if (is_no_answer(readiness)) co_return std::nullopt;
  if (const auto refusing = refusing_state(readiness)) co_return refusing;
  if (!group) co_return PortState::optimised;

  const auto command = report_port_groups();
  const Reply reply = co_await send(command);
  if (is_no_answer(reply)) co_return std::nullopt;
  if (reply.outcome != Outcome::good)
    co_return refusing_state(reply).value_or(PortState::optimised);
  co_return parse_port_state(command.received(reply), *group).value_or(PortState::optimised);
}

}  // namespace scsi
}  // namespace atsfs
