#include "device/iscsi/login_phase.h"
#include "device/scsi/scsi.h"

namespace atsfs::iscsi {
namespace {

enum Stage : uint8_t { security_stage = 0, operational_stage = 1, full_feature_stage = 3 };
constexpr uint8_t transit_flag = 0x80, continue_flag = 0x40;
constexpr uint16_t too_many_connections = 0x0206, out_of_resources = 0x0302;
constexpr uint32_t max_responses = 32;
constexpr size_t max_text_bytes = 8 * KiB;  // in one PDU, either way

std::string describe_refusal(uint16_t status) {
  switch (status) {
    case 0x0201:
      return "authentication failed";
    case 0x0202:
      return "this initiator is not allowed in";
    case 0x0203:
    case 0x0204:
      return "there is no such target";
    case too_many_connections:
      return "the target has too many connections";
    case 0x0301:
      return "the target is out of service";
    case out_of_resources:
      return "the target is out of resources";
    default:
      return fmt::format("the target refuses with status {:04X}", status);
  }
}

// A target may make offers of its own, and waits for the answers.
Keys decline_offers(const Keys& received) {
  Keys answers;
  for (const auto& [key, value] : received) {
    const bool is_declaration = key.starts_with("Target");
    if (is_declaration || our_offers().contains(key) || key == "AuthMethod" ||
        key.starts_with("CHAP_") || value == "NotUnderstood" || value == "Irrelevant") {
      continue;
    }
    answers[key] = key == "IFMarker" || key == "OFMarker" ? "No" : "NotUnderstood";
  }
  return answers;
}

}  // namespace

LoginPhase::LoginPhase(const IscsiLogin& login, Outbox& outbox) : login_(login), outbox_(outbox) {
  if (login.chap_secret.empty()) step_ = Step::proved;
  send({{"InitiatorName", login.initiator},
        {"TargetName", login.target},
        {"SessionType", "Normal"},
        {"AuthMethod", login.chap_secret.empty() ? "None" : "CHAP,None"}});
}

Result<std::optional<LoginOutcome>> LoginPhase::receive(const Pdu& pdu) {
  const Header& header = pdu.header;
  if (header.opcode() != Opcode::login_response || pdu.data.size() > max_text_bytes) {
    return fail(Code::io, "what answers there does not speak iSCSI");
  }
  if (++responses_ > max_responses) return fail(Code::io, "the target never ends the login");
  const uint16_t status = header.bytes[36] << 8 | header.bytes[37];
  if (status >> 8 > 1) {
    const bool is_full = status == too_many_connections || status == out_of_resources;
    if (is_full) return fail(Code::busy, "{}; {}", describe_refusal(status), scsi::short_of_room);
    const bool is_our_fault = status >> 8 == 2;
    return fail(is_our_fault ? Code::denied : Code::not_ready, "{}", describe_refusal(status));
  }

  expected_status_number_ = header[Field::status_number] + 1;
  partial_text_.insert(partial_text_.end(), pdu.data.begin(), pdu.data.end());
  if (header.flags() & continue_flag) {
    send(0, {});
    return std::nullopt;
  }
  ASSIGN(const Keys received, parse_keys(std::exchange(partial_text_, {})));
  for (const auto& [key, value] : received) answers_[key] = value;
  if (status != 0) return Redirection{std::string(value_of(received, "TargetAddress"))};

  const bool transits = header.flags() & transit_flag;
  if (transits && (header.flags() & 3) == full_feature_stage) {
    if (!login_.target_secret.empty() &&
        !answers_challenge(answers_, challenge_, login_.target_user, login_.target_secret)) {
      return fail(Code::denied, "the target has not proved that it knows its CHAP secret");
    }
    ASSIGN(Terms terms, settle_terms(answers_));
    return Admission{terms, header, std::string(value_of(answers_, "TargetPortalGroupTag"))};
  }
  Keys next = decline_offers(received);
  if (step_ != Step::negotiating && transits) {
    step_ = Step::negotiating;
    next.merge(Keys(our_offers()));
  } else if (step_ != Step::negotiating) {
    ASSIGN(Keys proof, authenticate(received));
    next.merge(proof);
  }
  if (to_text(next).size() > max_text_bytes) return fail(Code::io, "the target asks too much");
  send(next);
  return std::nullopt;
}

Result<Keys> LoginPhase::authenticate(const Keys& received) {
  const std::string_view method = value_of(received, "AuthMethod");
  if (step_ == Step::choosing_method && method == "CHAP") {
    step_ = Step::awaiting_challenge;
    return Keys{{"CHAP_A", std::string(chap_with_md5)}};
  }
  if (step_ == Step::awaiting_challenge && received.contains("CHAP_C")) {
    step_ = Step::proved;
    ASSIGN(Keys proof, answer_challenge(answers_, login_.chap_user, login_.chap_secret));
    if (!login_.target_secret.empty()) challenge_ = make_challenge();
    proof.insert(challenge_.begin(), challenge_.end());
    return proof;
  }
  if (method == "None") step_ = Step::proved;
  if (!method.empty() && method != "None") return fail(Code::denied, "authentication failed");
  return Keys();
}

// It asks for the next stage as soon as we have nothing more to say in this one.
void LoginPhase::send(const Keys& keys) {
  const bool is_done = step_ == Step::proved || step_ == Step::negotiating;
  const uint8_t next = step_ == Step::negotiating ? full_feature_stage : operational_stage;
  send(is_done ? transit_flag | next : 0, to_text(keys));
}

void LoginPhase::send(uint8_t flags, Bytes text) {
  constexpr uint64_t random_isid_type = 0x80;
  const uint8_t stage = step_ == Step::negotiating ? operational_stage : security_stage;
  Header header(Opcode::login, flags | stage << 2, 0);
  header.make_immediate();
  header.bytes[8] = random_isid_type;
  for (size_t i = 0; i < 5; ++i) header.bytes[9 + i] = uint8_t(login_.session_id >> (32 - 8 * i));
  header.set(Field::command_number, first_command_number);
  header.set(Field::expected_status_number, expected_status_number_);
  outbox_.push_text(header, std::move(text));
}

}  // namespace atsfs::iscsi
