#include "fuse/size_refresher.h"

#include "base/hooks.h"
#include "layout/geometry.h"

namespace atsfs::fuse {
namespace {

constexpr Duration refresh_interval = 500ms;
// For a file that nobody here can read any more. Its reads then reach us, and get their error.
constexpr uint64_t past_every_read = max_file_bytes + 1;

bool is_cut_off(const OpenFile& file) {
  return std::ranges::all_of(file.openings,
                             [](const Opening& opening) { return opening.handle->is_suspended(); });
}

}  // namespace

std::optional<SeenSize> leased_size(const OpenFile* file) {
  if (!file) return std::nullopt;
  for (const Opening& opening : file->openings) {
    const Handle& handle = *opening.handle;
    if (handle.is_leased()) return SeenSize{handle.size(), {}, handle.write_mark()};
  }
  return std::nullopt;
}

SizeRefresher::SizeRefresher(Host& host, OpenFiles& files, Nodes& nodes, Notices& notices,
                             const Connections& connections)
    : host_(host),
      files_(files),
      nodes_(nodes),
      notices_(notices),
      connections_(connections),
      raising_(host.loop()),
      stop_requested_(host.loop()),
      task_(host.loop()) {}

void SizeRefresher::start() {
  ATSFS_ASSERT(!stopping_ && task_.running() == 0);
  task_.spawn(run());
  task_.spawn(keep_sweeping());
}

Task<> SizeRefresher::stop() {
  stopping_ = true;
  stop_requested_.notify_all();
  (void)co_await task_.join();
  auto none_is_left = co_await raising_.acquire();
}

Task<> SizeRefresher::run() {
  while (!stopping_) {
    co_await stop_requested_.wait_for(refresh_interval);
    for (FileId file : files_.ids()) co_await refresh(file);
  }
}

// Apart from run(), which waits for the array.
Task<> SizeRefresher::keep_sweeping() {
  while (!stopping_) {
    co_await stop_requested_.wait_for(refresh_interval);
    files_.forget_ended_guests();
    for (FileId file : files_.ids()) {
      const std::shared_ptr<CachedPages>& pages = files_.find(file)->pages;
      if (!pages->is_empty()) task_.spawn(sweep(pages));
    }
  }
}

Task<> SizeRefresher::sweep(std::shared_ptr<CachedPages> pages) { co_await pages->sweep(notices_); }

Task<> SizeRefresher::refresh(FileId file) {
  if (!files_.find(file)) co_return;
  const std::optional<SeenSize> seen = co_await find_size(file);
  const bool kernel_must_hear =
      seen && files_.find(file) && guard("kernel_hears_of_a_peers_growth");
  if (!kernel_must_hear) co_return;
  std::set<uint64_t> ids;
  for (const Opening& opening : files_.find(file)->openings) ids.insert(opening.node());
  for (uint64_t id : ids) {
    const Node* node = nodes_.find(id);
    if (!node) continue;
    const bool has_ended = seen->bytes == past_every_read;
    const uint64_t size =
        has_ended ? seen->bytes : nodes_.check(id, leased_size(files_.find(file)).value_or(*seen));
    if (size > node->heard && (has_ended || !node->is_current())) co_await raise(id, size);
  }
}

Task<> SizeRefresher::pass_on_growth(uint64_t id, const SeenSize& seen) {
  const Node* node = nodes_.find(id);
  if (!node || files_.openings_on(id, node->saved.file).empty()) co_return;
  const uint64_t size = nodes_.check(id, seen);
  if (node->is_current()) co_return;
  if (size <= node->heard) co_return co_await wait_for_notice(id);
  co_await raise(id, size);
}

Task<std::optional<SeenSize>> SizeRefresher::find_size(FileId file) {
  const bool tells_of_errors = guard("read_at_the_end_gets_its_error");
  if (tells_of_errors && is_cut_off(*files_.find(file))) co_return SeenSize{past_every_read};
  if (const std::optional<SeenSize> size = leased_size(files_.find(file))) co_return size;
  const Instant asked_at = host_.loop().now();
  const std::shared_ptr<Volume> volume = host_.volume();
  const Result<Attributes> attributes = co_await volume->attributes(file);
  if (tells_of_errors && failed_with(attributes, Code::stale)) co_return SeenSize{past_every_read};
  co_return attributes ? std::optional(SeenSize{attributes->size, asked_at}) : std::nullopt;
}

Task<bool> SizeRefresher::raise(uint64_t node, uint64_t size) {
  if (const OpenFile* file = files_.find(nodes_.file_of(node))) {
    const std::shared_ptr<CachedPages> pages = file->pages;
    co_await pages->drop_old_end(notices_, node);
  }
  auto turn = co_await raising_.acquire();
  const auto connection = connections_.find(connection_of(node));
  if (stopping_ || !nodes_.find(node) || connection == connections_.end()) co_return false;
  nodes_.at(node).told = nodes_.at(node).heard = size;
  ATSFS_ASSERT(!being_raised_);
  being_raised_ = node;
  co_await connection->second->raise_size(node, size);
  being_raised_.reset();
  co_return true;
}

Task<> SizeRefresher::wait_for_notice(uint64_t node) {
  if (being_raised_ == node) auto it_has_landed = co_await raising_.acquire();
}

}  // namespace atsfs::fuse
