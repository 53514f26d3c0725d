// Opening files, and their data. Reads, writes and syncs are the guests' path.
#include <fcntl.h>

#include "base/hooks.h"
#include "serve/fuse/copy_range.h"
#include "serve/fuse/placement.h"
#include "serve/fuse/request.h"

namespace atsfs::fuse {
namespace {

// Times one request.
class Stopwatch {
 public:
  Stopwatch(Request request, Opening& opening)
      : loop_(request.filesystem.host.loop()), meter_(*opening.file.meter), started_(loop_.now()) {}

  void stop(Operation operation, uint64_t bytes, bool succeeded) {
    meter_.record(operation, bytes, loop_.now() - started_, succeeded);
  }

 private:
  EventLoop& loop_;
  Activity::Meter& meter_;
  Instant started_;
};

Task<Status> open(Request request, fuse_ino_t inode, fuse_file_info info) {
  CO_ASSIGN(Opening* const opening,
            co_await request.open({.is_synchronous = bool(info.flags & O_DSYNC)}));
  if (info.flags & O_TRUNC) {
    Status truncated = co_await opening->handle->truncate(0);
    truncated = co_await end_change(*opening, truncated);
    if (!truncated) {
      (void)co_await request.filesystem.files.close(*opening);
      co_return truncated;
    }
    request.filesystem.sizes.of(inode).note_truncate(0);
  }
  if ((info.flags & O_ACCMODE) != O_RDONLY) {
    co_await request.filesystem.size_refresher.retire_sizes_before(*opening);
  }
  co_return co_await request.reply_opened(*opening);
}

Task<> read(Request request, Opening& opening, uint64_t offset, size_t size,
            [[maybe_unused]] KeptRequests::Kept kept) {
  Stopwatch stopwatch(request, opening);
  BufferPool::Buffer buffer(request.filesystem.read_buffers, request.party.key(), size);
  Result<uint64_t> length = co_await opening.handle->read(offset, buffer);
  stopwatch.stop(Operation::read, length.value_or(0), length.has_value());
  if (!length) co_return request.reply_error(length.error());
  fuse_reply_buf(request.raw, reinterpret_cast<const char*>(buffer.data()), *length);
}

// `memory` lies in `kept`.
Task<> write(Request request, Opening& opening, uint64_t offset, iovec memory, int flags,
             [[maybe_unused]] KeptRequests::Kept kept) {
  Stopwatch stopwatch(request, opening);
  Status status = co_await write_in_place(request, opening, offset, {&memory, 1}, flags);
  opening.file.doubtful_writes.note_end(offset + memory.iov_len);
  ++opening.changes;
  // With direct_io, the kernel leaves O_DSYNC to us. It sets it for O_SYNC and RWF_DSYNC too.
  if (status && (flags & O_DSYNC)) status = co_await opening.handle->sync();
  stopwatch.stop(Operation::write, memory.iov_len, status.has_value());
  if (!status) co_return request.reply_error(status.error());
  request.filesystem.sizes.of(request.inode).note_growth(offset + memory.iov_len);
  fuse_reply_write(request.raw, memory.iov_len);
}

Task<> sync(Request request, Opening& opening, [[maybe_unused]] KeptRequests::Kept kept) {
  Stopwatch stopwatch(request, opening);
  Status status = co_await opening.handle->sync();
  stopwatch.stop(Operation::sync, 0, status.has_value());
  if (!status) co_return request.reply_error(status.error());
  fuse_reply_err(request.raw, 0);
}

Task<Status> publish(Opening& opening) {
  const uint64_t changes = opening.changes;
  if (opening.published_changes == changes) co_return ok();
  CO_TRY(co_await opening.handle->publish());
  opening.published_changes = std::max(opening.published_changes, changes);
  co_return ok();
}

// close(2) waits for this, but not for the release that follows it. So does every exec by a child
// that inherited the descriptor, which is why it must not touch a stalled array without need.
Task<Status> flush(Request request, fuse_ino_t, fuse_file_info info) {
  Opening& opening = request.opening(info.fh);
  opening.marks.flushed = true;
  request.filesystem.files.keep(opening);
  Status published = co_await publish(opening);
  CO_TRY(co_await drop_locks(request.filesystem, opening, {info.lock_owner}));
  CO_TRY(published);
  co_return request.reply_done();
}

Task<Status> release(Request request, fuse_ino_t, fuse_file_info info) {
  OpenFiles& files = request.filesystem.files;
  // Unless an earlier daemon has begun that.
  if (Opening* opening = files.find_opening({info.fh})) CO_TRY(co_await files.close(*opening));
  co_return request.reply_done();
}

Task<Status> allocate(Request request, fuse_ino_t inode, int mode, off_t offset, off_t length,
                      fuse_file_info info) {
  Opening& opening = request.opening(info.fh);
  bool keep_size = mode & FALLOC_FL_KEEP_SIZE;
  int action = mode & ~FALLOC_FL_KEEP_SIZE;
  Status status;
  if (action == 0) {
    status = co_await opening.handle->reserve(offset, length, keep_size);
  } else if (action == FALLOC_FL_PUNCH_HOLE || action == FALLOC_FL_ZERO_RANGE) {
    Stopwatch stopwatch(request, opening);
    ZeroMode zero_mode = action == FALLOC_FL_PUNCH_HOLE ? ZeroMode::punch : ZeroMode::reserve;
    status = co_await opening.handle->zero(offset, length, zero_mode, keep_size);
    stopwatch.stop(Operation::discard, length, status.has_value());
  } else {
    co_return request.reply_errno(EOPNOTSUPP);
  }
  CO_TRY(co_await end_change(opening, status));
  if (!keep_size) request.filesystem.sizes.of(inode).note_growth(offset + length);
  co_return request.reply_done();
}

// The kernel handles every other kind of seek.
Task<Status> seek(Request request, fuse_ino_t, off_t offset, int whence, fuse_file_info info) {
  if (offset < 0) co_return request.reply_errno(ENXIO);
  Handle& handle = *request.opening(info.fh).handle;
  Task<Result<uint64_t>> search =
      whence == SEEK_DATA ? handle.seek_data(offset) : handle.seek_hole(offset);
  CO_ASSIGN(uint64_t found, co_await search);
  fuse_reply_lseek(request.raw, off_t(found));
  co_return ok();
}

Task<Status> copy(Request request, fuse_ino_t, off_t from_offset, fuse_file_info from,
                  fuse_ino_t to_inode, off_t to_offset, fuse_file_info to, size_t length, int) {
  Filesystem& filesystem = request.filesystem;
  RangeCopy range{*request.opening(from.fh).handle, uint64_t(from_offset),
                  *request.opening(to.fh).handle, uint64_t(to_offset), request.party.key()};
  auto copied = co_await copy_range(filesystem.host.loop(), filesystem.copy_buffers, range, length);
  const Status outcome = copied ? ok() : fail(copied.error());
  CO_TRY(co_await end_change(request.opening(to.fh), outcome));
  if (*copied > 0) filesystem.sizes.of(to_inode).note_growth(to_offset + *copied);
  fuse_reply_write(request.raw, *copied);
  co_return ok();
}

// The kernel names the reading process, except when it reads into its page cache: for a mapping,
// for readahead, and on some kernels for splice and sendfile. It would answer from those pages
// without asking us, however long we were stalled or fenced. See journal/page-cache.md.
bool would_fill_page_cache(const fuse_file_info& read) {
  return read.lock_owner == 0 && guard("page_cache_stays_empty");
}

void start_read(fuse_req_t raw, fuse_ino_t, size_t size, off_t offset, fuse_file_info* info) {
  Request request(raw);
  if (would_fill_page_cache(*info)) {
    // EINVAL is what makes a caller of sendfile fall back on read.
    return request.reply_error({Code::invalid,
                                "a read through the page cache was refused; use read() in place of "
                                "mmap, or O_DIRECT with sendfile and splice"});
  }
  request.filesystem.requests.spawn(read(request, request.opening(info->fh), offset, size,
                                         std::move(request.filesystem.incoming)));
}

void start_write(fuse_req_t raw, fuse_ino_t, const char* data, size_t size, off_t offset,
                 fuse_file_info* info) {
  Request request(raw);
  Filesystem& filesystem = request.filesystem;
  const iovec memory{const_cast<char*>(data), size};
  filesystem.requests.spawn(write(request, request.opening(info->fh), offset, memory, info->flags,
                                  std::move(filesystem.incoming)));
}

void start_sync(fuse_req_t raw, fuse_ino_t, int, fuse_file_info* info) {
  Request request(raw);
  request.filesystem.requests.spawn(
      sync(request, request.opening(info->fh), std::move(request.filesystem.incoming)));
}

}  // namespace

Task<Status> end_change(Opening& opening, Status outcome) {
  ++opening.changes;
  if (!outcome || !opening.marks.is_synchronous) co_return outcome;
  co_return co_await opening.handle->sync();
}

void add_file_operations(fuse_lowlevel_ops& operations) {
  operations.open = route<open>;
  operations.read = start_read;
  operations.write = start_write;
  operations.fsync = start_sync;
  operations.flush = route<flush>;
  operations.release = route<release>;
  operations.fallocate = route<allocate>;
  operations.lseek = route<seek>;
  operations.copy_file_range = route<copy>;
}

}  // namespace atsfs::fuse
