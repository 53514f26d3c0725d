// The memory that a thread used for its last request, so that it can fetch all of that at once
// when it wakes for the next. See journal/cold-wake.md.
//
// A thread that has slept finds its TLB and its caches cold. A request follows some hundred
// pointers, and each would be a miss of up to a microsecond, one after the other.
//
// Invariant: an address is only ever prefetched. So it may be stale, or no address at all.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>

namespace atsfs {

class Footprint {
 public:
  Footprint() = default;
  Footprint(const Footprint&) = delete;

  void prefetch() const;
  // It takes this thread's calls of note_use() until it is full, or until stop_recording(), which
  // must come before its end. The later part of a longer request stays, for the next such one.
  void record() { next_ = 0, recording = this; }
  static void stop_recording() { recording = nullptr; }

  static void note(const void* start, size_t bytes) {
    if (recording) recording->add(start, bytes);
  }
  static bool is_recording() { return recording; }
  // Each is the address of a cache line, and in its low bits how many more follow.
  std::span<const uintptr_t> places() const { return {places_.data(), count_}; }

 private:
  static constexpr uintptr_t line_bytes = 64, most_lines = 8;
  static inline constinit thread_local Footprint* recording = nullptr;

  void add(const void* start, size_t bytes) {
    const auto address = reinterpret_cast<uintptr_t>(start);
    const uintptr_t more = (address % line_bytes + std::max<size_t>(bytes, 1) - 1) / line_bytes;
    places_[next_] = address - address % line_bytes + std::min(more, most_lines - 1);
    count_ = std::max(count_, ++next_);
    if (next_ == places_.size()) stop_recording();
  }

  uint32_t next_ = 0, count_ = 0;
  std::array<uintptr_t, 255> places_{};
};

// For the data path to call with the objects that it uses. It reads none of them.
template <typename... Object>
void note_use(const Object*... objects) {
  if (Footprint::is_recording()) (Footprint::note(objects, sizeof(Object)), ...);
}

// The same, and the table of each one's virtual functions.
template <typename... Object>
void note_virtual_use(const Object*... objects) {
  static_assert((std::is_polymorphic_v<Object> && ...));
  if (!Footprint::is_recording()) return;
  note_use(objects...);
  (Footprint::note(*reinterpret_cast<const void* const*>(objects), 1), ...);
}

// For functions of shared libraries. The program's own lie side by side.
template <typename... Function>
void note_call(Function*... functions) {
  if (Footprint::is_recording())
    (Footprint::note(reinterpret_cast<const void*>(functions), 128), ...);
}

}  // namespace atsfs
