// For tests that run hosts in their own process, in every build. The product never calls it.
#pragma once

#include "layout/features.h"

namespace atsfs {

// From now on this process knows Feature::for_tests, so that some of its hosts can lack a feature.
void play_a_newer_version();

}  // namespace atsfs
