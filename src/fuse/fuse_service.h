// The mounted directory. Requests are read from /dev/fuse (reader_rotation.h), and run in parallel.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "fuse/exported_files.h"
#include "fuse/kept_mount.h"
#include "guest/host.h"

namespace atsfs::fuse {

struct FuseOptions {
  std::string source;  // what `mount` and `df` show
  std::string subtype = "atsfs";
  uint64_t waiting_bytes = Backlog::least_bound;  // beyond this, requests that would wait may fail
  std::function<void()> on_unmounted;             // by someone else
};

// It mounts the directory, or goes on where the last daemon of an inherited `mount` left off.
// The directory stays mounted until the service is destroyed, so that its disappearance can mean
// that the volume has been given back.
std::unique_ptr<Service> make_fuse_service(Host& host, KeptMount& mount, ExportedFiles& exported,
                                           FuseOptions options);

}  // namespace atsfs::fuse
