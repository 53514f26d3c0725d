// The JSON that backups store and exchange. Its strings are any bytes, as names of files are.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "machine/control.h"

namespace atsfs::cli::backup {

namespace fs = std::filesystem;

// One line. In its strings, `%` and all that is not ASCII are written as %XX.
std::string to_text(Json json);
Result<Json> from_text(std::string_view text);

// A file with a checksum, which is replaced in one step. Code::not_found only if there is none.
Result<Json> read_document(const fs::path& path);
Status write_document(const fs::path& path, const Json& content, bool may_replace = true);
Result<std::string> read_whole_file(const fs::path& path);

template <typename T>
Result<T> convert(const Json& json) {
  try {
    return json.get<T>();
  } catch (const Json::exception& error) {
    return fail(Code::damaged, "unexpected JSON: {}", error.what());
  }
}

template <typename T>
Result<T> read_document_as(const fs::path& path) {
  ASSIGN(const Json content, read_document(path));
  return convert<T>(content);
}

// With mode 0700, unless it is there.
Status make_directory(const fs::path& path);
// DIRECTORY/XX/NAME with `ending`. A directory of a volume changes one name at a time, so names are
// spread over 64.
fs::path spread(const fs::path& directory, const std::string& name, std::string_view ending = "");
// The XX of such a path, unless it is there.
Status make_parent(const fs::path& path);
// By anything, even a link that leads nowhere.
bool is_taken(const fs::path& path);
// That path made absolute, or else a directory above it.
fs::path nearest_that_exists(const fs::path& path);
// In order. A directory that is missing has none.
Result<std::vector<std::string>> names_in(const fs::path& directory);

uint64_t random_number();  // never 0
std::string in_hex(uint64_t number);

// Times are nanoseconds since 1970.
int64_t time_now();
inline WallTime wall_time(int64_t time) { return WallTime(Duration(time)); }

}  // namespace atsfs::cli::backup
