// `atsfs-san serve`: puts the parts together, and runs until SIGTERM or SIGINT.
#pragma once

#include <filesystem>

#include "san/iscsi/login.h"
#include "san/model/options.h"
#include "san/server/audit_log.h"

namespace atsfs::san {

struct ServeOptions {
  std::filesystem::path directory;
  std::optional<uint64_t> bytes;  // what the directory says, or the array's default, if empty
  std::vector<std::string> listen{"127.0.0.1:3260"};
  std::optional<uint64_t> memory_bytes;  // if given, the data is in memory and not in files
  Options array;
  std::string vendor{array.vendor}, product{array.product};
  TargetConfig target;
  AuditOptions audit;
};

Status serve(ServeOptions options);

}  // namespace atsfs::san
