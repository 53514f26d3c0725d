// The mounted directory. Requests are read from /dev/fuse on the event loop, and run in parallel.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>

#include "serve/host.h"

namespace atsfs::fuse {

struct FuseOptions {
  std::filesystem::path mountpoint;
  std::string source;  // what `mount` and `df` show
  std::string subtype = "atsfs";
  std::function<void()> on_unmounted;  // by someone else
};

// The directory stays mounted until the service is destroyed, so that its disappearance can mean
// that the volume has been given back.
std::unique_ptr<Service> make_fuse_service(Host& host, FuseOptions options);

}  // namespace atsfs::fuse
