// Cuts the bytes from the socket into PDUs. Small ones come many to a system call, through a
// buffer. The data of a large one can be diverted, and then goes straight to its reader's memory.
//
// Invariants:
// - A PDU is shown to the caller only once its digests have been checked. Diverted data is in its
//   reader's memory before that, so a read that fails may leave anything there.
// - The caller takes every whole PDU before it asks for room again.
#pragma once

#include <memory>
#include <optional>

#include "base/result.h"
#include "device/iscsi/pdu.h"
#include "device/iscsi/pieces.h"

namespace atsfs::iscsi {

class Inbox {
 public:
  void use(Digests digests) { digests_ = digests; }

  Buffers room();  // for the next bytes from the socket
  void note_received(size_t bytes);

  // Its data is valid until the next call of room().
  Result<std::optional<Pdu>> take_pdu();

  // After take_pdu() gave none: the header of a PDU with enough data to come to be worth diverting.
  std::optional<Header> divertible() const;
  void divert(Buffers buffers, uint64_t offset);

 private:
  static constexpr size_t read_bytes = 128 * KiB;
  static constexpr size_t max_pdu_bytes = max_received_segment_bytes + 2 * KiB;

  std::span<const uint8_t> contents() const { return {&buffer_[begin_], end_ - begin_}; }
  Header next_header() const;
  size_t head_bytes(const Header& header) const;

  Digests digests_;
  std::unique_ptr<uint8_t[]> buffer_{new uint8_t[max_pdu_bytes + read_bytes]};
  size_t begin_ = 0, end_ = 0;

  // The next PDU's data does not pass through the buffer. So much of it is still to come.
  std::optional<size_t> diverted_bytes_left_;
  Digest of_diverted_{};  // of what has come
  Pieces destination_;
  std::vector<iovec> room_;
};

}  // namespace atsfs::iscsi
