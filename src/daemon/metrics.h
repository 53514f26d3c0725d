// Prometheus metrics over HTTP, answered on the event loop, so that recording needs no lock.
#pragma once

#include <memory>
#include <string>

#include "daemon/daemon.h"

namespace atsfs {

inline constexpr std::string_view default_metrics_address = "127.0.0.1:9588";

Status check_metrics_address(std::string address);

// `address` is ADDRESS:PORT, where port 0 picks a free one; the log tells which.
// One that is taken is no error, since any user can take it.
std::unique_ptr<Service> make_metrics_service(Daemon& daemon, std::string address);

}  // namespace atsfs
