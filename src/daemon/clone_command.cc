#include "daemon/clone_command.h"

#include <spdlog/spdlog.h>

#include "daemon/aims.h"
#include "guest/cap_watch.h"
#include "volume/clones.h"

namespace atsfs {
namespace {

Result<CloneOrder> order_of(const Json& request) {
  CloneOrder order;
  ASSIGN(const uint64_t image, field<uint64_t>(request, "inode"));
  ASSIGN(const uint64_t directory, field<uint64_t>(request, "directory"));
  ASSIGN(const int64_t time, field<int64_t>(request, "time"));
  order.image = FileId::from_inode_number(image);
  order.directory = FileId::from_inode_number(directory);
  order.modified = WallTime(Duration(time));
  ASSIGN(order.snapshot, field<std::string>(request, "snapshot"));
  ASSIGN(const auto name, field<std::vector<uint8_t>>(request, "name"));  // it need not be UTF-8
  order.name.assign(name.begin(), name.end());
  ASSIGN(order.ownership.mode, field<uint32_t>(request, "mode"));
  ASSIGN(order.ownership.user, field<uint32_t>(request, "user"));
  ASSIGN(order.ownership.group, field<uint32_t>(request, "group"));
  return order;
}

// It moves when a name there is removed or changed.
Task<Result<int64_t>> mark_of(Volume& volume, FileId directory) {
  CO_ASSIGN(const Attributes found, co_await volume.attributes(directory));
  co_return found.changed.time_since_epoch().count();
}

// The time, to the nanosecond, tells this command's clone from another's of the same name. Without
// that, one may have been made, and then written, moved or deleted.
Task<Result<bool>> was_made_before(Volume& volume, const CloneOrder& order, const Json& request) {
  const Result<Attributes> found = co_await volume.lookup(order.directory, order.name);
  if (found && found->modified == order.modified) co_return true;
  if (!failed_with(found, Code::not_found)) CO_TRY(found);
  CO_ASSIGN(const int64_t mark, co_await mark_of(volume, order.directory));
  if (found || field<int64_t>(request, "mark") != mark) co_return fail(cut_off_in_doubt());
  co_return false;
}

Task<Result<Json>> clone(Host* host, Json request) {
  CO_ASSIGN(CloneOrder order, order_of(request));
  const std::shared_ptr<Volume> volume = host->volume();
  CO_ASSIGN(const Aim aim,
            co_await aim_of(request, volume->snapshots(), order.image, order.snapshot));
  if (wants_aim(request)) {
    CO_ASSIGN(const int64_t mark, co_await mark_of(*volume, order.directory));
    co_return Json{{"aim", aim}, {"mark", mark}};
  }
  order.meant = aim.snapshot;
  if (is_repeated(request)) {
    CO_ASSIGN(const bool is_done, co_await was_made_before(*volume, order, request));
    if (is_done) co_await volume->finish_name_change(order.directory, order.name);
    if (is_done) co_return Json::object();
  }
  CO_TRY(co_await host->cap_watch().check_room_in(order.directory, blocks_of_a_new_clone));
  CO_ASSIGN(const FileId made, co_await volume->snapshots().clone(order));
  spdlog::info("cloned snapshot '{}' of file {} to {:?} (file {})", order.snapshot,
               order.image.index, order.name, made.index);
  co_return Json::object();
}

Task<Result<Json>> clone_into_a_new_file(Host* host, Json request) {
  SnapshotId snapshot;
  CO_ASSIGN(const uint64_t image, field<uint64_t>(request, "inode"));
  snapshot.file = FileId::from_inode_number(image);
  CO_ASSIGN(snapshot.epoch.value, field<uint32_t>(request, "epoch"));
  CO_ASSIGN(snapshot.identity.value, field<uint64_t>(request, "identity"));
  CO_ASSIGN(std::string name, field<std::string>(request, "snapshot"));
  CO_ASSIGN(const uint64_t directory, field<uint64_t>(request, "directory"));
  CO_ASSIGN(const uint64_t into, field<uint64_t>(request, "into"));
  const std::shared_ptr<Volume> volume = host->volume();
  CO_TRY(co_await host->cap_watch().check_room_in(FileId::from_inode_number(directory),
                                                  blocks_of_a_new_clone));
  CO_ASSIGN(const std::unique_ptr<Handle> file,
            co_await volume->open(FileId::from_inode_number(into)));
  const Status status = co_await clone_into(volume->snapshots(), *file, snapshot, std::move(name));
  (void)co_await file->close();
  CO_TRY(status);
  co_return Json::object();
}

}  // namespace

void add_clone_command(Host& host) {
  host.add_command("clone", std::bind_front(clone, &host));
  host.add_command("clone-into", std::bind_front(clone_into_a_new_file, &host));
}

}  // namespace atsfs
