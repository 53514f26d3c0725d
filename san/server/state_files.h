// The small JSON files in a SAN's directory. Each is replaced whole, or not at all.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>

#include "san/model/array.h"

namespace atsfs::san {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Nexus, initiator, isid, portal)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Registration, nexus, key)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ReservationState, registrations, type, holder, persistent)

struct LunIdentity {
  uint64_t bytes = 0;
  uint64_t serial = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LunIdentity, bytes, serial)

inline constexpr std::string_view identity_file = "lun.json";
inline constexpr std::string_view reservations_file = "reservations.json";

Status save_json(const std::filesystem::path& path, const nlohmann::json& value);
Result<nlohmann::json> load_json(const std::filesystem::path& path);  // null if it is missing
bool sync_path(const std::filesystem::path& path);                    // true if it is missing

template <typename T>
Result<T> load_state(const std::filesystem::path& path) {
  ASSIGN(nlohmann::json value, load_json(path));
  try {
    return value.is_null() ? T{} : value.get<T>();
  } catch (const nlohmann::json::exception& error) {
    return fail(Code::damaged, "{} is damaged: {}", path.string(), error.what());
  }
}

}  // namespace atsfs::san
