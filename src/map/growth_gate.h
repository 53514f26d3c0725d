// Decides whether a file may have more blocks. It outlives every Volume of its host.
#pragma once

#include <memory>

#include "base/files.h"
#include "base/result.h"
#include "base/task.h"

namespace atsfs {

class GrowthGate {
 public:
  virtual ~GrowthGate() = default;

  // A file that nobody has open is held to its quotas only while one of these lasts.
  using Watch = std::shared_ptr<const void>;
  virtual Task<Watch> watch(FileId file) = 0;

  // Counts one block against the file, if it may have that with no wait.
  virtual bool take(FileId file) = 0;
  // Code::no_space if there is no room for so many. Otherwise take() is worth another try.
  virtual Task<Status> wait_for_room(FileId file, uint64_t blocks) = 0;
};

}  // namespace atsfs
