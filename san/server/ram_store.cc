#include "san/server/ram_store.h"

#include <sys/mman.h>

#include <algorithm>
#include <cstring>
#include <thread>

#include "base/assert.h"
#include "san/server/system_failure.h"

namespace atsfs::san {
namespace {

constexpr uint64_t deal_bytes = 256 * KiB;
constexpr uint64_t bytes_per_filler = 512 * MiB;
constexpr uint64_t mapped_bytes =
    RamStore::max_bytes + 4 * GiB;  // the index outgrows the last page

}  // namespace

Result<std::unique_ptr<RamStore>> RamStore::open(uint64_t ready_bytes) {
  if (ready_bytes > max_bytes) {
    return fail(Code::invalid, "a LUN in memory holds at most {} GiB", max_bytes / GiB);
  }
  void* mapped = mmap(nullptr, mapped_bytes, PROT_READ | PROT_WRITE,
                      MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (mapped == MAP_FAILED) return system_failure("map memory for the LUN");
  auto* memory = static_cast<uint8_t*>(mapped);
  madvise(memory, max_bytes, MADV_HUGEPAGE);
  std::vector<std::jthread> fillers;
  for (uint64_t first = 0; first < ready_bytes; first += bytes_per_filler) {
    uint64_t bytes = std::min(bytes_per_filler, ready_bytes - first);
    fillers.emplace_back([=] { std::memset(memory + first, 0, bytes); });
  }
  fillers.clear();  // the store uses the memory at once
  return std::unique_ptr<RamStore>(new RamStore(memory));
}

RamStore::RamStore(uint8_t* memory) : memory_(memory) {
  while (shards_.size() < shard_count) shards_.emplace_back(static_cast<memory_resource*>(this));
}

RamStore::~RamStore() {
  shards_.clear();
  munmap(memory_, mapped_bytes);
}

void* RamStore::do_allocate(size_t bytes, size_t alignment) {
  const uint64_t first = round_up(bytes_dealt_.fetch_add(bytes + alignment), alignment);
  ATSFS_ASSERT(first + bytes <= mapped_bytes);
  return memory_ + first;
}

// Calls action(shard, page, part) for what has been written, a shard at a time. It may erase
// `page`.
template <typename Action>
void RamStore::for_each_page(SectorRange range, Action action) {
  if (range.count == 0) return;
  const uint64_t first = range.first / stripe_sectors;
  const uint64_t stripes = std::min(divide_up(range.end(), stripe_sectors) - first, shard_count);
  for (uint64_t stripe = first; stripe < first + stripes; ++stripe) {
    Shard& shard = shards_[stripe % shard_count];
    std::lock_guard lock(shard.mutex);
    auto next = shard.pages.lower_bound(round_down(range.first, page_sectors));
    while (next != shard.pages.end() && next->first < range.end()) {
      auto page = next++;
      action(shard, page, range.clipped_to({page->first, page_sectors}));
    }
  }
}

Status RamStore::read(uint64_t first, std::span<uint8_t> into) {
  SectorRange range{first, into.size() / sector_bytes};
  // Pages come in order unless the range is longer than a turn of the shards.
  ATSFS_ASSERT(range.count <= (shard_count - 1) * stripe_sectors);
  uint8_t* filled = into.data();
  for_each_page(range, [&](Shard&, auto page, SectorRange part) {
    std::span bytes = range.bytes_of(part, into);
    std::fill(filled, bytes.data(), 0);
    const uint8_t* stored = page->second + (part.first - page->first) * sector_bytes;
    filled = std::copy_n(stored, bytes.size(), bytes.data());
  });
  std::fill(filled, into.data() + into.size(), 0);
  return ok();
}

Status RamStore::write(uint64_t first, std::span<const uint8_t> from) {
  SectorRange range{first, from.size() / sector_bytes};
  for (uint64_t at = round_down(first, page_sectors); at < range.end(); at += page_sectors) {
    if (!was_written(at)) was_written(at) = true;  // reading first keeps the cache line shared
    Shard& shard = shards_[at / stripe_sectors % shard_count];
    std::lock_guard lock(shard.mutex);
    auto page = shard.pages.lower_bound(at);
    if (page == shard.pages.end() || page->first != at) {
      if (shard.spare_pages.empty()) TRY(add_spare_pages(shard));
      page = shard.pages.emplace_hint(page, at, shard.spare_pages.back());
      shard.spare_pages.pop_back();
    }
    SectorRange part = range.clipped_to({at, page_sectors});
    std::ranges::copy(range.bytes_of(part, from), page->second + (part.first - at) * sector_bytes);
  }
  return ok();
}

Status RamStore::add_spare_pages(Shard& shard) {
  if (bytes_dealt_ >= max_bytes) return fail(Code::no_space, "the LUN's memory is full");
  auto* first = static_cast<uint8_t*>(allocate(deal_bytes, page_bytes));
  for (uint8_t* end = first + deal_bytes; end > first; end -= page_bytes) {
    shard.spare_pages.push_back(end - page_bytes);
  }
  return ok();
}

Status RamStore::erase(SectorRange range) {
  for_each_page(range, [](Shard& shard, auto page, SectorRange part) {
    std::memset(page->second + (part.first - page->first) * sector_bytes, 0,
                part.count * sector_bytes);
    if (part.count < page_sectors) return;
    shard.spare_pages.push_back(page->second);
    shard.pages.erase(page);
  });
  return ok();
}

std::vector<SectorRange> RamStore::written_ranges(SectorRange within) {
  uint64_t first = within.first, end = within.end();
  if (within.count / area_sectors < area_count) {
    while (first < end && !was_written(first)) first = round_up(first + 1, area_sectors);
    while (first < end && !was_written(end - 1)) end = round_down(end - 1, area_sectors);
  }
  if (first >= end) return {};
  std::vector<SectorRange> found, joined;
  for_each_page({first, end - first},
                [&](Shard&, auto, SectorRange part) { found.push_back(part); });
  std::ranges::sort(found, {}, &SectorRange::first);
  for (SectorRange range : found) append_joined(joined, range);
  return joined;
}

}  // namespace atsfs::san
