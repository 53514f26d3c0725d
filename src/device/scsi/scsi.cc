#include "device/scsi/scsi.h"

#include <algorithm>

#include "base/assert.h"

namespace atsfs::scsi {
namespace {

using Direction = OwnedCommand::Direction;

enum Opcode : uint8_t {
  test_unit_ready_6 = 0x00,
  inquiry_6 = 0x12,
  synchronize_cache_10 = 0x35,
  unmap_10 = 0x42,
  mode_sense_10 = 0x5A,
  reservation_in_10 = 0x5E,
  reservation_out_10 = 0x5F,
  read_16 = 0x88,
  compare_and_write_16 = 0x89,
  write_16 = 0x8A,
  write_same_16 = 0x93,
  service_action_in_16 = 0x9E,
  report_luns_12 = 0xA0,
  maintenance_in_12 = 0xA3,
};

Command start(Opcode opcode, uint8_t flags = 0) {
  // The top three bits of an opcode give the length of its command.
  uint8_t length = opcode < 0x20 ? 6 : opcode < 0x80 ? 10 : opcode < 0xA0 ? 16 : 12;
  return {.cdb = {opcode, flags}, .cdb_bytes = length};
}

Command on_extent(Opcode opcode, uint8_t flags, Extent extent) {
  ATSFS_ASSERT(extent.sectors > 0);  // to WRITE SAME, 0 means "to the end of the LUN"
  Command command = start(opcode, flags);
  put_number(command.cdb, 2, 8, extent.first.value);
  put_number(command.cdb, 10, 4, extent.sectors);
  return command;
}

OwnedCommand with_data(Command command, Direction direction, Bytes data) {
  switch (command.cdb_bytes) {
    case 6:
      put_number(command.cdb, 3, 2, data.size());
      break;
    case 10:
      put_number(command.cdb, 7, 2, data.size());
      break;
    case 12:
      put_number(command.cdb, 6, 4, data.size());
      break;
    default:
      put_number(command.cdb, 10, 4, data.size());
  }
  return {command, direction, std::move(data)};
}

OwnedCommand asking_for(Command command, size_t bytes) {
  return with_data(command, Direction::in, Bytes(bytes));
}

}  // namespace

uint64_t get_number(std::span<const uint8_t> bytes, size_t offset, size_t width) {
  uint64_t value = 0;
  // Arrays cut pages short where the rest would be zeros.
  for (size_t i = offset; i < offset + width; ++i) {
    value = value << 8 | (i < bytes.size() ? bytes[i] : 0);
  }
  return value;
}

void put_number(std::span<uint8_t> bytes, size_t offset, size_t width, uint64_t value) {
  for (size_t i = width; i-- > 0; value >>= 8) bytes[offset + i] = uint8_t(value);
  ATSFS_ASSERT(value == 0);
}

OwnedCommand::OwnedCommand(Command command, Direction direction, Bytes data)
    : command_(command), data_(std::move(data)), piece_(as_iovec(data_)) {
  (direction == Direction::in ? command_.data_in : command_.data_out) = {&piece_, 1};
}

std::span<const uint8_t> OwnedCommand::received(const Reply& reply) const {
  return std::span(data_).first(data_.size() - std::min<size_t>(reply.missing_bytes, data_.size()));
}

Command test_unit_ready() { return start(test_unit_ready_6); }
Command synchronize_cache() { return start(synchronize_cache_10); }

Command read(Sector first, Buffers into) {
  Command command = on_extent(read_16, 0, {first, total_bytes(into) / sector_bytes});
  command.data_in = into;
  return command;
}

Command write(Sector first, Buffers from) {
  Command command = on_extent(write_16, 0, {first, total_bytes(from) / sector_bytes});
  command.data_out = from;
  return command;
}

bool has_fua_bit(const Command& command) {
  return command.cdb[0] == write_16 || command.cdb[0] == compare_and_write_16;
}

void set_fua(Command& command, bool is_on) {
  ATSFS_ASSERT(has_fua_bit(command));
  command.cdb[1] = is_on ? 0x08 : 0;
}

Command write_zeros(Extent extent, bool may_unmap) {
  static const SectorBytes zeros{};
  static const iovec piece = as_iovec(zeros);
  Command command = on_extent(write_same_16, may_unmap ? 0x08 : 0, extent);
  command.data_out = {&piece, 1};
  return command;
}

OwnedCommand unmap(std::span<const Extent> extents) {
  Bytes list(8 + 16 * extents.size());
  put_number(list, 0, 2, list.size() - 2);
  put_number(list, 2, 2, list.size() - 8);
  for (size_t i = 0; i < extents.size(); ++i) {
    put_number(list, 8 + 16 * i, 8, extents[i].first.value);
    put_number(list, 16 + 16 * i, 4, extents[i].sectors);
  }
  return with_data(start(unmap_10), Direction::out, std::move(list));
}

OwnedCommand compare_and_write(Sector sector, const SectorBytes& expected,
                               const SectorBytes& desired, bool force_unit_access) {
  Bytes both(2 * sector_bytes);
  std::ranges::copy(desired, std::ranges::copy(expected, both.begin()).out);
  return {on_extent(compare_and_write_16, force_unit_access ? 0x08 : 0, {sector, 1}),
          Direction::out, std::move(both)};
}

OwnedCommand inquiry() { return asking_for(start(inquiry_6), 36); }

OwnedCommand inquiry_page(uint8_t page, uint16_t bytes) {
  Command command = start(inquiry_6, 1);
  command.cdb[2] = page;
  return asking_for(command, bytes);
}

OwnedCommand read_capacity() { return asking_for(start(service_action_in_16, 0x10), 32); }

OwnedCommand get_lba_status(Sector first) {
  Command command = start(service_action_in_16, 0x12);
  put_number(command.cdb, 2, 8, first.value);
  return asking_for(command, 24);
}

// The first descriptor may begin before the sector that was asked about.
uint64_t parse_unmapped(std::span<const uint8_t> data, Sector first) {
  constexpr uint64_t deallocated = 1;
  const uint64_t start = get_number(data, 8, 8), sectors = get_number(data, 16, 4);
  if ((get_number(data, 20, 1) & 0x0F) != deallocated || start > first.value) return 0;
  return sectors - std::min(sectors, first.value - start);
}

OwnedCommand read_caching_mode() {
  Command command = start(mode_sense_10, 0x08);  // without block descriptors
  command.cdb[2] = 0x08;
  return asking_for(command, 64);
}

OwnedCommand report_port_groups() { return asking_for(start(maintenance_in_12, 0x0A), 4 * KiB); }

OwnedCommand report_luns() { return asking_for(start(report_luns_12), 128 * KiB); }

OwnedCommand read_control_mode() {
  Command command = start(mode_sense_10, 0x08);
  command.cdb[2] = 0x0A;
  return asking_for(command, 64);
}

// Room for 8,190 keys: twice what 256 hosts with 16 paths each can register.
OwnedCommand read_keys(uint16_t room) { return asking_for(start(reservation_in_10, 0), room); }
OwnedCommand read_full_status() { return asking_for(start(reservation_in_10, 3), 0xFFF8); }
OwnedCommand read_reservation() { return asking_for(start(reservation_in_10, 1), 24); }
OwnedCommand report_reservation_capabilities() {
  return asking_for(start(reservation_in_10, 2), 8);
}

OwnedCommand reservation_out(ReservationAction action, uint64_t own_key, uint64_t action_key,
                             Persistence persistence) {
  // Under our type of reservation, that would remove every other host.
  ATSFS_ASSERT(
      (action != ReservationAction::preempt && action != ReservationAction::preempt_and_abort) ||
      action_key != 0);
  bool registers = action == ReservationAction::register_key ||
                   action == ReservationAction::register_over_any_key;
  Command command = start(reservation_out_10, uint8_t(action));
  command.cdb[2] = registers ? 0 : exclusive_access_all_registrants;
  Bytes list(24);
  put_number(list, 0, 8, own_key);
  put_number(list, 8, 8, action_key);
  list[20] = registers && persistence == Persistence::through_power_loss;  // APTPL
  return with_data(command, Direction::out, std::move(list));
}

bool is_reservation_out(const Command& command) { return command.cdb[0] == reservation_out_10; }

bool is_about_reservations(const Command& command) {
  return command.cdb[0] == reservation_in_10 || is_reservation_out(command);
}

bool is_transfer(const Command& command) {
  return command.cdb[0] == read_16 || command.cdb[0] == write_16;
}

bool is_swap_of(const Command& command, Sector sector) {
  return command.cdb[0] == compare_and_write_16 && get_number(command.cdb, 2, 8) == sector.value;
}

bool is_cut_short(const Command& command, const Reply& reply) {
  if (command.cdb[0] != reservation_in_10 || reply.outcome != Outcome::good) return false;
  const size_t room = command.data_in[0].iov_len;
  const std::span data(static_cast<const uint8_t*>(command.data_in[0].iov_base),
                       room - std::min<size_t>(reply.missing_bytes, room));
  return data.size() < std::min<uint64_t>(room, 8 + get_number(data, 4, 4));
}

void set_own_key(const Command& reservation_out, uint64_t key) {
  put_number({static_cast<uint8_t*>(reservation_out.data_out[0].iov_base), 8}, 0, 8, key);
}

bool changes_state(const Command& command) { return !command.data_out.empty(); }

bool must_move_all_data(const Command& command) {
  return !command.data_out.empty() || command.cdb[0] == read_16;
}

bool is_urgent(const Command& command) {
  const uint8_t code = command.cdb[0];
  return command.is_control || code == test_unit_ready_6 || code == reservation_in_10 ||
         code == reservation_out_10 || code == compare_and_write_16;
}

}  // namespace atsfs::scsi
