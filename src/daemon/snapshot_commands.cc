#include "daemon/snapshot_commands.h"

#include <spdlog/spdlog.h>

#include "volume/flattening.h"
#include "volume/snapshots.h"

namespace atsfs {
namespace {

Result<std::vector<FileId>> targets_of(const Json& request) {
  ASSIGN(const auto inodes, field<std::vector<uint64_t>>(request, "inodes"));
  std::vector<FileId> targets;
  std::ranges::transform(inodes, std::back_inserter(targets), FileId::from_inode_number);
  return targets;
}

SnapshotCall call_of(const Json& request) {
  SnapshotCall call{.request = {field<uint64_t>(request, "request").value_or(0)},
                    .is_repeated = field<bool>(request, "is_repeated").value_or(false)};
  if (const auto identity = field<uint64_t>(request, "identity")) call.identity = {*identity};
  return call;
}

Task<Result<Json>> create(Host* host, Json request) {
  CO_ASSIGN(std::vector<FileId> targets, targets_of(request));
  CO_ASSIGN(const std::string name, field<std::string>(request, "name"));
  const std::shared_ptr<Volume> volume = host->volume();
  CO_TRY(co_await volume->snapshots().create(std::move(targets), name, call_of(request)));
  spdlog::info("took snapshot '{}' of inodes {}", name, request["inodes"].dump());
  co_return Json::object();
}

Task<Result<Json>> remove(Host* host, Json request) {
  CO_ASSIGN(const uint64_t inode, field<uint64_t>(request, "inode"));
  CO_ASSIGN(const std::string name, field<std::string>(request, "name"));
  const std::shared_ptr<Volume> volume = host->volume();
  CO_TRY(co_await volume->snapshots().remove(FileId::from_inode_number(inode), name,
                                             call_of(request)));
  spdlog::info("deleted snapshot '{}' of inode {}", name, inode);
  co_return Json::object();
}

// With "all", whatever their names.
Task<Result<Json>> remove_many(Host* host, Json request) {
  CO_ASSIGN(std::vector<FileId> targets, targets_of(request));
  std::optional<std::string> name;
  if (!field<bool>(request, "all").value_or(false)) {
    CO_ASSIGN(name, field<std::string>(request, "name"));
  }
  const std::shared_ptr<Volume> volume = host->volume();
  CO_ASSIGN(const size_t count,
            co_await volume->snapshots().remove_from_all(std::move(targets), name));
  if (name && count == 0 && !call_of(request).is_repeated)
    co_return fail(Code::not_found, "no file there has a snapshot '{}'", *name);
  spdlog::info("deleted {} snapshots of inodes {}", count, request["inodes"].dump());
  co_return Json{{"deleted", count}};
}

Task<Result<Json>> roll_back(Host* host, Json request) {
  CO_ASSIGN(const uint64_t inode, field<uint64_t>(request, "inode"));
  CO_ASSIGN(const std::string name, field<std::string>(request, "name"));
  const std::shared_ptr<Volume> volume = host->volume();
  CO_TRY(co_await volume->snapshots().roll_back(FileId::from_inode_number(inode), name));
  spdlog::info("rolled inode {} back to snapshot '{}'", inode, name);
  co_return Json::object();
}

Task<Result<Json>> resize(Host* host, Json request) {
  CO_ASSIGN(const uint64_t inode, field<uint64_t>(request, "inode"));
  CO_ASSIGN(const uint64_t size, field<uint64_t>(request, "size"));
  const std::shared_ptr<Volume> volume = host->volume();
  CO_TRY(co_await volume->snapshots().resize(FileId::from_inode_number(inode), size));
  spdlog::info("resized inode {} to {} bytes", inode, size);
  co_return Json::object();
}

Task<Result<Json>> flatten(Host* host, Json request) {
  CO_ASSIGN(const uint64_t inode, field<uint64_t>(request, "inode"));
  const std::shared_ptr<Volume> volume = host->volume();
  CO_TRY(co_await volume->snapshots().flatten(FileId::from_inode_number(inode)));
  spdlog::info("began to flatten inode {}", inode);
  co_return Json::object();
}

Task<Result<Json>> flatten_progress(Host* host, Json request) {
  CO_ASSIGN(const uint64_t inode, field<uint64_t>(request, "inode"));
  CO_ASSIGN(const uint64_t position, field<uint64_t>(request, "position"));
  const std::shared_ptr<Volume> volume = host->volume();
  CO_ASSIGN(const FlatteningProgress progress,
            co_await look_at_flattening(volume->snapshots().context(),
                                        FileId::from_inode_number(inode), position));
  co_return Json{{"state", progress.state},
                 {"position", progress.position},
                 {"size", progress.size},
                 {"own_bytes", progress.own_bytes},
                 {"may_have_clones", progress.may_have_clones}};
}

}  // namespace

void add_snapshot_commands(Host& host) {
  host.add_command("snapshot-create", std::bind_front(create, &host));
  host.add_command("snapshot-delete", std::bind_front(remove, &host));
  host.add_command("snapshot-delete-many", std::bind_front(remove_many, &host));
  host.add_command("snapshot-rollback", std::bind_front(roll_back, &host));
  host.add_command("flatten", std::bind_front(flatten, &host));
  host.add_command("flatten-progress", std::bind_front(flatten_progress, &host));
  host.add_command("resize", std::bind_front(resize, &host));
}

}  // namespace atsfs
