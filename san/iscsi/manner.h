// The choices that RFC 7143 leaves to a target, for one connection. The defaults are the fastest.
#pragma once

#include <cstdint>

#include "base/units.h"

namespace atsfs::san {

inline constexpr uint32_t max_segment_bytes = MiB;  // of a PDU that we receive
inline constexpr uint32_t max_command_window = 2048;

struct Manner {
  // How a write's data may come.
  bool immediate_data = true, unsolicited_data = true;
  uint32_t first_burst_bytes = 16 * MiB, burst_bytes = 16 * MiB;
  uint32_t segment_bytes = max_segment_bytes;

  // How a read's data goes.
  uint32_t data_in_bytes = 16 * MiB;  // in one PDU; it need not be a multiple of four
  bool separate_status = false;

  uint32_t command_window = max_command_window;
  uint32_t first_status_number = 0;
  bool header_digest = false, data_digest = false;  // if the initiator offers them
  bool allows_digests = false;                      // and so takes the initiator's first choice
  bool pings = false;                               // before every so many replies
  // Its answers to a login come in two PDUs, and it makes an offer that must be answered.
  bool wordy_login = false;
  // Before it drops the connection, it asks for a logout or rejects a PDU.
  bool announces_end = false;

  static Manner drawn(uint64_t seed);
};

}  // namespace atsfs::san
