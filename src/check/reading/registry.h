// The slot table as one read found it, and what it says about a claim.
#pragma once

#include <vector>

#include "check/reading/reader.h"
#include "layout/file.h"
#include "layout/slot.h"

namespace atsfs::check {

struct Registry {
  static Task<Result<Registry>> read(const Reader& reader);

  // Null if the slot is damaged.
  const SlotRecord* slot(SlotIndex index) const {
    return slots[index.value] ? &slots[index.value]->record : nullptr;
  }
  // Live, or not yet recovered: its claims hold, and its journal counts.
  bool is_active(Incarnation incarnation) const;
  bool has_yet_to_exist(Incarnation incarnation) const;
  std::vector<Incarnation> active() const;
  std::vector<Incarnation> readers_of(const LeaseRecord& lease) const;
  std::string name_of(Incarnation incarnation) const;

  std::vector<Found<SlotRecord>> slots;
};

}  // namespace atsfs::check
