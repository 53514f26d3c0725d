#include "fuse/buffer_pool.h"

#include <sys/mman.h>

#include "base/assert.h"

namespace atsfs::fuse {

BufferPool::Buffer::Buffer(BufferPool& pool, uint64_t party, uint64_t bytes)
    : LateBuffer(bytes),
      pool_(pool),
      party_(party),
      mapped_bytes_(std::bit_ceil(std::max(bytes, smallest_bytes))) {
  ATSFS_ASSERT(bytes <= max_request_bytes);
}

Task<iovec> BufferPool::Buffer::take() {
  ATSFS_ASSERT(!data_);
  place_ = co_await pool_.room_.enter(party_, mapped_bytes_);
  data_ = pool_.find_or_map(mapped_bytes_);
  co_return iovec{data_, size()};
}

void BufferPool::Buffer::drop() {
  if (data_) pool_.idle(mapped_bytes_).push_back(std::exchange(data_, nullptr));
  place_.reset();
}

void BufferPool::Buffer::forsake() {
  if (std::exchange(data_, nullptr)) pool_.mapped_bytes_ -= mapped_bytes_;
  place_.reset();
}

BufferPool::BufferPool(Runtime& runtime, uint64_t bytes)
    : size_(bytes), room_(runtime, bytes, max_request_bytes) {}

BufferPool::~BufferPool() {
  drop_idle();
  ATSFS_ASSERT(mapped_bytes_ == 0);
}

uint8_t* BufferPool::find_or_map(uint64_t bytes) {
  if (std::vector<uint8_t*>& shelf = idle(bytes); !shelf.empty()) {
    uint8_t* warmest = shelf.back();
    shelf.pop_back();
    return warmest;
  }
  unmap_idle_until(size_ - bytes);
  ATSFS_ASSERT(mapped_bytes_ + bytes <= size_);
  void* memory = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  ATSFS_ASSERT(memory != MAP_FAILED);
  madvise(memory, bytes, MADV_NOHUGEPAGE);
  mapped_bytes_ += bytes;
  return static_cast<uint8_t*>(memory);
}

void BufferPool::unmap_idle_until(uint64_t mapped_bytes) {
  for (uint64_t bytes = max_request_bytes; bytes >= smallest_bytes; bytes /= 2) {
    for (auto& shelf = idle(bytes); mapped_bytes_ > mapped_bytes && !shelf.empty();) {
      munmap(shelf.back(), bytes);
      shelf.pop_back();
      mapped_bytes_ -= bytes;
    }
  }
}

}  // namespace atsfs::fuse
