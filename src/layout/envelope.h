// The header in front of every record and page: a checksum of all that follows it, the kind, the
// volume, the record's own address, and who wrote which version. So no two writes are ever equal,
// and bytes that are torn, misplaced or left by an earlier volume are never believed.
//
// A record type R provides:
//   magic, title                 its kind on disk, and its name in messages
//   may_be_blank                 whether all zeros means R{}
//   alternates_with              optionally, a kind that may lie in its place in the table of
//                                directories, and of which it takes only the leading generation
//   keeps_receipts               optionally, that Receipts follow its fields
//   fields(codec, self)          see codec.h
//   is_valid(geometry)           every index in it is in range, so its users need not check
#pragma once

#include <optional>
#include <span>

#include "base/assert.h"
#include "base/buffers.h"
#include "base/hooks.h"
#include "base/result.h"
#include "layout/codec.h"
#include "layout/geometry.h"
#include "layout/receipts.h"

namespace atsfs {

using Magic = std::array<char, 4>;

struct Stamp {
  uint64_t version = 0;  // 0 for a record that is blank, or unused since the format
  Incarnation author;

  bool operator==(const Stamp&) const = default;
};

struct Envelope {
  uint64_t checksum = 0;
  Magic magic{};
  uint64_t volume_id = 0;
  Sector address;
  Stamp stamp;

  static void fields(auto& codec, auto& self) {
    codec(self.checksum, self.magic, self.volume_id, self.address, self.stamp.version,
          self.stamp.author);
  }
};

inline constexpr size_t envelope_bytes = 42;

// Sets the first eight bytes to the checksum of the rest.
void seal(std::span<uint8_t> bytes);
// The envelope, if the checksum holds.
std::optional<Envelope> open_envelope(std::span<const uint8_t> bytes);
// What the bytes claim to be, intact or not.
Magic magic_of(std::span<const uint8_t> bytes);
// The stamp, if the envelope is the one that belongs here.
Result<Stamp> verify_envelope(std::span<const uint8_t> bytes, Magic magic, const char* title,
                              uint64_t volume_id, Sector address);
Error damaged_record(const char* title, Sector address, const char* what);
Error newer_record(const char* title, Sector address);

// For the version that `bytes` hold, which may be blank.
Receipt receipt_for(std::span<const uint8_t> bytes);

template <typename R>
concept KeepsReceipts = R::keeps_receipts;

template <typename R>
struct Stamped {
  R record;
  Stamp stamp;
};

template <typename R>
bool fits_in_sector(const R& record) {
  std::array<uint8_t, sector_bytes - envelope_bytes> scratch;
  Encoder encoder(scratch);
  encoder(record);
  return encoder.fits();
}

// `bytes` is a whole sector or page.
template <typename R>
void encode(const R& record, const Geometry& geometry, Sector address, Stamp stamp,
            std::span<uint8_t> bytes, const Receipts& receipts = {}) {
  ATSFS_ASSERT(record.is_valid(geometry));
  std::memset(bytes.data(), 0, bytes.size());
  const Envelope envelope{0, R::magic, geometry.volume_id, address, stamp};
  Encoder encoder(bytes);
  encoder(envelope, record);
  if constexpr (KeepsReceipts<R>) receipts.store(encoder);
  ATSFS_ASSERT(encoder.fits());
  seal(bytes);
}

// Code::unsupported for a record with more in it than this program knows. A newer atsfs wrote that,
// and it must be left as it is.
template <typename R>
Result<Stamped<R>> decode(std::span<const uint8_t> bytes, const Geometry& geometry, Sector address,
                          Receipts* receipts = nullptr) {
  Stamped<R> result{};
  if (R::may_be_blank && is_all_zeros(bytes)) return result;
  if constexpr (requires { R::alternates_with; }) {
    if (magic_of(bytes) == R::alternates_with &&
        address - geometry.directory_table < geometry.files) {
      ASSIGN(result.stamp,
             verify_envelope(bytes, R::alternates_with, R::title, geometry.volume_id, address));
      Decoder{bytes.subspan(envelope_bytes)}(result.record.generation);
      return result;
    }
  }
  ASSIGN(result.stamp, verify_envelope(bytes, R::magic, R::title, geometry.volume_id, address));
  Decoder decoder(bytes.subspan(envelope_bytes));
  decoder(result.record);
  if constexpr (KeepsReceipts<R>) {
    Receipts found = Receipts::load(decoder);
    if (receipts) *receipts = std::move(found);
  }
  if (decoder.fits() && !is_all_zeros(decoder.rest()) && guard("unknown_fields_are_refused")) {
    return fail(newer_record(R::title, address));
  }
  if (!decoder.fits() || !result.record.is_valid(geometry)) {
    return fail(damaged_record(R::title, address, "holds impossible values"));
  }
  return result;
}

}  // namespace atsfs
