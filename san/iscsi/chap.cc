#include "san/iscsi/chap.h"

#include <fmt/ranges.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/rand.h>

#include "base/assert.h"

namespace atsfs::san {
namespace {

constexpr std::string_view md5_algorithm = "5";

std::string to_text(const Bytes& bytes) { return fmt::format("0x{:02x}", fmt::join(bytes, "")); }

// Empty unless `text` is a hexadecimal value.
Bytes from_text(std::string_view text) {
  if (!text.starts_with("0x") && !text.starts_with("0X")) return {};
  std::string digits = std::string(text.size() % 2, '0') + std::string(text.substr(2));
  Bytes bytes(digits.size() / 2);
  bool is_hexadecimal =
      OPENSSL_hexstr2buf_ex(bytes.data(), bytes.size(), nullptr, digits.c_str(), 0);
  return is_hexadecimal ? bytes : Bytes();
}

Bytes response_to(uint8_t identifier, std::string_view secret, const Bytes& challenge) {
  std::string input = char(identifier) + std::string(secret);
  input.append(challenge.begin(), challenge.end());
  Bytes digest(16);
  ATSFS_ASSERT(EVP_Digest(input.data(), input.size(), digest.data(), nullptr, EVP_md5(), nullptr));
  return digest;
}

}  // namespace

Chap::Progress Chap::step(const Keys& keys, const Credentials& initiator,
                          const std::optional<Credentials>& target, Bytes& answer) {
  if (challenge_.empty()) return challenge(keys, answer);
  Bytes given = from_text(value_of(keys, "CHAP_R"));
  Bytes wanted = response_to(identifier_, initiator.secret, challenge_);
  if (value_of(keys, "CHAP_N") != initiator.user || given.size() != wanted.size() ||
      CRYPTO_memcmp(given.data(), wanted.data(), wanted.size()) != 0) {
    return Progress::failed;
  }
  return keys.contains("CHAP_C") ? prove_ourselves(keys, target, answer) : Progress::passed;
}

Chap::Progress Chap::challenge(const Keys& keys, Bytes& answer) {
  if (!list_contains(value_of(keys, "CHAP_A"), md5_algorithm)) return Progress::failed;
  challenge_.resize(16);
  ATSFS_ASSERT(RAND_bytes(challenge_.data(), int(challenge_.size())) == 1);
  ATSFS_ASSERT(RAND_bytes(&identifier_, 1) == 1);
  append_key(answer, "CHAP_A", md5_algorithm);
  append_key(answer, "CHAP_I", std::to_string(identifier_));
  append_key(answer, "CHAP_C", to_text(challenge_));
  return Progress::continuing;
}

Chap::Progress Chap::prove_ourselves(const Keys& keys, const std::optional<Credentials>& target,
                                     Bytes& answer) const {
  Bytes theirs = from_text(value_of(keys, "CHAP_C"));
  std::optional<uint64_t> identifier = parse_number(value_of(keys, "CHAP_I"));
  // Answering our own challenge would be a reflection attack.
  if (!target || !identifier || theirs.empty() || theirs == challenge_) return Progress::failed;
  append_key(answer, "CHAP_N", target->user);
  append_key(answer, "CHAP_R", to_text(response_to(uint8_t(*identifier), target->secret, theirs)));
  return Progress::passed;
}

}  // namespace atsfs::san
