// Cuts a request at the ends of blocks, which may lie anywhere on the LUN.
#pragma once

#include "map/content.h"

namespace atsfs {

inline bool is_within_block(uint64_t offset, uint64_t length) {
  return block_at(offset) == block_at(offset + length - 1);
}

// Runs `piece(offset, buffers)` for each block that the request touches, all at once.
template <typename Piece>
Task<Status> in_parallel(Runtime& runtime, uint64_t offset, Buffers buffers, uint64_t length,
                         Piece piece) {
  std::list<std::vector<iovec>> slices;
  TaskGroup group(runtime);
  for (uint64_t done = 0; done < length;) {
    uint64_t count = std::min(length - done, block_bytes - (offset + done) % block_bytes);
    co_await group.wait_until_fewer_than(max_commands_per_image);
    const size_t running = group.running();
    group.spawn(piece(offset + done, slices.emplace_back(slice(buffers, done, count))));
    done += count;
    // A hole is filled at once, and one request for many must not keep the thread (P12).
    if (group.running() == running && count == block_bytes) co_await runtime.yield();
  }
  co_return co_await group.join();
}

}  // namespace atsfs
