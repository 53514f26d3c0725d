// The daemon's end of the control socket. control.h has the protocol.
#pragma once

#include <asio/local/stream_protocol.hpp>
#include <map>
#include <set>

#include "base/event_loop.h"
#include "serve/control.h"

namespace atsfs {

class ControlServer {
 public:
  explicit ControlServer(EventLoop& loop) : loop_(loop), acceptor_(loop.context()), tasks_(loop) {}

  void add_command(std::string name, ControlCommand command);
  // Replaces any socket at `path`. It is left there afterwards: by then the name may belong to the
  // daemon of a newer mount.
  Status listen(const std::filesystem::path& path);
  // Waits for the commands that are running.
  Task<> stop();

 private:
  using Socket = asio::local::stream_protocol::socket;

  Task<> accept_clients();
  Task<> serve(Socket socket);
  Task<Result<Json>> execute(const std::string& line);

  EventLoop& loop_;
  asio::local::stream_protocol::acceptor acceptor_;
  std::map<std::string, ControlCommand> commands_;
  std::set<Socket*> clients_;
  TaskGroup tasks_;
};

}  // namespace atsfs
