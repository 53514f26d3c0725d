// A trial's path, which writes only while the LUN is still the one that the survey found.
//
// - A write is sent, or sent again, only within half the usual grace of a look that showed no
//   format. So a format that has set its mark can outwait a trial, as it does another format.
// - A format that sees the tag and gives way takes its mark back, so a write waits for that.
#pragma once

#include "qualify/trial.h"

namespace atsfs::qualify {

std::unique_ptr<Path> make_wary(Trial& trial, std::unique_ptr<Path> path);

}  // namespace atsfs::qualify
