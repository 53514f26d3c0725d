// Printing that cannot end the program. fmt::print throws once the reader of a pipe has gone, and a
// command must still finish its work and give its key back.
#pragma once

#include <fmt/format.h>

#include <cstdio>
#include <string_view>

#include "base/result.h"

namespace atsfs::cli {

void put_text(std::FILE* stream, std::string_view text);

template <typename... Arguments>
void say(std::FILE* stream, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  put_text(stream, fmt::format(format, std::forward<Arguments>(arguments)...));
}

template <typename... Arguments>
void say(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  say(stdout, format, std::forward<Arguments>(arguments)...);
}

// Fails if output was lost, unless its reader had seen enough, as `head` does.
Status finish_output();

}  // namespace atsfs::cli
