// The requests that have been read from the kernel and not yet answered, and whose they are. No
// I/O. One thread uses it.
//
// The kernel has one queue for all files, and the only way past a write is to take its data. So
// there are two ways to bound memory: to stop reading, which delays everybody and fails nobody, and
// to refuse, which fails one party and delays nobody. See journal/request-memory.md.
//
// Invariants:
// - Nothing is read while the backlog takes `Limits::bytes`.
// - Only a party that has more than a guest would is ever refused.
// - What waits for the array is never refused for its size.
#pragma once

#include <compare>
#include <cstdint>
#include <map>
#include <optional>

#include "base/runtime.h"
#include "base/units.h"

namespace atsfs::fuse {

// Whom a request is counted against.
struct Party {
  enum class Kind : uint8_t { opening, file, user };

  Kind kind;
  uint64_t number;

  auto operator<=>(const Party&) const = default;
  uint64_t key() const { return number << 2 | uint64_t(kind); }
};

class Backlog {
 public:
  struct Limits {
    uint64_t bytes = 136 * MiB;
    uint64_t bytes_of_one = 131 * MiB;    // a guest's 128 writes of a MiB fit
    uint64_t requests_of_a_file = 2048;   // QEMU sends at most 1,024
    uint64_t requests_of_a_user = 16384;  // 125 guests may read one base image at depth 128
  };
  // The coroutines of a request that waits, and libfuse's record of it.
  static constexpr uint64_t heap_bytes_per_request = 3 * KiB;

  explicit Backlog(Limits limits) : limits_(limits) {}

  bool has_room() const { return bytes_ < limits_.bytes && blocking_parties_ == 0; }
  // Of a request that has just been added.
  bool refuses(Party party) const;
  void add(Party party, uint64_t bytes);
  void remove(Party party, uint64_t bytes);
  uint64_t bytes() const { return bytes_; }
  uint64_t requests() const { return requests_; }

  // Called again and again while there is no room, to find out whether waiting will make any.
  void note_standstill(Instant now, Instant last_heartbeat, bool has_data_at_array);

 private:
  struct Account {
    uint64_t requests = 0, bytes = 0;
    bool is_stuck = false;  // it waits for space or for a peer, so nobody should wait for it
  };

  bool blocks(const Account& account) const {
    return account.bytes >= limits_.bytes_of_one && !account.is_stuck;
  }

  const Limits limits_;
  std::map<Party, Account> accounts_;
  uint64_t bytes_ = 0, requests_ = 0, blocking_parties_ = 0;
  std::optional<Instant> still_since_, array_answered_;
};

}  // namespace atsfs::fuse
