// An export goes by the file's id and outlives a repair, so it would not notice by itself that its
// image has lost its name.
#pragma once

#include "volume/volume.h"

namespace atsfs {

// Code::superseded while the image lies in lost+found, unless it was exported from there.
Task<Status> refuse_if_set_aside(Volume& volume, FileId file, std::string exported_as);

}  // namespace atsfs
