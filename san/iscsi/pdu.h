// The protocol data units of iSCSI (RFC 7143).
#pragma once

#include <array>
#include <span>

#include "base/buffers.h"
#include "san/model/wire.h"

namespace atsfs::san {

enum class PduKind : uint8_t {
  nop_out = 0x00,
  command = 0x01,
  management = 0x02,
  login = 0x03,
  text = 0x04,
  data_out = 0x05,
  logout = 0x06,

  nop_in = 0x20,
  response = 0x21,
  management_response = 0x22,
  login_response = 0x23,
  text_response = 0x24,
  data_in = 0x25,
  logout_response = 0x26,
  ready_to_transfer = 0x31,
  asynchronous_message = 0x32,
  rejection = 0x3F,
};

inline constexpr size_t header_bytes = 48;
inline constexpr uint32_t no_tag = 0xFFFF'FFFF;
inline constexpr uint8_t final_flag = 0x80;

// Offsets of the 32-bit fields. Kinds of PDU share them under different names.
enum class Field : size_t {
  task_tag = 16,
  transfer_tag = 20,
  expected_length = 20,
  referenced_tag = 20,
  command_number = 24,
  status_number = 24,
  expected_command_number = 28,
  max_command_number = 32,
  data_number = 36,
  buffer_offset = 40,
  residual = 44,
  desired_length = 44,
};

struct Header {
  std::array<uint8_t, header_bytes> bytes{};

  Header() = default;
  Header(PduKind kind, uint8_t flags, uint32_t task_tag) : bytes{uint8_t(kind), flags} {
    set(Field::task_tag, task_tag);
  }

  PduKind kind() const { return PduKind(bytes[0] & 0x3F); }
  bool immediate() const { return bytes[0] & 0x40; }
  uint8_t flags() const { return bytes[1]; }
  size_t additional_header_bytes() const { return size_t(bytes[4]) * 4; }
  size_t data_bytes() const { return get(bytes, 5, 3); }
  uint64_t lun() const { return get(bytes, 8, 8); }
  uint32_t operator[](Field field) const { return uint32_t(get(bytes, size_t(field), 4)); }
  void set(Field field, uint64_t value) { put(bytes, size_t(field), 4, value); }
};

struct Pdu {
  Header header;
  std::span<const uint8_t> data;
};

}  // namespace atsfs::san
