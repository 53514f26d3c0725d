#include "serve/vhost/message.h"

#include <sys/socket.h>

#include "base/assert.h"

namespace atsfs::vhost {
namespace {

// As many as Linux lets anyone send. Those that found no room would be closed inside recvmsg().
constexpr size_t max_descriptors = 253;

struct alignas(cmsghdr) Rights {
  char bytes[CMSG_SPACE(max_descriptors * sizeof(int))] = {};
};

}  // namespace

Status send_message(int socket, const Message& message) {
  ATSFS_ASSERT(message.descriptors.size() <= max_regions);
  iovec pieces[] = {{const_cast<MessageHeader*>(&message.header), sizeof message.header},
                    as_iovec(std::span(message.payload).first(message.header.payload_bytes))};
  msghdr envelope{.msg_iov = pieces, .msg_iovlen = std::size(pieces)};
  Rights rights;
  if (size_t count = message.descriptors.size()) {
    envelope.msg_control = &rights;
    envelope.msg_controllen = CMSG_SPACE(count * sizeof(int));
    cmsghdr* part = CMSG_FIRSTHDR(&envelope);
    part->cmsg_len = CMSG_LEN(count * sizeof(int));
    part->cmsg_level = SOL_SOCKET;
    part->cmsg_type = SCM_RIGHTS;
    std::ranges::transform(message.descriptors, reinterpret_cast<int*>(CMSG_DATA(part)),
                           &Descriptor::number);
  }
  ssize_t sent = sendmsg(socket, &envelope, MSG_DONTWAIT | MSG_NOSIGNAL);
  if (sent < 0) return fail_with_errno(Code::io, "cannot send a message");
  if (uint64_t(sent) < total_bytes(pieces)) return fail(Code::io, "the peer is not reading");
  return ok();
}

Result<std::optional<Message>> MessageReader::read(int socket) {
  constexpr size_t header_bytes = sizeof(MessageHeader);
  while (true) {
    iovec rest;
    if (received_ < header_bytes) {
      rest = {reinterpret_cast<uint8_t*>(&message_.header) + received_, header_bytes - received_};
    } else if ((message_.header.flags & flag_version_mask) != flag_version ||
               message_.header.payload_bytes > message_.payload.size()) {
      return fail(Code::invalid, "the peer does not speak vhost-user");
    } else {
      size_t filled = received_ - header_bytes;
      rest = {message_.payload.data() + filled, message_.header.payload_bytes - filled};
    }
    if (rest.iov_len == 0) {
      received_ = 0;
      return std::exchange(message_, {});
    }
    ASSIGN(size_t bytes, read_piece(socket, rest));
    if (bytes == 0) return std::nullopt;
    received_ += bytes;
  }
}

Result<size_t> MessageReader::harmless_bytes(int socket, iovec into) {
  // With no room for descriptors, a peek only says whether there are any.
  msghdr envelope{.msg_iov = &into, .msg_iovlen = 1};
  const ssize_t bytes = recvmsg(socket, &envelope, MSG_DONTWAIT | MSG_PEEK);
  if (bytes < 0 && errno == EAGAIN) return 0;
  if (bytes <= 0) return fail(Code::not_found, "the peer hung up");
  if (!(envelope.msg_flags & MSG_CTRUNC)) return bytes;

  if (!inspection_) {
    ASSIGN(inspection_, disposal_->porter()->inspect(socket));
  }
  const std::optional<bool> is_harmless = inspection_->is_harmless();
  if (!is_harmless) return 0;
  Errand inspection = *std::exchange(inspection_, std::nullopt);
  if (*is_harmless) return bytes;
  disposal_->wait_for(std::move(inspection));
  return fail(Code::invalid,
              "a message came with a descriptor of a kind that is not taken. Guest memory must be "
              "on tmpfs or hugetlbfs; use memory-backend-memfd,share=on");
}

Result<size_t> MessageReader::read_piece(int socket, iovec into) {
  if (disposal_ && disposal_->porter()) {
    ASSIGN(into.iov_len, harmless_bytes(socket, into));
    if (into.iov_len == 0) return 0;
  }
  Rights rights;
  msghdr envelope{
      .msg_iov = &into, .msg_iovlen = 1, .msg_control = &rights, .msg_controllen = sizeof rights};
  ssize_t bytes = recvmsg(socket, &envelope, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  if (bytes < 0 && errno == EAGAIN) return 0;
  if (bytes <= 0) return fail(Code::not_found, "the peer hung up");

  for (cmsghdr* part = CMSG_FIRSTHDR(&envelope); part; part = CMSG_NXTHDR(&envelope, part)) {
    if (part->cmsg_level != SOL_SOCKET || part->cmsg_type != SCM_RIGHTS) continue;
    std::span numbers(reinterpret_cast<int*>(CMSG_DATA(part)),
                      (part->cmsg_len - CMSG_LEN(0)) / sizeof(int));
    for (int number : numbers) message_.descriptors.emplace_back(number, disposal_);
  }
  if (envelope.msg_flags & MSG_CTRUNC || message_.descriptors.size() > max_regions) {
    return fail(Code::invalid, "a message came with too many descriptors");
  }
  return bytes;
}

}  // namespace atsfs::vhost
