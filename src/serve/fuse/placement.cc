#include "serve/fuse/placement.h"

#include <fcntl.h>

#include "base/hooks.h"
#include "serve/fuse/caller.h"

namespace atsfs::fuse {
namespace {

// Whether a write's offset is the kernel's size of the file.
enum class Doubt {
  none,
  slight,  // no other host has changed it, or a truncate names a size that was probably replaced
  grave,
};

enum class Place { offset, end, unknown };

KernelSize& kernel_size(Request request) { return request.filesystem.sizes.of(request.inode); }

Task<Call> call_behind(Request request, bool may_have_gone_on = false) {
  const fuse_in_header& caller = request.header;
  return find_call(request.filesystem.host.loop(), pid_t(caller.pid), caller.uid, request.inode,
                   may_have_gone_on);
}

// A write that passes to another daemon goes where the first one put it. It may have moved the end.
void settle(Request request, uint64_t offset, Buffers from) {
  store_in_order(request.note.placed_end, offset + total_bytes(from));
}

// In place of a write's end. The next daemon may no longer know of the size that it came at.
constexpr uint64_t was_refused = UINT64_MAX;

std::optional<uint64_t> settled_offset(Request request, Buffers from) {
  if (request.note.placed_end == was_refused) return std::nullopt;
  if (request.note.placed_end == 0 || !guard("inherited_append_is_made_once")) return std::nullopt;
  return request.note.placed_end - total_bytes(from);
}

Error size_is_outdated() {
  return {Code::superseded,
          "another host has changed the size of this file, and the kernel may have placed a change "
          "by the old one; call fstat() and try again; if the file has shrunk, ftruncate() it to "
          "its size first, but only under a lock that keeps other writers out"};
}

bool is_prepared(const Opening& opening, const KernelSize& size) {
  return opening.handle->can_change_at_once() && size.is_compared_in(opening.handle->write_mark());
}

// The true size is known only under the lease, which the change would take anyway.
Task<Status> prepare(Opening& opening, KernelSize& size) {
  CO_TRY(co_await opening.handle->prepare_change());
  size.compare(opening.handle->write_mark(), opening.handle->size());
  co_return ok();
}

Doubt doubt_on_arrival(const Opening& opening, const KernelSize& size, uint64_t offset) {
  if (!size.may_be(offset) || !guard("append_finds_the_true_end")) return Doubt::none;
  const bool is_current = is_prepared(opening, size) && !size.is_outdated();
  return size.is_likely(offset) && !is_current ? Doubt::grave : Doubt::slight;
}

Place choose_place(const Opening& opening, Call call, bool descriptor_appends, Doubt doubt) {
  if (call == Call::append) return Place::end;
  if (call == Call::no_append) return Place::offset;
  if (call == Call::write) return descriptor_appends ? Place::end : Place::offset;
  if (descriptor_appends) return kernel_has_no_append_flag() ? Place::unknown : Place::end;
  if (opening.access() == Access::exclusive) return Place::offset;  // QEMU never appends
  return doubt == Doubt::grave ? Place::unknown : Place::offset;
}

// An append's earlier pieces may have yet to move the end to where this one starts.
bool is_true_end(const Opening& opening, uint64_t offset) {
  const uint64_t size = opening.handle->size();
  return offset == size || (offset > size && offset == opening.file.doubtful_writes.growing_to &&
                            guard("append_counts_its_own_pieces"));
}

Task<Status> write_in_turn(Request request, Opening& opening, uint64_t offset, Buffers from,
                           int flags, Doubt doubt) {
  KernelSize& size = kernel_size(request);
  WriteQueue& queue = opening.file.doubtful_writes;
  // The kernel makes an asynchronous caller wait only if the write extends the file as it knows it.
  // It has decided that by now, so later news of the size does not count.
  bool may_have_gone_on = size.may_reach(offset + total_bytes(from));
  const bool follows_unanswered_write = !queue.turn.is_free();
  // Beside the wait for our turn, so that each does not wait anew for a lease that is refused.
  TaskGroup preparation(request.filesystem.host.loop());
  preparation.spawn(prepare(opening, size));
  queue.doubts += doubt != Doubt::none;
  auto turn = co_await queue.turn.acquire();
  const Status prepared = co_await preparation.join();
  queue.doubts -= doubt != Doubt::none;

  if (std::exchange(queue.next_piece, std::nullopt) == offset) {
    doubt = Doubt::grave;
    // A call's pieces share one fate. But a caller that waited goes on once it has been answered.
    may_have_gone_on =
        queue.caller_may_have_gone_on || (may_have_gone_on && !follows_unanswered_write);
  }
  queue.caller_may_have_gone_on = may_have_gone_on;
  if (doubt != Doubt::none) queue.next_piece = offset + total_bytes(from);
  CO_TRY(prepared);
  if (doubt == Doubt::slight && size.is_contested() && guard("stat_does_not_vouch_for_a_write")) {
    doubt = Doubt::grave;
  }

  if (!settled_offset(request, from) && doubt != Doubt::none && !is_true_end(opening, offset)) {
    const Call call = co_await call_behind(request, may_have_gone_on);
    const Place place = choose_place(opening, call, flags & O_APPEND, doubt);
    if (place == Place::unknown) store_in_order(request.note.placed_end, was_refused);
    if (place == Place::end) {
      CO_TRY(co_await opening.handle->prepare_change());  // a turn may have ended meanwhile
      settle(request, opening.handle->size(), from);
    } else {
      co_await request.filesystem.size_refresher.retire_size_of_write(opening, offset);
    }
    if (place == Place::unknown) co_return fail(size_is_outdated());
  }
  if (const uint64_t place = settled_offset(request, from).value_or(offset); place != offset) {
    co_return co_await opening.handle->write(place, from);
  }
  settle(request, offset, from);
  queue.next_piece.reset();
  queue.note_start(offset + total_bytes(from));
  turn.reset();
  co_return co_await opening.handle->write(offset, from);
}

Task<Status> prepare_and_write(Opening& opening, KernelSize& size, uint64_t offset, Buffers from) {
  CO_TRY(co_await prepare(opening, size));
  co_return co_await opening.handle->write(offset, from);
}

}  // namespace

Task<Status> write_in_place(Request request, Opening& opening, uint64_t offset, Buffers from,
                            int flags) {
  KernelSize& size = kernel_size(request);
  if (is_prepared(opening, size) && !opening.file.doubtful_writes.is_in_use()) {
    size.check_agreement(opening.handle->size());
  }
  Doubt doubt = doubt_on_arrival(opening, size, offset);
  if (request.note.placed_end == was_refused) doubt = Doubt::grave;
  if (auto settled = settled_offset(request, from))
    doubt = settled == offset ? Doubt::none : Doubt::grave;
  if (doubt != Doubt::none || opening.file.doubtful_writes.is_in_use()) {
    return write_in_turn(request, opening, offset, from, flags, doubt);
  }
  return overwrite(request, opening, offset, from);
}

Task<Status> overwrite(Request request, Opening& opening, uint64_t offset, Buffers from) {
  KernelSize& size = kernel_size(request);
  settle(request, offset, from);
  opening.file.doubtful_writes.note_start(offset + total_bytes(from));
  if (!is_prepared(opening, size)) return prepare_and_write(opening, size, offset, from);
  return opening.handle->write(offset, from);
}

Task<Status> check_truncate_is_meant(Request request, Opening& opening, uint64_t new_size) {
  KernelSize& size = kernel_size(request);
  opening.file.doubtful_writes.next_piece.reset();
  // Before the wait for the lease, during which the kernel drops our answers to stat.
  const bool was_likely = size.is_likely(new_size);
  const bool was_current = is_prepared(opening, size) && !size.is_outdated();
  const bool may_be_old = size.may_be(new_size) && !(was_likely && was_current) &&
                          guard("stat_does_not_vouch_for_a_truncate");
  CO_TRY(co_await prepare(opening, size));
  Doubt doubt = size.is_outdated() ? Doubt::grave : Doubt::none;
  if (doubt == Doubt::none && may_be_old && new_size != opening.handle->size()) {
    doubt = was_likely ? Doubt::grave : Doubt::slight;
  }
  if (doubt == Doubt::none || !guard("kernel_does_not_truncate_a_peers_data")) co_return ok();
  const Call call = co_await call_behind(request);
  if (call == Call::truncate || (call == Call::hidden && doubt == Doubt::slight)) co_return ok();
  size.note_refused_truncate(new_size);
  co_return fail(size_is_outdated());
}

}  // namespace atsfs::fuse
