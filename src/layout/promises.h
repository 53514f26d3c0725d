// A promise goes to the journal beside the data of a first write, and has that data's checksum. It
// changes no map. It is *open* until an `own` or a `withdraw` of its pages follows it.
//
// Its write may have been answered meanwhile. So whoever finds an open promise reads its pages, and
// if they have that checksum, takes it for an `own`. map/promises.h has the writer's side.
#pragma once

#include "layout/journal.h"

namespace atsfs {

uint64_t checksum_of_promised(std::span<const uint8_t> data);

inline Sector first_promised_sector(const JournalRecord& promise) {
  return first_sector(promise.block) + promise.pages().first * page_sectors;
}
inline size_t promised_bytes(const JournalRecord& promise) {
  return (promise.pages().end - promise.pages().first) * page_bytes;
}
inline bool is_as_promised(const JournalRecord& promise, std::span<const uint8_t> data) {
  return checksum_of_promised(data) == promise.checksum();
}

JournalRecord promise_of(JournalRecord own, std::span<const uint8_t> data);
// The `own` or `withdraw` for it.
JournalRecord closing_of(JournalRecord promise, Change change);
bool closes(const JournalRecord& later, const JournalRecord& promise);

// Their places among the records of one file in one tenure.
std::vector<size_t> find_open_promises(std::span<const SequencedRecord> records);

}  // namespace atsfs
