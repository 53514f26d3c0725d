#include "cli/host_name.h"

#include <algorithm>
#include <asio/ip/host_name.hpp>

namespace atsfs::cli {

Result<std::string> choose_host_name(std::string name) {
  if (name.empty()) {
    name = asio::ip::host_name();
    name = name.substr(0, name.find('.'));
  }
  auto is_allowed = [](unsigned char c) { return isalnum(c) || c == '-' || c == '.' || c == '_'; };
  if (name.empty() || name.size() > 63 || !std::ranges::all_of(name, is_allowed)) {
    return fail(Code::invalid,
                "\"{}\" cannot name a host. Give --host up to 63 letters, digits, '-', '.' or '_'",
                name);
  }
  return name;
}

}  // namespace atsfs::cli
