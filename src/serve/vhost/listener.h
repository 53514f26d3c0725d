// A listening Unix socket that only its owner can connect to, from the moment that it exists.
#pragma once

#include <filesystem>
#include <optional>

#include "base/event_loop.h"
#include "serve/vhost/descriptor.h"

namespace atsfs::vhost {

struct SocketOwner {
  uid_t user = 0;
  gid_t group = 0;

  bool operator==(const SocketOwner&) const = default;
};

class Listener {
 public:
  explicit Listener(EventLoop& loop, Porter* porter = nullptr)
      : loop_(loop), socket_(loop.context()), disposal_(std::make_shared<Disposal>(porter)) {}
  ~Listener() { close(); }

  // Replaces a socket that nobody listens on, and nothing else.
  Status listen(const std::filesystem::path& path, std::optional<SocketOwner> owner);
  // Goes on with an earlier daemon's socket. False if that can no longer be reached.
  bool inherit(const std::filesystem::path& path, Descriptor socket);
  Descriptor copy_of_socket();
  const std::shared_ptr<Disposal>& disposal() const { return disposal_; }
  // Invalid once the listener has been closed. The porter holds the connection too, until the next
  // call of either of these. By then it must have been hung up, or its deposit sent.
  Task<Descriptor> accept();
  void release_escort();
  void close();

 private:
  Task<Descriptor> take_caller();

  EventLoop& loop_;
  asio::posix::stream_descriptor socket_;
  std::filesystem::path path_;
  std::shared_ptr<Disposal> disposal_;  // for all that its callers bring
  Descriptor escort_;  // the channel of the porter's errand that holds the latest connection
};

}  // namespace atsfs::vhost
