#include "machine/fd_message.h"

#include <sys/socket.h>

#include <algorithm>
#include <cerrno>

#include "base/assert.h"

namespace atsfs {
namespace {

struct Envelope {
  explicit Envelope(iovec text) : text(text) {}
  Envelope(const Envelope&) = delete;

  iovec text;
  alignas(cmsghdr) char control[CMSG_SPACE(FdMessage::most_descriptors * sizeof(int))]{};
  msghdr message{
      .msg_iov = &text, .msg_iovlen = 1, .msg_control = control, .msg_controllen = sizeof control};
};

int* numbers_in(cmsghdr* part) { return reinterpret_cast<int*>(CMSG_DATA(part)); }

}  // namespace

bool send_fd_message(int socket, iovec text, const std::vector<int>& descriptors, int flags) {
  ATSFS_ASSERT(descriptors.size() <= FdMessage::most_descriptors);
  Envelope envelope(text);
  cmsghdr* part = CMSG_FIRSTHDR(&envelope.message);
  const int* end = std::ranges::copy_if(descriptors, numbers_in(part), [](int number) {
                     return number >= 0;
                   }).out;
  const size_t bytes = (end - numbers_in(part)) * sizeof(int);
  *part = {CMSG_LEN(bytes), SOL_SOCKET, SCM_RIGHTS};
  envelope.message.msg_controllen = bytes > 0 ? CMSG_SPACE(bytes) : 0;
  return TEMP_FAILURE_RETRY(sendmsg(socket, &envelope.message, flags | MSG_NOSIGNAL)) ==
         ssize_t(text.iov_len);
}

FdMessage receive_fd_message(int socket, iovec text, int flags) {
  Envelope envelope(text);
  FdMessage fd_message{
      TEMP_FAILURE_RETRY(recvmsg(socket, &envelope.message, flags | MSG_CMSG_CLOEXEC))};
  if (fd_message.bytes < 0) return fd_message;
  fd_message.lacks_descriptors = envelope.message.msg_flags & MSG_CTRUNC;
  cmsghdr* part = CMSG_FIRSTHDR(&envelope.message);
  if (part && part->cmsg_type == SCM_CREDENTIALS) {
    fd_message.sender = reinterpret_cast<ucred*>(CMSG_DATA(part))->pid;
    part = CMSG_NXTHDR(&envelope.message, part);
  }
  if (part && part->cmsg_type == SCM_RIGHTS) {
    const size_t count = (part->cmsg_len - CMSG_LEN(0)) / sizeof(int);
    fd_message.descriptors =
        std::vector<FileDescriptor>(numbers_in(part), numbers_in(part) + count);
  }
  return fd_message;
}

}  // namespace atsfs
