#include "device/kernel/kernel_disk.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <cstring>
#include <fstream>
#include <set>

#include "base/file_descriptor.h"
#include "base/units.h"
#include "device/kernel/multipath_config.h"
#include "device/kernel/sysfs.h"

namespace atsfs {
namespace {

namespace fs = std::filesystem;

uint64_t number_in(const fs::path& file, uint64_t otherwise) {
  uint64_t number = std::strtoull(first_line(file).c_str(), nullptr, 10);
  return number != 0 ? number : otherwise;
}

std::set<std::string> names_in(const fs::path& directory) {
  std::set<std::string> names;
  std::error_code missing;
  for (const auto& entry : fs::directory_iterator(directory, missing)) {
    names.insert(entry.path().filename());
  }
  return names;
}

fs::path resolved(const fs::path& link) {
  std::error_code ignored;
  return fs::canonical(link, ignored);
}

Result<KernelDisk> whole_disk(const fs::path& block, const fs::path& root) {
  std::string name = resolved(block).filename();
  // A SCSI command addresses the LUN, and would ignore where a partition or a volume starts.
  if (is_there(block / "partition")) {
    return fail(Code::unsupported, "{} is a partition, and atsfs needs a whole LUN", name);
  }
  if (!is_there(block / "device/scsi_disk")) {
    return fail(Code::unsupported,
                "{} is neither a SCSI disk nor a multipath map of them; atsfs needs a whole LUN",
                name);
  }
  uint64_t sector_size = number_in(block / "queue/logical_block_size", sector_bytes);
  if (sector_size != sector_bytes) {
    return fail(Code::unsupported,
                "{} has {}-byte sectors, and atsfs needs 512-byte ones; create the LUN with "
                "512-byte emulation (512e)",
                name, sector_size);
  }
  return disk_at(resolved(block / "device").filename(), root);
}

// LIO admits commands by the initiator's name, so one such path would write under another's key.
std::string lio_access_of(const KernelDisk& disk, const fs::path& root) {
  const bool is_lio = first_line(disk.directory / "vendor").starts_with("LIO-ORG") ||
                      disk.wwid.starts_with("naa.6001405");
  const fs::path session = root / "sys/class/iscsi_session" / disk.nexus;
  if (!is_lio || !is_there(session / "targetname")) return "";
  return fmt::format("{} {} {}", first_line(session / "initiatorname"),
                     first_line(session / "targetname"), first_line(session / "tpgt"));
}

Status check_told_apart(const std::vector<KernelDisk>& disks) {
  std::set<std::string> seen;
  for (const KernelDisk& disk : disks) {
    if (disk.needs_own_login || disk.lio_access.empty() || seen.insert(disk.lio_access).second)
      continue;
    return fail(Code::unsupported,
                "Linux LIO cannot fence {} apart from another path with the same initiator name "
                "and portal group; give each path its own (iface.initiatorname)",
                disk.name);
  }
  return ok();
}

Result<std::vector<KernelDisk>> members_of(const fs::path& map, const fs::path& root) {
  std::string uuid = first_line(map / "dm/uuid");
  TRY(check_multipath_config(uuid.substr(uuid.find('-') + 1), root));
  std::vector<KernelDisk> disks;
  for (const std::string& name : names_in(map / "slaves")) {
    Result<KernelDisk> disk = whole_disk(map / "slaves" / name, root);
    // The map goes on naming a disk that the kernel has removed, until multipathd catches up.
    if (!is_there(map / "slaves" / name) || failed_with(disk, Code::not_found)) continue;
    ASSIGN(disks.emplace_back(), std::move(disk));
  }
  if (disks.empty()) {
    return fail(Code::not_ready, "{} has no paths; see `multipath -ll`",
                first_line(map / "dm/name"));
  }
  std::ranges::sort(disks, {}, &KernelDisk::address);
  TRY(check_told_apart(disks));
  return disks;
}

}  // namespace

Result<KernelDisk> disk_at(const std::string& address, const fs::path& root) {
  constexpr uint64_t smallest_page_bytes = 4 * KiB;
  KernelDisk disk{.address = address};
  disk.directory = resolved(root / "sys/class/scsi_device" / address / "device");
  auto names =
      disk.directory.empty() ? std::set<std::string>() : names_in(disk.directory / "block");
  if (names.empty()) return fail(Code::not_found, "the kernel has removed SCSI disk {}", address);
  disk.name = *names.begin();
  disk.state = first_line(disk.directory / "state");
  disk.wwid = first_line(disk.directory / "wwid");

  fs::path target = disk.directory.parent_path();
  std::string parent = target.parent_path().filename();
  if (constexpr std::string_view session = "session"; parent.starts_with(session)) {
    disk.nexus = parent;
    // The variable lets tests run the code for Fibre Channel and SAS over iSCSI, which is all that
    // they have. It gains nothing else, and is off because the kernel's iSCSI sessions can lose
    // data. Set it only in tests. See journal/own-logins-for-maps.md.
    disk.needs_own_login = !std::getenv("ATSFS_TEST_KERNEL_PATHS");
    disk.local_port_file =
        root / fmt::format("sys/class/iscsi_connection/connection{}:0/local_port",
                           parent.substr(session.size()));
  } else {
    disk.nexus = first_line(root / "sys/class/fc_transport" / target.filename() / "port_name");
  }

  disk.lio_access = lio_access_of(disk, root);

  fs::path queue = disk.directory / "block" / disk.name / "queue";
  disk.max_transfer_bytes = std::min(number_in(queue / "max_hw_sectors_kb", 128) * KiB,
                                     number_in(queue / "max_segments", 32) * smallest_page_bytes);
  disk.max_requests = uint32_t(number_in(queue / "nr_requests", 32));
  disk.timeout_seconds = uint32_t(number_in(disk.directory / "timeout", 30));
  return disk;
}

Result<std::vector<KernelDisk>> disks_behind(const std::string& number, const fs::path& root) {
  fs::path block = root / "sys/dev/block" / number;
  // Of the device mapper's targets, only multipath has a request queue of its own.
  if (first_line(block / "dm/uuid").starts_with("mpath-") ||
      (is_there(block / "dm") && is_there(block / "mq"))) {
    return members_of(block, root);
  }
  ASSIGN(KernelDisk disk, whole_disk(block, root));
  if (auto holders = names_in(block / "holders"); !holders.empty()) {
    std::string map = first_line(block / "holders" / *holders.begin() / "dm/name");
    return fail(Code::busy, "{} is part of {}; if that is a multipath map, give it instead",
                disk.name, map.empty() ? *holders.begin() : "/dev/mapper/" + map);
  }
  return std::vector{disk};
}

Result<std::string> device_number_of(const std::string& device_file) {
  struct stat status;
  if (stat(device_file.c_str(), &status) != 0) {
    return fail_with_errno(Code::not_found, "cannot find {}", device_file);
  }
  if (!S_ISBLK(status.st_mode)) return fail(Code::invalid, "{} is no block device", device_file);
  return fmt::format("{}:{}", major(status.st_rdev), minor(status.st_rdev));
}

Result<std::vector<KernelDisk>> find_kernel_disks(const std::string& device_file) {
  ASSIGN(const std::string number, device_number_of(device_file));
  ASSIGN(auto disks, disks_behind(number));
  // Whatever this machine sends to the LUN is admitted under our key.
  FileDescriptor exclusive(open(device_file.c_str(), O_RDONLY | O_EXCL | O_NONBLOCK | O_CLOEXEC));
  if (!exclusive && errno == EBUSY) {
    return fail(Code::busy, "{} is mounted, or in use by LVM or the like; see `lsblk {}`",
                device_file, device_file);
  }
  return disks;
}

}  // namespace atsfs
