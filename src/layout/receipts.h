// Who wrote a record's earlier versions. A host that never heard the outcome of its
// compare-and-write learns from them whether it won, however often others have written since. See
// journal/keeper.md.
//
// Whoever replaces a version leaves a receipt for it, in the room that the record's fields leave.
//
// Invariant: they are in the order of their versions. If a version is no older than the first
// receipt's and has been replaced, there is a receipt for it or for a later one by the same author.
#pragma once

#include <optional>
#include <vector>

#include "layout/codec.h"

namespace atsfs {

struct Receipt {
  static constexpr size_t bytes = 18;

  uint64_t version = 0;
  Incarnation author;
  uint32_t checksum = 0;  // the low half of the envelope's: one author may try a version twice

  bool operator==(const Receipt&) const = default;
  static void fields(auto& codec, auto& self) { codec(self.version, self.author, self.checksum); }
};

class Receipts {
 public:
  // Both go on from the record's last field. Those that do not fit are dropped, the oldest first.
  void store(Encoder& encoder) const;
  // Takes nothing from `decoder` unless a sound list comes next.
  static Receipts load(Decoder& decoder);

  bool empty() const { return list_.empty(); }
  void add(Receipt replaced);
  // Whether the record, which is now `present`, has ever been `attempt`. Nothing if none can tell.
  std::optional<bool> has_been(Receipt attempt, Receipt present) const;

 private:
  std::vector<Receipt> list_;
};

}  // namespace atsfs
