#include "device/kernel/pass_through.h"

#include <liburing.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <bit>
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

// With these the kernel gives a command back because its session has ended, or the array has
// confirmed its abort: DID_NO_CONNECT, DID_TIME_OUT, DID_ABORT, DID_RESET and DID_TRANSPORT_*.
constexpr unsigned ended_by_kernel[] = {0x01, 0x03, 0x05, 0x08, 0x0E, 0x0F};
constexpr Sense internal_target_failure{0x4, 0x4400};

// What Linux 7.1's bsg driver expects at the end of a ring's entry. Older headers lack it.
struct BsgCommand {
  struct Data {
    const void* address = nullptr;
    uint32_t bytes = 0, iovecs = 0;
  };

  const uint8_t* cdb;
  uint32_t cdb_bytes, protocol = 0, subprotocol = 0, room_for_sense;
  uint8_t* sense;
  Data out, in;
  uint32_t timeout_ms;
  std::array<uint8_t, 12> reserved{};
};
static_assert(sizeof(BsgCommand) == 80);

// And what it puts in the second half of the result.
struct BsgResult {
  uint8_t status, driver_status, host_status, sense_bytes;
  int32_t missing_bytes;
};
static_assert(std::endian::native == std::endian::little);

bool is_verdict(const sg_io_hdr& header) {
  return header.status != scsi::good && header.host_status >= first_verdict_of_array &&
         header.host_status <= last_verdict_of_array;
}

bool is_given_up(const sg_io_hdr& header) {
  return header.host_status != 0 && header.status != scsi::reservation_conflict &&
         !is_verdict(header) && std::ranges::count(ended_by_kernel, header.host_status) == 0;
}

}  // namespace

PassThrough::PassThrough(const Command& command)
    : cdb_(command.cdb),
      data_(total_bytes(command.data_out) + total_bytes(command.data_in)),
      is_marked_(command.data_out.empty() && scsi::must_move_all_data(command)) {
  const uint64_t out = total_bytes(command.data_out), in = total_bytes(command.data_in);
  if (out > 0) {
    gather(command.data_out, data_.bytes());
  } else if (is_marked_) {
    data_.mark();
  } else {
    std::ranges::fill(data_.bytes(), 0);
  }
  header_.interface_id = 'S';
  header_.dxfer_direction = out > 0 ? SG_DXFER_TO_DEV : in > 0 ? SG_DXFER_FROM_DEV : SG_DXFER_NONE;
  header_.cmdp = cdb_.data(), header_.cmd_len = command.cdb_bytes;
  header_.sbp = sense_.data(), header_.mx_sb_len = uint8_t(sense_.size());
  header_.dxferp = data_.bytes().data(), header_.dxfer_len = unsigned(out + in);
  header_.flags = scsi::is_urgent(command) ? queue_at_head : 0;
}

void PassThrough::send(int disk, uint32_t timeout_seconds) {
  header_.timeout = timeout_seconds * 1000;
  error_ = ioctl(disk, SG_IO, &header_) == 0 ? 0 : errno;
}

void PassThrough::describe(io_uring_sqe& blank, int bsg, uint32_t timeout_seconds) {
  BsgCommand command{.cdb = cdb_.data(),
                     .cdb_bytes = header_.cmd_len,
                     .room_for_sense = header_.mx_sb_len,
                     .sense = sense_.data(),
                     .timeout_ms = timeout_seconds * 1000};
  (header_.dxfer_direction == SG_DXFER_TO_DEV ? command.out : command.in) = {header_.dxferp,
                                                                             header_.dxfer_len};
  blank.opcode = IORING_OP_URING_CMD;
  blank.fd = bsg;
  std::memcpy(reinterpret_cast<char*>(&blank) + offsetof(io_uring_sqe, cmd), &command,
              sizeof command);
}

void PassThrough::take(const io_uring_cqe& result) {
  const auto ending = std::bit_cast<BsgResult>(result.big_cqe[0]);
  error_ = -result.res;
  header_.status = ending.status;
  header_.host_status = ending.host_status;
  header_.sb_len_wr = std::min(ending.sense_bytes, header_.mx_sb_len);
  header_.resid = ending.missing_bytes;
}

Reply PassThrough::reply(const Command& command) const {
  if (error_ != 0) return {Outcome::lost};
  sg_io_hdr header = header_;
  if (is_marked_ && data_.has_a_mark()) header.resid = std::max(header.resid, 1);
  return decode_reply(command, header);
}

bool PassThrough::is_left_running() const { return error_ == 0 && is_given_up(header_); }

void PassThrough::deliver(const Reply& reply, Buffers data_in) {
  const bool has_data = header_.dxfer_direction == SG_DXFER_FROM_DEV;
  if (has_data && (!is_marked_ || reply.outcome == Outcome::good)) scatter(data_.bytes(), data_in);
  data_.recycle();
}

Reply decode_reply(const Command& command, const sg_io_hdr& header) {
  // Some Fibre Channel drivers add a complaint of their own to a conflict.
  if (header.status == scsi::reservation_conflict) return {Outcome::reservation_conflict};
  if (is_given_up(header)) return {Outcome::lost, internal_target_failure};
  if (header.host_status != 0 && !is_verdict(header)) return {Outcome::lost};
  return scsi::to_reply(command, {.status = header.status,
                                  .sense = {header.sbp, header.sb_len_wr},
                                  .missing_bytes = uint64_t(std::max(header.resid, 0))});
}

bool reset_through_kernel(int disk) {
  int kind = SG_SCSI_RESET_DEVICE | do_not_escalate;
  return ioctl(disk, SG_SCSI_RESET, &kind) == 0;
}

}  // namespace atsfs
