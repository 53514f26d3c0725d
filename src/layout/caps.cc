#include "layout/caps.h"

#include <fmt/format.h>

#include <charconv>
#include <ranges>

#include "base/units.h"

namespace atsfs {
namespace {

uint64_t number_after(std::string_view key, std::string_view text) {
  for (const auto part : std::views::split(text, ' ')) {
    const std::string_view word(part.begin(), part.end());
    if (!word.starts_with(key)) continue;
    uint64_t number = 0;
    const auto [end, error] = std::from_chars(word.begin() + key.size(), word.end(), number);
    if (error == std::errc() && end == word.end()) return number;
  }
  return 0;
}

}  // namespace

std::string encode_caps(Caps caps) {
  return fmt::format("iops={} bandwidth={}", caps.requests, caps.bytes);
}

Caps decode_caps(std::string_view text) {
  return {number_after("iops=", text), number_after("bandwidth=", text)};
}

std::string describe_caps(Caps caps) {
  if (!caps) return "none";
  return fmt::format("{}{}{}", caps.requests ? fmt::format("{} requests/s", caps.requests) : "",
                     caps.requests && caps.bytes ? ", " : "",
                     caps.bytes ? format_size(caps.bytes) + "/s" : "");
}

}  // namespace atsfs
