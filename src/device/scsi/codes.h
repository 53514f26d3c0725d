// The numbers in a command's answer (SAM and SPC). Only the code that reads answers needs them: the
// rest asks the predicates in scsi.h.
#pragma once

#include <cstdint>

namespace atsfs::scsi {

enum StatusCode : uint8_t {
  good = 0x00,
  check_condition = 0x02,
  busy = 0x08,
  reservation_conflict = 0x18,
  task_set_full = 0x28,
  aca_active = 0x30,
  task_aborted = 0x40,
};

enum SenseKey : uint8_t {
  no_sense = 0x0,
  recovered_error = 0x1,  // the command has succeeded, after some trouble
  not_ready = 0x2,
  hardware_error = 0x4,
  illegal_request = 0x5,
  unit_attention = 0x6,
  data_protect = 0x7,
  aborted_command = 0xB,
  miscompare = 0xE,
};

enum SenseCode : uint16_t {
  not_given = 0x0000,  // or cut off
  port_in_transition = 0x040A,
  port_on_standby = 0x040B,
  port_unavailable = 0x040C,
  space_allocation_in_progress = 0x0414,
  write_error = 0x0C00,
  invalid_operation = 0x2000,
  sector_out_of_range = 0x2100,
  invalid_field = 0x2400,
  no_such_unit = 0x2500,
  space_allocation_failed = 0x2707,
  power_on_or_reset = 0x2900,
  power_on = 0x2901,
  logical_unit_reset = 0x2903,
  internal_reset = 0x2904,
  nexus_lost = 0x2907,
  access_state_changed = 0x2A06,
  access_state_change_failed = 0x2A07,
  capacity_changed = 0x2A09,
  commands_cleared = 0x2F00,  // by another initiator
  space_running_low = 0x3807,
  internal_failure = 0x4400,
  data_phase_error = 0x4B00,
  no_room_for_registration = 0x5504,
};

}  // namespace atsfs::scsi
