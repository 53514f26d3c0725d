// One login, as PDUs in and out: who we are, our proof, and the terms of the session.
//
// Invariant: it always starts a new session (TSIH 0) under the given ISID, which obliges the target
// to end any earlier one.
#pragma once

#include <variant>

#include "device/iscsi/address.h"
#include "device/iscsi/keys.h"
#include "device/iscsi/outbox.h"

namespace atsfs::iscsi {

struct Admission {
  Terms terms;
  Header last_response;  // its sequence numbers open the session
  std::string portal_group;
};

struct Redirection {
  std::string portal;
};

using LoginOutcome = std::variant<Admission, Redirection>;

inline constexpr uint32_t first_command_number = 1;

class LoginPhase {
 public:
  LoginPhase(const IscsiLogin& login, Outbox& outbox);  // sends the first request

  // Nothing, for as long as the login goes on.
  Result<std::optional<LoginOutcome>> receive(const Pdu& pdu);

 private:
  enum class Step : uint8_t { choosing_method, awaiting_challenge, proved, negotiating };

  Result<Keys> authenticate(const Keys& received);
  void send(const Keys& keys);
  void send(uint8_t flags, Bytes text);

  const IscsiLogin& login_;
  Outbox& outbox_;
  Step step_ = Step::choosing_method;
  uint32_t responses_ = 0, expected_status_number_ = 0;
  Bytes partial_text_;
  Keys challenge_;  // ours, with mutual CHAP
  Keys answers_;    // all that the target has said
};

}  // namespace atsfs::iscsi
