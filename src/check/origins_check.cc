#include "check/origins_check.h"

namespace atsfs::check {
namespace {

// Null unless that snapshot is there for clones.
const FileCensus* find_origin(const Catalog& catalog, const Census& census, CloneOrigin origin) {
  const auto file = census.files.find(origin.file.index);
  const bool is_there = file != census.files.end() && catalog.id_of(file->first) == origin.file &&
                        file->second.origin_epochs.contains(origin.epoch);
  return is_there ? &file->second : nullptr;
}

}  // namespace

// The leases were read before the roots. A lease gains its origin first, and loses it last.
void judge_origins(const Catalog& catalog, const Census& census, Findings& findings) {
  for (const auto& [index, file] : census.files) {
    const CatalogEntry& entry = catalog.at(index);
    const bool is_needed = entry.is_linked() || catalog.is_a_kept_origin(index);
    if (!is_needed || file.has(Mirror::lost)) continue;
    const Suspicion suspicion{Problem::bad_origin, index.value,
                              entry.evidence() + file.root_version};
    const bool is_letting_go = file.is_flattening && file.origin == CloneOrigin{};
    if (entry.lease->record.origin != file.origin && !is_letting_go) {
      findings.add(suspicion, "the lease and the root page of {} disagree on its origin",
                   catalog.path_of(index));
    }
    const FileCensus* step = &file;
    for (int depth = 0; step && step->origin != CloneOrigin{}; ++depth)
      step = depth < max_clone_depth ? find_origin(catalog, census, step->origin) : nullptr;
    if (!step) {
      findings.add(suspicion, "{} is a clone, and a snapshot that it reads from is lost",
                   catalog.path_of(index));
    }
  }
}

}  // namespace atsfs::check
