#include "image/images.h"

#include "base/hooks.h"

namespace atsfs {
namespace {

constexpr uint32_t indexes_per_read = 16;
constexpr size_t parallel_checkpoints = 4;
constexpr size_t parallel_releases = 32;

Task<Status> settle_image(std::shared_ptr<Image> image) {
  co_return co_await image->lease_holder().settle();
}

}  // namespace

void Images::start() {
  context_.pulses.look();
  context_.session.background().spawn(heed_notices());
}

Task<> Images::heed_notices() {
  while (co_await context_.heartbeat.next_tick() && !context_.closing) {
    context_.notices.tick();
    context_.pulses.look();
    for (const auto& [file, image] : images_) {
      image->watch_for_successor();
      image->watch_for_arrivals();
    }
  }
}

std::shared_ptr<Image> Images::get(FileId file) {
  ATSFS_ASSERT(file.index.value < context_.geometry().files);
  auto& image = images_[file];
  if (!image) image = std::make_shared<Image>(context_, file);
  return image;
}

std::shared_ptr<Image> Images::find(FileId file) const {
  auto found = images_.find(file);
  return found == images_.end() ? nullptr : found->second;
}

size_t Images::open_count() const {
  return std::ranges::count_if(images_, [](auto& entry) { return entry.second->has_users(); });
}

Images::Mark Images::mark(FileId file) const {
  const std::shared_ptr<Image> image = find(file);
  return {file, image, image ? image->views().stamp() : 0};
}

Task<Result<std::unique_ptr<Handle>>> Images::open(const Mark& mark, const Look& look) {
  const EarlierRound earlier{look, mark.stamp};
  const EarlierRound* const usable = mark.image.lock() == find(mark.file) ? &earlier : nullptr;
  co_return co_await open(mark.file, usable);
}

Task<Result<std::unique_ptr<Handle>>> Images::open(FileId file, const EarlierRound* earlier) {
  if (file.index.value >= context_.geometry().files) co_return fail(file_is_gone());
  std::shared_ptr<Image> image = get(file);
  CO_TRY(co_await image->refresh(earlier));
  auto handle = std::make_unique<Handle>(image);
  handle->note_lease();
  co_return handle;
}

Task<Result<std::unique_ptr<Handle>>> Images::create_quickly(std::optional<FileId>* likely) {
  return create_among(first_spare_, std::exchange(spare_records_, {}), likely);
}

Task<Result<std::unique_ptr<Handle>>> Images::create() {
  HostSession& session = context_.session;
  const uint32_t files = context_.geometry().files;
  const Duration deadline = context_.deadline(session.patience());
  CO_ASSIGN(auto from_spares, co_await create_quickly());
  if (from_spares) co_return from_spares;
  // As for blocks, the table is full only if no deletion was under way before it was read.
  for (bool more_to_come = true;;) {
    FileIndex next{uint32_t(session.runtime().random() % files)};
    for (uint32_t left = files, stride = indexes_per_read; left > 0;) {
      const uint32_t count = std::min({stride, left, files - next.value});
      CO_ASSIGN(Bytes table, co_await session.read_table(context_.geometry().lease(next), 2 * count,
                                                         Lane::metadata));
      CO_ASSIGN(auto handle, co_await create_among(next, std::move(table)));
      if (handle) co_return handle;
      left -= count;
      next = {(next.value + count) % files};
      stride = std::min(2 * stride, 32 * indexes_per_read);
    }
    if (!more_to_come) {
      co_return fail(Code::no_space, "the volume has its limit of {} files; delete some", files);
    }
    if (context_.has_passed(deadline)) {
      co_return fail(Code::not_ready, "the file table is full, and files are still being deleted");
    }
    if (guard("full_file_table_is_a_need")) context_.registry.need_everyone();
    CO_TRY(co_await session.sleep(session.beat_interval() / 8));
    CO_TRY(co_await context_.registry.refresh());
    more_to_come =
        context_.tidy_queue.promises_space() || may_space_return(context_.registry, session.self());
  }
}

// Null if none of them is to be had.
Task<Result<std::unique_ptr<Handle>>> Images::create_among(FileIndex first, Bytes table,
                                                           std::optional<FileId>* likely) {
  const Geometry& geometry = context_.geometry();
  const auto count = uint32_t(table.size() / (2 * sector_bytes));
  for (uint32_t step = 0; step < count; ++step) {
    const FileIndex index = first + step;
    auto lease = decode<LeaseRecord>(sector_at(table, 2 * step), geometry, geometry.lease(index));
    auto inode =
        decode<InodeRecord>(sector_at(table, 2 * step + 1), geometry, geometry.inode(index));
    if (!lease || !inode || lease->record.in_use || inode->record.linked) continue;
    if (inode->record.generation > lease->record.generation) continue;  // damage, for a repair
    if (lease->record.generation == UINT32_MAX || index == root_directory.index) continue;

    // An Image that exists already is another create of ours.
    const FileId file{index, lease->record.generation + 1};
    if (images_.contains(file)) continue;
    if (likely && !*likely) *likely = file;
    auto handle = std::make_unique<Handle>(get(file));
    CO_ASSIGN(bool won,
              co_await handle->image().create(handle->user(), sector_at(table, 2 * step)));
    if (!won) continue;
    handle->note_lease();
    first_spare_ = index + 1;
    const auto rest =
        sector_at(table, 2 * (step + 1), 2 * std::min(count - step - 1, indexes_per_read));
    spare_records_.assign(rest.begin(), rest.end());
    co_return handle;
  }
  co_return nullptr;
}

std::vector<std::shared_ptr<Content>> Images::with_unrecorded_times() const {
  std::vector<std::shared_ptr<Content>> found;
  for (const auto& [file, image] : images_) {
    if (image->is_writer() && image->content() && image->content()->unrecorded_time()) {
      found.push_back(image->content());
    }
  }
  return found;
}

Task<Status> Images::checkpoint() {
  std::erase_if(images_, [](const auto& entry) {
    return entry.second.use_count() == 1 && entry.second->holds_nothing();
  });
  std::vector<std::shared_ptr<JournalledMap>> changed;
  std::vector<std::shared_ptr<Image>> unsettled;
  for (const auto& [file, image] : images_) {
    const auto& content = image->content();
    if (content && content->map()->needs_checkpoint()) changed.push_back(content->map());
    if (image->lease_holder().is_unsettled()) unsettled.push_back(image);
  }
  for (auto& image : unsettled) context_.session.background().spawn(settle_image(std::move(image)));

  // Sharing flushes is worth making a handoff wait for its neighbours' pages; else it is not.
  const size_t batch = context_.session.device().info().volatile_cache ? 16 : 1;
  TaskGroup group(context_.session.runtime());
  for (auto next = changed.begin(); next != changed.end();) {
    auto first = std::exchange(next, next + std::min<size_t>(batch, changed.end() - next));
    co_await group.wait_until_fewer_than(parallel_checkpoints);
    group.spawn(JournalledMap::checkpoint({first, next}, Lane::background));
  }
  CO_TRY(co_await group.join());
  co_return co_await record_roots();
}

// Once in the life of a file, and only if no release has done it.
Task<Status> Images::record_roots() {
  std::vector<std::shared_ptr<Image>> unrecorded;
  for (const auto& [file, image] : images_) {
    if (image->lease_holder().is_root_unrecorded()) unrecorded.push_back(image);
  }
  TaskGroup group(context_.session.runtime());
  for (const auto& image : unrecorded) {
    co_await group.wait_until_fewer_than(parallel_releases);
    group.spawn(image->lease_holder().record_root());
  }
  co_return co_await group.join();
}

Task<Status> Images::close() {
  context_.closing = true;
  const auto images = images_;
  TaskGroup group(context_.session.runtime());
  for (const auto& [file, image] : images) {
    co_await group.wait_until_fewer_than(parallel_releases);
    group.spawn(settle_image(image));
  }
  co_return co_await group.join();
}

}  // namespace atsfs
