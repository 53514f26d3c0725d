// Numbers in a URL, and in the text of a login.
#pragma once

#include <charconv>
#include <optional>
#include <string_view>

namespace atsfs {

// Nothing unless all of `text` is one number that fits.
template <typename T>
std::optional<T> parse_digits(std::string_view text, int base) {
  T value{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, base);
  return error == std::errc() && end == text.end() ? std::optional(value) : std::nullopt;
}

}  // namespace atsfs
