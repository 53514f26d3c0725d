#include "vhost/message.h"

#include <sys/ioctl.h>

#include <atomic>

#include "base/assert.h"

namespace atsfs::vhost {
namespace {

// As many as Linux lets anyone send. Those that found no room would be closed inside recvmsg().
constexpr size_t max_descriptors = 253;

struct alignas(cmsghdr) Rights {
  char bytes[CMSG_SPACE(max_descriptors * sizeof(int))] = {};
};

size_t waiting_bytes(int socket) {
  int bytes = 0;
  return ioctl(socket, FIONREAD, &bytes) == 0 ? bytes : 0;
}

struct Glimpse {
  size_t bytes = 0;
  bool left_descriptors = false;  // there are some for which `rights` had no room
};

Result<Glimpse> look(int socket, Message& into, size_t payload_bytes, Rights* rights = nullptr,
                     const std::shared_ptr<BackgroundCloser>& closer = {}) {
  iovec pieces[] = {{&into.header, sizeof into.header}, {into.payload.data(), payload_bytes}};
  msghdr envelope{.msg_iov = pieces,
                  .msg_iovlen = std::size(pieces),
                  .msg_control = rights,
                  .msg_controllen = rights ? sizeof *rights : 0};
  ssize_t bytes = recvmsg(socket, &envelope, MSG_PEEK | MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  if (bytes < 0 && errno == EAGAIN) return Glimpse{};
  if (bytes <= 0) return fail(Code::not_found, "the peer hung up");

  for (cmsghdr* part = CMSG_FIRSTHDR(&envelope); part; part = CMSG_NXTHDR(&envelope, part)) {
    if (part->cmsg_level != SOL_SOCKET || part->cmsg_type != SCM_RIGHTS) continue;
    std::span numbers(reinterpret_cast<int*>(CMSG_DATA(part)),
                      (part->cmsg_len - CMSG_LEN(0)) / sizeof(int));
    for (int number : numbers) into.descriptors.emplace_back(number, closer);
  }
  return Glimpse{size_t(bytes), bool(envelope.msg_flags & MSG_CTRUNC)};
}

// A peek ends with the piece that has descriptors, and can never get past it.
std::unexpected<Error> cut_after_descriptors() {
  return fail(Code::invalid, "descriptors came with only a part of their message");
}

}  // namespace

Result<Message> Message::duplicate() const {
  Message copy{header, payload};
  for (const Descriptor& descriptor : descriptors) {
    ASSIGN(copy.descriptors.emplace_back(), descriptor.duplicate());
  }
  return copy;
}

void Receipts::clear() {
  answer.msg_len = 0;
  std::atomic_signal_fence(std::memory_order_seq_cst);  // or the next message might seem answered
  taking.msg_len = 0;
}

Status send_message(int socket, const Message& message, mmsghdr* receipt) {
  ATSFS_ASSERT(message.descriptors.size() <= max_regions);
  iovec pieces[] = {{const_cast<MessageHeader*>(&message.header), sizeof message.header},
                    as_iovec(std::span(message.payload).first(message.header.payload_bytes))};
  mmsghdr unkept{};
  if (!receipt) receipt = &unkept;
  msghdr& envelope = receipt->msg_hdr = {.msg_iov = pieces, .msg_iovlen = std::size(pieces)};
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
  if (sendmmsg(socket, receipt, 1, MSG_DONTWAIT | MSG_NOSIGNAL) != 1) {
    return fail_with_errno(Code::io, "cannot send a message");
  }
  if (receipt->msg_len < total_bytes(pieces)) return fail(Code::io, "the peer is not reading");
  return ok();
}

bool has_input(int socket) { return waiting_bytes(socket) > 0; }

Result<std::optional<Message>> MessageReader::peek(int socket) {
  Message message;
  const size_t waiting = waiting_bytes(socket);
  ASSIGN(Glimpse seen, look(socket, message, 0));
  if (waiting < sizeof message.header) return std::nullopt;
  if (seen.bytes < sizeof message.header) return cut_after_descriptors();
  const MessageHeader header = message.header;
  if ((header.flags & flag_version_mask) != flag_version ||
      header.payload_bytes > message.payload.size()) {
    return fail(Code::invalid, "the peer does not speak vhost-user");
  }
  if (waiting < sizeof header + header.payload_bytes) return std::nullopt;
  ASSIGN(seen, look(socket, message, header.payload_bytes));
  if (seen.bytes < sizeof header + header.payload_bytes) return cut_after_descriptors();
  if (!seen.left_descriptors) return message;

  ASSIGN(const bool may_take, may_take_descriptors(socket));
  if (!may_take) return std::nullopt;
  Rights rights;
  ASSIGN(seen, look(socket, message, header.payload_bytes, &rights, closer_));
  if (seen.left_descriptors || message.descriptors.size() > max_regions) {
    return fail(Code::invalid, "a message came with too many descriptors");
  }
  return message;
}

// take_message() leaves no room for descriptors, so the kernel says so if it has dropped any.
void MessageReader::note_taken(const mmsghdr& receipt) {
  if (receipt.msg_hdr.msg_flags & MSG_CTRUNC) are_first_harmless_ = false;
}

Result<bool> MessageReader::may_take_descriptors(int socket) {
  if (!closer_ || !closer_->fd_proxy() || are_first_harmless_) return true;
  if (!inspection_) {
    ASSIGN(inspection_, closer_->fd_proxy()->inspect(socket));
  }
  const std::optional<bool> is_harmless = inspection_->is_harmless();
  if (!is_harmless) return false;
  ProxyJob inspection = *std::exchange(inspection_, std::nullopt);
  are_first_harmless_ = *is_harmless;
  if (are_first_harmless_) return true;
  closer_->wait_for(std::move(inspection));
  return fail(Code::invalid,
              "a message came with a descriptor of a kind that is not taken. Guest memory must be "
              "on tmpfs or hugetlbfs; use memory-backend-memfd,share=on");
}

Status take_message(int socket, const Message& message, mmsghdr* receipt) {
  std::array<uint8_t, sizeof message.header + sizeof message.payload> unwanted;
  iovec into{unwanted.data(), sizeof message.header + message.header.payload_bytes};
  mmsghdr unkept{};
  if (!receipt) receipt = &unkept;
  receipt->msg_hdr = {.msg_iov = &into, .msg_iovlen = 1};
  if (recvmmsg(socket, receipt, 1, MSG_DONTWAIT, nullptr) != 1 ||
      receipt->msg_len != into.iov_len) {
    return fail(Code::not_found, "the peer hung up");
  }
  return ok();
}

}  // namespace atsfs::vhost
