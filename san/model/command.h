// What passes between an initiator and the array: raw SCSI, with no transport around it.
#pragma once

#include <algorithm>
#include <array>
#include <compare>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/buffers.h"
#include "base/units.h"

namespace atsfs::san {

using CommandId = Number<struct CommandIdTag, uint64_t>;  // unique in one Array, never 0
using SessionId = Number<struct SessionIdTag, uint64_t>;  // likewise
using Cdb = std::array<uint8_t, 16>;

// One path: an initiator port and the array's port that it reaches.
struct Nexus {
  std::string initiator;
  uint64_t isid = 0;
  uint16_t portal = 1;

  auto operator<=>(const Nexus&) const = default;
  // The part of the name between its first and second colon, or all of a name without a colon.
  std::string_view host() const;
};

struct SectorRange {
  uint64_t first = 0;
  uint64_t count = 0;

  bool operator==(const SectorRange&) const = default;
  uint64_t end() const { return first + count; }
  bool overlaps(SectorRange other) const { return first < other.end() && other.first < end(); }
  SectorRange clipped_to(SectorRange limit) const {
    uint64_t start = std::max(first, limit.first);
    return {start, std::max(start, std::min(end(), limit.end())) - start};
  }
  // Given the bytes of this range, those of `part` of it.
  template <typename Byte>
  std::span<Byte> bytes_of(SectorRange part, std::span<Byte> whole) const {
    return whole.subspan((part.first - first) * sector_bytes, part.count * sector_bytes);
  }
};

// Appends `range` unless it is empty, as part of the last one if they touch.
void append_joined(std::vector<SectorRange>& ranges, SectorRange range);

struct Request {
  Cdb cdb{};
  Bytes data;        // data-out
  uint32_t tag = 0;  // the sender's name for the command; only ABORT TASK needs it
  uint64_t lun = 0;  // there is only LUN 0
};

enum class ScsiStatus : uint8_t {
  good = 0x00,
  check_condition = 0x02,
  busy = 0x08,
  reservation_conflict = 0x18,
  task_set_full = 0x28,
  aca_active = 0x30,
  task_aborted = 0x40,
};

struct Sense {
  uint8_t key = 0;
  uint16_t code = 0;  // ASC << 8 | ASCQ

  bool operator==(const Sense&) const = default;
};

struct Reply {
  // False if no answer will ever come: the connection is gone, or the sender's own task
  // management ended the command. After a lost connection the command may still execute.
  bool delivered = true;
  ScsiStatus status = ScsiStatus::good;
  Sense sense;
  bool deferred = false, descriptor_sense = false;
  uint8_t sense_length = UINT8_MAX;  // at most
  uint32_t miscompare_offset = 0;
  Bytes data;                  // data-in, cut to the CDB's allocation length
  bool target_failed = false;  // so says the transport, whatever the status
  uint32_t unmoved_bytes = 0;  // of those that the CDB asks for

  bool good() const {
    return delivered && status == ScsiStatus::good && !target_failed && unmoved_bytes == 0;
  }
  Bytes sense_bytes() const;
};

enum class Management { abort_task, abort_task_set, clear_task_set, reset };

// A command, whatever the size of its CDB.
enum class Operation : uint8_t {
  read,
  write,
  compare_and_write,
  flush,
  unmap,
  write_same,
  reserve_in,
  reserve_out,
  other,       // INQUIRY, READ CAPACITY, MODE SENSE and the like
  management,  // not a command, but it crosses the fabric as one
};
inline constexpr size_t operation_count = size_t(Operation::management) + 1;

inline constexpr std::array<std::string_view, operation_count> operation_names{
    "read",       "write",      "compare_and_write", "flush", "unmap",
    "write_same", "reserve_in", "reserve_out",       "other", "management"};

constexpr std::string_view name_of(Operation operation) {
  return operation_names[size_t(operation)];
}

}  // namespace atsfs::san
