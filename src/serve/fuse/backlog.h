// The requests that have been read from the kernel and not yet answered, and whose they are. No
// I/O. One thread at a time uses it.
//
// The kernel has one queue for all files, and the only way past a write is to take its data. So
// there are two ways to bound memory: to stop reading, which delays everybody and fails nobody, and
// to refuse, which fails one party and delays nobody. The first is for what waits for the array.
// What waits for anything else is set aside, and bounded by the second.
// See journal/request-memory.md.
//
// Invariants:
// - Nothing is read while the requests that are not set aside take `Limits::bytes`.
// - Those that are set aside take at most `Limits::bytes_aside`.
// - What waits only for the array is never refused for its size.
#pragma once

#include <compare>
#include <cstdint>
#include <functional>
#include <map>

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
    uint64_t bytes_aside = GiB;
    uint64_t requests_aside = 30000;  // KeptRequests has some more buffers than that
  };
  // The coroutines of a request that waits, and libfuse's record of it.
  static constexpr uint64_t heap_bytes_per_request = 3 * KiB;

  struct Entry {
    Party party;
    uint64_t inode, bytes, number;
  };
  enum class Verdict {
    welcome,
    flood,    // its party has more than a guest would, and some of that is set aside
    crowded,  // there is no room for it to be set aside
    excess,   // its party has far too many, whatever they wait for
  };

  explicit Backlog(Limits limits) : limits_(limits) {}

  bool has_room() const { return all_.bytes - bytes_aside_ < limits_.bytes && blocking_ == 0; }
  Entry add(Party party, uint64_t inode, uint64_t bytes);
  // Of a request that has just been added.
  Verdict judge(const Entry& entry) const;
  void remove(const Entry& entry);
  uint64_t bytes() const { return all_.bytes; }
  uint64_t requests() const { return all_.requests; }

  // For when there is no room. Sets aside, until they end, the requests of the files that wait for
  // something other than the array.
  void set_aside(const std::function<bool(uint64_t inode)>& is_held_up);

 private:
  struct Account {
    uint64_t requests = 0, bytes = 0, bytes_aside = 0;
  };
  // One party's requests for one file.
  struct Line {
    uint64_t bytes = 0, bytes_aside = 0;
    uint64_t aside_before = 0;  // an Entry's number
  };

  bool blocks(const Account& account) const {
    return account.bytes - account.bytes_aside >= limits_.bytes_of_one;
  }

  const Limits limits_;
  std::map<Party, Account> accounts_;
  std::map<std::pair<uint64_t, Party>, Line> lines_;
  struct {
    uint64_t requests = 0, bytes = 0;
  } all_;
  uint64_t bytes_aside_ = 0, next_number_ = 0;
  uint64_t blocking_ = 0;  // parties
};

}  // namespace atsfs::fuse
