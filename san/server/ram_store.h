// A Store in this process's memory, for many threads. It is for measuring a host's ceiling: it
// makes no system call for a request, and writers wait for each other only within one shard.
//
// Nothing survives the process, and memory that is erased is reused but not given back.
//
// Invariant: a page is in the shard of its MiB, and is touched only under that shard's lock.
#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <map>
#include <memory>
#include <memory_resource>
#include <mutex>

#include "san/model/store.h"

namespace atsfs::san {

class RamStore final : public Store, private std::pmr::memory_resource {
 public:
  static constexpr uint64_t max_bytes = 64 * GiB;

  // The first `ready_bytes` that are written will not wait for the kernel to find memory.
  static Result<std::unique_ptr<RamStore>> open(uint64_t ready_bytes);
  ~RamStore() override;

  Status read(uint64_t first, std::span<uint8_t> into) override;
  Status write(uint64_t first, std::span<const uint8_t> from) override;
  Status erase(SectorRange range) override;
  std::vector<SectorRange> written_ranges(SectorRange within) override;

 private:
  static constexpr uint64_t page_sectors = 8, page_bytes = page_sectors * sector_bytes;
  static constexpr uint64_t stripe_sectors = MiB / sector_bytes;
  static constexpr uint64_t shard_count = 251;  // a prime, because strides are powers of two
  static constexpr uint64_t area_sectors = 64 * stripe_sectors, area_count = 1 << 22;

  struct alignas(64) Shard {
    explicit Shard(memory_resource* memory) : nodes(memory) {}

    std::mutex mutex;
    std::pmr::unsynchronized_pool_resource nodes;
    std::pmr::map<uint64_t, uint8_t*> pages{&nodes};  // by first sector
    std::vector<uint8_t*> spare_pages;                // all zeros
  };

  explicit RamStore(uint8_t* memory);

  // The index is in the ready memory too, or one new page in a hundred would wait for the heap.
  void* do_allocate(size_t bytes, size_t alignment) override;
  void do_deallocate(void*, size_t, size_t) override {}
  bool do_is_equal(const memory_resource& other) const noexcept override { return this == &other; }

  template <typename Action>
  void for_each_page(SectorRange range, Action action);
  std::atomic<bool>& was_written(uint64_t sector) {
    return written_areas_[sector / area_sectors % area_count];
  }
  Status add_spare_pages(Shard& shard);

  std::deque<Shard> shards_;
  // Or zeroing a GiB that was never used would search every shard, while its session waits.
  std::array<std::atomic<bool>, area_count> written_areas_{};
  uint8_t* const memory_;
  std::atomic<uint64_t> bytes_dealt_ = 0;  // to the shards
};

}  // namespace atsfs::san
