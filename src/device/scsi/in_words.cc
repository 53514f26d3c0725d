#include "device/scsi/in_words.h"

#include <map>

#include "device/scsi/scsi.h"

namespace atsfs::scsi {

std::string in_words(const Command& command) {
  struct Kind {
    std::string_view name;
    bool has_sectors = false;
  };
  static const std::map<uint8_t, Kind> kinds{{0x00, {"TEST UNIT READY"}},
                                             {0x12, {"INQUIRY"}},
                                             {0x35, {"SYNCHRONIZE CACHE"}},
                                             {0x42, {"UNMAP"}},
                                             {0x5A, {"MODE SENSE"}},
                                             {0x5E, {"PERSISTENT RESERVE IN"}},
                                             {0x5F, {"PERSISTENT RESERVE OUT"}},
                                             {0x88, {"READ", true}},
                                             {0x89, {"COMPARE AND WRITE", true}},
                                             {0x8A, {"WRITE", true}},
                                             {0x93, {"WRITE SAME", true}},
                                             {0x9E, {"SERVICE ACTION IN"}},
                                             {0xA3, {"MAINTENANCE IN"}}};
  const auto found = kinds.find(command.cdb[0]);
  const Kind kind = found == kinds.end() ? Kind{"a command"} : found->second;
  std::string name = fmt::format("{} (opcode {:02X}h)", kind.name, command.cdb[0]);
  if (!kind.has_sectors) return name;
  return fmt::format("{} of {} sectors at sector {}", name, get_number(command.cdb, 10, 4),
                     get_number(command.cdb, 2, 8));
}

std::string in_words(Sense sense) {
  static const std::map<uint8_t, std::string_view> keys{
      {0x0, "no sense"},       {0x1, "recovered error"}, {0x2, "not ready"},
      {0x3, "medium error"},   {0x4, "hardware error"},  {0x5, "illegal request"},
      {0x6, "unit attention"}, {0x7, "data protect"},    {0xB, "aborted command"},
      {0xE, "miscompare"}};
  // By the additional sense code alone.
  static const std::map<uint8_t, std::string_view> codes{
      {0x04, "logical unit not ready"},
      {0x08, "logical unit communication failure"},
      {0x0C, "write error"},
      {0x11, "unrecovered read error"},
      {0x20, "invalid operation"},
      {0x21, "address out of range"},
      {0x24, "invalid field in the command"},
      {0x25, "logical unit not supported"},
      {0x27, "write protected, or out of space"},
      {0x29, "power on, reset or lost nexus"},
      {0x2A, "parameters or reservations changed"},
      {0x2F, "commands cleared"},
      {0x3E, "logical unit failure"},
      {0x3F, "operating conditions changed"},
      {0x44, "internal target failure"},
      {0x4B, "data phase error"}};
  const auto code = uint8_t(sense.code >> 8);
  std::string text = fmt::format("sense {:X}/{:02X}/{:02X}", sense.key, code, sense.code & 0xFF);
  if (keys.contains(sense.key)) text += fmt::format(", {}", keys.at(sense.key));
  if (codes.contains(code)) text += fmt::format(": {}", codes.at(code));
  return text;
}

}  // namespace atsfs::scsi
