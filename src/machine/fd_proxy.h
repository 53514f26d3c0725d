// The fd proxy: a process that touches what strangers send, so that the daemon never has to.
//
// Every close() of a file on a hung FUSE mount blocks, and so can the last close() of a Unix socket
// in which such a file is queued. No signal ends that wait. A process with a thread in it can
// neither exit nor give up its other descriptors. See journal/local-trouble.md.
//
// Invariants:
// - Nobody waits for the fd proxy's exit, and it holds nothing but what its jobs need.
// - Each job has a thread to itself. The caller bounds how many one stranger has.
// - A job that is stuck holds only things of the stranger who made it stick.
#pragma once

#include <sys/types.h>

#include <optional>

#include "base/file_descriptor.h"
#include "base/result.h"

namespace atsfs {

// The daemon's end of one job.
class ProxyJob {
 public:
  explicit ProxyJob(FileDescriptor report) : report_(std::move(report)) {}

  // Of an inspection, and only once. None while the fd proxy is still looking.
  std::optional<bool> is_harmless() const;
  // Readable once there is a verdict.
  int report() const { return report_.number(); }
  // For as long as a stranger likes.
  void wait_for_end() const;

 private:
  FileDescriptor report_;  // a pipe, which the fd proxy closes at the end
};

// Its process starts with the first job, and again if it has died. No call blocks.
class FdProxy {
 public:
  static FdProxy& of_this_process();

  // Looks at the first descriptors that are queued in `socket`, and leaves them there. Eventfds,
  // memory files and connected Unix sockets in which nothing can be queued are harmless.
  Result<ProxyJob> inspect(int socket);
  // Answers on the socket `channel` with a message, which has a connection if anybody was calling.
  // It holds that too until it is sent a byte, and empties it if `channel` is hung up instead.
  Status accept(int listener, int channel);
  // Shuts down a connection or a listener, and drops all that is queued in it. From now on nobody's
  // close() of it can block.
  Result<ProxyJob> empty(int socket);

 private:
  Status start();
  Status send_on_job(char kind, int socket, int report);
  Result<ProxyJob> begin_job(char kind, int socket);

  FileDescriptor connection_;
  pid_t child_ = 0;
};

// The whole life of that process. It ends when its daemon has gone and its jobs are done.
Status run_fd_proxy();

// These ask only the kernel, never a filesystem.
bool is_eventfd(int descriptor);
bool is_memory_file(int descriptor);  // on tmpfs or hugetlbfs
bool is_unix_socket(int descriptor);

}  // namespace atsfs
