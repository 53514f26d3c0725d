// A whole stream of `atsfs send`, for tests of its parser.
#pragma once

#include <algorithm>

#include "layout/backup_stream.h"

namespace atsfs {

struct StreamEntry {
  StreamRecord record;
  Bytes data{};

  bool operator==(const StreamEntry&) const = default;
};

struct WholeStream {
  StreamHeader header;
  std::vector<StreamEntry> entries;  // with the end

  bool operator==(const WholeStream&) const = default;
};

inline Bytes encode_stream(const WholeStream& stream) {
  StreamEncoder encoder;
  Bytes bytes = encoder.encode(stream.header);
  for (const auto& [record, data] : stream.entries) {
    std::ranges::copy(encoder.encode(record), std::back_inserter(bytes));
    bytes.insert(bytes.end(), data.begin(), data.end());
  }
  return bytes;
}

inline std::optional<WholeStream> decode_stream(std::span<const uint8_t> bytes) {
  auto decoder = StreamDecoder::begin([&](std::span<uint8_t> into) -> Result<size_t> {
    const size_t count = std::min(into.size(), bytes.size());
    std::ranges::copy(bytes.first(count), into.begin());
    bytes = bytes.subspan(count);
    return count;
  });
  if (!decoder) return std::nullopt;
  WholeStream stream{decoder->header()};
  do {
    Bytes data;
    const Result<StreamRecord> record = decoder->next(data);
    if (!record) return std::nullopt;
    stream.entries.push_back({*record, std::move(data)});
  } while (stream.entries.back().record.kind != StreamRecord::Kind::end);
  return stream;
}

}  // namespace atsfs
