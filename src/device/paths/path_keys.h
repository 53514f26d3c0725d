// Each path of a host has a reservation key of its own, so that the host can preempt one of its
// paths alone. The low byte holds the path's index.
#pragma once

#include "device/device.h"

namespace atsfs {

constexpr uint64_t path_key(Key key, size_t index) { return key.value | index; }

constexpr bool is_atsfs_key(uint64_t key) {
  return is_kind({key}, KeyKind::host) || is_kind({key}, KeyKind::observer);
}

// Keys of other software stand for themselves.
constexpr Key owner_of(uint64_t key) { return {is_atsfs_key(key) ? key & ~uint64_t(0xFF) : key}; }

}  // namespace atsfs
