#include "guest/plugged_disks.h"

#include <fstream>

#include "machine/control.h"
#include "machine/mount_table.h"

namespace atsfs {
namespace {

std::ifstream open_list(Process process) {
  const std::filesystem::path directory = runtime_root(0) / "domains";
  std::ifstream file(directory / std::to_string(process.birth));
  if (!file) file.open(directory / fmt::format("{}-{}", process.birth, process.id));
  return file;
}

std::optional<std::vector<std::string>> listed_paths(Process process, uint64_t volume_id) {
  std::ifstream file = open_list(process);
  const Json list = Json::parse(file, nullptr, /*allow_exceptions=*/false);
  if (!list.is_object()) return std::nullopt;
  const std::string volume = fmt::format("{:016x}", volume_id);
  if (!list.contains(volume)) return std::vector<std::string>();
  const auto paths = field<std::vector<std::string>>(list, volume.c_str());
  return paths ? std::optional(*paths) : std::nullopt;
}

}  // namespace

bool is_libvirts(Process process) { return open_list(process).is_open(); }

Task<bool> is_plugged_in(Volume& volume, Process process, FileId file) {
  const auto listed = listed_paths(process, volume.volume_id());
  if (!listed) co_return false;
  const Result<std::string> path = co_await volume.path_of(file);
  co_return path&& std::ranges::find(*listed, *path) == listed->end();
}

}  // namespace atsfs
