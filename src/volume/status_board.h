// Writes the records of layout/status_page.h.
#pragma once

#include "cluster/registry.h"
#include "layout/status_page.h"

namespace atsfs {

class StatusBoard {
 public:
  StatusBoard(HostSession& session, Registry& registry) : session_(session), registry_(registry) {}

  bool is_to_count_files() const { return registry_.is_janitor(); }

  // One of each at a time. It fills in the host and the time.
  Task<Status> publish(StatusPage page);
  Task<Status> publish(FileCount count);

 private:
  HostSession& session_;
  Registry& registry_;
  std::optional<Claim<StatusPage>> page_;
};

}  // namespace atsfs
