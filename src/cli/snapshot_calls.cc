#include "cli/snapshot_calls.h"

#include <sys/stat.h>

#include <random>
#include <thread>

#include "cli/report.h"
#include "image/snapshot_id.h"
#include "machine/control.h"
#include "machine/mount_table.h"

namespace atsfs::cli {
namespace {

constexpr Duration wait_for_a_rejoin = 60s, gap_between_attempts = 100ms;
constexpr size_t aims_per_request = 256;  // which a daemon's longest request can hold
constexpr size_t longest_path_in_the_log = 256;

Result<uint64_t> inode_at(const std::filesystem::path& path) {
  struct stat status;
  if (stat(path.c_str(), &status) != 0)
    return fail_with_errno(Code::not_found, "{}", path.string());
  if (SnapshotId::is_inode_number(status.st_ino))
    return fail(Code::invalid, "{} is a snapshot; name its image", path.string());
  return status.st_ino;
}

// Short, on one line, and valid in JSON, which a file's name need not be.
Json path_for_the_log(const std::filesystem::path& path) {
  std::error_code ignored;
  std::string text = printable(absolute(path, ignored));
  if (text.size() > longest_path_in_the_log)
    text = "..." + text.substr(text.size() - longest_path_in_the_log);
  return Json::parse(Json(text).dump(-1, ' ', false, Json::error_handler_t::replace));
}

// It would do a repeated command twice, except for a create.
Result<Json> call_an_older_daemon(const std::filesystem::path& path, const Json& request) {
  if (request["command"] == "snapshot-create") return call_through_fences(path, request);
  const Result<Json> answer = call_daemon(path, request);
  if (!failed_with(answer, Code::io) && !failed_with(answer, Code::fenced)) return answer;
  return fail(answer.error().code, "{}. The change may have been made", answer.error().message);
}

// See daemon/aims.h.
Result<Json> ask_for_an_aim(const std::filesystem::path& path, Json request) {
  const Result<Json> offer = call_through_fences(path, {{"command", "aims"}});
  if (failed_with(offer, Code::unsupported)) return call_an_older_daemon(path, request);
  TRY(offer);
  request["wants_aim"] = true;
  return call_through_fences(path, std::move(request));
}

Status call_about(const SnapshotPath& snapshot, const char* command) {
  ASSIGN(const uint64_t inode, inode_at(snapshot.image));
  TRY(call_with_an_aim(snapshot.image,
                       {{"command", command}, {"inode", inode}, {"name", snapshot.name}}));
  return ok();
}

}  // namespace

// The daemon knows a request that comes again by its id.
Result<Json> call_through_fences(const std::filesystem::path& path, Json request) {
  std::random_device random;
  request["request"] = std::uniform_int_distribution<uint64_t>(1)(random);
  request.emplace("path_for_the_log", path_for_the_log(path));
  std::optional<std::chrono::steady_clock::time_point> deadline;
  for (;; request["is_repeated"] = true) {
    const Result<Json> answer = call_through_restarts(path, request);
    const auto now = std::chrono::steady_clock::now();
    if (!deadline) deadline = now + wait_for_a_rejoin;
    if (!failed_with(answer, Code::fenced)) return answer;
    if (now > *deadline) {
      return fail(Code::fenced, "{}. The change may have been made", answer.error().message);
    }
    std::this_thread::sleep_for(gap_between_attempts);
  }
}

// A daemon that gives no aim has done the work.
Result<Json> call_with_an_aim(const std::filesystem::path& path, Json request) {
  ASSIGN(Json aimed, ask_for_an_aim(path, request));
  if (!aimed.contains("aim")) return aimed;
  request.update(aimed);
  return call_through_fences(path, std::move(request));
}

bool are_under_one_mount(const std::filesystem::path& one, const std::filesystem::path& other) {
  const Result<MountEntry> first = find_mount(one), second = find_mount(other);
  return first && second && first->control_socket() == second->control_socket();
}

Result<uint64_t> image_at(const std::filesystem::path& path) {
  TRY(file_at(path));
  return inode_at(path);
}

Result<SnapshotPath> parse_snapshot_path(const std::string& text) {
  const size_t at = text.rfind('@');
  if (at == std::string::npos || at == 0 || text.find('/', at) != std::string::npos)
    return fail(Code::invalid, "\"{}\" names no snapshot; write IMAGE@NAME", text);
  SnapshotPath path{text.substr(0, at), text.substr(at + 1)};
  TRY(check_snapshot_name(path.name));
  return path;
}

Status check_hides_no_snapshot(const std::filesystem::path& new_file) {
  const Result<SnapshotPath> hidden = parse_snapshot_path(new_file);
  std::error_code ignored;
  if (!hidden || !is_regular_file(std::filesystem::path(hidden->image), ignored) ||
      !find_mount(absolute(new_file, ignored).parent_path()))
    return ok();
  return fail(Code::invalid, "{} would pass for a snapshot; choose a name without '@{}'",
              new_file.string(), hidden->name);
}

Status create_snapshots(const std::vector<std::filesystem::path>& targets, const std::string& name,
                        std::optional<SnapshotIdentity> identity) {
  Json request{{"command", "snapshot-create"}, {"name", name}};
  if (identity) request["identity"] = identity->value;
  std::filesystem::path daemon;
  for (const std::filesystem::path& target : targets) {
    ASSIGN(const uint64_t inode, inode_at(target));
    ASSIGN(const MountEntry mount, find_mount(target));
    std::error_code ignored;
    if (const std::string hiding = canonical(target, ignored).string() + "@" + name;
        is_regular_file(target, ignored) && inode_at(hiding))
      return fail(Code::exists, "the file {} would hide that snapshot; rename it first", hiding);
    if (daemon.empty()) daemon = mount.control_socket();
    if (daemon != mount.control_socket()) {
      return fail(Code::invalid, "{} and {} are under two mounts, and cannot have one instant",
                  targets.front().string(), target.string());
    }
    request["inodes"].push_back(inode);
  }
  TRY(call_with_an_aim(targets.at(0), request));
  return ok();
}

Status create_snapshot_of(int file, const std::filesystem::path& directory, const std::string& name,
                          SnapshotIdentity identity, WallTime taken) {
  ASSIGN(const uint64_t inode, inode_at(fmt::format("/proc/self/fd/{}", file)));
  TRY(call_through_fences(directory,
                          {{"command", "snapshot-create"},
                           {"name", name},
                           {"identity", identity.value},
                           {"taken", taken.time_since_epoch().count()},
                           {"inodes", {inode}},
                           {"path_for_the_log", path_for_the_log(directory / "(new)")}}));
  return ok();
}

Status delete_snapshot(const SnapshotPath& snapshot) {
  return call_about(snapshot, "snapshot-delete");
}

Result<uint64_t> delete_snapshots(const std::filesystem::path& target,
                                  const std::optional<std::string>& name) {
  ASSIGN(const uint64_t inode, inode_at(target));
  Json request{{"command", "snapshot-delete-many"}, {"inodes", {inode}}, {"all", !name}};
  if (name) request["name"] = *name;
  ASSIGN(const Json aimed, ask_for_an_aim(target, request));
  if (!aimed.contains("aim")) return field<uint64_t>(aimed, "deleted");
  ASSIGN(const auto aims, field<std::vector<Json>>(aimed, "aim"));
  for (size_t count = 1; count <= aims.size(); ++count) {
    request["aim"].push_back(aims[count - 1]);
    if (count % aims_per_request != 0 && count != aims.size()) continue;
    TRY(call_through_fences(target, request));
    request.erase("aim");
  }
  return aims.size();
}

Status roll_back_to(const SnapshotPath& snapshot) {
  return call_about(snapshot, "snapshot-rollback");
}

Status resize_image(const std::filesystem::path& image, uint64_t size) {
  ASSIGN(const uint64_t inode, inode_at(image));
  TRY(call_with_an_aim(image, {{"command", "resize"}, {"inode", inode}, {"size", size}}));
  return ok();
}

}  // namespace atsfs::cli
