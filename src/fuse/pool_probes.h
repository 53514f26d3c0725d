// libvirt opens each file of a pool to read its header, and stops the whole pool if any call on
// that descriptor fails. So to it alone, a file that a peer has just deleted has nothing more to
// read. Its copies of a volume open that without O_NONBLOCK, and get ESTALE like anybody's reads.
#pragma once

#include <linux/fuse.h>

#include "fuse/open_files.h"

namespace atsfs::fuse {

// At each open. A probe's header is then read while libvirt asks for the file's attributes.
void note_probe(Opening& opening, int flags);

// For a request that has failed with `error`. Null unless the file is gone, and the caller is
// libvirt and is probing it.
const Opening* find_probe_of_deleted(OpenFiles& files, const fuse_in_header& header, FileId file,
                                     const Error& error);

}  // namespace atsfs::fuse
