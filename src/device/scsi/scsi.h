// The SCSI commands that atsfs sends, and what their replies mean. Nothing here does I/O.
#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "device/device.h"
#include "device/scsi/path.h"

namespace atsfs::scsi {

inline constexpr uint8_t exclusive_access_all_registrants = 8;

// SCSI's numbers are big-endian, and of any width up to eight bytes.
uint64_t get_number(std::span<const uint8_t> bytes, size_t offset, size_t width);
void put_number(std::span<uint8_t> bytes, size_t offset, size_t width, uint64_t value);

// A command that owns its data.
class OwnedCommand {
 public:
  enum class Direction { in, out };

  OwnedCommand(Command command, Direction direction, Bytes data);
  OwnedCommand(const OwnedCommand&) = delete;

  operator const Command&() const { return command_; }
  std::span<const uint8_t> received(const Reply& reply) const;

 private:
  Command command_;
  Bytes data_;
  iovec piece_;
};

enum class ReservationAction : uint8_t {
  register_key = 0,
  reserve = 1,
  release = 2,
  clear = 3,
  preempt = 4,
  preempt_and_abort = 5,
  register_over_any_key = 6,
};

Command test_unit_ready();
Command read(Sector first, Buffers into);
Command write(Sector first, Buffers from);
bool has_fua_bit(const Command& command);  // WRITE SAME and UNMAP have none
void set_fua(Command& command, bool is_on);
Command synchronize_cache();
Command write_zeros(Extent extent, bool may_unmap);  // WRITE SAME
OwnedCommand unmap(std::span<const Extent> extents);
OwnedCommand compare_and_write(Sector sector, const SectorBytes& expected,
                               const SectorBytes& desired, bool force_unit_access);
OwnedCommand inquiry();
OwnedCommand inquiry_page(uint8_t page, uint16_t bytes = 252);
OwnedCommand read_capacity();
OwnedCommand get_lba_status(Sector first);
OwnedCommand read_caching_mode();
OwnedCommand read_control_mode();
OwnedCommand report_port_groups();
OwnedCommand report_luns();
// Some targets hang if they are offered much more room than libmultipath offers.
inline constexpr uint16_t first_room_for_keys = 8 * KiB;
OwnedCommand read_keys(uint16_t room = first_room_for_keys);
OwnedCommand read_full_status();  // each key, with the initiator that registered it
OwnedCommand read_reservation();
OwnedCommand report_reservation_capabilities();
// A reservation is always of our type.
enum class Persistence { through_power_loss, none };
OwnedCommand reservation_out(ReservationAction action, uint64_t own_key, uint64_t action_key,
                             Persistence persistence = Persistence::through_power_loss);

bool is_reservation_out(const Command& command);
bool is_about_reservations(const Command& command);      // PERSISTENT RESERVE IN or OUT
bool is_transfer(const Command& command);                // READ or WRITE
bool is_swap_of(const Command& command, Sector sector);  // COMPARE AND WRITE
void set_own_key(const Command& reservation_out, uint64_t key);
// Whether a stray copy of the command could do harm.
bool changes_state(const Command& command);
// False if its buffer is only room for an answer, which may be shorter.
bool must_move_all_data(const Command& command);
// Heartbeats, claims and fencing, which must not wait in a transport behind guests' I/O.
bool is_urgent(const Command& command);

// PERSISTENT RESERVE IN that sent less than it announced, though there was room: ask again.
bool is_cut_short(const Command& command, const Reply& reply);
// Enlarges `room` if the list did not fit into it, and can fit into more: ask again.
bool make_room_for_keys(std::span<const uint8_t> data, uint16_t& room);
Result<std::vector<uint64_t>> parse_keys(std::span<const uint8_t> data);
Result<bool> parse_is_reserved(std::span<const uint8_t> data);
uint64_t parse_unmapped(std::span<const uint8_t> data, Sector first);  // sectors from there on

enum class Remedy {
  none,       // the reply is the command's result
  retry,      // the array is busy, or had news that changes nothing
  reroute,    // this port takes no such command at present, and the session is as good as ever
  reconnect,  // our commands, key, reservation or cached writes may be gone
};
Remedy remedy_for(const Reply& reply);

bool may_be_the_ports_fault(const Reply& reply);  // so that another port may carry it out
bool is_not_ready(const Reply& reply);
bool is_unit_attention(const Reply& reply);
bool is_reset_notice(const Reply& reply);
bool is_power_on_notice(const Reply& reply);
bool is_allocating(const Reply& reply);  // a thin array will have space shortly
bool is_low_space_notice(const Reply& reply);
bool is_miscompare(const Reply& reply);
bool is_rejected(const Reply& reply);     // ILLEGAL REQUEST
bool is_unsupported(const Reply& reply);  // rejected for its form, and not for its address
// `action` completes "cannot ...".
Status to_status(const Reply& reply, std::string_view action);

inline constexpr std::string_view short_of_room =
    "the array is short of room: raise its limit, or mount hosts with a lower --sessions or "
    "--max-keys";

}  // namespace atsfs::scsi
