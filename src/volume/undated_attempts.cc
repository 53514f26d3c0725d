#include "volume/undated_attempts.h"

#include <random>

#include "map/snapshots.h"

namespace atsfs {
namespace {

struct Tally {
  uint64_t epochs = 0;
  size_t rows = 0, rows_of_a_whole_group = 0;  // that the request has made
};

Error cannot_tell() {
  return {Code::io,
          "the command was cut off, and may have taken effect. Until 'atsfs upgrade' nothing shows "
          "whether that was undone since; look, and run it again if need be"};
}

Task<Status> add_table(HostSession& session, FileId file, RequestId request, Tally& tally) {
  CO_ASSIGN(const SnapshotTable table, co_await read_snapshot_table(session, file));
  tally.epochs += table.epoch.value * std::mt19937_64(file.inode_number())();
  const auto row = std::ranges::find(table.snapshots, request, &SnapshotRow::request);
  if (row == table.snapshots.end()) co_return ok();
  ++tally.rows;
  tally.rows_of_a_whole_group = row->members;
  co_return ok();
}

Task<Result<Tally>> tally_tables(HostSession& session, Directories& directories,
                                 std::vector<FileId> targets, RequestId request) {
  CO_ASSIGN(const auto members, co_await find_members(session, directories, std::move(targets)));
  Tally tally;
  TaskGroup group(session.runtime());
  for (const Member& member : members) {
    co_await group.wait_until_fewer_than(members_at_once);
    group.spawn(add_table(session, member.file, request, tally));
  }
  CO_TRY(co_await group.join());
  co_return tally;
}

}  // namespace

Task<Result<uint64_t>> sum_of_epochs(HostSession& session, Directories& directories,
                                     std::vector<FileId> targets) {
  CO_ASSIGN(const Tally tally, co_await tally_tables(session, directories, std::move(targets), {}));
  co_return tally.epochs;
}

Task<Result<bool>> was_taken(HostSession& session, Directories& directories,
                             SnapshotRequest request, std::optional<uint64_t> epochs_before) {
  CO_ASSIGN(const Tally tally,
            co_await tally_tables(session, directories, request.files, request.id));
  if (tally.rows > 0 && tally.rows == tally.rows_of_a_whole_group) co_return true;
  if (tally.epochs == epochs_before.value_or(0)) co_return false;
  co_return fail(cannot_tell());
}

Task<Result<bool>> was_resized(Images& images, SnapshotRequest request) {
  CO_ASSIGN(const std::unique_ptr<Handle> handle, co_await images.open(request.files[0]));
  const uint64_t size = handle->size();
  CO_TRY(co_await handle->close());
  if (size == request.size) co_return true;
  co_return fail(cannot_tell());
}

}  // namespace atsfs
