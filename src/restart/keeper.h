// The keeper: a process that holds a mount while no daemon does. A mount lasts for as long as
// anybody has its /dev/fuse open. The keeper never reads that, nor the table. It also holds the
// daemon's stored descriptors, of which it knows only the ids, and drops cached pages
// (page_expiry.h).
//
// A daemon that serves starts a keeper of its own, which relieves the last one. So a keeper is
// never older than its daemon, and its patience starts anew only when a daemon has served.
// It gives up by exiting, and then the kernel fails every request. See journal/keeper.md.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "base/result.h"
#include "base/units.h"
#include "machine/mount_table.h"
#include "restart/fd_store.h"
#include "restart/page_expiry.h"

namespace atsfs {

struct KeeperOptions {
  std::filesystem::path mountpoint;
  // How long it waits for a daemon to come. One that has come has six times as long to serve,
  // counted from when the last one that served died.
  Duration patience = 20s;
  // If set, a keeper that starts is at least as patient as this says.
  std::function<Duration()> stale_window;
  // If no service manager restarts the daemon, the keeper runs this command.
  std::vector<std::string> restart_command;
};

// What passes from a daemon to its keeper, and from there to the next daemon.
struct MountFds {
  FileDescriptor device;    // /dev/fuse
  FileDescriptor table;     // see kept_mount.h
  FileDescriptor listener;  // where the next daemon asks for these
  // These three only on the way to a daemon.
  FileDescriptor program;  // the keeper's own, which can read all the rest
  StoredFds stored_fds;
  bool is_cut_short = false;  // the keeper has more of those
  PageExpiry page_expiry;     // and this only to a keeper
};

// A daemon's connection to a keeper. If it just closes, the keeper takes the daemon for dead.
class Keeper {
 public:
  // That mount's, and what it holds. Nothing if it has neither a keeper nor a daemon. Code::busy if
  // one of them is there and does not pass it on.
  static Result<std::optional<Keeper>> find(const MountEntry& mount, MountFds& mount_fds);
  static Result<FileDescriptor> listen(const std::filesystem::path& socket);
  static Result<Keeper> start(const KeeperOptions& options, const MountFds& mount_fds,
                              FdStore& fd_store, const std::optional<Keeper>& to_relieve);

  // Readable once the keeper has gone.
  int connection() const { return connection_.number(); }
  // It lets go of the mount. dismiss() waits a moment for that.
  void relieve() const;
  void dismiss();

 private:
  Keeper(FileDescriptor connection, pid_t child)
      : connection_(std::move(connection)), child_(child) {}

  FileDescriptor connection_;
  pid_t child_;  // or 0
};

// The whole life of the process that Keeper::start() starts.
Status run_keeper(const KeeperOptions& options);

}  // namespace atsfs
