#include "layout/receipts.h"

#include <algorithm>
#include <utility>

namespace atsfs {

void Receipts::store(Encoder& encoder) const {
  const size_t room = encoder.rest().size();
  if (room < sizeof(uint16_t)) return;
  const size_t count = std::min(list_.size(), (room - sizeof(uint16_t)) / Receipt::bytes);
  const std::vector<Receipt> latest(list_.end() - ptrdiff_t(count), list_.end());
  encoder(latest);
}

Receipts Receipts::load(Decoder& decoder) {
  Receipts found;
  Decoder ahead = decoder;
  ahead(found.list_);
  if (!ahead.fits()) return {};
  uint64_t last = 0;
  for (const Receipt& receipt : found.list_) {
    if (receipt.version <= std::exchange(last, receipt.version)) return {};
  }
  decoder = ahead;
  return found;
}

void Receipts::add(Receipt replaced) {
  if (replaced.version == 0) return;  // nobody wrote that
  // Bytes from a disk can say anything.
  if (!empty() && list_.back().version >= replaced.version) list_.clear();
  // The first stays, to show how far back the rest go.
  std::erase_if(list_, [&, first = empty() ? 0 : list_.front().version](const Receipt& receipt) {
    return receipt.author == replaced.author && receipt.version != first;
  });
  list_.push_back(replaced);
}

std::optional<bool> Receipts::has_been(Receipt attempt, Receipt present) const {
  if (present.version <= attempt.version) return present == attempt;
  if (empty() || list_.front().version > attempt.version) return std::nullopt;
  for (const Receipt& receipt : list_) {
    if (receipt.version == attempt.version) return receipt == attempt;
    if (receipt.version > attempt.version && receipt.author == attempt.author) return std::nullopt;
  }
  return false;
}

}  // namespace atsfs
