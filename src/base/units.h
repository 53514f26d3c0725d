// Sizes, times, and numbers that must not be mistaken for each other.
#pragma once

#include <fmt/format.h>

#include <chrono>
#include <compare>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"

namespace atsfs {

inline constexpr uint64_t KiB = 1024, MiB = KiB * KiB, GiB = MiB * KiB, TiB = GiB * KiB,
                          PiB = TiB * KiB;
inline constexpr uint64_t sector_bytes = 512;

using namespace std::chrono_literals;
using Duration = std::chrono::nanoseconds;
using Instant = std::chrono::time_point<std::chrono::steady_clock, Duration>;   // one host's own
using WallTime = std::chrono::time_point<std::chrono::system_clock, Duration>;  // only for display

// A position or a name of one kind. Counts and distances are plain integers.
template <typename Tag, typename Integer>
struct Number {
  Integer value = 0;

  auto operator<=>(const Number&) const = default;
  constexpr Number operator+(uint64_t distance) const { return {Integer(value + distance)}; }
  constexpr Integer operator-(Number other) const { return value - other.value; }
  constexpr Number& operator++() { return ++value, *this; }
};

using Sector = Number<struct SectorTag, uint64_t>;

constexpr uint64_t divide_up(uint64_t value, uint64_t unit) { return (value + unit - 1) / unit; }
constexpr uint64_t round_up(uint64_t value, uint64_t unit) { return divide_up(value, unit) * unit; }
constexpr uint64_t round_down(uint64_t value, uint64_t unit) { return value - value % unit; }

constexpr double in_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

Result<uint64_t> parse_size(std::string_view text);      // 4096, 200T, 1.5GiB: always binary
Result<Duration> parse_duration(std::string_view text);  // 200us, 15s, 1.5m, 1h
std::string format_size(uint64_t bytes);                 // 1.5 GiB
std::string format_duration(Duration duration);          // 200 us

}  // namespace atsfs

template <typename Tag, typename Integer>
struct fmt::formatter<atsfs::Number<Tag, Integer>> : fmt::formatter<Integer> {
  auto format(atsfs::Number<Tag, Integer> number, fmt::format_context& context) const {
    return fmt::formatter<Integer>::format(number.value, context);
  }
};
