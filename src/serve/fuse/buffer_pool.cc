#include "serve/fuse/buffer_pool.h"

#include <sys/mman.h>

#include "base/assert.h"

namespace atsfs::fuse {

BufferPool::~BufferPool() {
  for (Shelf* shelf : {&small_, &large_}) {
    for (uint8_t* data : shelf->idle) munmap(data, shelf->mapped_bytes);
  }
}

BufferPool::Buffer BufferPool::take(uint64_t bytes) {
  ATSFS_ASSERT(bytes <= max_request_bytes);
  Shelf& shelf = bytes <= max_small_request_bytes ? small_ : large_;
  if (!shelf.idle.empty()) {
    Buffer buffer(shelf.idle.back(), {&shelf});
    shelf.idle.pop_back();
    return buffer;
  }
  void* memory =
      mmap(nullptr, shelf.mapped_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  ATSFS_ASSERT(memory != MAP_FAILED);
  madvise(memory, shelf.mapped_bytes, MADV_NOHUGEPAGE);
  return Buffer(static_cast<uint8_t*>(memory), {&shelf});
}

void BufferPool::Return::operator()(uint8_t* data) const {
  if (shelf->idle.size() < shelf->max_idle) {
    shelf->idle.push_back(data);
  } else {
    munmap(data, shelf->mapped_bytes);
  }
}

}  // namespace atsfs::fuse
