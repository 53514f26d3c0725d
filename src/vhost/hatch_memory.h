// The daemon's side of a hatch: its file, and which of its pages exist. For any thread.
//
// Invariants:
// - A page of the arena exists while it is in use, and afterwards for two calls of trim() at most.
// - The idle pages of all arenas together are no more than `most_idle_bytes`.
#pragma once

#include <mutex>

#include "restart/memory_file.h"
#include "vhost/hatch.h"

namespace atsfs::vhost {

class HatchMemory {
 public:
  static constexpr uint64_t most_piece_bytes = 4 * MiB;

  static Result<std::shared_ptr<HatchMemory>> create(uint64_t most_idle_bytes);
  HatchMemory(std::unique_ptr<MemoryFile> file, uint64_t most_idle_bytes);
  ~HatchMemory();

  Hatch& hatch() const { return hatch_; }
  const MemoryFile& file() const { return *file_; }

  RingChannel& make_channel(ThreadId thread);  // once for each
  void grow_stage();                           // unless it is whole

  // The first page of so many bytes of the arena. None if that is used up.
  std::optional<uint32_t> take(uint64_t bytes);
  void give_back(uint32_t page, uint64_t bytes);
  bool has_idle_pages() const { return idle_bytes_.load(std::memory_order_relaxed) > 0; }
  // Frees the pages that nobody has needed since the last call.
  void trim();

 private:
  // The free pieces of one size, by their first pages.
  struct Pieces {
    std::vector<uint32_t> idle, erased;
    size_t unneeded = 0;  // the first so many of `idle`
  };

  static size_t order_of(uint64_t bytes);
  SharedMemory piece(uint32_t page, size_t order) const;
  void erase(uint32_t page, size_t order);
  void count_idle(int64_t bytes);

  static inline std::atomic<uint64_t> idle_bytes_of_all = 0;

  const std::unique_ptr<MemoryFile> file_;
  Hatch& hatch_;
  const uint64_t most_idle_bytes_;
  std::atomic<uint64_t> idle_bytes_ = 0;
  std::mutex mutex_;
  std::array<Pieces, std::bit_width(most_piece_bytes / hatch_page_bytes)> by_order_;
  uint32_t first_new_page_ = 0;
};

}  // namespace atsfs::vhost
