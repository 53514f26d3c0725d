#include "san/model/decode.h"

#include "san/model/sense.h"
#include "san/model/wire.h"

namespace atsfs::san {
namespace {

constexpr uint8_t protection_bits = 0xE0, force_unit_access_bit = 0x08;
using Problem = std::optional<Sense>;

SectorRange range_of(const Cdb& cdb) {
  if (opcode_of(cdb) == Opcode::compare_and_write) return {get(cdb, 2, 8), cdb[13]};
  switch (cdb_length(opcode_of(cdb))) {
    case 6:
      return {get(cdb, 1, 3) & 0x1F'FFFF, cdb[4] == 0 ? 256u : cdb[4]};
    case 10:
      return {get(cdb, 2, 4), get(cdb, 7, 2)};
    case 12:
      return {get(cdb, 2, 4), get(cdb, 6, 4)};
    default:
      return {get(cdb, 2, 8), get(cdb, 10, 4)};
  }
}

Problem check_range(SectorRange range, const Options& options) {
  uint64_t sectors = options.bytes / sector_bytes;
  if (range.first > sectors || range.count > sectors - range.first) {
    return sense::address_out_of_range;
  }
  return {};
}

Problem check_transfer(const Request& request, const Options& options, Decoded& decoded) {
  uint8_t flags = cdb_length(opcode_of(request.cdb)) == 6 ? 0 : request.cdb[1];
  decoded.force_unit_access = options.force_unit_access && (flags & force_unit_access_bit);
  if (flags & protection_bits) return sense::invalid_field_in_cdb;
  if (Problem problem = check_range(*decoded.range, options)) return problem;

  uint64_t bytes = decoded.range->count * sector_bytes;
  bool fits = bytes <= std::min(options.transfer_limit, max_transfer_bytes);
  if (decoded.operation == Operation::write) fits &= request.data.size() >= bytes;
  if (decoded.operation == Operation::compare_and_write) {
    fits &= options.compare_and_write && bytes <= sector_bytes && request.data.size() == 2 * bytes;
  }
  return fits ? Problem{} : sense::invalid_field_in_cdb;
}

Problem check_write_same(const Request& request, const Options& options, Decoded& decoded) {
  constexpr uint8_t unmap_bit = 0x08, no_data_bit = 0x01;
  uint8_t flags = request.cdb[1];
  SectorRange& range = *decoded.range;
  decoded.may_unmap = flags & unmap_bit;
  if (options.write_same == WriteSame::none) return sense::invalid_operation_code;
  if (decoded.may_unmap && options.write_same == WriteSame::no_unmap_bit) {
    return sense::invalid_field_in_cdb;
  }
  bool no_data = opcode_of(request.cdb) == Opcode::write_same16 && (flags & no_data_bit);
  if (flags & ~(unmap_bit | (no_data ? no_data_bit : 0))) return sense::invalid_field_in_cdb;
  if (Problem problem = check_range(range, options)) return problem;
  if (range.count == 0) range.count = options.bytes / sector_bytes - range.first;
  if (range.count * sector_bytes > options.write_same_limit) return sense::invalid_field_in_cdb;
  if (request.data.size() != (no_data ? 0 : sector_bytes)) return sense::invalid_field_in_cdb;
  return {};
}

Problem parse_unmap(const Request& request, const Options& options,
                    std::vector<SectorRange>& ranges) {
  constexpr size_t header_bytes = 8, descriptor_bytes = 16;
  size_t length = get(request.cdb, 7, 2);
  if (request.cdb[1] != 0) return sense::invalid_field_in_cdb;
  if (length == 0) return {};
  if (length < header_bytes || request.data.size() < length) {
    return sense::parameter_list_length_error;
  }
  size_t end = std::min(length, header_bytes + get(request.data, 2, 2));
  for (size_t at = header_bytes; at + descriptor_bytes <= end; at += descriptor_bytes) {
    SectorRange range{get(request.data, at, 8), get(request.data, at + 8, 4)};
    if (Problem problem = check_range(range, options)) return problem;
    if (range.count > 0) ranges.push_back(range);
  }
  return {};
}

Decoded classify(const Cdb& cdb) {
  switch (opcode_of(cdb)) {
    using enum Opcode;
    case read6:
    case read10:
    case read12:
    case read16:
      return {.operation = Operation::read, .need = Need::reading, .range = range_of(cdb)};
    case write6:
    case write10:
    case write12:
    case write16:
      return {.operation = Operation::write, .need = Need::writing, .range = range_of(cdb)};
    case compare_and_write:
      return {
          .operation = Operation::compare_and_write, .need = Need::writing, .range = range_of(cdb)};
    case write_same10:
    case write_same16:
      return {.operation = Operation::write_same, .need = Need::writing, .range = range_of(cdb)};
    case synchronize_cache10:
    case synchronize_cache16:
      return {.operation = Operation::flush, .need = Need::writing};
    case unmap:
      return {.operation = Operation::unmap, .need = Need::writing};
    case reserve_in:
      return {.operation = Operation::reserve_in};
    case reserve_out:
      return {.operation = Operation::reserve_out};
    case mode_sense6:
    case mode_sense10:
      return {.need = Need::reading};
    case service_action_in:
      return {.need =
                  service_action_of(cdb) == get_lba_status_action ? Need::reading : Need::nothing};
    default:
      return {};
  }
}

Problem check(const Request& request, const Options& options, Decoded& decoded) {
  switch (decoded.operation) {
    using enum Operation;
    case read:
    case write:
    case compare_and_write:
      return check_transfer(request, options, decoded);
    case write_same:
      return check_write_same(request, options, decoded);
    case unmap:
      return parse_unmap(request, options, decoded.unmap_ranges);
    case flush:
      return check_range(range_of(request.cdb), options);
    case reserve_in:
    case reserve_out:
      return options.reservations == Reservations::none ? sense::invalid_operation_code : Problem{};
    default:
      return {};
  }
}

}  // namespace

size_t cdb_length(Opcode opcode) {
  static constexpr std::array<uint8_t, 8> by_group{6, 10, 10, 16, 16, 12, 16, 16};
  return by_group[uint8_t(opcode) >> 5];
}

Decoded decode(const Request& request, const Options& options) {
  Decoded decoded = classify(request.cdb);
  if (options.reservations == Reservations::by_name &&
      opcode_of(request.cdb) == Opcode::service_action_in) {
    decoded.need = Need::reading;  // LIO keeps even READ CAPACITY (16) from a stranger
  }
  decoded.error = check(request, options, decoded);
  if (decoded.error) {
    decoded.range.reset();
    decoded.unmap_ranges.clear();
  }
  return decoded;
}

}  // namespace atsfs::san
