// The conversion's verdict on a record or a page is final, so it must not rest on a passing fault.
#pragma once

#include "claim/claim.h"

namespace atsfs {

// Bytes that were read twice in a row, or zeros.
Task<Result<Bytes>> read_surely(Session& session, Sector first, uint64_t sectors);

// False if the record really is damaged.
template <typename R>
Task<Result<bool>> load_surely(Session& session, Claim<R>& claim, Sector address) {
  CO_ASSIGN(const Bytes bytes, co_await read_surely(session, address, 1));
  const Status status = claim.adopt(bytes);
  if (!failed_with(status, Code::damaged)) CO_TRY(status);
  co_return status.has_value();
}

}  // namespace atsfs
