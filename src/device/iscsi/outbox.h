// The PDUs that wait for the socket, as pieces for one system call.
//
// Invariant: a command's data is not copied, so its owner must keep it until has_sent() the
// position that push() returned, or until the Outbox is dropped.
#pragma once

#include <deque>

#include "device/iscsi/pdu.h"
#include "device/iscsi/pieces.h"

namespace atsfs::iscsi {

class Outbox {
 public:
  using Position = uint64_t;  // in the stream of bytes

  void use(Digests digests) { digests_ = digests; }

  Position push(Header header, Buffers data = {}, uint32_t offset = 0, uint32_t length = 0);
  void push_text(Header header, Bytes text);

  bool empty() const { return frames_.empty(); }
  size_t waiting_pdus() const { return frames_.size(); }
  Buffers pieces() const { return pieces_.front(); }
  void note_sent(size_t bytes);
  bool has_sent(Position position) const { return position <= sent_; }

 private:
  struct Frame {
    std::array<uint8_t, header_bytes + digest_bytes> head;
    Bytes own_data;
    Position end = 0;
  };

  Frame& begin_frame(Header header, uint32_t length);
  void add_own_data(Frame& frame, Bytes data);
  void add(std::span<const uint8_t> piece);

  Digests digests_;
  std::deque<Frame> frames_;  // `pieces_` points into them, and a deque moves none
  Pieces pieces_;
  Position pushed_ = 0, sent_ = 0;
};

}  // namespace atsfs::iscsi
