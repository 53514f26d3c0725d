// Each path of a host has a reservation key of its own, so that the host can preempt one of its
// paths alone. The low byte holds the path's index and the number of paths: from any one key, a
// recoverer knows how many it must preempt itself before it can call the host drained.
#pragma once

#include "device/device.h"

namespace atsfs {

constexpr uint64_t path_key(Key key, size_t index, size_t paths) {
  return key.value | (paths - 1) << 4 | index;
}

constexpr bool is_atsfs_key(uint64_t key) {
  return is_kind({key}, KeyKind::host) || is_kind({key}, KeyKind::observer);
}

// Keys of other software stand for themselves.
constexpr Key owner_of(uint64_t key) { return {is_atsfs_key(key) ? key & ~uint64_t(0xFF) : key}; }
constexpr size_t paths_of_owner(uint64_t key) {
  return is_atsfs_key(key) ? (key >> 4 & 0x0F) + 1 : 1;
}

}  // namespace atsfs
