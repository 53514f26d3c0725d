#include "layout/envelope.h"

#define XXH_INLINE_ALL  // the data path calls no library for this: see journal/cold-wake.md
#include <xxhash.h>

namespace atsfs {
namespace {

uint64_t checksum_of(std::span<const uint8_t> bytes) {
  auto covered = bytes.subspan(sizeof(Envelope::checksum));
  return XXH3_64bits(covered.data(), covered.size());
}

}  // namespace

void seal(std::span<uint8_t> bytes) {
  const uint64_t checksum = checksum_of(bytes);
  Encoder{bytes}(checksum);
}

std::optional<Envelope> open_envelope(std::span<const uint8_t> bytes) {
  Envelope envelope;
  Decoder{bytes}(envelope);
  if (envelope.checksum != checksum_of(bytes)) return std::nullopt;
  return envelope;
}

Receipt receipt_for(std::span<const uint8_t> bytes) {
  const Envelope envelope = open_envelope(bytes).value_or(Envelope{});
  return {envelope.stamp.version, envelope.stamp.author, uint32_t(envelope.checksum)};
}

Magic magic_of(std::span<const uint8_t> bytes) {
  Envelope envelope;
  Decoder{bytes}(envelope);
  return envelope.magic;
}

Result<Stamp> verify_envelope(std::span<const uint8_t> bytes, Magic magic, const char* title,
                              uint64_t volume_id, Sector address) {
  auto envelope = open_envelope(bytes);
  if (!envelope) {
    const char* flaw = is_all_zeros(bytes) ? "has been wiped" : "has a bad checksum";
    return fail(damaged_record(title, address, flaw));
  }
  if (envelope->volume_id != volume_id) {
    return fail(damaged_record(title, address, "belongs to another volume"));
  }
  if (envelope->magic != magic || envelope->address != address) {
    return fail(damaged_record(title, address, "holds a record that belongs elsewhere"));
  }
  return envelope->stamp;
}

Error newer_record(const char* title, Sector address) {
  return {Code::unsupported,
          fmt::format("the {} at sector {} holds something that this atsfs does not know; install "
                      "a newer atsfs",
                      title, address)};
}

Error damaged_record(const char* title, Sector address, const char* what) {
  return {Code::damaged,
          fmt::format("the {} at sector {} {}; run 'atsfs check'", title, address, what)};
}

}  // namespace atsfs
