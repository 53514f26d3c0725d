// A slot's share of the count of used space can be lost with it. Only the sum matters, so the first
// free slot takes up the difference.
#pragma once

#include "cluster/registry.h"

namespace atsfs::mend {

// Code::not_ready if the count could not be taken just now.
Task<Status> recount_used_space(HostSession& session, Registry& registry);

}  // namespace atsfs::mend
