#include "device/kernel/kernel_paths.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace atsfs {

std::vector<std::shared_ptr<KernelPaths::Member>> KernelPaths::members() {
  std::vector<std::shared_ptr<Member>> alive;
  members_.remove_if([](const auto& member) { return member.expired(); });
  for (const auto& weak : members_) {
    if (auto member = weak.lock()) alive.push_back(std::move(member));
  }
  return alive;
}

Result<std::unique_ptr<Path>> KernelPaths::make_path(const KernelDisk& disk) {
  auto member = std::make_shared<Member>(disk, std::make_shared<PathLock>(disk));
  for (const auto& other : members()) {
    if (other->disk.address == disk.address && other->disk.wwid == disk.wwid)
      member->lock = other->lock;
    if (!disk.lio_access.empty() && other->disk.lio_access == disk.lio_access) {
      return fail(Code::not_ready,
                  "Linux LIO cannot tell {} from its last session, whose key only another path or "
                  "a restart of the daemon can remove",
                  disk.name);
    }
  }
  TRY(member->lock->try_to_take());
  members_.push_back(member);
  return std::make_unique<KernelPath>(loop_, disk,
                                      std::shared_ptr<PathLock>(member, member->lock.get()));
}

Result<std::unique_ptr<Path>> KernelPaths::first_new(const std::vector<KernelDisk>& disks) {
  Result<std::unique_ptr<Path>> path;
  for (const KernelDisk& disk : disks) {
    auto is_it = [&](const auto& member) { return member->disk.is_same_path(disk); };
    if (std::ranges::any_of(members(), is_it)) continue;
    if (disk.wwid == wwid_) {
      path = make_path(disk);
    } else {
      path = fail(Code::invalid, "{} leads to another LUN", disk.name);
    }
    if (path) break;
  }
  return path;
}

Task<std::unique_ptr<Path>> KernelPaths::find_new() {
  auto disks = std::make_shared<Result<std::vector<KernelDisk>>>();
  // By its name each time, since multipathd may remove a map with its last path and make it anew.
  const bool has_looked = co_await calls_.run([disks, file = device_file_] {
    const Result<std::string> number = device_number_of(file);
    *disks = number ? disks_behind(*number) : fail(number.error());
  });
  if (!has_looked) co_return nullptr;
  Result<std::unique_ptr<Path>> path = *disks ? first_new(**disks) : fail(disks->error());
  const std::string complaint = path ? "" : path.error().message;
  if (std::exchange(last_complaint_, complaint) != complaint && !path) {
    spdlog::warn("no new path is taken from {}: {}", device_file_, complaint);
  }
  co_return path ? std::move(*path) : nullptr;
}

Result<Sessions> kernel_sessions(EventLoop& loop, const std::string& device_file, bool may_borrow,
                                 DeviceOptions& options) {
  ASSIGN(const auto disks, find_kernel_disks(device_file));
  Sessions sessions;
  for (const KernelDisk& disk : disks) {
    if (may_borrow && (options.borrows_key || PathLock(disk).try_to_take() == false)) {
      sessions.paths.push_back(std::make_unique<KernelPath>(loop, disk, nullptr));
    }
  }
  options.borrows_key = !sessions.paths.empty();
  if (options.borrows_key) return sessions;

  auto source = std::make_unique<KernelPaths>(loop, device_file, disks);
  for (const KernelDisk& disk : disks) {
    ASSIGN(sessions.paths.emplace_back(), source->make_path(disk));
  }
  sessions.source = std::move(source);
  return sessions;
}

}  // namespace atsfs
