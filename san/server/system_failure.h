// A full disk under the SAN is a full array to its initiators.
#pragma once

#include <string_view>

#include "base/result.h"

namespace atsfs::san {

inline std::unexpected<Error> system_failure(std::string_view what) {
  bool full = errno == ENOSPC || errno == EDQUOT || errno == EFBIG;
  return fail_with_errno(full ? Code::no_space : Code::io, "{}", what);
}

}  // namespace atsfs::san
