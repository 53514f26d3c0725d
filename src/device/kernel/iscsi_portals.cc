#include "device/kernel/iscsi_portals.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "device/kernel/sysfs.h"

namespace atsfs {
namespace {

namespace fs = std::filesystem;

// The kernel prints a string that was never set as "(null)".
std::string setting(const fs::path& file) {
  const std::string text = first_line(file);
  return text == "(null)" ? "" : text;
}

auto way_of(const IscsiLogin& login) {
  return std::tie(login.portal, login.target, login.lun, login.interface, login.initiator);
}

// Nothing if the kernel is just making or removing its session.
std::optional<IscsiLogin> login_of(const KernelDisk& disk, const fs::path& root) {
  const fs::path session = root / "sys/class/iscsi_session" / disk.nexus;
  const fs::path connection = disk.local_port_file.parent_path();
  // Where it logs in, and not where the target has sent it on to.
  const std::string address = setting(connection / "persistent_address");
  IscsiLogin login{
      .portal = fmt::format("{}:{}", address.contains(':') ? '[' + address + ']' : address,
                            setting(connection / "persistent_port")),
      .target = setting(session / "targetname"),
      .lun = int(std::strtol(&disk.address[disk.address.rfind(':') + 1], nullptr, 10)),
      .initiator = setting(session / "initiatorname"),
      .chap_user = setting(session / "username"),
      .chap_secret = setting(session / "password"),
      .target_user = setting(session / "username_in"),
      .target_secret = setting(session / "password_in"),
      .wwid = disk.wwid};
  if (address.empty() || login.target.empty() || login.initiator.empty()) return std::nullopt;
  const std::string adapter = "host" + disk.address.substr(0, disk.address.find(':'));
  const std::string interface = setting(root / "sys/class/iscsi_host" / adapter / "netdev");
  if (is_there(root / "sys/class/net" / interface)) login.interface = interface;
  return login;
}

}  // namespace

Result<std::vector<IscsiLogin>> portals_of(const std::vector<KernelDisk>& disks,
                                           const fs::path& root) {
  std::vector<IscsiLogin> portals;
  if (std::ranges::none_of(disks, &KernelDisk::needs_own_login)) return portals;
  for (const KernelDisk& disk : disks) {
    if (!disk.needs_own_login) {
      return fail(Code::unsupported,
                  "{} is no iSCSI path, and others of its map are; give iscsi:// URLs, or a map "
                  "with one kind of path",
                  disk.name);
    }
    if (std::optional<IscsiLogin> login = login_of(disk, root)) portals.push_back(*login);
  }
  if (portals.empty()) {
    return fail(Code::not_ready, "{} has no iSCSI session; see `iscsiadm -m session`",
                disks[0].name);
  }
  std::ranges::sort(portals, {}, way_of);
  portals.erase(std::ranges::unique(portals, {}, way_of).begin(), portals.end());
  return portals;
}

Result<std::vector<IscsiLogin>> portals_behind(const std::string& device_file) {
  ASSIGN(const std::string number, device_number_of(device_file));
  ASSIGN(const std::vector<KernelDisk> disks, disks_behind(number));
  return portals_of(disks);
}

Result<std::unique_ptr<Path>> NewPortals::first_new(const std::vector<IscsiLogin>& portals) {
  for (const IscsiLogin& portal : portals) {
    if (std::ranges::count(known_, way_of(portal), way_of) > 0) continue;
    ASSIGN(std::unique_ptr<Path> path, make_path_(portal));
    known_.push_back(portal);
    return path;
  }
  return nullptr;
}

Task<std::unique_ptr<Path>> NewPortals::find_new() {
  const auto portals = std::make_shared<Result<std::vector<IscsiLogin>>>();
  const bool has_looked =
      co_await calls_.run([portals, file = device_file_] { *portals = portals_behind(file); });
  // Our sessions do not need the kernel's, so a map that has gone is nothing to complain of.
  if (!has_looked || !*portals) co_return nullptr;
  Result<std::unique_ptr<Path>> path = first_new(**portals);
  if (path) co_return std::move(*path);
  if (std::exchange(last_complaint_, path.error().message) != path.error().message) {
    spdlog::warn("a new portal of {} is not used: {}", device_file_, last_complaint_);
  }
  co_return nullptr;
}

}  // namespace atsfs
