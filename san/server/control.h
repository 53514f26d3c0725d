// The socket control.sock in a SAN's directory: one line of JSON in, one line out.
#pragma once

#include <asio/local/stream_protocol.hpp>

#include "san/server/orders.h"

namespace atsfs::san {

class ControlServer {
 public:
  ControlServer(asio::io_context& context, RunningSan san);
  ~ControlServer();

  Status listen();  // the caller has locked the directory

 private:
  void accept();

  RunningSan san_;
  asio::local::stream_protocol::acceptor acceptor_;
};

Result<nlohmann::json> send_order(const std::filesystem::path& directory, const Order& order);

}  // namespace atsfs::san
