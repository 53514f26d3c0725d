// The daemon's exports: the control commands "export", "unexport" and "exports", and their return
// after a restart.
#pragma once

#include "fuse/exported_files.h"
#include "guest/host.h"

namespace atsfs::vhost {

// Add it before the mount, so that exports have their locks before anyone else can ask.
std::unique_ptr<Service> make_export_service(Host& host, fuse::ExportedFiles& files);

}  // namespace atsfs::vhost
