// `atsfs why` asks all hosts about an image through this host's slot, and whoever has it open
// answers on its status page. A slot has room for one question, so askers take turns.
#pragma once

#include <vector>

#include "guest/host.h"

namespace atsfs {

class Questions {
 public:
  explicit Questions(Host& host) : host_(host) {}

  // The control socket's command. It says whether the question is being asked, which then lasts
  // for a few heartbeats unless the command is repeated.
  Task<Result<Json>> ask(Json request);
  // Once a heartbeat. The open images that some host is asking about.
  std::vector<FileId> review();

 private:
  Host& host_;
  std::optional<FileId> asked_;
  Instant asked_until_;
};

}  // namespace atsfs
