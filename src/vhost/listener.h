// A listening Unix socket that only its owner can connect to, from the moment that it exists.
//
// Its directory may be a stranger's, who can replace any name there at any time. So no link is
// followed but root's and our own, and whatever has been examined is used by its descriptor.
#pragma once

#include <filesystem>
#include <optional>

#include "base/event_loop.h"
#include "machine/process.h"
#include "vhost/descriptor.h"

namespace atsfs::vhost {

class Listener {
 public:
  explicit Listener(EventLoop& loop, FdProxy* fd_proxy = nullptr)
      : loop_(loop),
        socket_(loop.context()),
        closer_(std::make_shared<BackgroundCloser>(fd_proxy)) {}
  ~Listener() { close(); }

  // Replaces a socket that nobody listens on, and nothing else.
  Status listen(const std::filesystem::path& path, std::optional<Owner> owner);
  // Goes on with an earlier daemon's socket. False if that can no longer be reached.
  bool inherit(const std::filesystem::path& path, Descriptor socket);
  Descriptor copy_of_socket();
  const std::shared_ptr<BackgroundCloser>& closer() const { return closer_; }
  // Invalid once the listener has been closed. The fd proxy holds the connection too, until the
  // next call of either of these. By then it must have been hung up, or its stored descriptor sent.
  Task<Descriptor> accept();
  void release_escort();
  void close();

 private:
  Task<Descriptor> take_caller();

  EventLoop& loop_;
  asio::posix::stream_descriptor socket_;
  std::filesystem::path path_;
  Descriptor directory_;                      // of that path
  std::shared_ptr<BackgroundCloser> closer_;  // for all that its callers bring
  Descriptor escort_;  // the channel of the fd proxy's job that holds the latest connection
};

}  // namespace atsfs::vhost
