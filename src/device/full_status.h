// Whose each of the LUN's keys is, by READ FULL STATUS. A session with no key may ask.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "device/scsi/path.h"

namespace atsfs {

struct Registrant {
  uint64_t key = 0;
  std::string initiator;
  std::optional<uint64_t> isid;  // all 48 bits
};

// Nothing if the answer is cut short or malformed.
std::optional<std::vector<Registrant>> parse_registrants(std::span<const uint8_t> full_status);

// Empty if the array does not tell.
Task<Result<std::vector<Registrant>>> read_registrants(Runtime& runtime, Path& path);

// Whether a login with that IscsiLogin::session_id has the registrant's ISID.
bool has_isid_of(const Registrant& registrant, uint64_t session_id);

}  // namespace atsfs
