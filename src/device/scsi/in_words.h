// Commands and answers for the log, under the names that an array's vendor knows.
#pragma once

#include <string>

#include "device/scsi/path.h"

namespace atsfs::scsi {

std::string in_words(const Command& command);  // it has none of the data
std::string in_words(Sense sense);

}  // namespace atsfs::scsi
