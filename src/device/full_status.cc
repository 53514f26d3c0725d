#include "device/full_status.h"

#include <algorithm>
#include <cstdlib>

#include "device/scsi/lun_traits.h"
#include "device/scsi/scsi.h"

namespace atsfs {

std::optional<std::vector<Registrant>> parse_registrants(std::span<const uint8_t> full_status) {
  constexpr size_t heading_bytes = 8, descriptor_bytes = 24, name_offset = 4;
  constexpr std::string_view before_isid = ",i,0x";
  if (full_status.size() < heading_bytes) return std::nullopt;
  const uint64_t length = scsi::get_number(full_status, 4, 4);
  if (length > full_status.size() - heading_bytes) return std::nullopt;
  std::vector<Registrant> registrants;
  for (auto rest = full_status.subspan(heading_bytes, length); !rest.empty();) {
    if (rest.size() < descriptor_bytes) return std::nullopt;
    const uint64_t key = scsi::get_number(rest, 0, 8), id_bytes = scsi::get_number(rest, 20, 4);
    if (id_bytes < name_offset || id_bytes > rest.size() - descriptor_bytes) return std::nullopt;
    // An iSCSI TransportID is NAME, or NAME,i,0xISID, and then zeros.
    const auto id = rest.subspan(descriptor_bytes + name_offset, id_bytes - name_offset);
    const std::string text(id.begin(), std::ranges::find(id, 0));
    registrants.push_back({key, text.substr(0, text.find(','))});
    if (const size_t at = text.find(before_isid); at != std::string::npos)
      registrants.back().isid = std::strtoull(&text[at + before_isid.size()], nullptr, 16);
    rest = rest.subspan(descriptor_bytes + id_bytes);
  }
  return registrants;
}

Task<Result<std::vector<Registrant>>> read_registrants(Runtime& runtime, Path& path) {
  const std::vector<Registrant> none;
  const auto command = scsi::read_full_status();
  const Reply reply = co_await execute_patiently(runtime, path, command);
  if (scsi::is_rejected(reply)) co_return none;
  CO_TRY(scsi::to_status(reply, "read the registrations"));
  co_return parse_registrants(command.received(reply)).value_or(none);
}

bool has_isid_of(const Registrant& registrant, uint64_t session_id) {
  constexpr uint64_t forty_bits = uint64_t(1) << 40, random_type = 0x80 * forty_bits;
  return registrant.isid == random_type + session_id % forty_bits;
}

}  // namespace atsfs
