// A copy of RecentChanges in memory that outlives the process, so that the next daemon can look for
// this one's last changes. It costs a change a few stores, and no command.
//
// Invariants:
// - A change is listed, or counted as unlisted, before it is sent. It stays so until it has ended.
// - A kill between any two stores leaves nothing that passes for a witness and is none.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "device/device.h"

namespace atsfs {

struct ChangeEntry {
  enum class Kind : uint8_t { no_witness, write, claim };

  Extent extent;
  uint64_t began = 0, ended = 0;  // by a count of the changes that have ended; 0 while in flight
  uint64_t hash = 0;              // of a write's first sectors, or of what a claim replaced
  uint64_t version = 0;           // that a claim wrote
  Kind kind = Kind::no_witness;
  uint8_t hashed_sectors = 0;
  bool has_a_twin = false;  // it may be one copy of a page of metadata
};

class ChangeTrail {
  struct Header {
    uint64_t owner, threads, last_claim_ended, dated_through;
  };
  // Each thread's entries follow one of these.
  struct Ring {
    uint64_t forgotten_through, unlisted;
  };

 public:
  using Place = size_t;

  // One thread's part.
  class Writer {
   public:
    Place begin(const ChangeEntry& entry);
    void end(Place place, const ChangeEntry& entry);

   private:
    friend ChangeTrail;
    Writer(const ChangeTrail& trail, Ring& ring, std::span<ChangeEntry> entries)
        : trail_(&trail), ring_(&ring), entries_(entries) {}

    const ChangeTrail* trail_;
    Ring* ring_;
    std::span<ChangeEntry> entries_;
    size_t next_ = 0, listed_ = 0;
  };

  struct Found {
    std::vector<ChangeEntry> ended, in_flight;  // the first are oldest first
    uint64_t forgotten_through = 0, last_claim_ended = 0, dated_through = 0;
  };

  // Wipes the last one.
  ChangeTrail(std::span<uint8_t> memory, Key owner, size_t threads);
  Writer writer_for(size_t thread) const;
  void keep_dates(uint64_t last_claim_ended, uint64_t dated_through);

  static std::optional<Found> find(std::span<uint8_t> memory, Key owner);

 private:
  ChangeTrail(std::span<uint8_t> memory, Key owner) : memory_(memory), owner_(owner) {}
  Header& header() const { return *reinterpret_cast<Header*>(memory_.data()); }
  bool is_ours() const;  // else a later incarnation has the memory

  const std::span<uint8_t> memory_;
  const Key owner_;
};

}  // namespace atsfs
