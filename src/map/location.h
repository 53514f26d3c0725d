// Where one block's worth of a request goes. JournalledMap::locate() is the only one to say, for
// the core and for workers.
#pragma once

#include <optional>

#include "layout/geometry.h"

namespace atsfs {

enum class Intent { read, write };

struct Location {
  enum class Kind {
    block,       // it goes to `block`
    hole,        // it reads as zeros, and a write needs a new block
    discarded,   // it reads as zeros, and a write must first revive `block`
    unsettled,   // for a worker's write: only the core knows which record it must wait for
    needs_core,  // its page has to be loaded, or the file is too short
  };

  Kind kind;
  Block block{};
  // A write is acknowledged only once the journal has been written this far.
  std::optional<Sequence> needed{};

  bool is_block() const { return kind == Kind::block; }
  bool is_hole() const { return kind == Kind::hole; }
  bool is_discarded() const { return kind == Kind::discarded; }
  bool needs_core() const { return kind == Kind::needs_core; }
};

}  // namespace atsfs
