// Trap 18, seen from the array: a host that lacks a feature that is on never gets to work.
#pragma once

#include "layout/geometry.h"
#include "tests/simulation/cluster/life.h"

namespace atsfs::sim {

Features features_on(san::Array& array);

// For a command that has just changed the medium.
void check_features(san::Array& array, const Geometry& geometry, const Life& sender,
                    const san::CommandView& command);

}  // namespace atsfs::sim
