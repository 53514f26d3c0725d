// What the status pages and the slots say about hosts that are alive.
#pragma once

#include "check/views/health.h"

namespace atsfs::check {

// The paths and the stopped guests of `local_host` are left to its daemon, which knows more.
Task<Status> warn_of_peers(const Reader& reader, const std::vector<HostView>& hosts,
                           std::string local_host, std::vector<Warning>& out);

}  // namespace atsfs::check
