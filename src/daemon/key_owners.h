// Which keys a program must not replace on a kernel path: those of mounted hosts of another name.
#pragma once

#include "device/open_paths.h"
#include "layout/former_hosts.h"

namespace atsfs {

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
