#include "device/kernel/resize.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "device/kernel/kernel_disk.h"

namespace atsfs {
namespace {

namespace fs = std::filesystem;

template <typename Word>
Word first_word(const fs::path& file) {
  Word word{};
  std::ifstream(file) >> word;
  return word;
}

bool tell_multipathd(const char* verb, const char* noun, const std::string& name) {
  const char* const words[] = {"multipathd", verb, noun, name.c_str(), nullptr};
  posix_spawn_file_actions_t quiet;
  posix_spawn_file_actions_init(&quiet);
  posix_spawn_file_actions_addopen(&quiet, STDOUT_FILENO, "/dev/null", O_WRONLY, 0);
  pid_t child = 0;
  int status = posix_spawnp(&child, words[0], &quiet, nullptr, const_cast<char**>(words), environ);
  posix_spawn_file_actions_destroy(&quiet);
  return status == 0 && waitpid(child, &status, 0) == child && status == 0;
}

void offer_paths_outside(const std::vector<KernelDisk>& members) {
  std::error_code ignored;
  for (const auto& entry : fs::directory_iterator("/sys/class/scsi_device", ignored)) {
    const Result<KernelDisk> disk = disk_at(entry.path().filename());
    if (!disk || disk->wwid.empty() || disk->wwid != members[0].wwid) continue;
    if (std::ranges::count(members, disk->name, &KernelDisk::name) > 0) continue;
    tell_multipathd("add", "path", disk->name);  // it refuses one that the operator has excluded
  }
}

}  // namespace

Result<uint64_t> sectors_known_to_kernel(const std::string& device_file) {
  ASSIGN(const std::string number, device_number_of(device_file));
  return first_word<uint64_t>("/sys/dev/block/" + number + "/size");
}

Status tell_kernel_of_growth(const std::string& device_file) {
  ASSIGN(const std::string number, device_number_of(device_file));
  ASSIGN(const std::vector<KernelDisk> disks, disks_behind(number));
  uint64_t sectors = 0;
  for (const KernelDisk& disk : disks) {
    if (disk.state != "running" || !(std::ofstream(disk.directory / "rescan") << 1 << std::flush)) {
      return fail(Code::not_ready, "cannot rescan {}, which the kernel has {}", disk.name,
                  disk.state);
    }
    sectors =
        std::max(sectors, first_word<uint64_t>(disk.directory / "block" / disk.name / "size"));
  }
  const auto map = first_word<std::string>("/sys/dev/block/" + number + "/dm/name");
  if (map.empty() || sectors_known_to_kernel(device_file) == sectors) return ok();
  if (!tell_multipathd("resize", "map", map)) {
    return fail(Code::io, "`multipathd resize map {}` has failed", map);
  }
  offer_paths_outside(disks);
  return ok();
}

}  // namespace atsfs
