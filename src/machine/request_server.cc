#include "machine/request_server.h"

#include <asio/read_until.hpp>
#include <asio/write.hpp>

#include "base/completion.h"

namespace atsfs {
namespace {

constexpr size_t max_clients = 256;
constexpr size_t max_request_bytes = 64 * KiB;
constexpr Duration longest_transfer = 10s;

}  // namespace

Result<RequestServer::Transport::endpoint> RequestServer::listen(
    const Transport::endpoint& address) {
  try {
    acceptor_ = {loop_.context(), address};
  } catch (const std::system_error& error) {
    return fail(Code::io, "{}", error.code().message());
  }
  tasks_.spawn(accept_clients());
  return acceptor_.local_endpoint();
}

Task<> RequestServer::stop() {
  acceptor_.close();
  std::error_code ignored;
  for (Transport::socket* client : clients_) {
    std::ignore = client->shutdown(client->shutdown_receive, ignored);
  }
  (void)co_await tasks_.join();
}

Task<> RequestServer::accept_clients() {
  while (acceptor_.is_open()) {
    if (closer_->is_full()) {
      co_await loop_.sleep(100ms);
      continue;
    }
    Transport::socket socket(loop_.context());
    auto error = co_await completion([&](auto done) { acceptor_.async_accept(socket, done); });
    if (!acceptor_.is_open()) break;
    if (error) {
      co_await loop_.sleep(100ms);  // out of descriptors
    } else if (protocol_.admits(socket.native_handle())) {
      tasks_.spawn(serve(std::move(socket)));
      co_await tasks_.wait_until_fewer_than(max_clients);
    } else {
      hang_up(socket);
    }
  }
}

Task<> RequestServer::serve(Transport::socket socket) {
  clients_.insert(&socket);
  auto give_up = [&] { hang_up(socket); };
  std::string text;
  TimerId timer = loop_.schedule(longest_transfer, give_up);
  auto error = co_await completion([&](auto done) {
    asio::async_read_until(socket, asio::dynamic_buffer(text, max_request_bytes),
                           protocol_.end_of_request, done);
  });
  loop_.cancel(timer);

  if (!error) {
    const Answer answer = co_await protocol_.answer(text);
    const std::array<asio::const_buffer, 2> parts{asio::buffer(answer.text),
                                                  asio::buffer(answer.data)};
    timer = loop_.schedule(longest_transfer, give_up);
    co_await completion([&](auto done) { asio::async_write(socket, parts, done); });
    loop_.cancel(timer);
  }
  clients_.erase(&socket);
  hang_up(socket);
}

// On Linux 6.1, whoever closes a Unix socket also closes those that any user has left in a cycle.
void RequestServer::hang_up(Transport::socket& socket) {
  if (!socket.is_open()) return;
  std::error_code ignored;
  std::ignore = socket.shutdown(socket.shutdown_both, ignored);
  closer_->close(socket.release());
}

}  // namespace atsfs
