#include "volume/clones.h"

#include "base/hooks.h"
#include "map/headroom.h"
#include "map/origin.h"
#include "map/snapshots.h"
#include "names/directories.h"

namespace atsfs {
namespace {

// The copies of a table differ while its holder writes them, and for good if that has died.
constexpr int looks_before_asking_the_holder = 4, most_looks = 32;

struct SeenRow : SnapshotRow {
  bool are_copies_equal;
  CloneOrigin images_origin;
};

class Cloning {
 public:
  Cloning(Snapshots& snapshots, CloneOrder order)
      : snapshots_(snapshots), order_(std::move(order)) {}

  Task<Result<FileId>> make(Directories& directories) {
    CO_TRY(check_snapshot_name(order_.snapshot));
    CO_TRY(check_name(order_.name));
    CO_TRY(co_await check_name_is_free(directories));
    CO_ASSIGN(const SeenRow row, co_await get_ready());

    CO_ASSIGN(const OpenedFile made, co_await directories.create_unnamed(order_.ownership));
    Status status = co_await turn_into_a_clone(*made.handle, row);
    if (status) {
      status = co_await directories.link(*made.handle, order_.directory, order_.name,
                                         RenameMode::no_replace, order_.note);
    }
    (void)co_await made.handle->close();  // a release that fails is finished in the background
    CO_TRY(status);
    co_return made.attributes.id;
  }

  Task<Status> make_of(Handle& unnamed) {
    CO_ASSIGN(const SeenRow row, co_await get_ready());
    CO_ASSIGN(const bool is_done, co_await check_is_new(unnamed, {order_.image, row.epoch}));
    if (!is_done) CO_TRY(co_await turn_into_a_clone(unnamed, row));
    co_return co_await unnamed.publish();  // the origin has no record in the journal
  }

 private:
  Task<Result<SeenRow>> get_ready() {
    CO_ASSIGN(SeenRow row, co_await look());
    CO_TRY(co_await check_depth(row.images_origin));
    CO_TRY(co_await make_room_for_snapshots(snapshots_.context(), blocks_of_a_new_clone));
    co_return row;
  }

  // True if an earlier call has given it that origin.
  Task<Result<bool>> check_is_new(Handle& handle, CloneOrigin origin) {
    CO_ASSIGN(const FileRecords records, co_await read_file(session_, handle.id()));
    const Error in_use{Code::invalid, "only a new and empty file can become a clone"};
    if (!records.inode.name.empty() || !handle.image().is_writer()) co_return fail(in_use);
    const RootPage& root = handle.image().content()->root();
    auto is_none_or_ours = [&](CloneOrigin its) { return its == CloneOrigin{} || its == origin; };
    const bool is_empty = root.live_blocks + root.discarded_blocks == 0 && root.planes == 0;
    if (!is_empty || root.has_table || !is_none_or_ours(root.origin) ||
        !is_none_or_ours(records.lease.origin))
      co_return fail(in_use);
    co_return root.has_origin();
  }

  Task<Status> check_name_is_free(Directories& directories) {
    const Result<Named> found = co_await directories.lookup(order_.directory, order_.name);
    if (found) co_return fail(name_is_taken());
    co_return failed_with(found, Code::not_found) ? ok() : fail(found.error());
  }

  Task<Status> check_depth(CloneOrigin next) {
    for (int depth = 1; next != CloneOrigin{}; ++depth) {
      if (depth == max_clone_depth) {
        co_return fail(Code::too_large,
                       "clones of clones go at most {} deep; run 'atsfs flatten' on this one first",
                       max_clone_depth);
      }
      CO_ASSIGN(const auto root, co_await read_root(session_, next.file, false));
      next = root.page.origin;
    }
    co_return ok();
  }

