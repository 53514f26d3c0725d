#include "device/iscsi/outbox.h"

namespace atsfs::iscsi {

Outbox::Position Outbox::push(Header header, Buffers data, uint32_t offset, uint32_t length) {
  static constexpr std::array<uint8_t, 3> padding{};
  Frame& frame = begin_frame(header, length);
  if (digests_.data && length > 0) {
    // A guest may change its memory in flight, and a wrong digest would cost the session.
    Bytes copy(length);
    gather(slice(data, offset, length), copy);
    add_own_data(frame, std::move(copy));
  } else {
    for_each_piece(data, offset, length, [this](std::span<uint8_t> piece) { add(piece); });
    add(std::span(padding).first(-length % 4));
  }
  return frame.end = pushed_;
}

void Outbox::push_text(Header header, Bytes text) {
  Frame& frame = begin_frame(header, uint32_t(text.size()));
  add_own_data(frame, std::move(text));
  frame.end = pushed_;
}

Outbox::Frame& Outbox::begin_frame(Header header, uint32_t length) {
  header.set_data_bytes(length);
  Frame& frame = frames_.emplace_back();
  auto* end = std::ranges::copy(header.bytes, frame.head.data()).out;
  if (digests_.header) end = std::ranges::copy(digest_of(header.bytes), end).out;
  add({frame.head.data(), end});
  return frame;
}

void Outbox::add_own_data(Frame& frame, Bytes data) {
  data.resize(round_up(data.size(), 4));
  if (digests_.data && !data.empty()) {
    const Digest digest = digest_of(data);
    data.insert(data.end(), digest.begin(), digest.end());
  }
  frame.own_data = std::move(data);
  add(frame.own_data);
}

void Outbox::add(std::span<const uint8_t> piece) {
  pieces_.add(piece);
  pushed_ += piece.size();
}

void Outbox::note_sent(size_t bytes) {
  pieces_.remove(bytes);
  sent_ += bytes;
  while (!frames_.empty() && has_sent(frames_.front().end)) frames_.pop_front();
  ATSFS_ASSERT(frames_.empty() == pieces_.empty());
}

}  // namespace atsfs::iscsi
