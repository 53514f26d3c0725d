// One vhost-user message, and how it crosses a Unix socket. No call here blocks.
#pragma once

#include <sys/socket.h>

#include <algorithm>
#include <cstring>
#include <optional>
#include <vector>

#include "base/buffers.h"
#include "vhost/descriptor.h"
#include "vhost/protocol.h"

namespace atsfs::vhost {

struct Message {
  MessageHeader header;
  std::array<uint8_t, sizeof(ConfigWindow)> payload{};
  std::vector<Descriptor> descriptors;

  template <typename T>
  static Message of(Verb verb, const T& content, size_t bytes = sizeof(T)) {
    static_assert(sizeof(T) <= sizeof(payload));
    Message message{{.verb = verb, .payload_bytes = uint32_t(bytes)}};
    std::memcpy(message.payload.data(), &content, sizeof(T));
    return message;
  }

  // What the sender left out reads as zeros.
  template <typename T>
  T as() const {
    static_assert(sizeof(T) <= sizeof(payload));
    T content;
    std::memcpy(&content, payload.data(), sizeof(T));
    return content;
  }

  Result<Message> duplicate() const;
};

// The kernel sets a `msg_len` here within the call that moves the bytes, so no death comes between.
struct Receipts {
  mmsghdr answer{}, taking{};

  bool is_answered_but_not_taken() const { return answer.msg_len != 0 && taking.msg_len == 0; }
  void clear();
};

// Fails if the socket is full: a peer that follows the protocol never has two replies waiting.
Status send_message(int socket, const Message& message, mmsghdr* receipt = nullptr);

// Looks at messages without taking them off the socket.
class MessageReader {
 public:
  // For the descriptors that come with the messages.
  explicit MessageReader(std::shared_ptr<BackgroundCloser> closer = {})
      : closer_(std::move(closer)) {}
  ~MessageReader() {
    if (inspection_) closer_->wait_for(std::move(*inspection_));
  }

  // None if any of it has yet to arrive. Code::not_found once the peer has hung up.
  // Linux lends a message that has no descriptors those of the next, if that has arrived.
  Result<std::optional<Message>> peek(int socket);
  // Must follow each take_message() that another peek() follows.
  void note_taken(const mmsghdr& receipt);
  // If there is one, a whole message is there, but peek() does not give it yet.
  const ProxyJob* inspection() const { return inspection_ ? &*inspection_ : nullptr; }

 private:
  // False while the fd proxy is looking at the first descriptors in the socket.
  Result<bool> may_take_descriptors(int socket);

  std::shared_ptr<BackgroundCloser> closer_;
  std::optional<ProxyJob> inspection_;
  // The fd proxy has passed the first descriptors in the socket. They stay the first until taken.
  bool are_first_harmless_ = false;
};

// Whether any bytes are waiting.
bool has_input(int socket);
// Takes a peeked message off the socket. Its descriptors must still be open, or this would close
// them.
Status take_message(int socket, const Message& message, mmsghdr* receipt = nullptr);

}  // namespace atsfs::vhost
