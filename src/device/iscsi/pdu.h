// The protocol data units of iSCSI (RFC 7143), as an initiator sends and reads them. The simulated
// array has definitions of its own, so that a mistake here cannot hide behind the same one there.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "base/units.h"

namespace atsfs::iscsi {

enum class Opcode : uint8_t {
  nop_out = 0x00,
  command = 0x01,
  management = 0x02,
  login = 0x03,
  data_out = 0x05,

  nop_in = 0x20,
  response = 0x21,
  management_response = 0x22,
  login_response = 0x23,
  data_in = 0x25,
  ready_to_transfer = 0x31,
  notice = 0x32,  // an Asynchronous Message
  rejection = 0x3F,
};

// The offsets of the 32-bit fields, which depend on the opcode for their meaning.
enum class Field : uint8_t {
  task_tag = 16,
  transfer_tag = 20,
  expected_length = 20,
  referenced_tag = 20,
  command_number = 24,
  status_number = 24,
  expected_status_number = 28,
  expected_command_number = 28,
  max_command_number = 32,
  data_number = 36,
  buffer_offset = 40,
  residual = 44,
  desired_length = 44,
};

inline constexpr size_t header_bytes = 48, digest_bytes = 4;
inline constexpr uint32_t no_tag = 0xFFFF'FFFF;
inline constexpr uint8_t final_flag = 0x80;
inline constexpr uint32_t max_received_segment_bytes = 256 * KiB;

struct Header {
  std::array<uint8_t, header_bytes> bytes{};

  Header() = default;
  Header(Opcode opcode, uint8_t flags, uint32_t task_tag) : bytes{uint8_t(opcode), flags} {
    set(Field::task_tag, task_tag);
  }

  Opcode opcode() const { return Opcode(bytes[0] & 0x3F); }
  uint8_t flags() const { return bytes[1]; }
  size_t additional_bytes() const { return size_t(bytes[4]) * 4; }
  uint32_t data_bytes() const { return word(4) & 0xFF'FFFF; }
  uint32_t operator[](Field field) const { return word(size_t(field)); }

  void set(Field field, uint32_t value) { set_word(size_t(field), value); }
  void set_data_bytes(uint32_t count) { set_word(4, count); }
  void set_lun(uint16_t lun) { set_word(8, uint32_t(lun) << 16); }
  void make_immediate() { bytes[0] |= 0x40; }  // it needs no room in the target's window

 private:
  uint32_t word(size_t at) const {
    return uint32_t(bytes[at]) << 24 | bytes[at + 1] << 16 | bytes[at + 2] << 8 | bytes[at + 3];
  }
  void set_word(size_t at, uint32_t value) {
    for (size_t i = 0; i < 4; ++i) bytes[at + i] = uint8_t(value >> (24 - 8 * i));
  }
};

struct Pdu {
  Header header;
  std::span<const uint8_t> data;  // empty if Inbox::divert() has put it in its place
};

struct Digests {
  bool header = false, data = false;
};

using Digest = std::array<uint8_t, digest_bytes>;
Digest digest_of(std::span<const uint8_t> bytes, Digest of_those_before = {});

// Sequence numbers wrap (RFC 1982).
constexpr bool is_before(uint32_t first, uint32_t second) { return int32_t(first - second) < 0; }

}  // namespace atsfs::iscsi
