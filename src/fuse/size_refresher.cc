#include "fuse/size_refresher.h"

#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <charconv>
#include <random>

#include "base/hooks.h"
#include "machine/child_call.h"

namespace atsfs::fuse {
namespace {

constexpr Duration refresh_interval = 500ms;
constexpr Duration patience_with_a_false_size = 2s;  // a resume waits for so long
constexpr int most_questions = 16;

// In a child. The kernel drops an answer that has crossed another request, and does not say so. But
// it shows what it has. Returns an errno, or 0.
int ask_until_at_most(const char* path, FileId file, uint64_t size) {
  open_how how{.flags = O_PATH, .resolve = RESOLVE_NO_SYMLINKS};
  const FileDescriptor inode(int(syscall(SYS_openat2, AT_FDCWD, path, &how, sizeof how)));
  if (!inode) return errno;
  for (int questions = 0; questions < most_questions; ++questions) {
    struct statx found;
    for (int source : {AT_STATX_FORCE_SYNC, AT_STATX_DONT_SYNC}) {
      if (statx(inode.number(), "", AT_EMPTY_PATH | source, STATX_SIZE | STATX_INO, &found) != 0)
        return errno;
    }
    if (found.stx_ino != file.inode_number()) return ESTALE;
    if (found.stx_size <= size) return 0;
  }
  return EAGAIN;
}

std::string secret_name_for(uint64_t node) {
  std::random_device random;
  std::string name = fmt::format("{}-", node);
  while (name.size() <= max_name_bytes) name += fmt::format("{:08x}", random());
  return name;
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
  const bool kernel_must_hear = files_.find(file) && guard("kernel_hears_of_a_peers_growth");
  if (!kernel_must_hear) co_return;
  std::set<uint64_t> ids;
  for (const Opening& opening : files_.find(file)->openings) ids.insert(opening.node());
  for (uint64_t id : ids) {
    const Node* node = nodes_.find(id);
    if (!node) continue;
    if (is_cut_off(id) || (seen && seen->bytes == past_every_read)) {
      co_await give_false_size(id);
    } else if (seen) {
      if (node->saved.has_a_false_size && node->asker.expired() && !stopping_)
        task_.spawn(take_back_false_size(id));
      const uint64_t size = nodes_.check(id, leased_size(files_.find(file)).value_or(*seen));
      if (size > node->heard && !node->is_current()) co_await raise(id, size);
    }
  }
}

bool SizeRefresher::is_cut_off(uint64_t node) const {
  const std::vector<Opening*> openings = files_.openings_on(node, nodes_.file_of(node));
  return !openings.empty() && std::ranges::all_of(openings, [](const Opening* opening) {
    return opening->handle->is_suspended();
  });
}

// Its reads then reach us, and get their error.
Task<> SizeRefresher::give_false_size(uint64_t id) {
  const bool is_due =
      nodes_.at(id).heard < past_every_read && guard("read_at_the_end_gets_its_error");
  if (!is_due) co_return;
  nodes_.set_false_size(id, true);
  co_await raise(id, past_every_read);
  if (nodes_.find(id)) nodes_.set_false_size(id, true);  // it may have been taken back too early
}

Task<> SizeRefresher::take_back_false_size(uint64_t id) {
  const Node* node = nodes_.find(id);
  const bool is_due = node && node->saved.has_a_false_size && guard("false_size_is_taken_back");
  if (!is_due) co_return;
  const bool is_gone = co_await lower(id, max_file_bytes, patience_with_a_false_size);
  // Unless another fence has come meanwhile.
  if (is_gone && nodes_.find(id) && nodes_.at(id).heard < past_every_read)
    nodes_.set_false_size(id, false);
}

// A user's path can keep a child for ever, so a node has only one at a time.
Task<bool> SizeRefresher::lower(uint64_t id, uint64_t size, Duration patience) {
  EventLoop& core = host_.loop();
  const Instant deadline = core.now() + patience;
  co_await wait_for_notice(id);
  while (nodes_.find(id) && !nodes_.at(id).asker.expired()) {
    if (core.now() > deadline) co_return false;
    co_await core.sleep(1ms);
  }
  const auto connection = connections_.find(connection_of(id));
  if (stopping_ || !nodes_.find(id) || connection == connections_.end()) co_return false;
  const auto path = std::make_shared<std::filesystem::path>(connection->second->path);
  if (connection->second->is_the_mount()) *path /= secret_name_for(id);
  nodes_.at(id).asker = path;
  const int error = co_await ask_a_child(core, patience, [=, file = nodes_.file_of(id)] {
    return ask_until_at_most(path->c_str(), file, size);
  });
  co_return error == 0;
}

std::optional<uint64_t> SizeRefresher::node_named(std::string_view name) const {
  if (name.size() <= max_name_bytes) return std::nullopt;
  uint64_t id = 0;
  std::from_chars(name.data(), name.data() + name.size(), id);
  const Node* node = nodes_.find(id);
  const auto path = node && connection_of(id) == the_mount ? node->asker.lock() : nullptr;
  return path && path->filename().native() == name ? std::optional(id) : std::nullopt;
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
  auto is_suspended = [](const Opening& opening) { return opening.handle->is_suspended(); };
  if (std::ranges::all_of(files_.find(file)->openings, is_suspended)) co_return std::nullopt;
  if (const std::optional<SeenSize> size = leased_size(files_.find(file))) co_return size;
  const Instant asked_at = host_.loop().now();
  const std::shared_ptr<Volume> volume = host_.volume();
  const Result<Attributes> attributes = co_await volume->attributes(file);
  if (failed_with(attributes, Code::stale)) co_return SeenSize{past_every_read};
  co_return attributes ? std::optional(SeenSize{attributes->size, asked_at}) : std::nullopt;
}

Task<bool> SizeRefresher::raise(uint64_t node, uint64_t size, Answers answers) {
  if (const OpenFile* file = files_.find(nodes_.file_of(node))) {
    const std::shared_ptr<CachedPages> pages = file->pages;
    co_await pages->drop_old_end(notices_, node);
  }
  auto turn = co_await raising_.acquire();
  const auto connection = connections_.find(connection_of(node));
  if (stopping_ || !nodes_.find(node) || connection == connections_.end()) co_return false;
  if (size != past_every_read) {
    // A current node's own write may have moved the end, and not have ended yet.
    const std::optional<SeenSize> seen = leased_size(files_.find(nodes_.file_of(node)));
    const uint64_t own = seen && nodes_.at(node).is_current() ? seen->bytes : 0;
    size = std::min(size, std::max(own, nodes_.at(node).saved.most));
    if (size == 0) co_return true;
  }
  nodes_.at(node).told = nodes_.at(node).heard = size;
  ATSFS_ASSERT(!being_raised_);
  being_raised_ = node;
  co_await connection->second->raise_size(node, size, answers);
  being_raised_.reset();
  if (answers == Answers::are_dropped && nodes_.find(node)) nodes_.note_sure(node, size);
  co_return true;
}

Task<> SizeRefresher::wait_for_notice(uint64_t node) {
  if (being_raised_ == node) auto it_has_landed = co_await raising_.acquire();
}

}  // namespace atsfs::fuse
