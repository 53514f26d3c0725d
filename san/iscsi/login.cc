#include "san/iscsi/login.h"

#include <algorithm>

namespace atsfs::san {
namespace {

enum Stage : uint8_t { security_stage = 0, operational_stage = 1, full_feature_stage = 3 };
constexpr uint8_t transit_flag = 0x80, continue_flag = 0x40;
constexpr size_t max_name_bytes = 223;
constexpr std::string_view our_offer = "X-dev.atsfs.Offer";

// A name goes into logs as it is.
bool is_plausible_name(std::string_view name) {
  return name.size() <= max_name_bytes && std::ranges::all_of(name, [](char letter) {
           return letter > ' ' && letter <= '~' && letter != '"' && letter != '\\';
         });
}

bool needs_no_answer(std::string_view key) {
  return key == "InitiatorName" || key == "InitiatorAlias" || key == "TargetName" ||
         key == "SessionType" || key == "AuthMethod" || key.starts_with("CHAP_") ||
         key == our_offer;
}

std::optional<uint32_t> parse_length(std::string_view offer) {
  uint64_t bytes = parse_number(offer).value_or(0);
  if (bytes < sector_bytes || bytes >= 16 * MiB) return {};
  return uint32_t(bytes);
}

}  // namespace

Login::Login(const TargetConfig& config, const Manner& manner, uint16_t portal)
    : config_(config), manner_(manner), portal_(portal), security_(Security::choosing) {}

Login::Answer Login::receive(const Pdu& request) {
  if (rest_of_answer_) {
    if (!request.data.empty()) return {LoginStatus::initiator_error};
    return *std::exchange(rest_of_answer_, std::nullopt);
  }
  Answer answer = respond(request);
  if (!manner_.wordy_login || answer.status != LoginStatus::success || answer.text.size() < 2) {
    return answer;
  }
  const auto middle = answer.text.begin() + ptrdiff_t(answer.text.size() / 2);
  Answer first{.flags = uint8_t((answer.flags & 0x0C) | continue_flag),
               .text = Bytes(answer.text.begin(), middle)};
  answer.text.erase(answer.text.begin(), middle);
  rest_of_answer_ = std::move(answer);
  return first;
}

Login::Answer Login::respond(const Pdu& request) {
  uint8_t flags = request.header.flags(), stage = flags >> 2 & 3, next = flags & 3;
  bool wants_transit = flags & transit_flag;
  if (request.header.bytes[3] != 0) return {LoginStatus::unsupported_version};
  if (get(request.header.bytes, 14, 2) != 0) return {LoginStatus::no_such_session};
  if (stage > operational_stage || (wants_transit && (next <= stage || next == 2)) ||
      partial_text_.size() + request.data.size() > max_text_bytes) {
    return {LoginStatus::initiator_error};
  }
  Answer answer{.flags = uint8_t(stage << 2)};
  partial_text_.insert(partial_text_.end(), request.data.begin(), request.data.end());
  if (flags & continue_flag) return answer;
  std::optional<Keys> keys = parse_keys(std::exchange(partial_text_, {}));
  if (!keys) return {LoginStatus::initiator_error};

  if (negotiated_.initiator.empty()) answer.status = identify(*keys, answer.text);
  if (answer.status == LoginStatus::success) answer.status = authenticate(*keys, answer.text);
  if (answer.status != LoginStatus::success) return {answer.status};
  if (stage != security_stage && security_ != Security::passed) {
    return {LoginStatus::authentication_failed};
  }
  for (const auto& [key, offer] : *keys) {
    if (auto value = negotiate(key, offer)) append_key(answer.text, key, *value);
  }
  if (stage == operational_stage && !std::exchange(declared_limit_, true)) {
    append_key(answer.text, "MaxRecvDataSegmentLength", std::to_string(manner_.segment_bytes));
    awaits_answer_ = manner_.wordy_login;
    if (awaits_answer_) append_key(answer.text, our_offer, "Yes");
  }
  awaits_answer_ &= !keys->contains(our_offer);
  if (wants_transit && security_ == Security::passed && !awaits_answer_) {
    answer.flags |= transit_flag | next;
    answer.complete = next == full_feature_stage;
  }
  return answer;
}

LoginStatus Login::identify(const Keys& keys, Bytes& text) {
  negotiated_.initiator = value_of(keys, "InitiatorName");
  negotiated_.discovery = value_of(keys, "SessionType") == "Discovery";
  if (negotiated_.initiator.empty()) return LoginStatus::missing_parameter;
  if (!is_plausible_name(negotiated_.initiator)) return LoginStatus::initiator_error;
  if (negotiated_.discovery) return LoginStatus::success;
  if (!keys.contains("TargetName")) return LoginStatus::missing_parameter;
  if (value_of(keys, "TargetName") != config_.name) return LoginStatus::target_not_found;
  if (!config_.admitted.empty() &&
      std::ranges::count(config_.admitted, negotiated_.initiator) == 0) {
    negotiated_.is_stranger = true;
    if (config_.strangers < Strangers::no_lun) return LoginStatus::not_admitted;
  }
  append_key(text, "TargetPortalGroupTag", std::to_string(portal_));
  return LoginStatus::success;
}

LoginStatus Login::authenticate(const Keys& keys, Bytes& text) {
  const std::optional<Credentials>& required = config_.initiator_credentials;
  if (security_ == Security::chap) {
    Chap::Progress progress = chap_.step(keys, *required, config_.target_credentials, text);
    if (progress == Chap::Progress::failed) return LoginStatus::authentication_failed;
    if (progress == Chap::Progress::passed) security_ = Security::passed;
  } else if (security_ == Security::choosing) {
    std::string_view method = required ? "CHAP" : "None";
    bool offered = keys.contains("AuthMethod");
    if ((offered || required) && !list_contains(value_of(keys, "AuthMethod"), method)) {
      return LoginStatus::authentication_failed;
    }
    if (offered) append_key(text, "AuthMethod", method);
    security_ = required ? Security::chap : Security::passed;
  }
  return LoginStatus::success;
}

std::optional<std::string> Login::negotiate(std::string_view key, std::string_view offer) {
  static const Keys fixed{{"MaxConnections", "1"},        {"ErrorRecoveryLevel", "0"},
                          {"MaxOutstandingR2T", "1"},     {"DefaultTime2Retain", "0"},
                          {"DataPDUInOrder", "Yes"},      {"IFMarker", "No"},
                          {"DataSequenceInOrder", "Yes"}, {"OFMarker", "No"}};
  if (needs_no_answer(key)) return {};
  if (fixed.contains(key)) return std::string(value_of(fixed, key));
  if (key == "HeaderDigest" || key == "DataDigest") {
    bool& digest = key == "HeaderDigest" ? negotiated_.header_digest : negotiated_.data_digest;
    const bool wanted = key == "HeaderDigest" ? manner_.header_digest : manner_.data_digest;
    const bool is_preferred = manner_.allows_digests && offer.starts_with("CRC32C");
    digest =
        list_contains(offer, "CRC32C") && (wanted || is_preferred || !list_contains(offer, "None"));
    return digest ? "CRC32C" : list_contains(offer, "None") ? "None" : "Reject";
  }
  if (key == "InitialR2T") {
    negotiated_.unsolicited_data = offer == "No" && manner_.unsolicited_data;
    return negotiated_.unsolicited_data ? "No" : "Yes";
  }
  if (key == "ImmediateData") {
    negotiated_.immediate_data = offer == "Yes" && manner_.immediate_data;
    return negotiated_.immediate_data ? "Yes" : "No";
  }
  if (key == "DefaultTime2Wait") return std::to_string(parse_number(offer).value_or(0));

  bool is_declaration = key == "MaxRecvDataSegmentLength";
  if (!is_declaration && key != "MaxBurstLength" && key != "FirstBurstLength") {
    return "NotUnderstood";
  }
  std::optional<uint32_t> bytes = parse_length(offer);
  if (!bytes) return "Reject";
  if (key == "MaxBurstLength") {
    return std::to_string(negotiated_.burst_bytes = std::min(*bytes, manner_.burst_bytes));
  }
  if (key == "FirstBurstLength") {
    const uint32_t most = std::min(manner_.first_burst_bytes, manner_.burst_bytes);
    return std::to_string(negotiated_.first_burst_bytes = std::min(*bytes, most));
  }
  negotiated_.send_segment_bytes = *bytes;
  return {};
}

}  // namespace atsfs::san
