// What `atsfs receive` parses. A stream that is accepted stays within its image, and has no other
// encoding, so that no changed byte passes.
#include <fuzzer/FuzzedDataProvider.h>

#include "base/assert.h"
#include "layout/planes.h"
#include "tests/support/stream_in_memory.h"

namespace atsfs {
namespace {

uint64_t some_number(FuzzedDataProvider& input) {
  const auto edge = input.PickValueInArray<uint64_t>({0, 0, 100, MiB, max_versioned_bytes});
  return edge + input.ConsumeIntegral<int8_t>();
}

std::string some_name(FuzzedDataProvider& input) {
  return input.ConsumeBool() ? "name" : input.ConsumeRandomLengthString(70);
}

// Mutation alone would never get past a checksum.
WholeStream plausible_stream(FuzzedDataProvider& input) {
  WholeStream stream{{.mode = input.ConsumeIntegralInRange<uint32_t>(0, 01000),
                      .size = some_number(input),
                      .base_identity = {input.ConsumeBool()},
                      .name = some_name(input),
                      .base_name = some_name(input)}};
  for (uint64_t position = 0; input.ConsumeBool();) {
    StreamEntry& entry = stream.entries.emplace_back();
    position += some_number(input);
    if (input.ConsumeBool()) {
      entry.data = input.ConsumeBytes<uint8_t>(input.ConsumeIntegralInRange(0, 16));
      entry.record = StreamRecord::of_data(position, entry.data);
    } else {
      const StreamRecord::Kind kind{input.ConsumeIntegralInRange<uint64_t>(0, 4)};
      entry.record = {kind, position, some_number(input)};
    }
    position += entry.record.length;
  }
  stream.entries.emplace_back();
  return stream;
}

void parse(std::span<const uint8_t> bytes) {
  const std::optional<WholeStream> stream = decode_stream(bytes);
  if (!stream) return;
  ATSFS_ASSERT(std::ranges::equal(encode_stream(*stream), bytes));
  ATSFS_ASSERT(check_snapshot_name(stream->header.name));
  __uint128_t position = 0;
  for (const auto& [record, data] : std::span(stream->entries).first(stream->entries.size() - 1)) {
    ATSFS_ASSERT(record.offset >= position && (data.empty() || data.size() == record.length));
    position = __uint128_t(record.offset) + record.length;
  }
  ATSFS_ASSERT(position <= stream->header.size && stream->header.size <= max_versioned_bytes);
}

}  // namespace
}  // namespace atsfs

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  atsfs::parse({data, size});
  FuzzedDataProvider input(data, size);
  atsfs::Bytes bytes = atsfs::encode_stream(atsfs::plausible_stream(input));
  atsfs::parse(bytes);
  bytes[input.ConsumeIntegralInRange<size_t>(0, bytes.size() - 1)] ^=
      input.ConsumeIntegral<uint8_t>();
  bytes.resize(bytes.size() - input.ConsumeIntegralInRange<size_t>(0, 50));
  atsfs::parse(bytes);
  return 0;
}
