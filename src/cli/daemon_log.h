// A daemon's log. A full pipe, a stuck disk or a stopped syslog blocks whoever writes to it, so a
// thread of its own does that. While it is blocked the oldest lines are dropped, and counted.
#pragma once

#include <memory>

namespace spdlog::details {
class thread_pool;
}

namespace atsfs::cli {

class DaemonLog {
 public:
  DaemonLog();  // takes over the default logger, and goes on writing where that did
  DaemonLog(const DaemonLog&) = delete;

  void switch_to_syslog();
  // Writes what is left, and ends the log. False if it is still blocked after seconds: whatever
  // else the process has to say would then block too, and so might its exit.
  bool finish();

 private:
  class Outlet;

  std::shared_ptr<spdlog::details::thread_pool> writer_;
  std::shared_ptr<Outlet> outlet_;
};

}  // namespace atsfs::cli
