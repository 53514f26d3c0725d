// Which process a caller or a peer is, and whether it still lives.
//
// Nothing here waits for the process. So it is asked about by a pidfd, and not through the files of
// /proc that take its lock on exec or a reference to its memory. Only where a pidfd has no number
// of its own, before Linux 6.9, is the start time read from one of those.
#pragma once

#include <sys/socket.h>
#include <sys/types.h>

#include <future>

#include "base/caller.h"
#include "base/result.h"
#include "base/runtime.h"
#include "base/task.h"
#include "lease/token.h"

namespace atsfs {

// Who alone may use an export.
struct Owner {
  uid_t user = 0;
  gid_t group = 0;

  bool operator==(const Owner&) const = default;
};

// Who connected to a Unix socket. If the kernel does not say, process 0 of a user that nobody is.
ucred peer_credentials(int socket);
// Then the id above may be another's by now. Before Linux 6.5 nobody can tell, and this is false.
bool has_peer_ended(int socket);
// That peer can withhold the answer, so this is for a child. Process 0 if it is hidden or has
// ended.
Process peer_process(int socket);
// Of any of its threads. All that are hidden from us, in another PID namespace, count as one.
// The daemon may ask only about a thread that waits for its answer, and so cannot exec or end.
Process process_of(pid_t thread);
// Likewise of a thread that waits. Unknown if it is hidden, or is root's and acts for `user`, as
// nfsd does.
Privileges privileges_of(pid_t thread, uid_t user);
// For any other process, which can withhold the answer for as long as it likes.
std::future<Process> ask_about(pid_t id);
// One that is hidden may be. Before Linux 6.9, so is one whose id has been reused: so
// whoever remembers a process asks every few seconds, and not only when the answer is wanted.
bool is_alive(Process process);
// It has ended, or would if it did not wait for some request. A child finds that out.
Task<bool> is_ending(Runtime& runtime, Process process);
std::string name_of(Process process);
// By its name, which is a sign and no proof (machine/programs.h). Proxmox calls it "kvm".
bool is_qemu(Process process);
// With SIGKILL. It is no error if the process has ended already. Never for the daemon.
Status end_process(Process process);

}  // namespace atsfs
