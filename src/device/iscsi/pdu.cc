#include "device/iscsi/pdu.h"

#include <isa-l/crc.h>

namespace atsfs::iscsi {

Digest digest_of(std::span<const uint8_t> bytes) {
  uint32_t sum = ~crc32_iscsi(const_cast<uint8_t*>(bytes.data()), int(bytes.size()), ~0u);
  return {uint8_t(sum), uint8_t(sum >> 8), uint8_t(sum >> 16), uint8_t(sum >> 24)};
}

}  // namespace atsfs::iscsi
