#include "serve/fuse/buffer_pool.h"

#include <sys/mman.h>

#include "base/assert.h"

namespace atsfs::fuse {
namespace {

constexpr size_t mapped_bytes = max_request_bytes + 2 * BufferPool::headroom;
constexpr size_t max_idle_buffers = 128;

void unmap(uint8_t* data) { munmap(data - BufferPool::headroom, mapped_bytes); }

}  // namespace

BufferPool::~BufferPool() {
  for (uint8_t* data : idle_) unmap(data);
}

BufferPool::Buffer BufferPool::take() {
  if (!idle_.empty()) {
    Buffer buffer(idle_.back(), {this});
    idle_.pop_back();
    return buffer;
  }
  void* memory =
      mmap(nullptr, mapped_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  ATSFS_ASSERT(memory != MAP_FAILED);
  madvise(memory, mapped_bytes, MADV_NOHUGEPAGE);
  return Buffer(static_cast<uint8_t*>(memory) + headroom, {this});
}

void BufferPool::give_back(uint8_t* data) {
  if (idle_.size() < max_idle_buffers) {
    idle_.push_back(data);
  } else {
    unmap(data);
  }
}

}  // namespace atsfs::fuse
