// The index from names to files. An entry is only a hint and a lock: a file has a name exactly
// when its inode says so. Every linked file has an entry, and a name has at most one.
//
// A directory's first entries go in its own bucket. When that fills it is marked as overflowed,
// for good, and takes no new entry; later ones are hashed over a window of the shared name table.
#pragma once

#include <string_view>
#include <vector>

#include "layout/envelope.h"

namespace atsfs {

using NameHash = Number<struct NameHashTag, uint64_t>;

inline constexpr size_t bucket_capacity = 23;

// File indexes take 16 bits here. Index 0 is the root, which is nobody's child, so it means none.
struct NameEntry {
  NameHash hash;
  uint16_t directory = 0;
  uint16_t file = 0;
  // While `holder` has the name locked, `incoming` may take it, and then outranks `file`.
  uint16_t incoming = 0;
  Incarnation holder;

  bool operator==(const NameEntry&) const = default;
  static void fields(auto& codec, auto& self) {
    codec(self.hash, self.directory, self.file, self.incoming, self.holder);
  }
};
static_assert(max_file_count - 1 <= UINT16_MAX);

struct BucketRecord {
  static constexpr Magic magic{'N', 'A', 'M', 'E'};
  static constexpr Magic alternates_with{'L', 'O', 'C', 'K'};  // see layout/locks.h
  static constexpr const char* title = "name bucket";
  static constexpr bool may_be_blank = false;

  uint32_t generation = 0;  // of the directory, in its own bucket; 0 in the shared table
  bool overflowed = false;
  std::vector<NameEntry> entries;

  static void fields(auto& codec, auto& self) {
    codec(self.generation, self.overflowed, self.entries);
  }
  bool is_valid(const Geometry& geometry) const;
};

// The shared buckets that one directory's overflow can be in.
struct BucketWindow {
  Sector first;
  uint32_t buckets = 0;

  Sector bucket_of(NameHash hash) const { return first + hash.value % buckets; }
};

NameHash hash_name(const Geometry& geometry, FileId directory, std::string_view name);
BucketWindow overflow_window(const Geometry& geometry, FileId directory);

}  // namespace atsfs
