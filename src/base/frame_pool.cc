#include "base/frame_pool.h"

#include <array>
#include <new>
#include <utility>

#include "base/footprint.h"
#include "base/units.h"

namespace atsfs {
namespace {

constexpr size_t size_step = 64;
// AddressSanitizer must see every frame freed.
constexpr size_t largest_kept = __has_feature(address_sanitizer) ? 0 : 4 * KiB;
constexpr size_t max_kept_bytes = 4 * MiB;

struct FreeFrame {
  FreeFrame* next;
};

struct FramePool {
  ~FramePool() {
    for (FreeFrame*& list : lists) {
      while (list) ::operator delete(std::exchange(list, list->next));
    }
    kept_bytes = max_kept_bytes;  // frames that outlive it go straight back
  }

  std::array<FreeFrame*, largest_kept / size_step + 1> lists{};
  size_t kept_bytes = 0;
};

thread_local FramePool pool;

}  // namespace

void* allocate_frame(size_t bytes) {
  if (bytes > largest_kept) return ::operator new(bytes);
  bytes = round_up(bytes, size_step);
  FreeFrame*& list = pool.lists[bytes / size_step];
  if (!list) return ::operator new(bytes);
  Footprint::note(list, bytes);
  pool.kept_bytes -= bytes;
  return std::exchange(list, list->next);
}

void free_frame(void* frame, size_t bytes) {
  if (bytes > largest_kept || pool.kept_bytes >= max_kept_bytes) return ::operator delete(frame);
  bytes = round_up(bytes, size_step);
  FreeFrame*& list = pool.lists[bytes / size_step];
  list = new (frame) FreeFrame{list};
  pool.kept_bytes += bytes;
}

}  // namespace atsfs
