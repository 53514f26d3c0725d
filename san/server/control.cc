#include "san/server/control.h"

#include <fcntl.h>

#include <asio/read_until.hpp>
#include <asio/write.hpp>

namespace atsfs::san {
namespace {

using Local = asio::local::stream_protocol;
using nlohmann::json;

constexpr std::string_view socket_name = "control.sock";
constexpr size_t max_order_bytes = 64 * KiB;

// A socket's path may have only 107 bytes, so it is named through an open directory.
struct SocketName {
  explicit SocketName(const std::filesystem::path& path)
      : directory(open(path.c_str(), O_PATH | O_CLOEXEC)),
        endpoint(fmt::format("/proc/self/fd/{}/{}", directory.number(), socket_name)) {}

  FileDescriptor directory;
  Local::endpoint endpoint;
};

struct Exchange {
  Local::socket socket;
  std::string text;
};

std::string to_line(const json& value) {
  return value.dump(-1, ' ', false, json::error_handler_t::replace) + "\n";
}

json answer_to(const std::string& line, RunningSan& san) {
  try {
    Result<json> result = obey(json::parse(line).get<Order>(), san);
    return result ? json{{"result", *result}} : json{{"error", result.error().message}};
  } catch (const json::exception& error) {
    return {{"error", error.what()}};
  }
}

void converse(const std::shared_ptr<Exchange>& exchange, RunningSan& san) {
  asio::async_read_until(exchange->socket, asio::dynamic_buffer(exchange->text, max_order_bytes),
                         '\n', [exchange, &san](std::error_code error, size_t) {
                           if (error) return;
                           exchange->text = to_line(answer_to(exchange->text, san));
                           asio::async_write(exchange->socket, asio::buffer(exchange->text),
                                             [exchange](std::error_code, size_t) {});
                         });
}

}  // namespace

ControlServer::ControlServer(asio::io_context& context, RunningSan san)
    : san_(std::move(san)), acceptor_(context) {}

ControlServer::~ControlServer() { unlink((san_.directory / socket_name).c_str()); }

Status ControlServer::listen() {
  unlink((san_.directory / socket_name).c_str());
  try {
    acceptor_ = Local::acceptor(acceptor_.get_executor(), SocketName(san_.directory).endpoint);
  } catch (const std::system_error& error) {
    return fail(Code::io, "cannot create {}: {}", socket_name, error.code().message());
  }
  accept();
  return ok();
}

void ControlServer::accept() {
  acceptor_.async_accept([this](std::error_code error, Local::socket socket) {
    if (error == asio::error::operation_aborted) return;
    if (!error) converse(std::make_shared<Exchange>(std::move(socket)), san_);
    accept();
  });
}

Result<json> send_order(const std::filesystem::path& directory, const Order& order) {
  asio::io_context context;
  Local::socket socket(context);
  std::string line;
  std::error_code error;
  std::ignore = socket.connect(SocketName(directory).endpoint, error);
  if (!error) asio::write(socket, asio::buffer(to_line(order)), error);
  if (!error) asio::read_until(socket, asio::dynamic_buffer(line), '\n', error);
  if (error) {
    return fail(Code::not_found, "no SAN answers in {} ({}); start one with atsfs-san serve",
                directory.string(), error.message());
  }
  json answer = json::parse(line);
  if (answer.contains("error"))
    return fail(Code::invalid, "{}", answer["error"].get<std::string>());
  return answer["result"];
}

}  // namespace atsfs::san
