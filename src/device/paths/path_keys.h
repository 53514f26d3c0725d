// Each path of a host has a reservation key of its own, so that the host can preempt one of its
// paths alone. The low byte holds the number that the path has for it.
#pragma once

#include "device/hosts_key.h"

namespace atsfs {

constexpr uint64_t path_key(Key key, size_t number) { return key.value | number; }

// What a host or command makes of its last key as it leaves. It only holds the reservation, so the
// next to leave may remove it. Nothing else tells it from the key of one that has yet to get a
// slot.
constexpr uint64_t leavers_key(Key key) { return key.value | 0xFF; }

constexpr bool is_atsfs_key(uint64_t key) {
  return is_kind({key}, KeyKind::host) || is_kind({key}, KeyKind::observer);
}

constexpr bool is_leavers_key(uint64_t key) { return is_atsfs_key(key) && uint8_t(key) == 0xFF; }

// Whether `other` is likely to be from an earlier life of the host that has `own`.
constexpr bool is_namesakes_key(uint64_t other, Key own) {
  const uint64_t name_bits = own.value & name_bits_of_a_key;
  return is_kind({other}, KeyKind::host) && !is_leavers_key(other) && name_bits != 0 &&
         (other & name_bits_of_a_key) == name_bits && other >> 8 != own.value >> 8;
}

// Keys of other software stand for themselves.
constexpr Key owner_of(uint64_t key) { return {is_atsfs_key(key) ? key & ~uint64_t(0xFF) : key}; }

}  // namespace atsfs
