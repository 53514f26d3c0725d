#include "san/model/describe.h"

#include <bit>

#include "san/model/sense.h"
#include "san/model/wire.h"

namespace atsfs::san {
namespace {

void append(Bytes& to, const Bytes& more) { to.insert(to.end(), more.begin(), more.end()); }

Bytes mode_pages(uint8_t wanted, bool changeable, const Options& options) {
  constexpr uint8_t caching_page = 0x08, control_page = 0x0A, all_pages = 0x3F;
  Bytes pages, caching{caching_page, 18}, control{control_page, 10};
  caching.resize(20);
  control.resize(12);
  if (!changeable) {
    caching[2] = options.volatile_cache ? 0x04 : 0;    // WCE
    control[2] = options.descriptor_sense ? 0x04 : 0;  // D_SENSE
    control[3] = 0x10;                                 // commands may be reordered freely
    control[5] = options.silent_aborts ? 0 : 0x40;     // TAS
  }
  if (options.terse) caching.clear();
  if (wanted == caching_page || wanted == all_pages) append(pages, caching);
  if (wanted == control_page || wanted == all_pages) append(pages, control);
  return pages;
}

Reply mode_sense(const Cdb& cdb, const Options& options) {
  enum { current, changeable, defaults, saved };
  constexpr uint8_t supports_fua = 0x10;
  if (cdb[2] >> 6 == saved) return refusal(sense::saving_not_supported);
  Bytes pages = mode_pages(cdb[2] & 0x3F, cdb[2] >> 6 == changeable, options);
  if (pages.empty() || (cdb[3] != 0 && cdb[3] != 0xFF)) return refusal(sense::invalid_field_in_cdb);

  size_t width = opcode_of(cdb) == Opcode::mode_sense6 ? 1 : 2;
  Bytes bytes(4 * width);
  append(bytes, pages);
  put(bytes, 0, width, bytes.size() - width);
  bytes[width + 1] = options.force_unit_access ? supports_fua : 0;
  return answer(std::move(bytes), width == 1 ? cdb[4] : get(cdb, 7, 2));
}

Reply read_capacity10(const Options& options) {
  Bytes bytes(8);
  put(bytes, 0, 4, std::min<uint64_t>(options.bytes / sector_bytes - 1, 0xFFFF'FFFF));
  put(bytes, 4, 4, sector_bytes);
  return {.data = std::move(bytes)};
}

Reply read_capacity16(const Cdb& cdb, const Options& options) {
  Bytes bytes(32);
  put(bytes, 0, 8, options.bytes / sector_bytes - 1);
  put(bytes, 8, 4, sector_bytes);
  bytes[13] = uint8_t(std::countr_zero(physical_sector_bytes / sector_bytes));
  put(bytes, 14, 2, options.lowest_aligned_sector);
  bytes[14] |= 0x80 | (options.unmap_zeroes ? 0x40 : 0);  // LBPME, LBPRZ
  return answer(std::move(bytes), get(cdb, 10, 4));
}

// Only the first run of mapped or unmapped sectors; an initiator asks again for the next.
Reply get_lba_status(const Cdb& cdb, const Options& options, Store& store) {
  uint64_t first = get(cdb, 2, 8), sectors = options.bytes / sector_bytes;
  if (first >= sectors) return refusal(sense::address_out_of_range);
  SectorRange window{first, std::min(sectors - first, GiB / sector_bytes)};
  std::vector<SectorRange> written = store.written_ranges(window);
  uint64_t next_data = written.empty() ? window.end() : written[0].first;
  bool mapped = next_data == first;
  Bytes bytes(24);
  put(bytes, 0, 4, bytes.size() - 4);
  put(bytes, 8, 8, first);
  put(bytes, 16, 4, mapped ? written[0].count : next_data - first);
  bytes[20] = !mapped;
  return answer(std::move(bytes), get(cdb, 10, 4));
}

Reply report_luns(const Cdb& cdb) {
  constexpr uint8_t only_well_known = 0x01;
  Bytes bytes(cdb[2] == only_well_known ? 8 : 16);
  put(bytes, 0, 4, bytes.size() - 8);
  return answer(std::move(bytes), get(cdb, 6, 4));
}

struct Supported {
  Opcode opcode;
  std::optional<uint8_t> action;
};

std::vector<Supported> supported_commands(const Options& options) {
  using enum Opcode;
  std::vector<Supported> commands{{service_action_in, read_capacity16_action},
                                  {service_action_in, get_lba_status_action},
                                  {maintenance_in, report_opcodes_action}};
  for (Opcode opcode : {test_unit_ready,
                        request_sense,
                        read6,
                        write6,
                        inquiry,
                        mode_sense6,
                        read_capacity10,
                        read10,
                        write10,
                        synchronize_cache10,
                        write_same10,
                        unmap,
                        mode_sense10,
                        read16,
                        compare_and_write,
                        write16,
                        synchronize_cache16,
                        write_same16,
                        report_luns,
                        read12,
                        write12}) {
    commands.push_back({opcode});
  }
  if (options.alua != Alua::none) commands.push_back({maintenance_in, report_port_groups_action});
  if (options.reservations == Reservations::none) return commands;
  for (uint8_t action = 0; action <= 3; ++action) commands.push_back({reserve_in, action});
  for (uint8_t action = 0; action <= 6; ++action) commands.push_back({reserve_out, action});
  return commands;
}

Bytes empty_timeouts() { return {0, 10, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0}; }

Bytes list_commands(const Options& options, bool timeouts) {
  Bytes bytes(4);
  for (auto [opcode, action] : supported_commands(options)) {
    auto flags = uint8_t(timeouts << 1 | action.has_value());
    append(bytes,
           {uint8_t(opcode), 0, 0, action.value_or(0), 0, flags, 0, uint8_t(cdb_length(opcode))});
    if (timeouts) append(bytes, empty_timeouts());
  }
  put(bytes, 0, 4, bytes.size() - 4);
  return bytes;
}

Reply report_opcodes(const Cdb& cdb, const Options& options) {
  enum { all, by_opcode, by_action, by_either };
  constexpr uint8_t unsupported = 1, supported = 3;
  uint8_t how = cdb[2] & 0x07;
  bool timeouts = cdb[2] & 0x80;
  uint64_t limit = get(cdb, 6, 4);
  if (how == all) return answer(list_commands(options, timeouts), limit);
  if (how > by_either) return refusal(sense::invalid_field_in_cdb);

  for (auto [opcode, action] : supported_commands(options)) {
    if (uint8_t(opcode) != cdb[3]) continue;
    if (how == (action ? by_opcode : by_action)) return refusal(sense::invalid_field_in_cdb);
    if (action && *action != get(cdb, 4, 2)) continue;
    Bytes usage(cdb_length(opcode), 0xFF);
    usage[0] = uint8_t(opcode);
    if (action) usage[1] = *action;
    Bytes bytes{0, uint8_t(timeouts << 7 | supported), 0, uint8_t(usage.size())};
    append(bytes, usage);
    if (timeouts) append(bytes, empty_timeouts());
    return answer(std::move(bytes), limit);
  }
  return answer({0, unsupported, 0, 0}, limit);
}

}  // namespace

Reply describe(const Request& request, const Options& options, Store& store) {
  const Cdb& cdb = request.cdb;
  uint8_t action = service_action_of(cdb);
  switch (opcode_of(cdb)) {
    case Opcode::test_unit_ready:
      return {};
    case Opcode::mode_sense6:
    case Opcode::mode_sense10:
      return mode_sense(cdb, options);
    case Opcode::read_capacity10:
      return read_capacity10(options);
    case Opcode::report_luns:
      return report_luns(cdb);
    case Opcode::service_action_in:
      if (action == read_capacity16_action) return read_capacity16(cdb, options);
      if (action == get_lba_status_action) return get_lba_status(cdb, options, store);
      return refusal(sense::invalid_field_in_cdb);
    case Opcode::maintenance_in:
      if (action == report_opcodes_action) return report_opcodes(cdb, options);
      return refusal(sense::invalid_field_in_cdb);
    default:
      return refusal(sense::invalid_operation_code);
  }
}

}  // namespace atsfs::san
