#include "fuse/copy_range.h"

#include <algorithm>

#include "base/task_group.h"
#include "share/scheduler.h"

namespace atsfs::fuse {
namespace {

constexpr uint64_t bytes_per_step = 16 * max_request_bytes;
constexpr Duration longest_call = 2s;
// The answer counts in 32 bits, and not every kernel keeps its requests within that.
constexpr uint64_t most_bytes_per_call = 2 * GiB;

void record_a_chore(Opening& opening, Operation operation, uint64_t bytes, Duration took,
                    bool succeeded) {
  Activity::Meter& meter = opening.file.queue.meter();
  meter.record(operation, bytes, took, succeeded);
  meter.note_chore({1, succeeded ? bytes : 0, took});
}

Task<Status> copy_piece(Connection& connection, RangeCopy copy, uint64_t skip, uint64_t length) {
  co_await connection.wait_for_cap(copy.from, Operation::read, length);
  co_await connection.wait_for_cap(copy.to, Operation::write, length);
  BufferPool::Buffer buffer(connection.filesystem.copy_buffers, copy.party, length);
  Runtime& runtime = connection.filesystem.host.loop();
  // The step pays for the write too, but ends before it, since that may wait for freeing.
  const std::shared_ptr<Volume> volume = connection.filesystem.host.volume();
  CO_ASSIGN(ChorePace::Step step, co_await volume->scheduler().chores().begin_step(2 * length));
  const Instant began = runtime.now();
  const Result<uint64_t> found = co_await copy.from.handle->read(copy.from_offset + skip, buffer);
  step.reset();
  const Instant read_at = runtime.now();
  record_a_chore(copy.from, Operation::read, length, read_at - began, found.has_value());
  CO_TRY(found);
  if (*found < length) co_return fail(Code::not_ready, "the source shrank during a copy");
  const iovec memory{buffer.data(), length};
  const Status written = co_await copy.to.handle->write(copy.to_offset + skip, {&memory, 1});
  record_a_chore(copy.to, Operation::write, length, runtime.now() - read_at, written.has_value());
  co_return written;
}

// Copies one hole, or some data in parallel pieces. Returns 0 at the end of the source.
Task<Result<uint64_t>> copy_step(Connection& connection, RangeCopy copy, uint64_t limit) {
  Result<uint64_t> hole = co_await copy.from.handle->seek_hole(copy.from_offset);
  if (failed_with(hole, Code::no_more_data)) co_return 0;
  if (!hole) co_return hole;

  if (*hole == copy.from_offset) {
    // Another host may write between the two seeks, and append after the second.
    const uint64_t size = copy.from.handle->size();
    Result<uint64_t> data = co_await copy.from.handle->seek_data(copy.from_offset);
    if (failed_with(data, Code::no_more_data)) data = std::min(size, copy.from.handle->size());
    if (!data) co_return data;
    if (*data > copy.from_offset) {
      const uint64_t length = std::min(*data - copy.from_offset, limit);
      co_await connection.wait_for_cap(copy.to, Operation::discard, 0);
      CO_TRY(co_await copy.to.handle->zero(copy.to_offset, length, ZeroMode::punch, false));
      co_return length;
    }
    // The hole has been filled, or cut off. To read a block is right whatever it is by then.
    hole = std::min(round_up(copy.from_offset + 1, block_bytes), copy.from.handle->size());
    if (*hole <= copy.from_offset) co_return 0;
  }

  uint64_t length = std::min({*hole - copy.from_offset, limit, bytes_per_step});
  // A piece that grew the file before its turn would show the earlier ones as zeros.
  const uint64_t size = copy.to.handle->size();
  length = std::min(length, copy.to_offset < size ? size - copy.to_offset : max_request_bytes);
  TaskGroup pieces(connection.filesystem.host.loop());
  for (uint64_t skip = 0; skip < length; skip += max_request_bytes) {
    pieces.spawn(copy_piece(connection, copy, skip, std::min(max_request_bytes, length - skip)));
  }
  CO_TRY(co_await pieces.join());
  co_return length;
}

}  // namespace

Task<Result<uint64_t>> copy_range(Connection& connection, RangeCopy copy, uint64_t length) {
  Runtime& runtime = connection.filesystem.host.loop();
  Instant deadline = runtime.now() + longest_call;
  length = std::min(length, most_bytes_per_call);
  uint64_t copied = 0;
  while (copied < length) {
    Result<uint64_t> step = co_await copy_step(connection, copy, length - copied);
    if (!step && copied == 0) co_return step;
    if (step.value_or(0) == 0) break;
    copied += *step;
    copy.from_offset += *step;
    copy.to_offset += *step;
    if (runtime.now() > deadline) break;
  }
  co_return copied;
}

}  // namespace atsfs::fuse
