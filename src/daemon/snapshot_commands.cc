#include "daemon/snapshot_commands.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "daemon/aims.h"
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

// Like "/srv/vms/web.raw (file 7)", with the number that `atsfs info --json` gives. The command
// supplies the path, since looking that up would cost reads while a guest is frozen.
std::string described(const Json& request, const std::vector<FileId>& files) {
  std::vector<uint32_t> numbers;
  std::ranges::transform(files, std::back_inserter(numbers),
                         [](FileId id) { return id.index.value; });
  const std::string path = field<std::string>(request, "path_for_the_log").value_or("an image");
  if (files.size() == 1) return fmt::format("{} (file {})", path, numbers.front());
  return fmt::format("{} and others (files {})", path, fmt::join(numbers, ", "));
}

SnapshotCall call_of(Host* host, const Json& request) {
  SnapshotCall call{.request = {field<uint64_t>(request, "request").value_or(0)},
                    .is_repeated = is_repeated(request),
                    .lock_tables = std::bind_front(&Host::locks, host)};
  if (const auto identity = field<uint64_t>(request, "identity")) call.identity = {*identity};
  if (const auto taken = field<int64_t>(request, "taken")) call.taken = WallTime(Duration(*taken));
  return call;
}

// The aim of a create or a resize is a count.
SnapshotCall counted_call_of(Host* host, const Json& request) {
  SnapshotCall call = call_of(host, request);
  if (const auto count = field<uint32_t>(request, "aim")) call.count_before = *count;
  if (const auto sum = field<uint64_t>(request, "epochs")) call.epochs_before = *sum;
  return call;
}

Task<Result<Json>> create(Host* host, Json request) {
  CO_ASSIGN(std::vector<FileId> targets, targets_of(request));
  CO_ASSIGN(const std::string name, field<std::string>(request, "name"));
  const std::shared_ptr<Volume> volume = host->volume();
  if (wants_aim(request) && !volume->features().has(Feature::dated_sizes)) {
    CO_ASSIGN(const uint64_t sum, co_await volume->snapshots().sum_of_epochs(std::move(targets)));
    co_return Json{{"aim", 0}, {"epochs", sum}};
  }
  if (wants_aim(request)) {
    CO_ASSIGN(const uint32_t count,
              co_await volume->snapshots().count_past_requests(std::move(targets)));
    co_return Json{{"aim", count}};
  }
  CO_TRY(co_await volume->snapshots().create(targets, name, counted_call_of(host, request)));
  spdlog::info("took snapshot '{}' of {}", name, described(request, targets));
  co_return Json::object();
}

using AimedChange = Task<Status> (Snapshots::*)(Aim, SnapshotCall);

Task<Result<Json>> change_one(Host* host, Json request, AimedChange change, const char* verb) {
  CO_ASSIGN(const uint64_t inode, field<uint64_t>(request, "inode"));
  CO_ASSIGN(const std::string name, field<std::string>(request, "name"));
  const std::shared_ptr<Volume> volume = host->volume();
  Snapshots& snapshots = volume->snapshots();
  CO_ASSIGN(const Aim aim,
            co_await aim_of(request, snapshots, FileId::from_inode_number(inode), name));
  if (wants_aim(request)) co_return Json{{"aim", aim}};
  CO_TRY(co_await (snapshots.*change)(aim, call_of(host, request)));
  spdlog::info("{} snapshot '{}' of {}", verb, name,
               described(request, {FileId::from_inode_number(inode)}));
  co_return Json::object();
}

Task<Result<Json>> remove(Host* host, Json request) {
  return change_one(host, std::move(request), &Snapshots::remove, "deleted");
}

Task<Result<Json>> roll_back_one(Host* host, Json request) {
  return change_one(host, std::move(request), &Snapshots::roll_back, "rolled back to");
}

// With "all", whatever their names.
Task<Result<std::vector<Aim>>> aims_of(const Json& request, Snapshots& snapshots) {
  if (request.contains("aim")) co_return field<std::vector<Aim>>(request, "aim");
  if (is_repeated(request) && !wants_aim(request)) co_return fail(cut_off_in_doubt());
  CO_ASSIGN(std::vector<FileId> targets, targets_of(request));
  std::optional<std::string> name;
  if (!field<bool>(request, "all").value_or(false)) {
    CO_ASSIGN(name, field<std::string>(request, "name"));
  }
  CO_ASSIGN(const auto aims, co_await snapshots.aim_at_all(std::move(targets), name));
  if (name && aims.empty())
    co_return fail(Code::not_found, "no file there has a snapshot '{}'", *name);
  co_return aims;
}

Task<Result<Json>> remove_many(Host* host, Json request) {
  const std::shared_ptr<Volume> volume = host->volume();
  CO_ASSIGN(const std::vector<Aim> aims, co_await aims_of(request, volume->snapshots()));
  if (wants_aim(request)) co_return Json{{"aim", aims}};
  CO_TRY(co_await volume->snapshots().remove_all(aims, call_of(host, request)));
  spdlog::info("deleted {} snapshots of {}", aims.size(),
               described(request, targets_of(request).value_or(std::vector<FileId>())));
  co_return Json{{"deleted", aims.size()}};
}

Task<Result<Json>> resize(Host* host, Json request) {
  CO_ASSIGN(const uint64_t inode, field<uint64_t>(request, "inode"));
  CO_ASSIGN(const uint64_t size, field<uint64_t>(request, "size"));
  const std::shared_ptr<Volume> volume = host->volume();
  const FileId file = FileId::from_inode_number(inode);
  if (wants_aim(request) && !volume->features().has(Feature::dated_sizes))
    co_return Json{{"aim", 0}, {"epochs", 0}};
  if (wants_aim(request)) {
    CO_ASSIGN(const uint32_t count, co_await volume->snapshots().count_shrinks(file));
    co_return Json{{"aim", count}};
  }
  CO_TRY(co_await volume->snapshots().resize(file, size, counted_call_of(host, request)));
  spdlog::info("resized {} to {} bytes", described(request, {file}), size);
  co_return Json::object();
}

Task<Result<Json>> flatten(Host* host, Json request) {
  CO_ASSIGN(const uint64_t inode, field<uint64_t>(request, "inode"));
  const std::shared_ptr<Volume> volume = host->volume();
  CO_TRY(co_await volume->snapshots().flatten(FileId::from_inode_number(inode)));
  spdlog::info("began to flatten {}", described(request, {FileId::from_inode_number(inode)}));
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

Task<Result<Json>> offer_aims(Json) { co_return Json{{"aim", true}}; }

}  // namespace

void add_snapshot_commands(Host& host) {
  host.add_command("aims", offer_aims);
  host.add_command("snapshot-create", std::bind_front(create, &host));
  host.add_command("snapshot-delete", std::bind_front(remove, &host));
  host.add_command("snapshot-delete-many", std::bind_front(remove_many, &host));
  host.add_command("snapshot-rollback", std::bind_front(roll_back_one, &host));
  host.add_command("flatten", std::bind_front(flatten, &host));
  host.add_command("flatten-progress", std::bind_front(flatten_progress, &host));
  host.add_command("resize", std::bind_front(resize, &host));
}

}  // namespace atsfs
