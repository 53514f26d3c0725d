// A host's key has 16 bits of a hash of its name, by which its next life finds it among the others.
// That is only a hint. Zero says nothing.
#pragma once

#include <bit>

#include "device/device.h"

namespace atsfs {

inline constexpr uint64_t name_bits_of_a_key = 0x00FF'FF00'0000'0000;

constexpr Key make_hosts_key(uint64_t hash_of_name, uint64_t random) {
  const uint64_t name_bits = (1 + hash_of_name % 0xFFFF) << std::countr_zero(name_bits_of_a_key);
  return make_key(KeyKind::host, name_bits | (random & ~name_bits_of_a_key));
}

}  // namespace atsfs
