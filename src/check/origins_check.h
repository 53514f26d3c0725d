// Every clone has its origin, and a lease that keeps that alive.
#pragma once

#include "check/census.h"

namespace atsfs::check {

void judge_origins(const Catalog& catalog, const Census& census, Findings& findings);

}  // namespace atsfs::check
