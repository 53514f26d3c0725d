// A read within one MiB whose pages come from several versions, for the core and for workers.
#pragma once

#include <list>

#include "base/task_group.h"
#include "layout/versions.h"

namespace atsfs {

// Runs `read(block, offset, buffers)` for each run of pages that is in a block, all at once, and
// fills in the rest with zeros. That offset is right only within its MiB.
template <typename Read>
Task<Status> read_scattered(Runtime& runtime, std::vector<PageSource> sources, uint64_t offset,
                            Buffers into, Read read) {
  const uint64_t start = round_down(offset, block_bytes), end = offset + total_bytes(into);
  std::list<std::vector<iovec>> slices;
  TaskGroup group(runtime);
  for (const PageSource& source : sources) {
    const uint64_t from = std::max(offset, start + source.pages.first * page_bytes);
    const uint64_t to = std::min(end, start + source.pages.end * page_bytes);
    const bool is_block = source.kind == PageSource::Kind::block;
    const uint64_t zeros = is_block ? std::clamp(start + source.zeros_from, from, to) : from;
    if (from < zeros) {
      const Buffers part = slices.emplace_back(slice(into, from - offset, zeros - from));
      group.spawn(read(source.block, from + int64_t(source.shift) * page_bytes, part));
    }
    if (zeros < to) fill_with_zeros(slice(into, zeros - offset, to - zeros));
  }
  co_return co_await group.join();
}

}  // namespace atsfs
