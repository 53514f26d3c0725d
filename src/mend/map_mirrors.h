// Writes a bad copy of a map page again from the good one, before a second fault takes that too.
//
// Any host may look. Only the holder of the writer lease writes, between two checkpoints, and a
// file that has no writer is leased for that as the tidier would lease it. The good copy is never
// written.
#pragma once

#include "check/reading/reader.h"
#include "image/images.h"

namespace atsfs::mend {

// Adds a line to `done` for each page. Code::busy if a copy is bad and another host has the file.
Task<Status> mend_mirrors(Images& images, const check::Reader& reader, FileId file,
                          std::vector<std::string>& done);

}  // namespace atsfs::mend
