// One open /dev/fuse, and all that its kernel's end knows by itself. The Filesystem behind it is
// the same for the mounted directory and for each exported file (file_connection.h). It is the
// core's, but for what says otherwise.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <unordered_set>

#include "base/task.h"
#include "fuse/kept_requests.h"
#include "fuse/kernel_window.h"
#include "guest/activity.h"
#include "machine/process.h"
#include "restart/notices.h"

struct fuse_session;

namespace atsfs::fuse {

struct Filesystem;
struct Opening;

// How an export differs from the mount, which has these defaults.
struct Terms {
  bool holds = false;          // requests wait for a resume, in place of failing at a fence
  Duration wait{};             // of QEMU's locks, for another host to let go
  std::optional<Owner> owner;  // shown as the only user of the file, whoever owns that
  std::string exported_as;     // the image's path at that time
};

class Connection {
 public:
  Connection(Filesystem& shared, ConnectionNumber its_number, Terms its_terms = {});
  Connection(const Connection&) = delete;
  virtual ~Connection();

  bool is_the_mount() const { return number == the_mount; }  // from any thread
  int device() const { return device_; }                     // likewise, once it is open

  // `where` is a directory to mount, or /dev/fd/N, which is closed with this.
  Status open(const std::string& where, std::string mount_options = "");
  // Before the first request. False if no earlier daemon was greeted.
  bool recall_greeting();
  // False if too many daemons have died over it. Then it is to be failed with EIO.
  bool may_inherit(const KeptRequests::Kept& request) const;
  // Until it has been answered. `reader` is the thread that has read it.
  Task<> serve(KeptRequests::Kept request, ThreadId reader);
  // From any thread, whose loop is `here`.
  Task<> fail_unserved(Runtime& here, KeptRequests::Kept request, int error) const;

  // Returns at once unless the file has caps.
  Task<> wait_for_cap(Opening& opening, Operation operation, uint64_t bytes) const;
  // After a request has failed. True if it was held until a resume, and is to be made again.
  Task<bool> hold(Opening& opening, RequestNote& note);
  bool is_holding(const Opening& opening) const;
  // Returns once the kernel has taken the notice.
  virtual Task<> raise_size(uint64_t node, uint64_t size, Answers answers);

  Filesystem& filesystem;
  const ConnectionNumber number;
  const Terms terms;           // for any thread
  KernelWindow window;         // likewise
  std::filesystem::path path;  // where it is mounted
  bool stopping = false;

  // While libfuse routes a request: the request, and then the operation that has taken it along.
  KeptRequests::Kept incoming;
  std::optional<Task<>> routed;
  std::unordered_set<uint64_t> interruptible;  // the requests that were routed, and that run

 private:
  Task<> route(KeptRequests::Kept request);
  void process(const uint8_t* bytes, size_t size);

  fuse_session* session_ = nullptr;
  int device_ = -1;
};

using Connections = std::map<ConnectionNumber, Connection*>;

}  // namespace atsfs::fuse
