#include "device/unflushed_log.h"

#include <algorithm>

#include "base/assert.h"
#include "base/hooks.h"

namespace atsfs {

// The fixed part also bounds the number of entries, and so the time that touches() takes.
uint64_t UnflushedLog::cost(const Entry& entry) {
  return KiB + (entry.piece.data ? entry.piece.extent.sectors * sector_bytes : 0);
}

bool UnflushedLog::add(Extent extent, Buffers data, bool for_next_process, Label label) {
  const bool to_be_saved = for_next_process && is_saving();
  const std::optional<Piece> saved = to_be_saved ? saved_->add(extent, data, label) : std::nullopt;
  Entry& entry = entries_.emplace_back(saved.value_or(Piece{extent}));
  if (!for_next_process) entry.kind = Kind::recovery;
  if (saved) {
    entry.saved_until = saved_->end();
  } else if (const uint64_t bytes = total_bytes(data)) {
    entry.heap = std::make_unique_for_overwrite<uint8_t[]>(bytes);
    gather(data, {entry.heap.get(), bytes});
    entry.piece.data = entry.heap.get();
  }
  memory_bytes_ += cost(entry);
  return saved || !to_be_saved;
}

void UnflushedLog::note_doubt(Extent extent, Buffers data, Label label) {
  if (!is_saving() || label == Label{} || !touches(extent)) return;
  (void)saved_->add(extent, data, label, /*is_in_doubt=*/true);
}

void UnflushedLog::forget_recovery_writes() {
  for (Entry& entry : entries_) {
    if (entry.kind == Kind::recovery) entry.kind = Kind::forgotten;
  }
}

// The array's cache is shared, so this also counts against the predecessor's writes.
void UnflushedLog::note_failed_flush(bool is_complete) {
  const bool concerns_saved_writes =
      is_saving() || (saved_ && guard("successor_notes_failed_flushes"));
  if (!concerns_saved_writes) return;
  const ResendPolicy needed =
      is_complete || !is_saving() ? ResendPolicy::resend : ResendPolicy::none;
  saved_->set_resend_policy(std::max(saved_->resend_policy(), needed));
}

void UnflushedLog::note_flush(Mark covered) {
  ATSFS_ASSERT(covered <= end());
  std::optional<SavedWrites::Position> saved_until;
  for (; first_ < covered; ++first_) {
    if (entries_.front().saved_until) saved_until = entries_.front().saved_until;
    memory_bytes_ -= cost(entries_.front());
    entries_.pop_front();
  }
  ATSFS_ASSERT(entries_.empty() == (memory_bytes_ == 0));
  const bool has_flushed_saved_writes = saved_until && guard("flushed_writes_are_not_inherited");
  if (has_flushed_saved_writes) saved_->forget_before(*saved_until);
  if (is_saving() && saved_->resend_policy() == ResendPolicy::resend)
    saved_->set_resend_policy(ResendPolicy::compare);
}

bool UnflushedLog::touches(Extent extent) const {
  return std::ranges::any_of(entries_, [&](const Entry& entry) {
    const Extent& other = entry.piece.extent;
    return other.first < extent.first + extent.sectors &&
           extent.first < other.first + other.sectors;
  });
}

std::vector<Piece> UnflushedLog::newest_content() const {
  std::vector<Piece> pieces;
  pieces.reserve(entries_.size());
  for (const Entry& entry : entries_) {
    if (entry.kind != Kind::forgotten) pieces.push_back(entry.piece);
  }
  return atsfs::newest_content(pieces);
}

}  // namespace atsfs
