#include "daemon/backup_commands.h"

#include "image/snapshot_reader.h"
#include "image/snapshot_space.h"
#include "volume/receiving.h"
#include "volume/snapshots.h"

namespace atsfs {
namespace {

constexpr Duration longest_wait_for_rejoin = 10s;

using Look = Task<Result<Json>> (*)(Snapshots& snapshots, FileId file, const Json& request);

// A snapshot is named by the [epoch, identity] that its list gave.
Result<SnapshotId> snapshot_in(const Json& request, const char* name, FileId file) {
  using Key = std::pair<uint32_t, uint64_t>;
  ASSIGN(const Key key, field<Key>(request, name));
  return SnapshotId{file, {key.first}, {key.second}};
}

Task<Result<Json>> list(Snapshots& snapshots, FileId file, const Json& request) {
  CO_ASSIGN(const bool with_space, field<bool>(request, "with_space"));
  CO_ASSIGN(const std::shared_ptr<SnapshotView> view,
            co_await SnapshotView::load(snapshots.context(), file));
  const std::vector<SnapshotRow>& rows = view->table().snapshots;
  std::vector<uint64_t> frees(rows.size());
  if (with_space) {
    CO_ASSIGN(frees, co_await space_freed_by_deleting(*view));
  }
  Json listed = Json::array();
  for (size_t index = 0; index < rows.size(); ++index) {
    const SnapshotRow& row = rows[index];
    if (row.state == SnapshotState::closing) continue;
    listed.push_back({{"name", row.name},
                      {"size", row.size},
                      {"time", row.time.time_since_epoch().count()},
                      {"epoch", row.epoch.value},
                      {"identity", row.identity.value},
                      {"is_cloned", row.state == SnapshotState::clonable},
                      {"frees", frees[index]}});
  }
  co_return listed;
}

Task<Result<Json>> changes(Snapshots& snapshots, FileId file, const Json& request) {
  CO_ASSIGN(const SnapshotId snapshot, snapshot_in(request, "snapshot", file));
  CO_ASSIGN(const uint64_t offset, field<uint64_t>(request, "offset"));
  std::optional<SnapshotId> base;
  if (request.contains("base")) {
    const uint64_t inode = field<uint64_t>(request, "base_inode").value_or(file.inode_number());
    CO_ASSIGN(base, snapshot_in(request, "base", FileId::from_inode_number(inode)));
  }
  const std::shared_ptr<SnapshotReader> reader = snapshots.reader_of(snapshot);
  CO_ASSIGN(const Changes found, co_await reader->changes(base, offset));
  Json extents = Json::array();
  for (const auto& [at, length, is_zero] : found.extents) extents.push_back({at, length, is_zero});
  co_return Json{{"extents", std::move(extents)}, {"end", found.end}};
}

Task<Result<Json>> has_image_changed(Snapshots& snapshots, FileId file, const Json& request) {
  CO_ASSIGN(const SnapshotId snapshot, snapshot_in(request, "snapshot", file));
  SnapshotReader reader(snapshots.context(), snapshot);
  CO_ASSIGN(const bool has_changed, co_await reader.has_image_changed());
  co_return Json{{"has_changed", has_changed}};
}

Task<Result<Json>> receive(Host* host, Json request) {
  CO_ASSIGN(const uint64_t image, field<uint64_t>(request, "inode"));
  CO_ASSIGN(const uint64_t spool, field<uint64_t>(request, "spool"));
  ReceiveOrder order{.image = FileId::from_inode_number(image),
                     .spool = FileId::from_inode_number(spool),
                     .is_repeated = field<bool>(request, "is_repeated").value_or(false)};
  CO_ASSIGN(order.size_before, field<uint64_t>(request, "size"));
  CO_ASSIGN(order.request.value, field<uint64_t>(request, "request"));
  const std::shared_ptr<Volume> volume = host->volume();
  CO_TRY(co_await receive_stream(*volume, order));
  co_return Json::object();
}

// It changes nothing, so a fence only makes it begin again.
Task<Result<Json>> serve(Host* host, Look look, Json request) {
  CO_ASSIGN(const uint64_t inode, field<uint64_t>(request, "inode"));
  for (std::optional<Instant> deadline;; co_await host->loop().sleep(20ms)) {
    const std::shared_ptr<Volume> volume = host->volume();
    Result<Json> answer =
        co_await look(volume->snapshots(), FileId::from_inode_number(inode), request);
    if (!deadline) deadline = host->loop().now() + longest_wait_for_rejoin;
    if (!failed_with(answer, Code::fenced) || host->loop().now() > *deadline) co_return answer;
  }
}

}  // namespace

void add_backup_commands(Host& host) {
  host.add_command("receive", std::bind_front(receive, &host));
  host.add_command("snapshot-list", std::bind_front(serve, &host, list));
  host.add_command("snapshot-changes", std::bind_front(serve, &host, changes));
  host.add_command("snapshot-compare", std::bind_front(serve, &host, has_image_changed));
}

}  // namespace atsfs
