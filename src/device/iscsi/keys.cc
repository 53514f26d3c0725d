#include "device/iscsi/keys.h"

#include <fmt/ranges.h>
#include <nettle/base16.h>
#include <nettle/base64.h>
#include <nettle/md5.h>
#include <sys/random.h>

#include "base/assert.h"

#include <algorithm>

#include "device/iscsi/digits.h"

namespace atsfs::iscsi {
namespace {

constexpr uint32_t burst_bytes = MiB;  // so that a whole block needs no round trip for its data

bool has_prefix(std::string_view value, char letter) {
  return value.size() > 2 && value[0] == '0' && std::tolower(uint8_t(value[1])) == letter;
}

// Empty unless `value` is in hexadecimal or base 64.
Bytes parse_binary(std::string_view value) {
  Bytes bytes(value.size());
  size_t length = bytes.size();
  bool is_good = false;
  if (has_prefix(value, 'x')) {
    const std::string digits = std::string(value.size() % 2, '0') + std::string(value.substr(2));
    base16_decode_ctx decoder;
    base16_decode_init(&decoder);
    is_good = base16_decode_update(&decoder, &length, bytes.data(), digits.size(), digits.data()) &&
              base16_decode_final(&decoder);
  } else if (has_prefix(value, 'b')) {
    base64_decode_ctx decoder;
    base64_decode_init(&decoder);
    is_good = base64_decode_update(&decoder, &length, bytes.data(), value.size() - 2, &value[2]) &&
              base64_decode_final(&decoder);
  }
  bytes.resize(is_good ? length : 0);
  return bytes;
}

// A target may decline a key, which leaves it at its default.
std::string_view answer_to(const Keys& answers, std::string_view key) {
  const std::string_view value = value_of(answers, key);
  return value == "Reject" || value == "Irrelevant" || value == "NotUnderstood" ? "" : value;
}

auto unusable(std::string_view key, std::string_view value) {
  return fail(Code::unsupported, "the target insists on {}={}, which atsfs cannot use", key, value);
}

Status settle_length(const Keys& answers, std::string_view key, uint32_t& length) {
  const std::string_view value = answer_to(answers, key);
  if (value.empty()) return ok();
  const std::optional<uint32_t> number = parse_number(value);
  if (!number || *number < 512) return unusable(key, value);
  length = std::min(*number, burst_bytes);
  return ok();
}

Status settle_choice(const Keys& answers, std::string_view key, std::string_view on,
                     std::string_view off, bool& choice) {
  const std::string_view value = answer_to(answers, key);
  if (value.empty()) return ok();
  if (value != on && value != off) return unusable(key, value);
  choice = value == on;
  return ok();
}

std::string as_binary(std::span<const uint8_t> bytes) {
  return fmt::format("0x{:02x}", fmt::join(bytes, ""));
}

Bytes proof_of(uint8_t identifier, std::string_view secret, const Bytes& challenge) {
  std::string input = char(identifier) + std::string(secret);
  input.append(challenge.begin(), challenge.end());
  Bytes proof(MD5_DIGEST_SIZE);
  md5_ctx hash;
  md5_init(&hash);
  md5_update(&hash, input.size(), reinterpret_cast<const uint8_t*>(input.data()));
  md5_digest(&hash, proof.size(), proof.data());
  return proof;
}

}  // namespace

Result<Keys> parse_keys(std::span<const uint8_t> bytes) {
  Keys keys;
  std::string_view text(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  while (!text.empty()) {
    const std::string_view pair = text.substr(0, text.find('\0'));
    text.remove_prefix(std::min(pair.size() + 1, text.size()));
    if (pair.empty()) continue;
    const size_t equals = pair.find('=');
    if (equals == std::string::npos) return fail(Code::io, "the target's answer is not iSCSI text");
    keys[std::string(pair.substr(0, equals))] = pair.substr(equals + 1);
  }
  return keys;
}

Bytes to_text(const Keys& keys) {
  Bytes text;
  for (const auto& [key, value] : keys) {
    fmt::format_to(std::back_inserter(text), "{}={}{}", key, value, '\0');
  }
  return text;
}

std::string_view value_of(const Keys& keys, std::string_view key) {
  const auto found = keys.find(key);
  return found == keys.end() ? std::string_view() : found->second;
}

std::optional<uint32_t> parse_number(std::string_view value) {
  if (has_prefix(value, 'x')) return parse_digits<uint32_t>(value.substr(2), 16);
  return parse_digits<uint32_t>(value, 10);
}

const Keys& our_offers() {
  static const Keys offers{
      {"HeaderDigest", "CRC32C,None"},
      {"DataDigest", "CRC32C,None"},
      {"ImmediateData", "Yes"},
      {"InitialR2T", "No"},
      {"FirstBurstLength", std::to_string(burst_bytes)},
      {"MaxBurstLength", std::to_string(burst_bytes)},
      {"MaxRecvDataSegmentLength", std::to_string(max_received_segment_bytes)},
      {"MaxOutstandingR2T", "1"},
      {"MaxConnections", "1"},
      {"DataPDUInOrder", "Yes"},
      {"DataSequenceInOrder", "Yes"},
      // Nothing of a session outlives its connection.
      {"ErrorRecoveryLevel", "0"},
      {"DefaultTime2Retain", "0"},
      {"DefaultTime2Wait", "0"},
  };
  return offers;
}

Result<Terms> settle_terms(const Keys& answers) {
  for (const char* key : {"DataPDUInOrder", "DataSequenceInOrder"}) {
    if (answer_to(answers, key) == "No") return unusable(key, "No");
  }
  const std::string_view recovery = answer_to(answers, "ErrorRecoveryLevel");
  if (!recovery.empty() && parse_number(recovery) != 0) {
    return unusable("ErrorRecoveryLevel", recovery);
  }
  Terms terms;
  uint32_t max_burst_bytes = 256 * KiB;
  TRY(settle_choice(answers, "HeaderDigest", "CRC32C", "None", terms.digests.header));
  TRY(settle_choice(answers, "DataDigest", "CRC32C", "None", terms.digests.data));
  TRY(settle_choice(answers, "ImmediateData", "Yes", "No", terms.immediate_data));
  TRY(settle_choice(answers, "InitialR2T", "No", "Yes", terms.unsolicited_data));
  TRY(settle_length(answers, "FirstBurstLength", terms.first_burst_bytes));
  TRY(settle_length(answers, "MaxBurstLength", max_burst_bytes));
  TRY(settle_length(answers, "MaxRecvDataSegmentLength", terms.segment_bytes));
  terms.first_burst_bytes = std::min(terms.first_burst_bytes, max_burst_bytes);
  return terms;
}

Result<Keys> answer_challenge(const Keys& challenge, std::string_view user,
                              std::string_view secret) {
  const std::optional<uint32_t> identifier = parse_number(value_of(challenge, "CHAP_I"));
  const Bytes value = parse_binary(value_of(challenge, "CHAP_C"));
  if (value_of(challenge, "CHAP_A") != chap_with_md5 || identifier.value_or(256) > 255 ||
      value.empty()) {
    return fail(Code::unsupported, "the target did not send a CHAP challenge for MD5");
  }
  return Keys{{"CHAP_N", std::string(user)},
              {"CHAP_R", as_binary(proof_of(uint8_t(*identifier), secret, value))}};
}

Keys make_challenge() {
  Bytes random(1 + MD5_DIGEST_SIZE);
  ATSFS_ASSERT(getrandom(random.data(), random.size(), 0) == std::ssize(random));
  return {{"CHAP_I", std::to_string(random[0])},
          {"CHAP_C", as_binary(std::span(random).subspan(1))}};
}

bool answers_challenge(const Keys& answer, const Keys& challenge, std::string_view user,
                       std::string_view secret) {
  const std::optional<uint32_t> identifier = parse_number(value_of(challenge, "CHAP_I"));
  return identifier && (user.empty() || value_of(answer, "CHAP_N") == user) &&
         parse_binary(value_of(answer, "CHAP_R")) ==
             proof_of(uint8_t(*identifier), secret, parse_binary(value_of(challenge, "CHAP_C")));
}

}  // namespace atsfs::iscsi
