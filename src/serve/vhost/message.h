// One vhost-user message, and how it crosses a Unix socket. No call here blocks.
#pragma once

#include <algorithm>
#include <cstring>
#include <optional>
#include <vector>

#include "base/buffers.h"
#include "serve/vhost/descriptor.h"
#include "serve/vhost/protocol.h"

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
};

// Fails if the socket is full: a peer that follows the protocol never has two replies waiting.
Status send_message(int socket, const Message& message);

// Puts a message together from whatever pieces the socket gives.
class MessageReader {
 public:
  // For the descriptors that come with the messages.
  explicit MessageReader(std::shared_ptr<Disposal> disposal = {})
      : disposal_(std::move(disposal)) {}
  ~MessageReader() {
    if (inspection_) disposal_->wait_for(std::move(*inspection_));
  }

  // None if the rest has yet to arrive. Code::not_found once the peer has hung up.
  Result<std::optional<Message>> read(int socket);
  // Then the socket is readable, but read() makes no progress.
  bool waits_for_porter() const { return inspection_.has_value(); }

 private:
  // How many bytes can be read `into` that with no harm from the descriptors among them.
  Result<size_t> harmless_bytes(int socket, iovec into);
  Result<size_t> read_piece(int socket, iovec into);

  std::shared_ptr<Disposal> disposal_;
  std::optional<Errand> inspection_;
  Message message_;
  size_t received_ = 0;
};

}  // namespace atsfs::vhost
