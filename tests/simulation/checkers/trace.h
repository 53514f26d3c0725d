// The story of a run, for whoever debugs it. Silent unless switched on.
#pragma once

#include <spdlog/spdlog.h>

#include "base/virtual_time.h"
#include "layout/geometry.h"
#include "san/model/audit.h"

namespace atsfs::sim {

enum class Detail { none, requests, commands };

void set_trace_detail(Detail detail);
Detail trace_detail();

// While it lives, the core's log and the trace go to standard output under the virtual time.
class TraceScope {
 public:
  explicit TraceScope(const VirtualTime& world);
  ~TraceScope();

 private:
  std::shared_ptr<spdlog::logger> previous_;
};

template <typename... Arguments>
void trace(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  if (trace_detail() == Detail::none) return;
  spdlog::info("{}", fmt::format(format, std::forward<Arguments>(arguments)...));
}

void trace_event(const san::AuditEvent& event, const Geometry& geometry, std::string_view sender);

}  // namespace atsfs::sim
