// One command through Linux's SCSI pass-through, by SG_IO or by io_uring. The kernel does not send
// such a command a second time once the array may have run it, and hands over the array's answer.
#pragma once

#include <scsi/sg.h>

#include "device/kernel/bounce_buffer.h"
#include "device/scsi/path.h"

struct io_uring_sqe;
struct io_uring_cqe;

namespace atsfs {

// It has its own copy of the data, since the kernel may keep it after its sender has given up.
class PassThrough {
 public:
  explicit PassThrough(const Command& command);
  PassThrough(const PassThrough&) = delete;

  void send(int disk, uint32_t timeout_seconds);  // blocks, and no signal ends the wait
  // The same in two steps, for a Ring.
  void describe(io_uring_sqe& blank, int bsg, uint32_t timeout_seconds);
  void take(const io_uring_cqe& result);

  Reply reply(const Command& command) const;
  // The kernel has given it back with no answer, as after iSCSI's Target Failure, and has done
  // nothing to end it.
  bool is_left_running() const;
  int error() const { return error_; }  // the errno with which the kernel refused to send it
  void deliver(const Reply& reply, Buffers data_in);  // last of all, unless it was lost

 private:
  std::array<uint8_t, 16> cdb_;
  std::array<uint8_t, 96> sense_{};
  BounceBuffer data_;
  const bool is_marked_;
  sg_io_hdr header_{};
  int error_ = ECANCELED;  // until it has been sent
};

Reply decode_reply(const Command& command, const sg_io_hdr& header);

// LOGICAL UNIT RESET, and nothing wider if that fails. It blocks.
bool reset_through_kernel(int disk);

}  // namespace atsfs
