// The key=value text of a login, and the terms that it settles.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/buffers.h"
#include "base/result.h"
#include "device/iscsi/pdu.h"

namespace atsfs::iscsi {

using Keys = std::map<std::string, std::string, std::less<>>;

Result<Keys> parse_keys(std::span<const uint8_t> text);
Bytes to_text(const Keys& keys);
std::string_view value_of(const Keys& keys, std::string_view key);  // empty if it is missing
std::optional<uint32_t> parse_number(std::string_view value);

// They start as the standard's defaults.
struct Terms {
  Digests digests;
  bool immediate_data = true;             // a write may carry data in its command
  bool unsolicited_data = false;          // and send more before it is asked
  uint32_t first_burst_bytes = 64 * KiB;  // those two together
  uint32_t segment_bytes = 8 * KiB;       // in one PDU of ours
};

const Keys& our_offers();
// Code::unsupported if the target insists on something that we did not offer.
Result<Terms> settle_terms(const Keys& answers);

// The values of CHAP_N and CHAP_R that answer a target's challenge.
Result<Keys> answer_challenge(const Keys& challenge, std::string_view user,
                              std::string_view secret);
// The values of CHAP_I and CHAP_C that ask a target to prove itself, and whether it has.
Keys make_challenge();
bool answers_challenge(const Keys& answer, const Keys& challenge, std::string_view user,
                       std::string_view secret);
inline constexpr std::string_view chap_with_md5 = "5";

}  // namespace atsfs::iscsi
