#include "machine/control.h"

#include <sys/stat.h>
#include <sys/vfs.h>

#include <asio/io_context.hpp>
#include <asio/local/stream_protocol.hpp>
#include <asio/read_until.hpp>
#include <asio/write.hpp>
#include <thread>

#include "machine/mount_table.h"

namespace atsfs {
namespace {

constexpr int max_attempts = 200;
constexpr Duration gap_between_attempts = 20ms;

// Returns the answer's line.
Result<std::string> exchange(const MountEntry& mount, const std::string& question,
                             std::optional<Duration> limit) {
  asio::io_context context;
  asio::local::stream_protocol::socket socket(context);
  std::string answer;
  std::error_code error = asio::error::timed_out;
  socket.async_connect(mount.control_socket().string(), [&](std::error_code refused) {
    if (!refused) asio::write(socket, asio::buffer(question), refused);
    if (refused) {
      error = refused;
      return;
    }
    asio::async_read_until(socket, asio::dynamic_buffer(answer), '\n',
                           [&](std::error_code result, size_t) { error = result; });
  });
  limit ? context.run_for(*limit) : context.run();

  std::string where = mount.mountpoint;
  if (!error) return answer;
  if (error == asio::error::access_denied) {
    return fail(Code::denied, "the daemon of {} serves only root and its owner", where);
  }
  if (error == asio::error::timed_out) {
    return fail(Code::not_ready, "the daemon of {} does not answer. Is it stopped?", where);
  }
  return fail(Code::io, "the daemon of {} is not running ({}). Start it again with `atsfs mount`",
              where, error.message());
}

}  // namespace

Result<Json> parse_answer(const std::string& line) {
  Json answer = Json::parse(line, nullptr, false);
  if (answer.contains("result")) return std::move(answer["result"]);
  ASSIGN(Code code, field<Code>(answer, "code"));
  ASSIGN(std::string message, field<std::string>(answer, "error"));
  return fail(Error{code, message});
}

std::string to_line(const Json& message) {
  return message.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n';
}

Result<Json> call_daemon(const std::filesystem::path& path, const Json& request,
                         std::optional<Duration> limit) {
  ASSIGN(MountEntry mount, find_mount(path));
  ASSIGN(std::string line, exchange(mount, to_line(request), limit));
  return parse_answer(line);
}

Result<Json> call_through_restarts(const std::filesystem::path& path, Json request) {
  ASSIGN(MountEntry mount, find_mount(path));
  for (int attempts = 1;; ++attempts) {
    const Result<std::string> line = exchange(mount, to_line(request), std::nullopt);
    if (line) return parse_answer(*line);
    // This waits for the next daemon, and fails if the keeper has given up.
    struct statfs unused;
    if (line.error().code != Code::io || attempts == max_attempts ||
        statfs(mount.mountpoint.c_str(), &unused) != 0) {
      return fail(line.error());
    }
    request["is_repeated"] = true;
    std::this_thread::sleep_for(gap_between_attempts);
  }
}

Result<uint64_t> file_at(const std::filesystem::path& path) {
  struct stat status;
  if (stat(path.c_str(), &status) != 0) {
    return fail_with_errno(Code::not_found, "{}", path.string());
  }
  if (!S_ISREG(status.st_mode)) return fail(Code::invalid, "{} is not a file", path.string());
  return status.st_ino;
}

Result<uint64_t> directory_at(const std::filesystem::path& path) {
  struct stat status;
  if (stat(path.c_str(), &status) != 0)
    return fail_with_errno(Code::not_found, "{}", path.string());
  if (!S_ISDIR(status.st_mode)) return fail(Code::invalid, "{} is not a directory", path.string());
  return status.st_ino;
}

}  // namespace atsfs
