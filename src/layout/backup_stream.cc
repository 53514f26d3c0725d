#include "layout/backup_stream.h"

#include <xxhash.h>

#include <algorithm>

#include "base/assert.h"
#include "layout/codec.h"
#include "layout/planes.h"

namespace atsfs {
namespace {

constexpr std::array<char, 8> stream_magic{'A', 'T', 'S', 'F', 'S', 'S', 'N', 'D'};
// An older atsfs would apply a clone's stream to the copy of its origin, so it must refuse that.
constexpr uint32_t plain_version = 1, clones_version = 2;
constexpr size_t header_bytes = 184, record_bytes = 40, checksum_bytes = sizeof(uint64_t);

using PaddedName = std::array<char, max_snapshot_name_bytes + 1>;

PaddedName padded(const std::string& name) {
  PaddedName bytes{};
  name.copy(bytes.data(), max_snapshot_name_bytes);
  return bytes;
}

std::string unpadded(const PaddedName& bytes) {
  return {bytes.begin(), std::ranges::find(bytes, '\0')};
}

uint64_t checksum_of(std::span<const uint8_t> sealed, uint64_t seed) {
  return XXH3_64bits_withSeed(sealed.data(), sealed.size() - checksum_bytes, seed);
}

Bytes seal(size_t size, uint64_t& checksum, const auto&... fields) {
  Bytes bytes(size);
  Encoder encoder(bytes);
  encoder(fields...);
  checksum = checksum_of(bytes, checksum);
  encoder(checksum);
  ATSFS_ASSERT(encoder.fits() && encoder.rest().empty());
  return bytes;
}

}  // namespace

StreamRecord StreamRecord::of_data(uint64_t offset, std::span<const uint8_t> data) {
  return {Kind::data, offset, data.size(), XXH3_64bits(data.data(), data.size())};
}

Bytes StreamEncoder::encode(const StreamHeader& header) {
  const int64_t time = header.time.time_since_epoch().count();
  const uint32_t version = header.is_of_a_clone ? clones_version : plain_version;
  return seal(header_bytes, checksum_, stream_magic, version, header.mode, header.size, time,
              header.identity, header.base_identity, padded(header.name), padded(header.base_name));
}

Bytes StreamEncoder::encode(const StreamRecord& record) {
  return seal(record_bytes, checksum_, record);
}

Result<StreamDecoder> StreamDecoder::begin(Source source) {
  StreamDecoder decoder(std::move(source));
  TRY(decoder.read_header());
  return decoder;
}

Status StreamDecoder::read_header() {
  std::array<uint8_t, header_bytes> bytes{};
  const Status is_whole = read(bytes);
  if (!failed_with(is_whole, Code::damaged)) TRY(is_whole);
  if (bytes_read_ == 0) return fail(Code::damaged, "the stream is empty; did `atsfs send` fail?");
  std::array<char, stream_magic.size()> magic{};
  uint32_t version = 0;
  int64_t time = 0;
  PaddedName name{}, base_name{};
  Decoder decoder(bytes);
  decoder(magic, version, header_.mode, header_.size, time, header_.identity, header_.base_identity,
          name, base_name);
  if (magic != stream_magic) return fail(Code::damaged, "this is no stream from `atsfs send`");
  TRY(is_whole);
  if (version != plain_version && version != clones_version) {
    return fail(Code::unsupported,
                "the stream has version {}: it is corrupt, or from a newer atsfs", version);
  }
  TRY(verify(bytes));
  header_.time = WallTime(Duration(time));
  header_.name = unpadded(name);
  header_.base_name = unpadded(base_name);
  header_.is_of_a_clone = version == clones_version;
  const bool has_valid_base =
      header_.has_base() ? check_snapshot_name(header_.base_name).has_value()
                         : header_.base_identity == SnapshotIdentity{} && !header_.is_of_a_clone;
  const bool is_valid = header_.size <= max_versioned_bytes && header_.mode <= 0777 &&
                        check_snapshot_name(header_.name) && has_valid_base &&
                        name == padded(header_.name) && base_name == padded(header_.base_name);
  return is_valid ? ok() : fail(corrupt());
}

Result<StreamRecord> StreamDecoder::next(Bytes& data) {
  std::array<uint8_t, record_bytes> bytes{};
  TRY(read(bytes));
  TRY(verify(bytes));
  StreamRecord record;
  Decoder decoder(bytes);
  decoder(record);
  if (!is_in_place(record)) return fail(corrupt());
  position_ = record.offset + record.length;
  data.resize(record.kind == StreamRecord::Kind::data ? record.length : 0);
  if (record.kind == StreamRecord::Kind::data) {
    TRY(read(data));
    if (record != StreamRecord::of_data(record.offset, data)) return fail(corrupt());
  }
  if (record.kind == StreamRecord::Kind::end) {
    ASSIGN(const size_t more, source_(std::span(bytes).first(1)));
    if (more > 0) return fail(Code::damaged, "something follows the stream; send one at a time");
  }
  return record;
}

bool StreamDecoder::is_in_place(const StreamRecord& record) const {
  const bool is_within = record.length > 0 && record.offset >= position_ &&
                         record.offset <= header_.size &&
                         record.length <= header_.size - record.offset;
  switch (record.kind) {
    case StreamRecord::Kind::data:
      return is_within && record.length <= StreamRecord::max_data_bytes;
    case StreamRecord::Kind::zeros:
      return is_within && record.data_checksum == 0 && header_.has_base();
    case StreamRecord::Kind::end:
      return record == StreamRecord{};
  }
  return false;
}

Status StreamDecoder::read(std::span<uint8_t> into) {
  ASSIGN(const size_t count, source_(into));
  bytes_read_ += count;
  if (count == into.size()) return ok();
  return fail(Code::damaged, "the stream is cut off after {} bytes", bytes_read_);
}

Status StreamDecoder::verify(std::span<const uint8_t> sealed) {
  uint64_t stored = 0;
  Decoder decoder(sealed.last(checksum_bytes));
  decoder(stored);
  checksum_ = checksum_of(sealed, checksum_);
  return stored == checksum_ ? ok() : fail(corrupt());
}

Error StreamDecoder::corrupt() const {
  return {Code::damaged,
          fmt::format("the stream is corrupt within its first {} bytes", bytes_read_)};
}

}  // namespace atsfs
