// Every CHECK CONDITION that the array gives, under its name in SPC-4.
#pragma once

#include <algorithm>

#include "san/model/command.h"

namespace atsfs::san {
namespace sense {

inline constexpr Sense port_in_transition{0x02, 0x040A};
inline constexpr Sense port_on_standby{0x02, 0x040B};
inline constexpr Sense port_unavailable{0x02, 0x040C};
inline constexpr Sense failure_predicted_with_no_sense{0x00, 0x5D00};
inline constexpr Sense recovered_with_retries{0x01, 0x1701};
inline constexpr Sense failure_predicted{0x01, 0x5D00};

inline constexpr uint8_t not_ready = 0x02;
inline constexpr Sense space_allocation_in_progress{not_ready, 0x0414};
inline constexpr Sense communication_failure{0x02, 0x0800};

inline constexpr Sense write_error{0x03, 0x0C00};
inline constexpr Sense unrecovered_read_error{0x03, 0x1100};
inline constexpr Sense internal_target_failure{0x04, 0x4400};

inline constexpr Sense parameter_list_length_error{0x05, 0x1A00};
inline constexpr Sense invalid_operation_code{0x05, 0x2000};
inline constexpr Sense address_out_of_range{0x05, 0x2100};
inline constexpr Sense invalid_field_in_cdb{0x05, 0x2400};
inline constexpr Sense logical_unit_not_supported{0x05, 0x2500};
inline constexpr Sense invalid_field_in_parameter_list{0x05, 0x2600};
inline constexpr Sense invalid_release{0x05, 0x2604};
inline constexpr Sense saving_not_supported{0x05, 0x3900};
inline constexpr Sense insufficient_registration_resources{0x05, 0x5504};

inline constexpr uint8_t unit_attention = 0x06;
inline constexpr Sense power_on{unit_attention, 0x2900};  // iscsi-ls gives up on 29/01
inline constexpr Sense logical_unit_reset{unit_attention, 0x2903};
inline constexpr Sense nexus_loss{unit_attention, 0x2907};
inline constexpr Sense mode_parameters_changed{unit_attention, 0x2A01};
inline constexpr Sense reservations_preempted{unit_attention, 0x2A03};
inline constexpr Sense reservations_released{unit_attention, 0x2A04};
inline constexpr Sense registrations_preempted{unit_attention, 0x2A05};
inline constexpr Sense access_state_changed{unit_attention, 0x2A06};
inline constexpr Sense capacity_changed{unit_attention, 0x2A09};
inline constexpr Sense commands_cleared{unit_attention, 0x2F00};
inline constexpr Sense inquiry_data_changed{unit_attention, 0x3F03};

inline constexpr Sense write_protected{0x07, 0x2700};
inline constexpr Sense space_allocation_failed{0x07, 0x2707};
inline constexpr Sense aborted_command{0x0B, 0x0000};
inline constexpr Sense miscompare{0x0E, 0x1D00};

}  // namespace sense

inline Reply refusal(Sense why) { return {.status = ScsiStatus::check_condition, .sense = why}; }
inline Reply conflict() { return {.status = ScsiStatus::reservation_conflict}; }

inline Reply answer(Bytes data, uint64_t allocation_length) {
  data.resize(std::min<uint64_t>(data.size(), allocation_length));
  return {.data = std::move(data)};
}

}  // namespace atsfs::san
