// What a guest that may write a file knows of its lease. Its host lists itself by this if the guest
// is stopped: see stranded_guests.h.
#pragma once

#include <algorithm>
#include <optional>
#include <tuple>

#include "lease/token.h"

namespace atsfs {

// In place of a tenure, for a guest that was never stopped, but has no lease and has been
// overtaken.
constexpr Tenure left_over{UINT32_MAX};

struct GuestsHold {
  Tenure known;                    // the last hold that it knows of
  bool is_writer = false;          // it has the lease, in that hold or a later one
  Tenure own;                      // which one, or 0 if that was not recorded
  std::optional<Lineage> lineage;  // in which those tenures were counted, likewise

  bool operator==(const GuestsHold&) const = default;
  auto operator<=>(const GuestsHold& other) const {
    return std::tie(known, is_writer, own) <=> std::tie(other.known, other.is_writer, other.own);
  }
};

// Nothing if it only reads the file, or has given it up.
inline std::optional<GuestsHold> hold_of(const Token& token, Tenure own = {}) {
  if (!(token.is_open_for_writing || token.needs_writer()) || token.has_given_it_up())
    return std::nullopt;
  return GuestsHold{std::max({token.seen, token.rival.tenure, token.opened_during}),
                    token.needs_writer(), token.needs_writer() ? own : Tenure{}, token.lineage};
}

}  // namespace atsfs