  Task<Result<SeenRow>> look() {
    const Result<StoredTable> stored = co_await read_stored_table(session_, order_.image);
    CO_ASSIGN(const FileRecords records, co_await read_file(session_, order_.image));
    if (!records.is_linked()) co_return fail(file_is_gone());
    if (records.inode.kind != FileKind::regular) co_return fail(Code::is_directory, "a directory");
    if (records.lease.damaged) co_return fail(map_is_incomplete());
    CO_TRY(stored);
    const SnapshotRow* row = stored->table.find(order_.snapshot);
    const bool is_meant =
        row && (!order_.meant || order_.meant == SnapshotId::of(order_.image, *row));
    if (!is_meant) co_return fail(no_such_snapshot(order_.snapshot));
    co_return SeenRow{*row, stored->are_copies_equal, stored->origin};
  }

  // Once this has succeeded, the snapshot stays for every lease record that named it before.
  Task<Status> see_it_clonable(Epoch epoch) {
    Backoff backoff(session_, 1ms, 100ms);
    for (int looks = 1; looks <= most_looks; ++looks) {
      CO_ASSIGN(const SeenRow row, co_await look());
      if (row.epoch != epoch) co_return fail(no_such_snapshot(order_.snapshot));
      const bool is_marked = row.state == SnapshotState::clonable;
      if (is_marked && row.are_copies_equal) co_return ok();
      if (is_marked && looks % looks_before_asking_the_holder != 0) {
        CO_TRY(co_await backoff.pause());
      } else {
        CO_TRY(co_await snapshots_.make_clonable(order_.image, order_.snapshot));
      }
    }
    co_return fail(Code::not_ready, "the image's snapshots keep changing; try again");
  }

  static Task<Status> give_it_room(Handle& handle, uint64_t size) {
    CO_ASSIGN(const Pass pass, co_await handle.image().begin_change(handle.user(), {}));
    CO_TRY(co_await pass->map()->add_index_blocks());
    co_return co_await pass->truncate(size);
  }

  Task<Status> keep_alive(Handle& handle, CloneOrigin origin) {
    const bool looks_last = guard("clone_is_recorded_before_its_look");
    if (!looks_last) CO_TRY(co_await see_it_clonable(origin.epoch));
    CO_TRY(co_await record_origin(session_, handle.id(), origin));
    // A record that is destroyed is mended from its holder's memory.
    CO_TRY(co_await handle.image().lease_holder().reload_lease());
    co_return looks_last ? co_await see_it_clonable(origin.epoch) : ok();
  }

  Task<Status> lay_over(Handle& handle, CloneOrigin origin) {
    CO_ASSIGN(const Pass pass, co_await handle.image().begin_change(handle.user(), {}));
    RootPage& root = pass->map()->amend_root();
    root.origin = origin;
    root.mapped_end = root.size_in_blocks();
    pass->map()->heed_origin();
    pass->tables().forget();
    if (order_.modified) pass->note_write(*order_.modified);
    co_return ok();
  }

  Task<Status> turn_into_a_clone(Handle& handle, const SnapshotRow& row) {
    const CloneOrigin origin{order_.image, row.epoch};
    CO_TRY(co_await give_it_room(handle, row.size));
    CO_TRY(co_await keep_alive(handle, origin));
    co_return co_await lay_over(handle, origin);
  }

  Snapshots& snapshots_;
  HostSession& session_ = snapshots_.context().session;
  const CloneOrder order_;
};

}  // namespace

Task<Result<FileId>> make_clone(Snapshots& snapshots, Directories& directories, CloneOrder order) {
  Cloning cloning(snapshots, std::move(order));
  co_return co_await cloning.make(directories);
}

Task<Status> clone_into(Snapshots& snapshots, Handle& unnamed, SnapshotId snapshot,
                        std::string its_name) {
  Cloning cloning(snapshots,
                  {.image = snapshot.file, .snapshot = std::move(its_name), .meant = snapshot});
  co_return co_await cloning.make_of(unnamed);
}

}  // namespace atsfs
