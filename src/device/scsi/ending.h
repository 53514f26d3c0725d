// What the end of a command means, on any transport. A command has succeeded only if its transport
// says so, its status says so, and every byte was moved.
#pragma once

#include <span>

#include "device/scsi/path.h"

namespace atsfs::scsi {

// As the transport reports it.
struct Ending {
  bool target_failed = false;  // the rest then means nothing, and the command may still be running
  uint8_t status = 0;
  std::span<const uint8_t> sense;
  uint64_t missing_bytes = 0;  // of the command's data, in either direction
  bool overflowed = false;     // the target wanted to move more than the command has
};

// After Outcome::lost the caller must end the session.
Reply to_reply(const Command& command, const Ending& ending);

}  // namespace atsfs::scsi
