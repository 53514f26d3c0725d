// What an array says of the port through which a path leads (ALUA). We follow the array, and never
// ask it to change a port: one host with a broken cable would take the LUN from all the others.
#pragma once

#include <functional>
#include <optional>
#include <span>

#include "device/scsi/path.h"

namespace atsfs {

// Every port of an array without ALUA is optimised, until it refuses a command for its state.
enum class PortState : uint8_t { optimised, non_optimised, transitioning, standby, unavailable };

constexpr bool is_active(PortState state) { return state <= PortState::non_optimised; }
std::string_view name_of(PortState state);

using PortGroup = Number<struct PortGroupTag, uint16_t>;

namespace scsi {

// From INQUIRY's standard data and its page of designators. Nothing on an array without ALUA.
std::optional<PortGroup> parse_port_group(std::span<const uint8_t> standard,
                                          std::span<const uint8_t> designators);
// From REPORT TARGET PORT GROUPS. Nothing if it does not list that group in a state that we know.
std::optional<PortState> parse_port_state(std::span<const uint8_t> groups, PortGroup group);
// The state that a port gives as its reason for refusing a command, which then has not run.
std::optional<PortState> refusing_state(const Reply& reply);
bool is_port_notice(const Reply& reply);  // some port has changed its state

using Send = std::function<Task<Reply>(const Command&)>;
// Nothing if the array was busy, or had a notice to give.
Task<std::optional<PortState>> read_port_state(const Send& send, std::optional<PortGroup> group);

}  // namespace scsi
}  // namespace atsfs
