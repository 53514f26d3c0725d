#include "vhost/hatch_memory.h"

#include <algorithm>

namespace atsfs::vhost {
namespace {

constexpr uint32_t least_stage_pages = 4;

uint64_t bytes_of(size_t order) { return hatch_page_bytes << order; }

template <typename T>
void touch(T& part) {
  std::memset(static_cast<void*>(&part), 0, sizeof part);
}

}  // namespace

Result<std::shared_ptr<HatchMemory>> HatchMemory::create(uint64_t most_idle_bytes) {
  ASSIGN(auto file, MemoryFile::create("atsfs-hatch", hatch_file_bytes));
  return std::make_shared<HatchMemory>(std::move(file), most_idle_bytes);
}

HatchMemory::HatchMemory(std::unique_ptr<MemoryFile> file, uint64_t most_idle_bytes)
    : file_(std::move(file)),
      hatch_(file_->memory().as<Hatch>()),
      most_idle_bytes_(most_idle_bytes) {
  touch(hatch_.head);
  grow_stage();
}

HatchMemory::~HatchMemory() { idle_bytes_of_all -= idle_bytes_; }

RingChannel& HatchMemory::make_channel(ThreadId thread) {
  RingChannel& channel = hatch_.channels.at(thread.value);
  touch(channel);
  return channel;
}

void HatchMemory::grow_stage() {
  if (hatch_.head.stage_pages == Hatch::most_stage_pages) return;
  const std::scoped_lock lock(mutex_);
  const uint32_t had = hatch_.head.stage_pages;
  const uint32_t pages = std::clamp(2 * had, least_stage_pages, Hatch::most_stage_pages);
  for (uint32_t page = had; page < pages; ++page) hatch_.stage.at(page * hatch_page_bytes) = 0;
  hatch_.head.stage_pages = pages;
}

size_t HatchMemory::order_of(uint64_t bytes) {
  ATSFS_ASSERT(bytes > 0 && bytes <= most_piece_bytes);
  return std::bit_width((bytes - 1) / hatch_page_bytes);
}

SharedMemory HatchMemory::piece(uint32_t page, size_t order) const {
  return file_->memory().part(sizeof(Hatch) + page * hatch_page_bytes, bytes_of(order));
}

std::optional<uint32_t> HatchMemory::take(uint64_t bytes) {
  const size_t order = order_of(bytes);
  Pieces& pieces = by_order_.at(order);
  uint32_t page = 0;
  {
    const std::scoped_lock lock(mutex_);
    if (!pieces.idle.empty()) {
      page = pieces.idle.back();
      pieces.idle.pop_back();
      pieces.unneeded = std::min(pieces.unneeded, pieces.idle.size());
      count_idle(-int64_t(bytes_of(order)));
      return page;
    }
    if (!pieces.erased.empty()) {
      page = pieces.erased.back();
      pieces.erased.pop_back();
    } else if (first_new_page_ * hatch_page_bytes + bytes_of(order) <= Hatch::arena_bytes) {
      page = std::exchange(first_new_page_, first_new_page_ + (1U << order));
    } else {
      return std::nullopt;
    }
  }
  piece(page, order).fault_in();
  return page;
}

void HatchMemory::give_back(uint32_t page, uint64_t bytes) {
  const size_t order = order_of(bytes);
  if (idle_bytes_of_all + bytes_of(order) > most_idle_bytes_) return erase(page, order);
  const std::scoped_lock lock(mutex_);
  by_order_.at(order).idle.push_back(page);
  count_idle(int64_t(bytes_of(order)));
}

void HatchMemory::trim() {
  for (size_t order = 0; order < by_order_.size(); ++order) {
    std::vector<uint32_t> unneeded;
    {
      const std::scoped_lock lock(mutex_);
      Pieces& pieces = by_order_.at(order);
      const auto end = pieces.idle.begin() + ptrdiff_t(pieces.unneeded);
      unneeded.assign(pieces.idle.begin(), end);
      pieces.idle.erase(pieces.idle.begin(), end);
      pieces.unneeded = pieces.idle.size();
      count_idle(-int64_t(unneeded.size() * bytes_of(order)));
    }
    for (const uint32_t page : unneeded) erase(page, order);
  }
}

void HatchMemory::erase(uint32_t page, size_t order) {
  piece(page, order).erase();
  const std::scoped_lock lock(mutex_);
  by_order_.at(order).erased.push_back(page);
}

void HatchMemory::count_idle(int64_t bytes) {
  idle_bytes_ += bytes;
  idle_bytes_of_all += bytes;
}

}  // namespace atsfs::vhost
