#include "machine/daemon_call.h"

#include <asio/local/stream_protocol.hpp>
#include <asio/read.hpp>
#include <asio/write.hpp>

#include "base/completion.h"

namespace atsfs {

Task<std::optional<std::string>> exchange_with_daemon(EventLoop& loop, std::string control_socket,
                                                      std::string request, uint64_t room,
                                                      Duration limit) {
  asio::local::stream_protocol::socket socket(loop.context());
  const TimerId timer = loop.schedule(limit, [&] { socket.close(); });
  std::string text(room, 0);
  size_t received = 0;
  std::error_code error =
      co_await completion([&](auto done) { socket.async_connect(control_socket, done); });
  if (!error) asio::write(socket, asio::buffer(request), error);
  if (!error) {
    error = co_await completion([&](auto done) {
      asio::async_read(socket, asio::buffer(text), [&, done](std::error_code end, size_t bytes) {
        received = bytes;
        done(end);
      });
    });
  }
  loop.cancel(timer);
  if (error != asio::error::eof) co_return std::nullopt;
  text.resize(received);
  co_return text;
}

}  // namespace atsfs
