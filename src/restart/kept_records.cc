#include "restart/kept_records.h"

#include <algorithm>
#include <utility>

#include "base/units.h"
#include "claim/commit_note.h"

namespace atsfs {
namespace {

constexpr uint64_t header_bytes = 4 * KiB;
constexpr uint64_t stale_bytes_to_ignore = 256 * KiB;

struct Entry {
  uint64_t id;
  Shelf shelf;
  uint32_t bytes;
};

uint64_t room_for(std::span<const uint8_t> value) { return sizeof(Entry) + value.size(); }

}  // namespace

KeptRecords::KeptRecords(SharedMemory memory) : memory_(memory) {
  const uint64_t committed = memory_.as<uint64_t>();
  half_ = committed & 1;
  const std::span<uint8_t> log = half(half_).bytes().first(committed >> 1);
  while (end_ < log.size()) {
    Entry entry;
    std::memcpy(&entry, &log[end_], sizeof entry);
    const Value value = log.subspan(end_ + sizeof entry, entry.bytes);
    index({entry.shelf, entry.id}, value);
    end_ += room_for(value);
  }
  ATSFS_ASSERT(end_ == log.size());
}

void KeptRecords::store_sized(Key key, ValueSize size, Value elements) {
  if (elements.empty()) return store(key, {});
  sized_.resize(sizeof size + elements.size());
  std::memcpy(sized_.data(), &size, sizeof size);
  std::ranges::copy(elements, sized_.begin() + sizeof size);
  store(key, sized_);
}

void KeptRecords::store(Key key, Value value) {
  auto found = index_.find(key);
  if (std::ranges::equal(found == index_.end() ? Value() : found->second, value)) return;
  append(key, value);
  commit();
  if (end_ > 2 * live_bytes_ + stale_bytes_to_ignore) compact();
}

void KeptRecords::append(Key key, Value value) {
  const std::span<uint8_t> room = half(half_).part(end_, room_for(value)).bytes();
  const Entry entry{key.id, key.shelf, uint32_t(value.size())};
  std::memcpy(room.data(), &entry, sizeof entry);
  std::ranges::copy(value, room.begin() + sizeof entry);
  index(key, room.subspan(sizeof entry));
  end_ += room.size();
}

void KeptRecords::index(Key key, Value value) {
  if (auto old = index_.extract(key)) live_bytes_ -= room_for(old.mapped());
  if (value.empty()) return;
  index_.emplace(key, value);
  live_bytes_ += room_for(value);
}

void KeptRecords::compact() {
  half_ = !half_;
  end_ = live_bytes_ = 0;
  for (const auto& [key, value] : std::exchange(index_, {})) append(key, value);
  ATSFS_ASSERT(end_ == live_bytes_);
  commit();
  half(!half_).erase();
}

void KeptRecords::commit() {
  ATSFS_ASSERT(live_bytes_ <= end_);
  store_in_order(memory_.as<uint64_t>(), end_ << 1 | half_);
}

SharedMemory KeptRecords::half(bool which) const {
  const uint64_t bytes = (memory_.bytes().size() - header_bytes) / 2 / header_bytes * header_bytes;
  return memory_.part(header_bytes + which * bytes, bytes);
}

}  // namespace atsfs
