#include "device/scsi/ending.h"

#include <algorithm>

#include "base/hooks.h"
#include "device/scsi/codes.h"
#include "device/scsi/scsi.h"

namespace atsfs::scsi {
namespace {

enum SenseFormat : uint8_t { fixed_format = 0x70, descriptor_format = 0x72 };

// These stand for failures that come with no sense of their own.
constexpr Sense internal_target_failure{hardware_error, internal_failure};
constexpr Sense failed_write_out{hardware_error, write_error};
constexpr Sense short_transfer{aborted_command, data_phase_error};

Reply from_sense(std::span<const uint8_t> sense) {
  const uint64_t format = get_number(sense, 0, 1) & 0x7F;
  const bool is_fixed = format == fixed_format;
  const size_t key_at = is_fixed ? 2 : 1;
  // The rest are deferred errors, which are about an earlier write, and sense that cannot be read
  // and so may have been one. That write is sent again, if it still waits for its flush.
  if ((!is_fixed && format != descriptor_format) || sense.size() <= key_at) {
    return {Outcome::lost, failed_write_out};
  }
  const uint8_t key = sense[key_at] & 0x0F;
  if (key == recovered_error) return {};
  return {Outcome::check_condition, {key, uint16_t(get_number(sense, is_fixed ? 12 : 2, 2))}};
}

Reply from_status(const Ending& ending) {
  const bool is_status_void = ending.target_failed && guard("target_failure_is_no_success");
  if (is_status_void) return {Outcome::lost, internal_target_failure};
  switch (ending.status) {
    case good:
      return {};
    case check_condition:
      return from_sense(ending.sense);
    case reservation_conflict:
      return {Outcome::reservation_conflict};
    case busy:
    case task_set_full:
    case aca_active:
      return {Outcome::busy};
    case task_aborted:
      return {Outcome::aborted};
    default:
      return {Outcome::lost, internal_target_failure};
  }
}

bool is_incomplete(const Command& command, const Ending& ending) {
  return (ending.missing_bytes > 0 || ending.overflowed) && must_move_all_data(command) &&
         guard("short_transfer_is_no_success");
}

}  // namespace

Reply to_reply(const Command& command, const Ending& ending) {
  Reply reply = from_status(ending);
  if (reply.outcome == Outcome::good && is_incomplete(command, ending)) {
    reached("short_transfer");
    return {Outcome::check_condition, short_transfer};
  }
  if (ending.missing_bytes > 0) {
    reply.missing_bytes = uint32_t(std::min(ending.missing_bytes, total_bytes(command.data_in)));
  }
  return reply;
}

}  // namespace atsfs::scsi
