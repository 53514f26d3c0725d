#include "device/kernel/pass_through.h"

#include <sys/ioctl.h>

#include <algorithm>
#include <cstring>

#include "base/assert.h"
#include "device/scsi/codes.h"
#include "device/scsi/ending.h"
#include "device/scsi/scsi.h"

namespace atsfs {
namespace {

// glibc's copy of sg.h lacks these.
constexpr unsigned queue_at_head = 0x20;
constexpr int do_not_escalate = 0x100;
// Before Linux 6.1, these came with an answer from the array and stood for its meaning.
constexpr unsigned first_verdict_of_array = 0x10, last_verdict_of_array = 0x13;

constexpr uint64_t page_bytes = 4 * KiB;

}  // namespace

PassThrough::PassThrough(const Command& command, uint32_t timeout_seconds) : cdb_(command.cdb) {
  uint64_t out = total_bytes(command.data_out), in = total_bytes(command.data_in);
  if (out + in > 0) {
    data_.reset(
        static_cast<uint8_t*>(std::aligned_alloc(page_bytes, round_up(out + in, page_bytes))));
    ATSFS_ASSERT(data_);
    if (out > 0) gather(command.data_out, {data_.get(), out});
    // A driver need not say how little the array sent, and old memory must not pass for data.
    if (in > 0) std::memset(data_.get(), 0, in);
  }
  header_.interface_id = 'S';
  header_.dxfer_direction = out > 0 ? SG_DXFER_TO_DEV : in > 0 ? SG_DXFER_FROM_DEV : SG_DXFER_NONE;
  header_.cmdp = cdb_.data(), header_.cmd_len = command.cdb_bytes;
  header_.sbp = sense_.data(), header_.mx_sb_len = uint8_t(sense_.size());
  header_.dxferp = data_.get(), header_.dxfer_len = unsigned(out + in);
  header_.timeout = timeout_seconds * 1000;
  header_.flags = scsi::is_urgent(command) ? queue_at_head : 0;
}

void PassThrough::send(int disk) { error_ = ioctl(disk, SG_IO, &header_) == 0 ? 0 : errno; }

Reply PassThrough::reply(const Command& command) const {
  return error_ != 0 ? Reply{Outcome::lost} : decode_reply(command, header_);
}

void PassThrough::copy_data_to(Buffers data_in) const {
  if (header_.dxfer_direction == SG_DXFER_FROM_DEV) {
    scatter({data_.get(), header_.dxfer_len}, data_in);
  }
}

Reply decode_reply(const Command& command, const sg_io_hdr& header) {
  bool is_verdict = header.status != scsi::good && header.host_status >= first_verdict_of_array &&
                    header.host_status <= last_verdict_of_array;
  // Some Fibre Channel drivers add a complaint of their own to a conflict.
  if (header.status == scsi::reservation_conflict) return {Outcome::reservation_conflict};
  if (header.host_status != 0 && !is_verdict) return {Outcome::lost};
  return scsi::to_reply(command, {.status = header.status,
                                  .sense = {header.sbp, header.sb_len_wr},
                                  .missing_bytes = uint64_t(std::max(header.resid, 0))});
}

bool reset_through_kernel(int disk) {
  int kind = SG_SCSI_RESET_DEVICE | do_not_escalate;
  return ioctl(disk, SG_SCSI_RESET, &kind) == 0;
}

}  // namespace atsfs
