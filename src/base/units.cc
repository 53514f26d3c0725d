#include "base/units.h"

#include <charconv>
#include <cmath>
#include <optional>
#include <span>

namespace atsfs {
namespace {

struct Unit {
  std::string_view name;
  uint64_t scale;
};

constexpr Unit size_units[] = {{"PiB", PiB}, {"TiB", TiB}, {"GiB", GiB},
                               {"MiB", MiB}, {"KiB", KiB}, {"B", 1}};
constexpr Unit time_units[] = {
    {"h", 3'600'000'000'000}, {"m", 60'000'000'000}, {"s", 1'000'000'000},
    {"ms", 1'000'000},        {"us", 1'000},         {"ns", 1}};

// Takes the leading number off `text`, leaving its unit.
std::optional<double> take_number(std::string_view& text) {
  double number = 0;
  auto [end, error] = std::from_chars(text.begin(), text.end(), number, std::chars_format::fixed);
  if (error != std::errc() || !(number >= 0)) return std::nullopt;
  text.remove_prefix(end - text.begin());
  return number;
}

std::optional<uint64_t> scaled(double number, uint64_t scale) {
  double product = std::round(number * double(scale));
  return product < 0x1p63 ? std::optional(uint64_t(product)) : std::nullopt;
}

std::string in_largest_unit(uint64_t value, std::span<const Unit> units) {
  for (const Unit& unit : units) {
    if (value < unit.scale) continue;
    if (value % unit.scale == 0) return fmt::format("{} {}", value / unit.scale, unit.name);
    return fmt::format("{:.1f} {}", double(value) / double(unit.scale), unit.name);
  }
  return "";
}

}  // namespace

Result<uint64_t> parse_size(std::string_view text) {
  std::string_view suffix = text;
  if (auto number = take_number(suffix)) {
    for (const Unit& unit : size_units) {
      bool matches = suffix == unit.name || (suffix.empty() && unit.scale == 1) ||
                     (suffix.size() == 1 && std::toupper(suffix[0]) == unit.name[0]);
      if (auto bytes = scaled(*number, unit.scale); matches && bytes) return *bytes;
    }
  }
  return fail(Code::invalid, "'{}' is not a size; write it like 512M or 200T", text);
}

Result<Duration> parse_duration(std::string_view text) {
  if (text == "0") return Duration(0);
  std::string_view suffix = text;
  if (auto number = take_number(suffix)) {
    for (const Unit& unit : time_units) {
      auto nanoseconds = scaled(*number, unit.scale);
      if (suffix == unit.name && nanoseconds) return Duration(*nanoseconds);
    }
  }
  return fail(Code::invalid, "'{}' is not a time; write it like 15s or 200us", text);
}

std::string format_size(uint64_t bytes) {
  return bytes == 0 ? "0 B" : in_largest_unit(bytes, size_units);
}

std::string format_duration(Duration duration) {
  if (duration <= 0s) return "0 s";
  // "90 s" reads better than "1.5 m".
  return in_largest_unit(duration.count(), std::span(time_units).subspan(duration < 10min ? 2 : 0));
}

}  // namespace atsfs
