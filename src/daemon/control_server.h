// The daemon's end of the control socket. control.h has the protocol.
#pragma once

#include <map>

#include "machine/control.h"
#include "machine/request_server.h"

namespace atsfs {

class ControlServer {
 public:
  explicit ControlServer(EventLoop& loop);

  void add_command(std::string name, ControlCommand command);
  // Replaces any socket at `path`. It is left there afterwards: by then the name may belong to the
  // daemon of a newer mount.
  Status listen(const std::filesystem::path& path);
  // Waits for the commands that are running.
  Task<> stop() { return server_.stop(); }

 private:
  Task<RequestServer::Answer> answer(std::string line);
  Task<Result<Json>> execute(Json request);

  std::map<std::string, ControlCommand> commands_;
  RequestServer server_;
};

}  // namespace atsfs
