// Where one block's worth of a request goes. JournalledMap::locate() is the only one to say, for
// the core and for workers.
#pragma once

#include <optional>

#include "base/buffers.h"
#include "layout/pages.h"

namespace atsfs {

enum class Intent { read, write };

// Stands for the pages of one first write: see versioned_io.h. 0 is none.
using Reservation = Number<struct ReservationTag, uint64_t>;

// Stands for an Origin in the OriginCache. 0 is none.
using CachedOrigin = Number<struct CachedOriginTag, uint64_t>;

struct Location {
  enum class Kind {
    block,       // it goes to `block`
    hole,        // it reads as zeros, and a write needs a new block
    discarded,   // it reads as zeros, and a write must first revive `block`
    unsettled,   // for a worker's write: only the core knows which record it must wait for
    needs_core,  // its page has to be loaded, or the file is too short

    // Only in a file that has versions.
    scattered,      // a read takes its pages from more than one place
    needs_version,  // a write finds no private version that has a block
    lacks_pages,    // it finds a private `block`, and is the first write to some of the pages there
  };

  Kind kind;
  Block block{};
  // A write is acknowledged only once the journal has been written this far.
  std::optional<Sequence> needed{};
  Plane plane{};              // of a discarded block
  Reservation reservation{};  // for a worker's first write, which the core must then finish
  Buffers promised{};         // what that must send, if it has been promised
  CachedOrigin origin{};      // whose `block` a read should take through the OriginCache

  bool is_block() const { return kind == Kind::block; }
  bool is_cached() const { return origin != CachedOrigin{}; }
  bool lacks_pages() const { return kind == Kind::lacks_pages; }
  bool needs_version() const { return kind == Kind::needs_version; }
  bool needs_no_space() const { return is_block() || lacks_pages(); }
  bool is_hole() const { return kind == Kind::hole; }
  bool is_discarded() const { return kind == Kind::discarded; }
  bool needs_core() const { return kind == Kind::needs_core; }
};

}  // namespace atsfs
