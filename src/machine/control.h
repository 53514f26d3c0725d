// How commands reach a running daemon. Each connection to its socket carries one line of JSON,
// {"command": NAME, ...}, and one back: {"result": ...} or {"code": NUMBER, "error": MESSAGE}.
// A result of raw bytes is announced as {"bytes": COUNT}, and they follow the line.
// Only root and the daemon's owner are served.
#pragma once

#include <filesystem>
#include <functional>
#include <nlohmann/json.hpp>
#include <optional>

#include "base/result.h"
#include "base/task.h"
#include "base/units.h"

namespace atsfs {

using Json = nlohmann::json;

// It gets the whole request. An exception inside a coroutine aborts, so use field() on it.
using ControlCommand = std::function<Task<Result<Json>>(Json request)>;

template <typename T>
Result<T> field(const Json& request, const char* name) {
  try {
    return request.at(name).get<T>();
  } catch (const Json::exception&) {
    return fail(Code::invalid, "the request has no valid \"{}\"", name);
  }
}

std::string to_line(const Json& message);
Result<Json> parse_answer(const std::string& line);

// Asks the daemon that serves `path`, which is a mountpoint or anything below one. It blocks.
// A file is named to the daemon by its inode number; see file_at().
Result<Json> call_daemon(const std::filesystem::path& path, const Json& request,
                         std::optional<Duration> limit = std::nullopt);

// Likewise, but it asks the next daemon if this one dies or has died. For what may be done twice.
// A request that is sent again has "is_repeated".
Result<Json> call_through_restarts(const std::filesystem::path& path, Json request);

// The inode number of a regular file, for FileId::from_inode_number().
Result<uint64_t> file_at(const std::filesystem::path& path);
Result<uint64_t> directory_at(const std::filesystem::path& path);  // likewise

}  // namespace atsfs
