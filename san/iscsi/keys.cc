#include "san/iscsi/keys.h"

#include <charconv>

namespace atsfs::san {

std::optional<Keys> parse_keys(std::span<const uint8_t> text) {
  Keys keys;
  std::string_view rest(reinterpret_cast<const char*>(text.data()), text.size());
  while (!rest.empty()) {
    std::string_view pair = rest.substr(0, rest.find('\0'));
    rest.remove_prefix(std::min(rest.size(), pair.size() + 1));
    if (pair.empty()) continue;
    size_t equals = pair.find('=');
    if (equals == pair.npos) return {};
    keys.emplace(pair.substr(0, equals), pair.substr(equals + 1));
  }
  return keys;
}

void append_key(Bytes& text, std::string_view key, std::string_view value) {
  fmt::format_to(std::back_inserter(text), "{}={}", key, value);
  text.push_back(0);
}

std::string_view value_of(const Keys& keys, std::string_view key) {
  auto found = keys.find(key);
  return found == keys.end() ? std::string_view() : found->second;
}

bool list_contains(std::string_view list, std::string_view item) {
  return fmt::format(",{},", list).contains(fmt::format(",{},", item));
}

std::optional<uint64_t> parse_number(std::string_view value) {
  bool hexadecimal = value.starts_with("0x") || value.starts_with("0X");
  if (hexadecimal) value.remove_prefix(2);
  uint64_t number = 0;
  auto [end, error] = std::from_chars(value.begin(), value.end(), number, hexadecimal ? 16 : 10);
  if (error != std::errc{} || end != value.end()) return {};
  return number;
}

}  // namespace atsfs::san
