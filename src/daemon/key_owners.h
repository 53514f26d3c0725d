// Which keys a program must not replace on a kernel path: those of mounted hosts of another name.
#pragma once

#include "device/open_paths.h"
#include "layout/slot.h"

namespace atsfs {

// A command that joins has this and a random number for its name, which says nothing of its
// machine.
inline constexpr std::string_view commands_name_prefix = "atsfs-tool-";

inline KeyOwners key_owners_for(std::string own_name) {
  auto names_by_key = [](std::span<const uint8_t> table) {
    std::map<Key, std::string> names;
    for (const SlotRecord& slot : mounted_slots(table)) {
      if (!slot.name.starts_with(commands_name_prefix)) names[Key{slot.key}] = slot.name;
    }
    return names;
  };
  return {std::move(own_name), {{any_slot_table}, most_slots}, names_by_key};
}

}  // namespace atsfs
