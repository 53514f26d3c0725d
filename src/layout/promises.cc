#include "layout/promises.h"

#define XXH_INLINE_ALL  // the data path calls no library for this: see journal/cold-wake.md
#include <xxhash.h>

#include "base/hooks.h"

namespace atsfs {

uint64_t checksum_of_promised(std::span<const uint8_t> data) {
  return XXH3_64bits(data.data(), data.size());
}

JournalRecord promise_of(JournalRecord own, std::span<const uint8_t> data) {
  own.change = Change::promise;
  own.set_checksum(checksum_of_promised(data));
  return own;
}

JournalRecord closing_of(JournalRecord promise, Change change) {
  promise.set_checksum(0);
  promise.change = change;
  return promise;
}

bool closes(const JournalRecord& later, const JournalRecord& promise) {
  const bool is_a_closing = later.change == Change::own || (later.change == Change::withdraw &&
                                                            guard("failed_promise_is_withdrawn"));
  return is_a_closing && later.block == promise.block && later.pages().overlaps(promise.pages());
}

std::vector<size_t> find_open_promises(std::span<const SequencedRecord> records) {
  std::vector<size_t> open;
  for (size_t place = 0; place < records.size(); ++place) {
    const JournalRecord& record = records[place].record;
    std::erase_if(open, [&](size_t earlier) { return closes(record, records[earlier].record); });
    if (record.change == Change::promise) open.push_back(place);
  }
  return open;
}

}  // namespace atsfs
