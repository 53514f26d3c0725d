#include "device/iscsi/pdu.h"

#include <isa-l/crc.h>

#include "base/footprint.h"

namespace atsfs::iscsi {

Digest digest_of(std::span<const uint8_t> bytes, Digest of_those_before) {
  if (bytes.size() > header_bytes) note_call(&crc32_iscsi);
  uint32_t sum = 0;
  for (size_t index = 0; index < digest_bytes; ++index)
    sum |= uint32_t(of_those_before[index]) << 8 * index;
  sum = ~crc32_iscsi(const_cast<uint8_t*>(bytes.data()), int(bytes.size()), ~sum);
  return {uint8_t(sum), uint8_t(sum >> 8), uint8_t(sum >> 16), uint8_t(sum >> 24)};
}

}  // namespace atsfs::iscsi
