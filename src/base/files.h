// What users of a volume know about a file. Shared by every layer from the disk format up.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>

#include "base/units.h"

namespace atsfs {

using FileIndex = Number<struct FileIndexTag, uint32_t>;

// An index is reused; an index with its generation never is.
struct FileId {
  FileIndex index;
  uint32_t generation = 0;

  auto operator<=>(const FileId&) const = default;
  // The root is inode 1.
  uint64_t inode_number() const { return (uint64_t(generation) << 32 | index.value) + 1; }
  static FileId from_inode_number(uint64_t number) {
    return {{uint32_t(number - 1)}, uint32_t((number - 1) >> 32)};
  }
};

inline constexpr FileId root_directory{};
inline constexpr uint64_t block_bytes = MiB;
inline constexpr uint64_t max_file_bytes = 64 * TiB;
inline constexpr size_t max_name_bytes = 255;

using SlotIndex = Number<struct SlotIndexTag, uint16_t>;

// One life of one host. Numbers rise for each slot and start at 1.
struct Incarnation {
  SlotIndex slot;
  uint32_t number = 0;

  auto operator<=>(const Incarnation&) const = default;
  explicit operator bool() const { return number != 0; }
};

enum class FileKind : uint8_t { regular, directory };

struct Ownership {
  uint32_t mode = 0;  // permission bits only
  uint32_t user = 0;
  uint32_t group = 0;
};

struct Attributes {
  FileId id;
  FileKind kind = FileKind::regular;
  bool linked = true;
  Ownership ownership;
  uint64_t size = 0;
  uint64_t allocated_bytes = 0;
  uint64_t map_bytes = 0;  // besides those
  WallTime accessed, modified, changed;
};

struct AttributeChanges {
  std::optional<uint32_t> mode, user, group;
  std::optional<WallTime> accessed, modified;
  bool are_times_now = false;  // and not of the caller's choosing
};

enum class RenameMode { replace, no_replace };
enum class XattrMode { any, create, replace };

struct DirectoryEntry {
  std::string name;
  FileId id;
  FileKind kind = FileKind::regular;
};

enum class ZeroMode {
  punch,    // whole blocks are given back
  reserve,  // the range ends up allocated
};

}  // namespace atsfs
