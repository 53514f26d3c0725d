#include "map/snapshots.h"

#include "base/hooks.h"
#include "lease/file_records.h"

namespace atsfs {
namespace {

// A new epoch may add a version to any MiB, and a guest's write must always find a plane for that.
constexpr uint8_t most_planes_for_a_new_epoch = max_planes - 10;

Epochs& epochs_of(Content& file) { return file.map()->epochs(); }

Result<SnapshotRow> find_snapshot(Content& file, const std::string& name,
                                  std::optional<SnapshotKey> only = {}) {
  const SnapshotRow* row = epochs_of(file).table().find(name);
  const bool is_a_namesake = row && only && *only != SnapshotKey{row->epoch, row->identity} &&
                             guard("command_spares_a_namesake");
  if (row && !is_a_namesake) return *row;
  return fail(no_such_snapshot(name));
}

Status check_room_for_an_epoch(Content& file) {
  if (file.root().planes >= most_planes_for_a_new_epoch && file.root().collection_due) {
    return fail(Code::not_ready, "deleted snapshots of this file have yet to be freed; try later");
  }
  if (epochs_of(file).current() < last_epoch) return ok();
  return fail(Code::too_large, "this file has had too many snapshots; copy it to a new file");
}

Status check_may_take(Content& file, const std::string& name) {
  if (std::max(file.root().size, file.size()) > max_versioned_bytes ||
      file.root().mapped_end > wide_end) {
    return fail(too_large_for_snapshots());
  }
  SnapshotTable next = epochs_of(file).table();
  if (next.find(name)) return fail(Code::exists, "there is a snapshot '{}' already", name);
  next.snapshots.push_back({.name = name});
  if (!next.fits(1)) return fail(Code::too_large, "this file has too many snapshots; delete one");
  return check_room_for_an_epoch(file);
}

Task<Status> prepare_for_a_cut(Content& file) {
  CO_TRY(co_await file.get_ready_for_a_cut());
  co_return co_await file.map()->add_table();
}

// It waits for the requests from before the cut even if it then fails, since they may still be
// writing to versions that would otherwise count as private.
Task<Status> seal(Content& file, SnapshotRow row) {
  if (guard("seal_waits_for_older_writes")) co_await file.outwait_earlier_requests();
  const bool may_pack =
      file.has(Feature::packs) && file.root().planes > 0 && file.root().newest_epoch >= row.epoch;
  if (may_pack) file.map()->amend_root().collection_due = true;
  Status status = co_await file.publish();
  SnapshotTable next = epochs_of(file).table();
  next.snapshots.push_back(std::move(row));
  if (status) status = co_await epochs_of(file).write(std::move(next));
  if (!status || may_pack) file.map()->note_collection_due();
  epochs_of(file).end_cut();
  co_return status;
}

void note_as_past(SnapshotTable& table, PastRequest done) {
  std::erase_if(table.past, [&](PastRequest other) { return other.request == done.request; });
  if (done.request != RequestId{}) table.past.push_back(done);
}

// The root must be published before the table that note_as_past() has changed.
void count_as_past(Content& file) {
  if (file.has(Feature::dated_sizes)) ++file.map()->amend_root().past_requests;
}

// Whether a request that has become past since `before` may have dropped out of some table.
bool may_have_forgotten(std::span<Content* const> files, uint32_t before) {
  uint32_t since = -before;
  for (const Content* file : files) since += file->root().past_requests;
  return std::ranges::any_of(files, [&](Content* file) {
    return std::min(since, file->root().past_requests) > epochs_of(*file).table().past.size();
  });
}

// A command that has undone its own snapshot may take it again.
enum class Removal { undoing, deletion };

// With the file's turn.
Task<Status> remove_row(Content& file, const std::string& name,
                        Removal removal = Removal::undoing) {
  CO_ASSIGN(const SnapshotRow row, find_snapshot(file, name));
  file.map()->note_collection_due();
  if (removal == Removal::deletion) count_as_past(file);
  CO_TRY(co_await file.publish());
  SnapshotTable next = epochs_of(file).table();
  const auto place = std::ranges::find(next.snapshots, row);
  if (row.state == SnapshotState::plain) {
    next.snapshots.erase(place);
  } else {
    place->state = SnapshotState::closing;
    place->name.clear();
  }
  if (removal == Removal::deletion && guard("deleted_snapshot_is_not_taken_again"))
    note_as_past(next, {row.request, row.epoch});
  drop_dead_branches(next);
  co_return co_await epochs_of(file).write(std::move(next));
}

const SnapshotRow* find_made_by(Content& file, const std::string& name, RequestId request) {
  const SnapshotRow* row = epochs_of(file).table().find(name);
  return row && request != RequestId{} && row->request == request ? row : nullptr;
}

// With the files' turns. True if an earlier attempt has made the whole group.
Task<Result<bool>> settle_earlier_attempt(std::span<Content* const> files, const std::string& name,
                                          RequestId request) {
  std::vector<Content*> made;
  size_t deleted = 0;
  for (Content* file : files) {
    if (find_made_by(*file, name, request)) made.push_back(file);
    deleted += epochs_of(*file).table().find_past(request) != nullptr;
  }
  if (made.empty() && deleted == 0) co_return false;
  const size_t members =
      made.empty() ? files.size() : find_made_by(*made[0], name, request)->members;
  if (made.size() + deleted == members || !guard("part_of_a_group_is_replaced")) co_return true;
  reached("part_of_a_group_was_replaced");
  for (Content* file : made) CO_TRY(co_await remove_row(*file, name));
  if (deleted == 0) co_return false;
  co_return fail(Code::not_found, "the snapshot '{}' was deleted while it was being taken", name);
}

// Only a table that is known to be on neither copy has had no reader.
Task<bool> may_have_been_seen(JournalledMap& map) {
  const Result<SnapshotTable> stored = co_await map.epochs().read_again();
  const SnapshotTable& old = map.epochs().table();
  co_return !stored || stored->snapshots != old.snapshots || stored->branches != old.branches;
}

Status check_all_may_take(std::span<Content* const> files, const std::string& name,
                          const SnapshotOptions& options) {
  for (Content* file : files) {
    Status may = options.may_take ? options.may_take(file->root().file) : ok();
    if (may) may = check_may_take(*file, name);
    if (may) continue;
    if (files.size() == 1 || !options.name_of) return may;
    return fail(may.error().code, "{}: {}", options.name_of(file->root().file),
                may.error().message);
  }
  return ok();
}

}  // namespace

// That also hides a cut which was never sealed, so the root must first ask for its collection.
Task<Status> restore_table(JournalledMap& map) {
  Epochs& epochs = map.epochs();
  if (epochs.current() > epochs.table().epoch || epochs.awaits_the_root()) {
    map.note_collection_due();
    CO_TRY(co_await JournalledMap::checkpoint({map.shared_from_this()}, Lane::metadata));
  }
  // A view with the old root must not get the table that no longer depends on it.
  if (epochs.awaits_the_root()) CO_TRY(co_await epochs.outdate_views());
  const std::optional<SnapshotTable>& failed = epochs.in_doubt();
  bool is_finished = failed && failed->snapshots.size() <= epochs.table().snapshots.size() &&
                     guard("seen_table_is_not_taken_back");
  if (is_finished) is_finished = co_await may_have_been_seen(map);
  co_return co_await epochs.write(is_finished ? *failed : epochs.table());
}

Task<Result<Semaphore::Permit>> take_turn_at(Content& file) {
  for (;;) {
    CO_TRY(co_await file.map()->settle_table());
    Semaphore::Permit turn = co_await epochs_of(file).take_turn();
    if (epochs_of(file).is_settled()) co_return turn;
  }
}

Task<Status> take_snapshots(std::vector<Content*> files, std::string name, RequestId request,
                            SnapshotOptions options) {
  CO_TRY(check_snapshot_name(name));
  // Two groups that overlap take their turns in one order.
  std::ranges::sort(files, {}, [](const Content* file) { return file->root().file; });
  files.erase(std::ranges::unique(files).begin(), files.end());
  if (files.empty()) co_return ok();
  std::vector<Semaphore::Permit> turns;
  for (Content* file : files) {
    // A draft has the turn for long, and the group's other leases must not be kept all that time.
    if (files.size() > 1 && epochs_of(*file).expects_a_draft())
      co_return fail(Code::busy,
                     "`atsfs receive` is changing one of these files; wait for its end");
    CO_ASSIGN(Semaphore::Permit turn, co_await take_turn_at(*file));
    turns.push_back(std::move(turn));
  }
  CO_ASSIGN(const bool is_done, co_await settle_earlier_attempt(files, name, request));
  if (is_done) co_return ok();
  if (options.past_requests && may_have_forgotten(files, *options.past_requests) &&
      guard("forgotten_snapshot_is_not_taken_again"))
    co_return fail(cut_off_in_doubt());
  CO_TRY(check_all_may_take(files, name, options));
  Runtime& runtime = files[0]->runtime();
  TaskGroup group(runtime);
  for (Content* file : files) group.spawn(prepare_for_a_cut(*file));
  CO_TRY(co_await group.join());

  // There is no wait from here until every file is cut. Workers run on, but once a file is cut,
  // each write to it needs the core.
  CO_TRY(check_all_may_take(files, name, options));
  std::vector<SnapshotRow> rows;
  rows.reserve(files.size());
  for (Content* file : files) {
    if (!guard("group_is_cut_in_one_turn")) co_await runtime.sleep(5ms);
    SnapshotIdentity drawn{runtime.random()};
    if (options.identify) drawn = options.identify(file->root().file, drawn.value);
    rows.push_back(
        {.epoch = epochs_of(*file).cut(),
         .size = file->size(),
         .time = rows.empty() ? options.taken.value_or(runtime.wall_time()) : rows[0].time,
         .identity = options.identity != SnapshotIdentity{} ? options.identity : drawn,
         .request = request,
         .members = uint16_t(files.size()),
         .name = name});
  }
  for (size_t index = 0; index < files.size(); ++index)
    group.spawn(seal(*files[index], rows[index]));
  const Status sealed = co_await group.join();
  for (Content* file : files) {
    if (sealed) break;
    Epochs& epochs = epochs_of(*file);
    group.spawn(epochs.is_settled() ? remove_row(*file, name) : restore_table(*file->map()));
  }
  (void)co_await group.join();
  co_return sealed;
}

Task<Status> remove_snapshot(Content& file, std::string name, std::optional<SnapshotKey> only) {
  CO_ASSIGN(const Semaphore::Permit turn, co_await take_turn_at(file));
  CO_TRY(find_snapshot(file, name, only));
  const Status removed = co_await remove_row(file, name, Removal::deletion);
  if (epochs_of(file).is_settled()) co_return removed;
  co_return fail(removed.error().code, "{}. The snapshot may have been deleted",
                 removed.error().message);
}

Task<Status> undo_snapshot(Content& file, std::string name, RequestId request) {
  CO_ASSIGN(const Semaphore::Permit turn, co_await take_turn_at(file));
  co_return find_made_by(file, name, request) ? co_await remove_row(file, name) : ok();
}

Task<Status> make_clonable(Content& file, std::string name) {
  CO_ASSIGN(const Semaphore::Permit turn, co_await take_turn_at(file));
  CO_ASSIGN(const SnapshotRow row, find_snapshot(file, name));
  if (row.state == SnapshotState::clonable) co_return ok();
  // A fill that ended after the checkpoint would make garbage of what clones read from.
  if (guard("no_fill_begins_under_a_first_clone")) epochs_of(file).pin(row.epoch);
  if (guard("first_clone_waits_for_fills")) co_await file.outwait_earlier_requests();
  Status status;
  if (guard("first_clone_checkpoints")) status = co_await file.publish();
  SnapshotTable next = epochs_of(file).table();
  std::ranges::find(next.snapshots, row)->state = SnapshotState::clonable;
  if (status) status = co_await epochs_of(file).write(std::move(next));
  epochs_of(file).pin(std::nullopt);
  co_return status;
}

Task<Status> roll_back(Content& file, std::string name, RequestId request,
                       std::optional<SnapshotKey> only) {
  CO_ASSIGN(const Semaphore::Permit turn, co_await take_turn_at(file));
  CO_ASSIGN(const SnapshotRow row, find_snapshot(file, name, only));
  CO_TRY(check_room_for_an_epoch(file));
  SnapshotTable next = epochs_of(file).table();
  next.epoch = epochs_of(file).current() + 1;
  const Branch branch{next.epoch, row.epoch};
  next.branches.push_back(branch);
  note_as_past(next, {request, next.epoch});
  drop_dead_branches(next);
  if (!next.fits()) co_return fail(Code::too_large, "this file has too many snapshots; delete one");

  // After a crash the next writer trims whatever lies beyond the size. So the file grows before the
  // table is written, and shrinks afterwards.
  if (row.size > file.size() && guard("rollback_grows_first"))
    CO_TRY(co_await file.truncate(row.size));
  file.map()->note_collection_due();
  count_as_past(file);
  CO_TRY(co_await file.publish());
  const Status written = co_await epochs_of(file).write(std::move(next));
  if (!written) {
    file.tables().forget();
    const Status settled = co_await restore_table(*file.map());
    if (!settled) {
      co_return fail(failed_with(settled, Code::fenced) ? Code::fenced : Code::io,
                     "{}. The rollback may have been made; run it again", written.error().message);
    }
    if (std::ranges::count(epochs_of(file).table().branches, branch) == 0) co_return written;
  }
  // Even at the same size, this clears what an append left beyond the snapshot's end at its cut.
  co_return co_await file.truncate(row.size);
}

Task<Result<SnapshotTable>> read_snapshot_table(HostSession& session, FileId file) {
  CO_ASSIGN(StoredTable stored, co_await read_stored_table(session, file));
  co_return std::move(stored.table);
}

Task<Result<StoredTable>> read_stored_table(HostSession& session, FileId file) {
  CO_ASSIGN(const auto root, co_await read_root(session, file, false));
  if (!root.page.has_table) co_return StoredTable{{.file = file}};
  // Our two reads can each have met one of the holder's two writes.
  for (bool is_last = false;; is_last = true) {
    CO_ASSIGN(const PageCopies copies,
              co_await PageCopies::read(session, root.page.table_address(), 1, Lane::metadata));
    auto chosen = copies.choose<SnapshotTable>(0, session.geometry(), file);
    if (chosen) {
      const bool was_pending = chosen->page.decide_by(root.page.size);
      co_return StoredTable{chosen->page, copies.are_equal(0) && !was_pending, root.page.origin,
                            root.page.size, root.page.write_count};
    }
    CO_TRY(co_await read_file(session, file));  // or its blocks are another file's by now
    if (is_last) co_return fail(chosen.error());
  }
}

Task<Status> check_loses_no_snapshot(ImageContext& context, FileId file) {
  const Result<SnapshotTable> table = co_await read_snapshot_table(context.session, file);
  if (failed_with(table, Code::damaged) || failed_with(table, Code::stale)) co_return ok();
  CO_TRY(table);
  auto has_a_name = [](const SnapshotRow& row) { return !row.name.empty(); };
  if (std::ranges::none_of(table->snapshots, has_a_name)) co_return ok();
  co_return fail(Code::not_permitted,
                 "this file has snapshots; delete them first, with 'atsfs snapshot delete --all'");
}

Status check_room_for_a_snapshot(Content& file, const std::string& name) {
  return check_may_take(file, name);
}

Error cut_off_in_doubt() {
  return {Code::io,
          "the command was cut off, and may have taken effect. Something has changed since, so it "
          "was not repeated; look, and run it again if need be"};
}

Error no_such_snapshot(std::string_view name) {
  return {Code::not_found, fmt::format("there is no snapshot '{}'", name)};
}

}  // namespace atsfs
