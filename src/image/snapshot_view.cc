#include "image/snapshot_view.h"

#include "map/origin.h"

namespace atsfs {
namespace {

constexpr uint64_t work_between_yields = 512;
constexpr uint32_t pages_to_read_ahead = 128;  // in all planes together

Task<Result<FileRecords>> read_linked_file(HostSession& session, FileId file) {
  CO_ASSIGN(FileRecords records, co_await read_file(session, file));
  if (!records.is_linked()) co_return fail(file_is_gone());
  if (records.inode.kind == FileKind::directory) co_return fail(Code::is_directory, "a directory");
  if (records.lease.damaged) co_return fail(map_is_incomplete());
  co_return records;
}

}  // namespace

SnapshotView::SnapshotView(ImageContext& context, FileRecords records,
                           const ChosenPage<RootPage>& root)
    : runtime_(context.session.runtime()), records_(std::move(records)), map_(context, root, {}) {}

Task<Result<std::shared_ptr<SnapshotView>>> SnapshotView::load(ImageContext& context, FileId file) {
  CO_ASSIGN(FileRecords records, co_await read_linked_file(context.session, file));
  const auto root = co_await read_root(context.session, file, records.lease.has_root);
  Status status = root ? ok() : fail(root.error());
  if (root) {
    auto view = std::make_shared<SnapshotView>(context, std::move(records), *root);
    status = co_await view->map_.load_index();
    if (status) co_return view;
  }
  // The pages of a file that has been deleted meanwhile may be another's by now.
  CO_TRY(co_await read_linked_file(context.session, file));
  co_return fail(status.error());
}

Task<Result<uint64_t>> SnapshotView::size_of_the_origin() {
  CO_TRY(co_await map_.origin()->open());
  co_return map_.origin()->size();
}

LogicalBlock SnapshotView::skip_holes(LogicalBlock first) const {
  const LogicalBlock found = map_.skip_holes(first);
  return found < root().mapped_end ? found : logical_end;
}

Task<> SnapshotView::read_ahead(LogicalBlock logical) {
  if (map_.is_loaded(logical)) co_return;
  TaskGroup loads(runtime_);
  for (uint32_t pages = 0; pages < pages_to_read_ahead && logical < logical_end;
       pages += std::max<uint32_t>(root().planes, 4)) {
    loads.spawn(map_.load(logical));
    logical = skip_unchanged(wide_leaf_end(logical));
  }
  (void)co_await loads.join();
}

Task<Result<Versions>> SnapshotView::versions(LogicalBlock logical) {
  if (work_ >= work_between_yields) {
    work_ = 0;
    co_await runtime_.yield();
  }
  if (!map_.is_loaded(logical)) CO_TRY(co_await map_.load(logical));
  Versions found = map_.loaded_versions(logical);
  work_ += 1 + root().planes + found.size() * found.size();
  co_return found;
}

}  // namespace atsfs
