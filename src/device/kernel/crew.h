// Threads for system calls that may block for any time. There are as many as have ever been needed
// at once, up to a limit. They outlive the Crew until they have done all that they were given.
#pragma once

#include <functional>
#include <memory>

namespace atsfs {

class Crew {
 public:
  Crew();
  ~Crew();

  void run(std::function<void()> work);  // from any thread

 private:
  struct Shared;

  const std::shared_ptr<Shared> shared_;
};

}  // namespace atsfs
