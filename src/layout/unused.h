// What the tables of files, names and xattrs hold where nothing has been put yet: an empty record
// of version 0. Zeros there are damage. If they stood for an empty record, wiping a sector would
// make a file vanish without an error, and its index would be given to another.
#pragma once

#include <array>

#include "device/device.h"
#include "layout/envelope.h"

namespace atsfs {

std::array<Extent, 4> tables_of_files(const Geometry& geometry);
// `address` is in one of those.
void encode_unused(const Geometry& geometry, Sector address, std::span<uint8_t> bytes);

}  // namespace atsfs
