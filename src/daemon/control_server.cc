#include "daemon/control_server.h"

#include <sys/stat.h>
#include <unistd.h>

#include <asio/local/stream_protocol.hpp>

#include "machine/process.h"

namespace atsfs {
namespace {

bool is_root_or_owner(int socket) {
  const uid_t user = peer_credentials(socket).uid;
  return user == 0 || user == geteuid();
}

}  // namespace

ControlServer::ControlServer(EventLoop& loop)
    : server_(loop, {.end_of_request = "\n",
                     .answer = std::bind_front(&ControlServer::answer, this),
                     .admits = is_root_or_owner}) {}

void ControlServer::add_command(std::string name, ControlCommand command) {
  const bool is_new = commands_.emplace(std::move(name), std::move(command)).second;
  ATSFS_ASSERT(is_new);
}

Status ControlServer::listen(const std::filesystem::path& path) {
  unlink(path.c_str());
  auto bound = server_.listen(asio::local::stream_protocol::endpoint(path.string()));
  if (!bound) {
    return fail(Code::io, "cannot listen on {}: {}", path.string(), bound.error().message);
  }
  chmod(path.c_str(), 0600);  // only for a clearer refusal: each client is checked
  return ok();
}

Task<RequestServer::Answer> ControlServer::answer(std::string line) {
  Result<Json> result = co_await execute(Json::parse(line, nullptr, false));
  RequestServer::Answer answer;
  if (result && result->is_binary()) {
    answer.data = std::move(result->get_binary());
    result = Json{{"bytes", answer.data.size()}};
  }
  answer.text =
      to_line(result ? Json{{"result", *result}}
                     : Json{{"code", result.error().code}, {"error", result.error().message}});
  co_return answer;
}

Task<Result<Json>> ControlServer::execute(Json request) {
  CO_ASSIGN(std::string name, field<std::string>(request, "command"));
  auto command = commands_.find(name);
  if (command == commands_.end()) {
    co_return fail(Code::unsupported, "the daemon has no command \"{}\". Is it older?", name);
  }
  co_return co_await command->second(std::move(request));
}

}  // namespace atsfs
