#include "image/heirs.h"

#include "base/hooks.h"
#include "map/snapshots.h"

namespace atsfs {
namespace {

constexpr uint32_t files_per_read = 256;
constexpr Epoch any_epoch = last_epoch;

bool may_be_an_heir(const Result<Stamped<LeaseRecord>>& found, CloneOrigin origin) {
  if (!found) return guard("unreadable_lease_keeps_origins");
  const LeaseRecord& lease = found->record;
  return lease.in_use && lease.origin.file == origin.file &&
         (lease.origin.epoch == origin.epoch || origin.epoch == any_epoch);
}

bool has_no_heir(const ImageContext& context, const TidyQueue::Job& job, Epoch epoch) {
  const auto walk = job.next_heirs.find(epoch);
  return walk != job.next_heirs.end() && walk->second.value == context.geometry().files;
}

Task<Result<bool>> review(ImageContext& context, Content& file, TidyQueue::Job& job,
                          bool is_deleted) {
  CO_ASSIGN(const Semaphore::Permit turn, co_await take_turn_at(file));
  Epochs& epochs = file.map()->epochs();
  SnapshotTable next = epochs.table();
  std::erase_if(next.snapshots, [&](const SnapshotRow& row) {
    return row.state == SnapshotState::closing ? has_no_heir(context, job, row.epoch)
                                               : is_deleted && row.state == SnapshotState::plain;
  });
  for (SnapshotRow& row : next.snapshots) {
    if (!is_deleted) break;
    row.state = SnapshotState::closing;
    row.name.clear();
  }
  if (next != epochs.table()) {
    file.map()->amend_root().collection_due = true;
    CO_TRY(co_await file.publish());
    drop_dead_branches(next);
    CO_TRY(co_await epochs.write(next));
  }
  const auto earlier = std::exchange(job.next_heirs, {});
  bool has_a_new_walk = false;
  for (const SnapshotRow& row : next.snapshots) {
    if (row.state != SnapshotState::closing) continue;
    const auto walk = earlier.find(row.epoch);
    has_a_new_walk |= walk == earlier.end();
    job.next_heirs[row.epoch] = walk == earlier.end() ? FileIndex{} : walk->second;
  }
  co_return has_a_new_walk;
}

}  // namespace

Task<Status> look_for_heirs(ImageContext& context, ChorePace& pace, FileId file,
                            TidyQueue::Job& job) {
  const Geometry& geometry = context.geometry();
  std::vector<Epoch> walking;
  for (const auto& [epoch, next] : job.next_heirs) {
    if (next.value < geometry.files) walking.push_back(epoch);
  }
  auto place_of = [&](Epoch epoch) -> FileIndex& { return job.next_heirs.at(epoch); };
  for (FileIndex end; !walking.empty();) {
    const FileIndex first = place_of(std::ranges::min(walking, {}, place_of));
    // The heir at which a walk has rested is most likely still there.
    end = first + std::min(first == end ? files_per_read : 1, geometry.files - first.value);
    CO_ASSIGN(const ChorePace::Step step, co_await pace.begin_step());
    CO_ASSIGN(const Bytes table, co_await context.session.read_table(
                                     geometry.lease(first), 2 * (end - first), Lane::background));
    std::erase_if(walking, [&](Epoch epoch) {
      FileIndex& next = place_of(epoch);
      for (; next < end; ++next) {
        const auto sector = sector_at(table, 2 * (next - first));
        const auto lease = decode<LeaseRecord>(sector, geometry, geometry.lease(next));
        if (may_be_an_heir(lease, {file, epoch})) return true;
      }
      if (next.value < geometry.files) return false;
      reached("origin_lost_its_last_heir");
      context.tidy_queue.add(file);  // which tells peers that space is coming
      return true;
    });
  }
  co_return ok();
}

bool has_a_finished_walk(const ImageContext& context, const TidyQueue::Job& job) {
  return std::ranges::any_of(
      job.next_heirs, [&](const auto& walk) { return has_no_heir(context, job, walk.first); });
}

Task<Result<bool>> review_closing_snapshots(ImageContext& context, Content& file,
                                            TidyQueue::Job& job) {
  if (file.map()->epochs().table().has(SnapshotState::closing))
    co_return co_await review(context, file, job, false);
  job.next_heirs.clear();
  co_return false;
}

Task<Result<Estate>> review_estate(ImageContext& context, Content& file, TidyQueue::Job& job) {
  Epochs& epochs = file.map()->epochs();
  // An earlier turn may have freed the index, and the table with it.
  Status loaded;
  if (file.root().has_table) loaded = co_await epochs.load();
  if (failed_with(loaded, Code::damaged) || failed_with(loaded, Code::io)) {
    if (has_no_heir(context, job, any_epoch) || !guard("unreadable_table_keeps_an_origin"))
      co_return Estate::unclaimed;
    std::erase_if(job.next_heirs, [](const auto& walk) { return walk.first != any_epoch; });
    co_return job.next_heirs.try_emplace(any_epoch).second ? Estate::unsearched
                                                           : Estate::kept_whole;
  }
  CO_TRY(loaded);
  if (!epochs.table().may_have_clones() || !guard("deleted_template_is_kept")) {
    job.next_heirs.clear();
    co_return Estate::unclaimed;
  }
  CO_ASSIGN(const bool has_a_new_walk, co_await review(context, file, job, true));
  if (has_a_new_walk) co_return Estate::unsearched;
  co_return job.next_heirs.empty() ? Estate::unclaimed : Estate::kept;
}

void note_heir_is_gone(ImageContext& context, CloneOrigin origin) {
  if (origin == CloneOrigin{}) return;
  context.notices.post(origin.file);
  context.heartbeat.announce_soon();
  // Many removals then share a look, and our flag stays up until a holder has raised its own.
  context.tidy_queue.add(origin.file, 2 * context.session.beat_interval());
}

}  // namespace atsfs
