#include "san/server/state_files.h"

#include <fcntl.h>

#include <fstream>

#include "base/file_descriptor.h"
#include "san/server/system_failure.h"

namespace atsfs::san {

Status save_json(const std::filesystem::path& path, const nlohmann::json& value) {
  std::string temporary = path.string() + ".new";
  std::ofstream file(temporary);
  file << value << '\n';
  file.close();
  if (!file || rename(temporary.c_str(), path.c_str()) != 0) return system_failure(path.string());
  return ok();
}

Result<nlohmann::json> load_json(const std::filesystem::path& path) {
  std::ifstream file(path);
  if (!file && errno == ENOENT) return nlohmann::json();
  if (!file) return system_failure(path.string());
  nlohmann::json value = nlohmann::json::parse(file, nullptr, false);
  if (value.is_discarded()) return fail(Code::damaged, "{} is not JSON", path.string());
  return value;
}

bool sync_path(const std::filesystem::path& path) {
  FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  return file ? fsync(file.number()) == 0 : errno == ENOENT;
}

}  // namespace atsfs::san
