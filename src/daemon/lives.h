// This host's latest incarnations, as far back as only restarts lie between them. A handoff's name
// for one of them passes to the next daemon (lease/context.h).
#pragma once

#include <vector>

#include "base/files.h"
#include "restart/record_files.h"

namespace atsfs {

std::vector<Incarnation> load_lives(const RecordFiles& records);
void save_lives(const RecordFiles& records, std::vector<Incarnation> earlier, Incarnation present);

}  // namespace atsfs
