// From a CDB to what it asks for. Nothing after this needs to distrust a range or a length.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "san/model/command.h"
#include "san/model/options.h"

namespace atsfs::san {

enum class Opcode : uint8_t {
  test_unit_ready = 0x00,
  request_sense = 0x03,
  read6 = 0x08,
  write6 = 0x0A,
  inquiry = 0x12,
  mode_sense6 = 0x1A,
  read_capacity10 = 0x25,
  read10 = 0x28,
  write10 = 0x2A,
  synchronize_cache10 = 0x35,
  write_same10 = 0x41,
  unmap = 0x42,
  mode_sense10 = 0x5A,
  reserve_in = 0x5E,
  reserve_out = 0x5F,
  read16 = 0x88,
  compare_and_write = 0x89,
  write16 = 0x8A,
  synchronize_cache16 = 0x91,
  write_same16 = 0x93,
  service_action_in = 0x9E,
  report_luns = 0xA0,
  maintenance_in = 0xA3,
  read12 = 0xA8,
  write12 = 0xAA,
};

inline constexpr uint8_t read_capacity16_action = 0x10, get_lba_status_action = 0x12,
                         report_opcodes_action = 0x0C, report_port_groups_action = 0x0A;

inline Opcode opcode_of(const Cdb& cdb) { return Opcode(cdb[0]); }
inline uint8_t service_action_of(const Cdb& cdb) { return cdb[1] & 0x1F; }
inline bool asks_for_port_groups(const Cdb& cdb) {
  return opcode_of(cdb) == Opcode::maintenance_in &&
         service_action_of(cdb) == report_port_groups_action;
}
size_t cdb_length(Opcode opcode);

// Which reservations keep a stranger's command out.
enum class Need { nothing, reading, writing };

struct Decoded {
  Operation operation = Operation::other;
  Need need = Need::nothing;
  std::optional<Sense> error;
  std::optional<SectorRange> range;
  std::vector<SectorRange> unmap_ranges;
  bool force_unit_access = false;
  bool may_unmap = false;  // WRITE SAME

  std::span<const SectorRange> ranges() const {
    return range ? std::span(&*range, 1) : std::span(unmap_ranges);
  }
};

Decoded decode(const Request& request, const Options& options);

}  // namespace atsfs::san
