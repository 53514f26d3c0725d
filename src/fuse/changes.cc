#include "fuse/changes.h"

#include <unistd.h>

#include "base/hooks.h"
#include "map/content.h"

namespace atsfs::fuse {
namespace {

constexpr size_t max_interrupted = 256;
// The kernel cuts a write into pieces of so many pages, and a vector may use one byte of each.
const uint64_t least_piece_bytes = max_request_bytes / getpagesize();

// The true size is known only under the lease, which the change would take anyway.
Task<Result<bool>> is_current(Filesystem& filesystem, Opening& opening) {
  Handle& handle = *opening.handle;
  while (!handle.can_change_at_once()) CO_TRY(co_await handle.prepare_change());
  filesystem.nodes.check(opening.node(), {handle.size(), {}, handle.write_mark()});
  co_return filesystem.nodes.find(opening.node())->is_current();
}

// Whether a write needs no judging. Those that do are judged in the kernel's order, although the
// pieces of one may have overtaken each other in the wait for the lease.
Task<Result<bool>> is_trusted_in_turn(Filesystem& filesystem, Opening& opening, uint64_t request,
                                      bool may_append) {
  std::set<uint64_t>& unjudged = filesystem.nodes.at(opening.node()).unjudged;
  unjudged.insert(request);
  Result<bool> is_trusted = co_await is_current(filesystem, opening);
  if (is_trusted && !may_append) is_trusted = true;
  while (is_trusted == false && *unjudged.begin() != request) {
    co_await opening.file.judged.wait();
    is_trusted = co_await is_current(filesystem, opening);
  }
  unjudged.erase(request);
  opening.file.judged.notify_all();
  co_return is_trusted;
}

void note_change(Filesystem& filesystem, Opening& opening) {
  ++opening.changes;
  filesystem.nodes.note_change(opening.node(), *opening.handle, filesystem.host.loop().now());
}

// Whether a change at `offset` is the repetition of one that was interrupted there.
bool has_come_back(Node& node, uint64_t offset, uint64_t size) {
  const auto earlier = node.interrupted.extract(offset);
  return earlier && (offset < earlier.mapped() || offset > size);
}

Task<Status> refuse(Filesystem& filesystem, Opening& opening, uint64_t offset) {
  Node& node = filesystem.nodes.at(opening.node());
  const uint64_t size = opening.handle->size();
  if (node.has_shrunk()) {
    co_return fail(Code::superseded, "this file has shrunk since it was opened; open it again");
  }
  const bool must_raise_the_size = size > 0 && guard("interruption_raises_the_size");
  if (must_raise_the_size) {
    ++opening.file.awaited_notices;
    co_await filesystem.size_refresher.raise(opening.node(), size);
    --opening.file.awaited_notices;
  }
  if (node.interrupted.size() == max_interrupted) node.interrupted.clear();
  node.interrupted[offset] = size;
  co_return fail(Code::interrupted, "the end of this file has moved; make the call again");
}

// For an old node. `true_end` counts the writes that are under way.
bool is_surely_placed(Node& node, uint64_t offset, uint64_t size, uint64_t true_end) {
  // The pieces of an asynchronous write come all at once, and one may chance to start at the end.
  const bool follows_a_refused_piece =
      node.next_piece == offset && guard("pieces_are_refused_together");
  if (follows_a_refused_piece) return false;
  if (offset == true_end) return true;
  return !node.has_shrunk() && has_come_back(node, offset, size);
}

// A peer's lookup goes by the last checkpoint. If that had the old size, the peer would take the
// file to have shrunk under a descriptor that it opened later, and refuse its writes.
Task<Status> truncate(Handle& handle, uint64_t size) {
  const bool shrinks = size < handle.size();
  CO_TRY(co_await handle.truncate(size));
  if (shrinks) (void)co_await handle.publish();  // else the next checkpoint does it
  co_return ok();
}

}  // namespace

Task<Result<Nodes::Move>> begin_change(Filesystem& filesystem, Opening& opening, uint64_t end) {
  CO_TRY(co_await is_current(filesystem, opening));
  co_return end > opening.handle->size() ? filesystem.nodes.begin_move(opening.node()) : nullptr;
}

Task<> drop_changed_pages(Filesystem& filesystem, Opening& opening, ByteRange range) {
  if (!filesystem.files.is_qemus(opening))
    co_await opening.file.pages->drop(filesystem.notices, range);
}

Task<Status> end_change(Filesystem& filesystem, Opening& opening, Status outcome) {
  note_change(filesystem, opening);
  co_await drop_changed_pages(filesystem, opening, every_byte);
  if (!outcome || !opening.marks.is_synchronous) co_return outcome;
  co_return co_await opening.handle->sync();
}

bool is_overwrite(const Filesystem& filesystem, const Opening& opening, uint64_t end,
                  bool may_append) {
  return opening.handle->can_change_at_once() && end <= opening.handle->size() &&
         (!may_append || end <= *filesystem.nodes.find(opening.node())->least_size);
}

Task<Status> write_checked(Request request, Opening& opening, uint64_t offset, Buffers from,
                           bool may_append) {
  CO_TRY(check_range(offset, total_bytes(from)));
  Filesystem& filesystem = request.filesystem;
  OpenFile& file = opening.file;
  CO_ASSIGN(const bool is_trusted,
            co_await is_trusted_in_turn(filesystem, opening, request.id, may_append));
  const uint64_t end = offset + total_bytes(from);
  const uint64_t true_end = std::max(opening.handle->size(), file.growing_to);
  // If an earlier daemon has admitted it, it may have moved the end itself.
  const bool was_admitted = request.note.is_admitted && guard("admitted_write_is_not_judged_again");
  if (!is_trusted && !was_admitted) {
    Node& node = filesystem.nodes.at(opening.node());
    const bool is_placed = is_surely_placed(node, offset, opening.handle->size(), true_end);
    node.next_piece.reset();
    if (!is_placed && end - offset >= least_piece_bytes) node.next_piece = end;
    if (!is_placed) co_return co_await refuse(filesystem, opening, offset);
  }
  store_in_order(request.note.is_admitted, true);
  const bool grows = end > opening.handle->size();
  const Nodes::Move move = grows ? filesystem.nodes.begin_move(opening.node()) : nullptr;
  if (grows) ++file.growing_writes, file.growing_to = std::max(file.growing_to, end);
  const Status written = co_await opening.handle->write(offset, from);
  ATSFS_ASSERT(!grows || (file.growing_writes > 0 && file.growing_to >= end));
  if (grows && --file.growing_writes == 0) file.growing_to = 0;
  note_change(filesystem, opening);
  co_return written;
}

Task<Status> ftruncate_checked(Filesystem& filesystem, Opening& opening, uint64_t size) {
  CO_ASSIGN(const bool is_trusted, co_await is_current(filesystem, opening));
  const uint64_t true_size = opening.handle->size();
  if (!is_trusted && size != true_size &&
      !(filesystem.files.is_qemus(opening) && size > true_size)) {
    Node& node = filesystem.nodes.at(opening.node());
    if (node.has_shrunk() || !has_come_back(node, size, true_size)) {
      co_return co_await refuse(filesystem, opening, size);
    }
  }
  Nodes::Move move = filesystem.nodes.begin_move(opening.node());
  CO_TRY(co_await end_change(filesystem, opening, co_await truncate(*opening.handle, size)));
  move.reset();
  filesystem.nodes.renew(opening.node(), size);  // the kernel holds the lock, and takes our answer
  co_return ok();
}

Task<Status> truncate_as_told(Filesystem& filesystem, Opening& opening, uint64_t size) {
  CO_ASSIGN(const Nodes::Move move, co_await begin_change(filesystem, opening));
  co_return co_await end_change(filesystem, opening, co_await truncate(*opening.handle, size));
}

Task<> renew_node(Request request, const Attributes& found) {
  Filesystem& filesystem = request.filesystem;
  const uint64_t size = filesystem.nodes.check(request.inode, request.seen_size(found));
  const Node& node = filesystem.nodes.at(request.inode);
  if (node.is_current() || node.has_shrunk()) co_return;
  // The kernel may drop our answer, but not a notice.
  if (size > 0) co_await filesystem.size_refresher.raise(request.inode, size);
  const bool kernel_has_the_size =
      !filesystem.stopping && !node.has_shrunk() && guard("seek_to_the_end_renews_a_node");
  if (kernel_has_the_size) filesystem.nodes.renew(request.inode, size);
}

}  // namespace atsfs::fuse
