#include "device/iscsi/inbox.h"

#include <cstring>

namespace atsfs::iscsi {
namespace {

constexpr size_t least_diverted_bytes = 16 * KiB;  // less is copied faster than a call is made
// What follows a large PDU is likely to be another, so little more than its header is read.
constexpr size_t lookahead_bytes = 256;

bool ends_with_its_digest(std::span<const uint8_t> bytes, Digest of_those_before = {}) {
  return std::ranges::equal(digest_of(bytes.first(bytes.size() - digest_bytes), of_those_before),
                            bytes.last(digest_bytes));
}

}  // namespace

Buffers Inbox::room() {
  if (begin_ > 0) {
    std::memmove(&buffer_[0], &buffer_[begin_], end_ - begin_);
    end_ -= std::exchange(begin_, 0);
  }
  ATSFS_ASSERT(end_ < max_pdu_bytes);
  const Buffers diverted = destination_.front();
  room_.assign(diverted.begin(), diverted.end());
  if (room_.size() < IOV_MAX) {
    room_.push_back({&buffer_[end_], room_.empty() ? read_bytes : lookahead_bytes});
  }
  return room_;
}

void Inbox::note_received(size_t bytes) {
  if (diverted_bytes_left_) {
    const size_t diverted = std::min(bytes, *diverted_bytes_left_);
    auto add = [this](std::span<uint8_t> piece) { of_diverted_ = digest_of(piece, of_diverted_); };
    if (digests_.data) for_each_piece(destination_.front(), 0, diverted, add);
    destination_.remove(diverted);
    *diverted_bytes_left_ -= diverted;
    bytes -= diverted;
  }
  end_ += bytes;
}

Header Inbox::next_header() const {
  Header header;
  std::ranges::copy(contents().first(header_bytes), header.bytes.begin());
  return header;
}

size_t Inbox::head_bytes(const Header& header) const {
  return header_bytes + header.additional_bytes() + (digests_.header ? digest_bytes : 0);
}

Result<std::optional<Pdu>> Inbox::take_pdu() {
  const auto bytes = contents();
  if (bytes.size() < header_bytes || diverted_bytes_left_.value_or(0) > 0) return std::nullopt;
  const Header header = next_header();
  const size_t head = head_bytes(header), length = header.data_bytes();
  if (bytes.size() < head) return std::nullopt;
  if (digests_.header && !ends_with_its_digest(bytes.first(head))) {
    return fail(Code::io, "a header was damaged on its way; check the network");
  }
  if (length > max_received_segment_bytes) {
    return fail(Code::io, "the target sent {} bytes in one PDU, which is more than agreed", length);
  }

  const bool has_digest = digests_.data && length > 0;
  const size_t buffered = diverted_bytes_left_ ? 0 : length;
  const size_t body = buffered + -length % 4 + (has_digest ? digest_bytes : 0);
  if (bytes.size() < head + body) return std::nullopt;
  if (has_digest && !ends_with_its_digest(bytes.subspan(head, body), of_diverted_)) {
    return fail(Code::io, "data was damaged on its way; check the network");
  }
  begin_ += head + body;
  diverted_bytes_left_.reset();
  of_diverted_ = {};
  return Pdu{header, bytes.subspan(head, buffered)};
}

std::optional<Header> Inbox::divertible() const {
  if (diverted_bytes_left_ || contents().size() < header_bytes) return {};
  const Header header = next_header();
  const size_t head = head_bytes(header), present = contents().size();
  if (present < head || present + least_diverted_bytes > head + header.data_bytes()) return {};
  return header;
}

void Inbox::divert(Buffers buffers, uint64_t offset) {
  ATSFS_ASSERT(divertible() && destination_.empty());
  const Header header = next_header();
  const auto early = contents().subspan(head_bytes(header));
  copy_into(buffers, offset, early);
  if (digests_.data) of_diverted_ = digest_of(early);
  diverted_bytes_left_ = header.data_bytes() - early.size();
  destination_.add(buffers, offset + early.size(), *diverted_bytes_left_);
  end_ -= early.size();
}

}  // namespace atsfs::iscsi
