// A server on the event loop whose clients each send one request and get one answer. A client that
// is slow, silent or wordy costs a bounded amount and delays nobody.
#pragma once

#include <asio/basic_socket_acceptor.hpp>
#include <asio/generic/stream_protocol.hpp>
#include <functional>
#include <set>
#include <string>

#include "base/event_loop.h"
#include "machine/background_closer.h"

namespace atsfs {

class RequestServer {
 public:
  using Transport = asio::generic::stream_protocol;

  struct Answer {
    std::string text;
    std::vector<uint8_t> data{};  // follows it
  };
  struct Protocol {
    std::string end_of_request;
    std::function<Task<Answer>(std::string request)> answer;
    std::function<bool(int socket)> admits = [](int) { return true; };
  };

  RequestServer(EventLoop& loop, Protocol protocol)
      : loop_(loop), protocol_(std::move(protocol)), acceptor_(loop.context()), tasks_(loop) {}

  // Returns the address that it got.
  Result<Transport::endpoint> listen(const Transport::endpoint& address);
  // Waits for the answers that are being worked out.
  Task<> stop();

 private:
  Task<> accept_clients();
  void hang_up(Transport::socket& socket);
  Task<> serve(Transport::socket socket);

  EventLoop& loop_;
  Protocol protocol_;
  asio::basic_socket_acceptor<Transport> acceptor_;
  std::set<Transport::socket*> clients_;
  std::shared_ptr<BackgroundCloser> closer_ = std::make_shared<BackgroundCloser>();
  TaskGroup tasks_;
};

}  // namespace atsfs
