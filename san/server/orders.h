// What `atsfs-san fault`, `status`, `counters` and `grow` ask of a running SAN, and its answers.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>

#include "san/model/array.h"
#include "san/server/audit_log.h"

namespace atsfs::san {

// The command line as it was typed. The SAN is the one that judges it.
struct Order {
  std::string command, kind, subject;
  std::string host, sectors, duration, delay, size, cache;
  std::string where = "fabric", loss = "random";
  std::vector<std::string> operations;
  uint16_t portal = 0;
  uint64_t count = 0, skip = 0;
  bool all = false, existing = false, garbage = false;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Order, command, kind, subject, host, sectors,
                                                duration, delay, size, cache, where, loss,
                                                operations, portal, count, skip, all, existing,
                                                garbage)

struct RunningSan {
  std::filesystem::path directory;
  Array& array;
  AuditLog* audit;  // null if it is off
  std::vector<std::string> urls;
};

Result<nlohmann::json> obey(const Order& order, RunningSan& san);

}  // namespace atsfs::san
