// What a guest that may write a file knows of its lease. Its host lists itself by this if the guest
// is stopped: see stranded_guests.h.
#pragma once

#include <algorithm>
#include <optional>

#include "lease/token.h"

namespace atsfs {

struct GuestsHold {
  Tenure known;            // the last hold that it knows of
  bool is_writer = false;  // it has the lease, in that hold or a later one

  auto operator<=>(const GuestsHold&) const = default;
};

// Nothing if it only reads the file, or has given it up.
inline std::optional<GuestsHold> hold_of(const Token& token) {
  if (!(token.is_open_for_writing || token.needs_writer()) || token.has_given_it_up())
    return std::nullopt;
  return GuestsHold{std::max({token.seen, token.rival.tenure, token.opened_during}),
                    token.needs_writer()};
}

}  // namespace atsfs
