// One command through Linux's SG_IO. The kernel does not send such a command a second time once the
// array may have run it, and hands over the array's own answer.
#pragma once

#include <scsi/sg.h>

#include <memory>

#include "device/scsi/path.h"

namespace atsfs {

// It has its own copy of the data, since the kernel may keep it after its sender has given up.
class PassThrough {
 public:
  PassThrough(const Command& command, uint32_t timeout_seconds);
  PassThrough(const PassThrough&) = delete;

  void send(int disk);  // blocks, and no signal ends the wait
  Reply reply(const Command& command) const;
  int error() const { return error_; }  // the errno with which the kernel refused to send it
  void copy_data_to(Buffers data_in) const;

 private:
  std::array<uint8_t, 16> cdb_;
  std::array<uint8_t, 96> sense_{};
  std::unique_ptr<uint8_t, void (*)(void*)> data_{nullptr, std::free};
  sg_io_hdr header_{};
  int error_ = 0;
};

Reply decode_reply(const Command& command, const sg_io_hdr& header);

// LOGICAL UNIT RESET, and nothing wider if that fails. It blocks.
bool reset_through_kernel(int disk);

}  // namespace atsfs
