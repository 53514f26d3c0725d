#include "san/model/command.h"

#include "san/model/sense.h"
#include "san/model/wire.h"

namespace atsfs::san {

std::string_view Nexus::host() const {
  std::string_view name = initiator;
  name.remove_prefix(name.find(':') + 1);  // npos + 1 is 0
  return name.substr(0, name.find(':'));
}

void append_joined(std::vector<SectorRange>& ranges, SectorRange range) {
  if (range.count == 0) return;
  if (!ranges.empty() && ranges.back().end() == range.first) {
    ranges.back().count += range.count;
  } else {
    ranges.push_back(range);
  }
}

Bytes Reply::sense_bytes() const {
  Bytes bytes(18);
  bytes[0] = 0x70;
  bytes[2] = sense.key;
  bytes[7] = uint8_t(bytes.size() - 8);
  put(bytes, 12, 2, sense.code);
  if (sense == sense::miscompare) {
    bytes[0] |= 0x80;  // the INFORMATION field is valid
    put(bytes, 3, 4, miscompare_offset);
  }
  return bytes;
}

}  // namespace atsfs::san
