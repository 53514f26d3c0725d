// The iSCSI target on TCP. Each connection has a thread, which also does its commands' disk I/O:
// a request never changes threads, and a slow one delays only its own session.
#pragma once

#include <asio/ip/tcp.hpp>
#include <atomic>
#include <list>
#include <thread>

#include "base/file_descriptor.h"
#include "san/iscsi/login.h"
#include "san/model/array.h"

namespace atsfs::san {

class Target {
 public:
  Target(asio::io_context& context, Array& array, TargetConfig config);

  // Adds a portal, and returns the LUN's URL there. Port 0 takes any free one. Every call must
  // come before the context runs.
  Result<std::string> listen(std::string_view address_and_port);

 private:
  struct Worker {
    FileDescriptor wake;
    std::atomic<bool> ended = false;
    std::jthread thread;
  };

  void accept(asio::ip::tcp::acceptor& acceptor, uint16_t portal);
  void start_worker(FileDescriptor socket, uint16_t portal);

  asio::io_context& context_;
  Array& array_;
  TargetConfig config_;
  std::list<asio::ip::tcp::acceptor> acceptors_;
  std::list<Worker> workers_;
};

}  // namespace atsfs::san
