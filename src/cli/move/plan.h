// Which files a move takes, with which VMs, in which order, and which it must refuse.
#pragma once

#include "cli/move/file_move.h"

namespace atsfs::cli::move {

struct Request {
  std::shared_ptr<const backup::SourceVolume> from;
  std::string place;  // of a file or a directory there
  fs::path target;    // what that is to become
  std::string vm;     // only its files, unless this is empty

  fs::path target_of(const std::string& file) const {
    return target.native() + file.substr(place.size());
  }
};

struct PlannedMove {
  FileMove move;
  Status outcome{};
  std::vector<size_t> clones{};         // those of it that are in the plan
  std::set<std::string> other_hosts{};  // that have a definition of its VM with the old path
  int depth = 0;                        // how many of its ancestors are
};

// An outcome that is a failure already is a refusal.
Result<std::vector<PlannedMove>> plan_moves(const Request& request,
                                            const std::shared_ptr<const backup::Survey>& survey);

}  // namespace atsfs::cli::move
