#include "device/kernel/pass_through.h"

#include <sys/ioctl.h>

#include <algorithm>
#include <cstring>

#include "base/assert.h"
#include "device/scsi/scsi.h"

namespace atsfs {
namespace {

// glibc's copy of sg.h lacks these.
constexpr unsigned queue_at_head = 0x20;
constexpr int do_not_escalate = 0x100;
// Before Linux 6.1, these came with an answer from the array and stood for its meaning.
constexpr unsigned first_verdict_of_array = 0x10, last_verdict_of_array = 0x13;

constexpr uint64_t page_bytes = 4 * KiB;

enum ScsiStatus : uint8_t {
  good = 0x00,
  check_condition = 0x02,
  busy = 0x08,
  reservation_conflict = 0x18,
  task_set_full = 0x28,
  task_aborted = 0x40,
};

// So that a heartbeat does not wait in the kernel behind guests' I/O.
bool is_urgent(const Command& command) {
  constexpr uint8_t test_unit_ready = 0x00, reserve_in = 0x5E, compare_and_write = 0x89;
  uint8_t code = command.cdb[0];
  return code == test_unit_ready || code == reserve_in || code == compare_and_write ||
         scsi::is_reservation_out(command);
}

// It is about an earlier write, which the array had acknowledged.
bool is_deferred_error(uint8_t response_code) {
  return (response_code & 0x7F) == 0x71 || (response_code & 0x7F) == 0x73;
}

Sense decode_sense(std::span<const uint8_t> data) {
  bool has_descriptors = (scsi::get_number(data, 0, 1) & 0x7F) >= 0x72;
  return {uint8_t(scsi::get_number(data, has_descriptors ? 1 : 2, 1) & 0x0F),
          uint16_t(scsi::get_number(data, has_descriptors ? 2 : 12, 2))};
}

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
  header_.flags = is_urgent(command) ? queue_at_head : 0;
}

void PassThrough::send(int disk) { error_ = ioctl(disk, SG_IO, &header_) == 0 ? 0 : errno; }

Reply PassThrough::reply() const {
  return error_ != 0 ? Reply{Outcome::lost} : decode_reply(header_);
}

void PassThrough::copy_data_to(Buffers data_in) const {
  if (header_.dxfer_direction == SG_DXFER_FROM_DEV) {
    scatter({data_.get(), header_.dxfer_len}, data_in);
  }
}

Reply decode_reply(const sg_io_hdr& header) {
  bool is_verdict = header.status != good && header.host_status >= first_verdict_of_array &&
                    header.host_status <= last_verdict_of_array;
  // Some Fibre Channel drivers add a complaint of their own to a conflict.
  if (header.status == reservation_conflict) return {Outcome::reservation_conflict};
  if (header.host_status != 0 && !is_verdict) return {Outcome::lost};

  bool reads = header.dxfer_direction == SG_DXFER_FROM_DEV;
  uint32_t missing = std::min(uint32_t(std::max(header.resid, 0)), header.dxfer_len);
  switch (header.status) {
    case good:
      return {.missing_bytes = reads ? missing : 0};
    case check_condition:
      // Losing the path gets the unflushed writes sent again.
      if (header.sb_len_wr == 0 || is_deferred_error(header.sbp[0])) return {Outcome::lost};
      return {Outcome::check_condition, decode_sense({header.sbp, header.sb_len_wr}),
              reads ? missing : 0};
    case busy:
    case task_set_full:
      return {Outcome::busy};
    case task_aborted:
      return {Outcome::aborted};
    default:
      return {Outcome::lost};
  }
}

bool reset_through_kernel(int disk) {
  int kind = SG_SCSI_RESET_DEVICE | do_not_escalate;
  return ioctl(disk, SG_SCSI_RESET, &kind) == 0;
}

}  // namespace atsfs
