// Hosts as `hosts` and `status` show them.
#pragma once

#include "check/views/survey.h"
#include "cli/report.h"

namespace atsfs::cli {

// A slot's state, or "silent" or "joining" for a live one that does not beat or has no name yet.
std::string state_of(const check::HostView& host);
OrderedJson hosts_json(const std::vector<check::HostView>& hosts);
void print_hosts(const std::vector<check::HostView>& hosts);

}  // namespace atsfs::cli
