// Brings the kernel's idea of a file's size up to date, after which changes need no judging.
#include "base/hooks.h"
#include "fuse/changes.h"

namespace atsfs::fuse {
namespace {

constexpr Duration patience_with_a_root = 10s, patience_at_a_lock = 10s;
constexpr int most_lowerings = 3;

}  // namespace

bool follows_every_append(Request request, const Opening& opening) {
  return opening.is_trusted_as_qemu() ||
         request.connection.window.came_in_turn(request.header.unique);
}

// An answer with the old size may be on its way, and the kernel would take it after the notice.
Task<> pass_on_write(Filesystem& filesystem, Opening& opening, uint64_t end) {
  Node& node = filesystem.nodes.at(opening.node());
  const bool may_fall_short = end > node.bounds->sure && guard("kernel_hears_of_its_own_write");
  if (!may_fall_short) co_return;
  const std::optional<SeenSize> seen = leased_size(&opening.file);
  const uint64_t size = seen ? filesystem.nodes.check(opening.node(), *seen) : end;
  if (size == 0) co_return;
  ++opening.file.awaited_notices;
  co_await filesystem.size_refresher.raise(opening.node(), size, Answers::are_dropped);
  --opening.file.awaited_notices;
}

// The undoing of one that a fence has failed will fail too.
void note_failed_write(Filesystem& filesystem, const Opening& opening) {
  if (!opening.handle->is_suspended()) filesystem.nodes.note_failed_write(opening.node());
}

Task<> limit_lag(Filesystem& filesystem, Opening& opening) {
  Node& node = filesystem.nodes.at(opening.node());
  if (!node.may_lag() || !node.is_current()) co_return;
  // One that only reads has placed no write, and has none undone.
  auto is_another_writer = [&](const Opening* other) {
    return other != &opening && other->handle->token().is_open_for_writing;
  };
  if (std::ranges::none_of(filesystem.files.openings_on(opening.node(), node.saved.file),
                           is_another_writer))
    co_return filesystem.nodes.end_lag(opening.node());
  co_await pass_on_write(filesystem, opening, node.saved.size);
  opening.at_open = {node.bounds->sure, node.lags_begun};
}

// A GETATTR comes just before each open, but the kernel may have dropped its answer.
Task<Status> renew_unused_root(Request request) {
  Filesystem& filesystem = request.filesystem;
  // One that only reads has placed no write, and has none undone.
  auto is_unused = [&] {
    return std::ranges::none_of(
        filesystem.files.openings_on(request.inode, request.file()), [](const Opening* other) {
          return other->handle->token().is_open_for_writing || other->handle->is_suspended();
        });
  };
  auto is_due = [&] { return !filesystem.nodes.at(request.inode).is_current() && is_unused(); };
  if (request.connection.is_the_mount() || !is_due()) co_return ok();
  const std::shared_ptr<Volume> volume = co_await request.volume();
  CO_ASSIGN(const Attributes found, co_await volume->attributes(request.file()));
  const uint64_t size = filesystem.nodes.check(request.inode, request.seen_size(found));
  const Node& node = filesystem.nodes.at(request.inode);
  if (!is_due()) co_return ok();
  if (node.has_shrunk() && guard("shrunk_root_is_seen_to_have_its_size")) {
    const uint64_t lags_begun = node.lags_begun;
    // This waits for every earlier notice, which may be of a greater size.
    if (!co_await filesystem.size_refresher.raise(request.inode, size)) co_return ok();
    const bool has_it =
        co_await filesystem.size_refresher.lower(request.inode, size, patience_with_a_root);
    if (!has_it || node.saved.size != size || node.lags_begun != lags_begun || !is_due())
      co_return ok();
  }
  if (node.told > size) co_return ok();
  if (size > 0 && !co_await filesystem.size_refresher.raise(request.inode, size)) co_return ok();
  if (is_due() && !request.connection.stopping && guard("first_open_renews_a_root"))
    filesystem.nodes.renew(request.inode, size);
  if (node.is_current() && is_unused()) filesystem.nodes.end_lag(request.inode);
  co_return ok();
}

Task<> lower_shrunk_node(Filesystem& filesystem, Opening& opening) {
  const uint64_t id = opening.node();
  const Node& node = filesystem.nodes.at(id);
  const Instant deadline = filesystem.host.loop().now() + patience_at_a_lock;
  for (int attempt = 0; attempt < most_lowerings && node.has_shrunk(); ++attempt) {
    const uint64_t size = node.saved.size, lags_begun = node.lags_begun;
    // This waits for every earlier notice, which may be of a greater size.
    if (!co_await filesystem.size_refresher.raise(id, size)) co_return;
    const Duration patience = deadline - filesystem.host.loop().now();
    if (patience <= 0s) co_return;
    const bool had_it = co_await filesystem.size_refresher.lower(id, size, patience);
    // If the file has only grown since, the kernel has heard of nothing beyond its end.
    const bool has_it = had_it && node.lags_begun == lags_begun && node.told <= node.saved.size &&
                        opening.file.awaited_notices == 0;
    if (has_it) filesystem.nodes.note_lowered(id);
  }
}

Task<> renew_node(Request request, const Opening& opening, const Attributes& found) {
  Filesystem& filesystem = request.filesystem;
  const uint64_t size = filesystem.nodes.check(request.inode, request.seen_size(found));
  const Node& node = filesystem.nodes.at(request.inode);
  // The kernel may drop our answer, but not a notice. After a shrink only the answer can tell it,
  // which must do for QEMU: it goes by what this call returns, and leaves the file alone meanwhile.
  auto can_be_told = [&] { return !node.has_shrunk() || opening.is_trusted_as_qemu(); };
  if (node.is_current() || !can_be_told()) co_return;
  if (size > 0 && !co_await filesystem.size_refresher.raise(request.inode, size)) co_return;
  const bool kernel_has_the_size =
      !request.connection.stopping && can_be_told() && guard("seek_to_the_end_renews_a_node");
  if (kernel_has_the_size && follows_every_append(request, opening))
    filesystem.nodes.renew(request.inode, size);
}

}  // namespace atsfs::fuse
