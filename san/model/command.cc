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
  const bool has_information = sense == sense::miscompare;
  Bytes bytes(!descriptor_sense ? 18 : has_information ? 20 : 8);
  bytes[0] = (descriptor_sense ? 0x72 : 0x70) + deferred;
  bytes[descriptor_sense ? 1 : 2] = sense.key;
  bytes[7] = uint8_t(bytes.size() - 8);
  put(bytes, descriptor_sense ? 2 : 12, 2, sense.code);
  if (has_information && descriptor_sense) {
    put(bytes, 8, 3, 0x00'0A'80);  // an information descriptor, of 10 more bytes, which are valid
    put(bytes, 12, 8, miscompare_offset);
  } else if (has_information) {
    bytes[0] |= 0x80;  // the INFORMATION field is valid
    put(bytes, 3, 4, miscompare_offset);
  }
  bytes.resize(std::min<size_t>(bytes.size(), sense_length));
  return bytes;
}

}  // namespace atsfs::san
