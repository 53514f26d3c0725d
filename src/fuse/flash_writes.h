// A write to a guest's flash, which holds its UEFI variables, waits where any other would fail.
//
// QEMU only logs such a failure. It tells the guest that the write is done, goes on from its own
// copy, and never sends that write again.
#pragma once

#include "fuse/request.h"

namespace atsfs::fuse {

// After a write has failed. True if it is a flash's, has waited, and is to be made again.
Task<bool> hold_flash_write(Request request, Opening& opening, Error failure);

}  // namespace atsfs::fuse
