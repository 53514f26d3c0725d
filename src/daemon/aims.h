// A command that may be repeated goes in two steps. With "wants_aim" the daemon changes nothing,
// and answers with an "aim": what the command's names mean now. Every attempt then brings that.
// An older daemon would do the work at once. It lacks the command "aims".
#pragma once

#include "machine/control.h"
#include "map/snapshots.h"
#include "volume/snapshots.h"

namespace atsfs {

inline bool wants_aim(const Json& request) { return request.contains("wants_aim"); }
inline bool is_repeated(const Json& request) {
  return field<bool>(request, "is_repeated").value_or(false);
}

// As the library names them.
void to_json(Json& json, const Aim& aim);
void from_json(const Json& json, Aim& aim);

// The request's, or else what that name means now. A repetition that has none is refused.
Task<Result<Aim>> aim_of(const Json& request, Snapshots& snapshots, FileId file, std::string name);

}  // namespace atsfs
