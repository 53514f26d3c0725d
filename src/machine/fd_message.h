// A few bytes and descriptors, in one message on a Unix socket between the processes of a mount.
#pragma once

#include <sys/uio.h>

#include <vector>

#include "base/file_descriptor.h"

namespace atsfs {

struct FdMessage {
  static constexpr size_t most_descriptors = 16;  // more than any guest's message may have

  ssize_t bytes = 0;  // as from recvmsg(), which also leaves errno
  std::vector<FileDescriptor> descriptors;
  bool lacks_descriptors = false;  // more came than there was room for
  pid_t sender = 0;                // if the socket has SO_PASSCRED
};

// Any descriptor that is negative is left out.
bool send_fd_message(int socket, iovec text, const std::vector<int>& descriptors, int flags = 0);
FdMessage receive_fd_message(int socket, iovec text, int flags = 0);

}  // namespace atsfs
