#include "serve/control_server.h"

#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <asio/read_until.hpp>
#include <asio/write.hpp>

#include "serve/completion.h"

namespace atsfs {
namespace {

constexpr size_t max_clients = 256;
constexpr size_t max_request_bytes = 64 * KiB;
constexpr Duration longest_transfer = 10s;

bool is_root_or_owner(int socket) {
  ucred peer{};
  socklen_t size = sizeof peer;
  return getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 &&
         (peer.uid == 0 || peer.uid == geteuid());
}

}  // namespace

void ControlServer::add_command(std::string name, ControlCommand command) {
  ATSFS_ASSERT(commands_.emplace(std::move(name), std::move(command)).second);
}

Status ControlServer::listen(const std::filesystem::path& path) {
  try {
    std::filesystem::remove(path);
    acceptor_.open();
    acceptor_.bind(path.string());
    using std::filesystem::perms;
    std::filesystem::permissions(path, perms::owner_read | perms::owner_write);
    acceptor_.listen();
  } catch (const std::system_error& error) {
    return fail(Code::io, "cannot listen on {}: {}", path.string(), error.what());
  }
  tasks_.spawn(accept_clients());
  return ok();
}

Task<> ControlServer::stop() {
  acceptor_.close();
  std::error_code ignored;
  for (Socket* client : clients_) client->shutdown(Socket::shutdown_receive, ignored);
  (void)co_await tasks_.join();
}

Task<> ControlServer::accept_clients() {
  while (acceptor_.is_open()) {
    Socket socket(loop_.context());
    auto error = co_await completion([&](auto done) { acceptor_.async_accept(socket, done); });
    if (!acceptor_.is_open()) break;
    if (error) {
      co_await loop_.sleep(100ms);  // out of descriptors
    } else if (is_root_or_owner(socket.native_handle())) {
      tasks_.spawn(serve(std::move(socket)));
      co_await tasks_.wait_until_fewer_than(max_clients);
    }
  }
}

Task<> ControlServer::serve(Socket socket) {
  clients_.insert(&socket);
  auto give_up = [&] { socket.cancel(); };
  std::string line;
  TimerId timer = loop_.schedule(longest_transfer, give_up);
  auto error = co_await completion([&](auto done) {
    asio::async_read_until(socket, asio::dynamic_buffer(line, max_request_bytes), '\n', done);
  });
  loop_.cancel(timer);

  if (!error) {
    Result<Json> result = co_await execute(line);
    line = to_line(result ? Json{{"result", *result}}
                          : Json{{"code", result.error().code}, {"error", result.error().message}});
    timer = loop_.schedule(longest_transfer, give_up);
    co_await completion([&](auto done) { asio::async_write(socket, asio::buffer(line), done); });
    loop_.cancel(timer);
  }
  clients_.erase(&socket);
}

Task<Result<Json>> ControlServer::execute(const std::string& line) {
  Json request = Json::parse(line, nullptr, false);
  CO_ASSIGN(std::string name, field<std::string>(request, "command"));
  auto command = commands_.find(name);
  if (command == commands_.end()) {
    co_return fail(Code::unsupported, "the daemon has no command \"{}\". Is it older?", name);
  }
  co_return co_await command->second(std::move(request));
}

}  // namespace atsfs
