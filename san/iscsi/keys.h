// The key=value text of login and text PDUs.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>

#include "base/buffers.h"

namespace atsfs::san {

using Keys = std::map<std::string, std::string, std::less<>>;

std::optional<Keys> parse_keys(std::span<const uint8_t> text);
void append_key(Bytes& text, std::string_view key, std::string_view value);

std::string_view value_of(const Keys& keys, std::string_view key);  // empty if it is missing
bool list_contains(std::string_view list, std::string_view item);
std::optional<uint64_t> parse_number(std::string_view value);  // decimal, or hexadecimal with 0x

}  // namespace atsfs::san
