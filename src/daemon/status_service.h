// Publishes this host's status page and, on the janitor of a volume with many files, their count.
#pragma once

#include <memory>

#include "daemon/daemon.h"

namespace atsfs {

std::unique_ptr<Service> make_status_service(Daemon& daemon);

}  // namespace atsfs
