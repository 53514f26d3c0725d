// The text that is kept with a save says how each file stood that its guest only read on that
// volume: the ticket is followed by "+INODE.TENURE" for each, with the first tenure that it has not
// seen.
#pragma once

#include "daemon/daemon.h"

namespace atsfs {

std::string bases_of(Daemon& daemon, Process guest, FileId disk);
// `bases` is such a text. Code::superseded if one has been written or deleted since.
Task<Status> check_bases(std::shared_ptr<Volume> volume, std::string bases);

}  // namespace atsfs
