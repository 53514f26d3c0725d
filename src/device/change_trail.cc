#include "device/change_trail.h"

#include <algorithm>
#include <atomic>

#include "base/assert.h"
#include "base/footprint.h"
#include "base/store_in_order.h"

namespace atsfs {
namespace {

constexpr uint64_t never_used = 1;  // in `ended`, with no sectors

}  // namespace

ChangeTrail::ChangeTrail(std::span<uint8_t> memory, Key owner, size_t threads)
    : ChangeTrail(memory, owner) {
  ATSFS_ASSERT(threads > 0 && threads <= max_threads);
  store_in_order(header().owner, uint64_t(0));
  header().threads = threads;
  header().last_claim_ended = header().dated_through = 0;
  for (size_t thread = 0; thread < threads; ++thread) {
    const Writer writer = writer_for(thread);
    *writer.ring_ = {};
    std::ranges::fill(writer.entries_, ChangeEntry{.ended = never_used});
  }
  store_in_order(header().owner, owner.value);
}

bool ChangeTrail::is_ours() const {
  return std::atomic_ref(header().owner).load(std::memory_order_relaxed) == owner_.value;
}

ChangeTrail::Writer ChangeTrail::writer_for(size_t thread) const {
  constexpr uint64_t cache_line = 64;  // the header has one, and no two threads share one
  const uint64_t each = round_down((memory_.size() - cache_line) / header().threads, cache_line);
  auto* const ring = reinterpret_cast<Ring*>(&memory_[cache_line + thread * each]);
  const uint64_t count = (each - sizeof(Ring)) / sizeof(ChangeEntry);
  return {*this, *ring, {reinterpret_cast<ChangeEntry*>(ring + 1), count}};
}

void ChangeTrail::keep_dates(uint64_t last_claim_ended, uint64_t dated_through) {
  if (!is_ours()) return;
  store_in_order(header().last_claim_ended, last_claim_ended);
  store_in_order(header().dated_through, dated_through);
}

ChangeTrail::Place ChangeTrail::Writer::begin(const ChangeEntry& entry) {
  if (!trail_->is_ours()) return entries_.size();
  if (listed_ >= entries_.size() / 2) {  // which keeps the search short, and some history
    store_in_order(ring_->unlisted, ring_->unlisted + 1);
    return entries_.size();
  }
  ++listed_;
  do {
    if (++next_ == entries_.size()) next_ = 0;
  } while (entries_[next_].ended == 0);
  ChangeEntry& place = entries_[next_];
  note_use(&trail_->header(), ring_, &place + 1);
  if (place.extent.sectors > 0)
    store_in_order(ring_->forgotten_through, std::max(ring_->forgotten_through, place.ended));
  store_in_order(place.ended, uint64_t(0));
  place = entry;
  std::atomic_signal_fence(std::memory_order_seq_cst);
  return next_;
}

void ChangeTrail::Writer::end(Place place, const ChangeEntry& entry) {
  if (!trail_->is_ours()) return;
  if (place == entries_.size()) {
    store_in_order(ring_->forgotten_through, entry.ended);
    return store_in_order(ring_->unlisted, ring_->unlisted - 1);
  }
  --listed_;
  ChangeEntry& kept = entries_[place];
  kept.hash = entry.hash;
  kept.version = entry.version;
  kept.kind = entry.kind;
  kept.hashed_sectors = entry.hashed_sectors;
  store_in_order(kept.ended, entry.ended);
}

std::optional<ChangeTrail::Found> ChangeTrail::find(std::span<uint8_t> memory, Key owner) {
  const ChangeTrail trail(memory, owner);
  const Header& header = trail.header();
  if (!trail.is_ours() || header.threads > max_threads) return std::nullopt;
  Found found{.last_claim_ended = header.last_claim_ended, .dated_through = header.dated_through};
  for (size_t thread = 0; thread < header.threads; ++thread) {
    const Writer writer = trail.writer_for(thread);
    const uint64_t forgotten =
        writer.ring_->unlisted ? UINT64_MAX : writer.ring_->forgotten_through;
    found.forgotten_through = std::max(found.forgotten_through, forgotten);
    for (const ChangeEntry& entry : writer.entries_) {
      if (entry.extent.sectors > 0) (entry.ended ? found.ended : found.in_flight).push_back(entry);
    }
  }
  std::ranges::sort(found.ended, {}, &ChangeEntry::ended);
  return found;
}

}  // namespace atsfs
