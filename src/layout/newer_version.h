// For tests that run hosts in their own process, in every build. The product never calls these.
#pragma once

#include "layout/features.h"

namespace atsfs {

// From now on this process knows Feature::for_tests, so that some of its hosts can lack a feature.
void play_a_newer_version();
// Until the next call it also knows these features, and formats volumes with them.
void know_unreleased(Features features);

}  // namespace atsfs
