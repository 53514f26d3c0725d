// The stream connections of another process, each as a *link*: a hash of its two ends, which is the
// same on the machines at both. A ticket follows a bare QEMU's migration by its link.
//
// A link of TCP is made of addresses and ports, so NAT or a tunnel gives each end another. A link
// of a Unix socket is made of the two processes. One that cannot leave its machine names that too.
//
// A Unix socket also tells which process is at its other end. That one's *own link* is the same
// whoever connects, so its host need never see the connection.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "machine/process.h"

namespace atsfs {

struct ProcessLink {
  uint64_t hash = 0;
  uint64_t sent_bytes = 0;  // a Unix socket does not count them
  Duration least_age{};     // for how long it has been sending, if that is known
  pid_t peer = 0;           // on a Unix socket
  uint64_t peers_own = 0;   // likewise
  uint64_t peers_birth = 0;
};

uint64_t own_link_of(Process process);

// Reading needs the right to trace the process, and the process can make that wait. So a child
// reads, and each reader has one child at most.
class LinkReader {
 public:
  LinkReader(Runtime& runtime, Process process) : runtime_(runtime), process_(process) {}

  // The links that it has at some moment after this call. Nothing if
  // they cannot all be read.
  Task<std::optional<std::vector<ProcessLink>>> read();

 private:
  struct Look;

  Runtime& runtime_;
  const Process process_;
  std::weak_ptr<Look> last_look_;  // which lasts for as long as its child
};

}  // namespace atsfs
