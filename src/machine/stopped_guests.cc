#include "machine/stopped_guests.h"

#include <fstream>
#include <iomanip>

namespace atsfs {
namespace {

namespace fs = std::filesystem;

fs::path directory_of(const MountEntry& mount) { return runtime_root(mount.owner) / "stopped"; }

}  // namespace

void list_stopped_guests(const MountEntry& mount, const std::set<Process>& guests) {
  const fs::path path = directory_of(mount) / mount.device_number, draft = path.string() + ".draft";
  std::error_code ignored;
  if (guests.empty()) return void(fs::remove(path, ignored));
  if (!make_own_directory(directory_of(mount))) return;
  {
    std::ofstream file(draft);
    file << std::quoted(mount.mountpoint.string());
    for (const Process& guest : guests) file << ' ' << guest.id << ' ' << guest.birth;
  }
  fs::rename(draft, path, ignored);
}

std::vector<fs::path> other_volumes_of(Process guest, const MountEntry& mount) {
  std::vector<fs::path> found;
  std::error_code ignored;
  for (const fs::path& path : fs::directory_iterator(directory_of(mount), ignored)) {
    if (path.filename() == mount.device_number) continue;  // spares a read of the mount table
    std::ifstream file(path);
    std::string mountpoint;
    file >> std::quoted(mountpoint);
    bool is_listed = false;
    for (Process listed; file >> listed.id >> listed.birth;) is_listed |= listed == guest;
    if (!is_listed) continue;
    const MountRow row = mount_holding(mountpoint);
    // A volume may be bound to several places.
    if (row.kind == MountRow::Kind::volume && row.entry.device_number != mount.device_number)
      found.push_back(mountpoint);
  }
  return found;
}

}  // namespace atsfs
