// What `atsfs send` writes and `atsfs receive` reads. journal/stream-format.md has the bytes.
//
// A header, records in order of offset, and an end. Each checksum is seeded with the one before it,
// so no record can be lost, repeated, moved or taken from another stream.
#pragma once

#include <functional>

#include "base/buffers.h"
#include "layout/snapshot_table.h"

namespace atsfs {

struct StreamHeader {
  uint32_t mode = 0;  // the image's permission bits
  uint64_t size = 0;
  WallTime time;
  SnapshotIdentity identity, base_identity;
  std::string name, base_name;  // a full stream has no base
  bool is_of_a_clone = false;   // the base is its origin, a snapshot of another image

  bool operator==(const StreamHeader&) const = default;
  bool has_base() const { return !base_name.empty(); }
};

struct StreamRecord {
  enum class Kind : uint64_t { data = 1, zeros, end };
  static constexpr uint64_t max_data_bytes = MiB;

  static StreamRecord of_data(uint64_t offset, std::span<const uint8_t> data);

  Kind kind = Kind::end;
  uint64_t offset = 0, length = 0;
  uint64_t data_checksum = 0;

  bool operator==(const StreamRecord&) const = default;
};

// It leaves out a record's data, which must follow that record.
class StreamEncoder {
 public:
  Bytes encode(const StreamHeader& header);
  Bytes encode(const StreamRecord& record);

 private:
  uint64_t checksum_ = 0;
};

// It gives out nothing that it has not verified. Code::damaged if the stream is cut or corrupt.
class StreamDecoder {
 public:
  // Returns how much it has filled, which is less than all only at the end of the input.
  using Source = std::function<Result<size_t>(std::span<uint8_t>)>;

  static Result<StreamDecoder> begin(Source source);

  const StreamHeader& header() const { return header_; }
  // The end is given only if nothing follows it, and there is no call after that.
  Result<StreamRecord> next(Bytes& data);

 private:
  explicit StreamDecoder(Source source) : source_(std::move(source)) {}
  Status read_header();
  Status read(std::span<uint8_t> into);
  Status verify(std::span<const uint8_t> sealed);
  bool is_in_place(const StreamRecord& record) const;
  Error corrupt() const;

  Source source_;
  StreamHeader header_;
  uint64_t checksum_ = 0, bytes_read_ = 0;
  uint64_t position_ = 0;  // in the image: the end of the last record
};

}  // namespace atsfs
