// For the simulation, in every build: from now on this process knows Feature::for_tests, so that
// there is a feature for some of its hosts to lack.
#pragma once

namespace atsfs {

void play_a_newer_version();

}  // namespace atsfs
