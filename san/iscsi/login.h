// The login phase of one connection: who is calling, their proof, and the limits of the session.
// One connection for each session, error recovery level 0, no digests.
#pragma once

#include <vector>

#include "san/iscsi/chap.h"
#include "san/iscsi/pdu.h"

namespace atsfs::san {

inline constexpr uint32_t max_segment_bytes = MiB;  // of a PDU that we receive
inline constexpr uint32_t max_text_bytes = 64 * KiB;

struct TargetConfig {
  std::string name = "iqn.2027-01.dev.atsfs:san";
  std::vector<std::string> portals;  // ADDRESS:PORT; the first is portal 1
  std::optional<Credentials> initiator_credentials, target_credentials;
};

// RFC 7143's defaults, until the initiator offers something else.
struct Negotiated {
  std::string initiator;
  bool discovery = false;
  uint32_t send_segment_bytes = 8 * KiB;
  uint32_t burst_bytes = 256 * KiB;
};

enum class LoginStatus : uint16_t {
  success = 0x0000,
  initiator_error = 0x0200,
  authentication_failed = 0x0201,
  target_not_found = 0x0203,
  unsupported_version = 0x0205,
  missing_parameter = 0x0207,
  no_such_session = 0x020A,
  service_unavailable = 0x0301,
};

class Login {
 public:
  struct Answer {
    LoginStatus status = LoginStatus::success;
    uint8_t flags = 0;
    Bytes text;
    bool complete = false;  // sending this starts the full feature phase
  };

  Login(const TargetConfig& config, uint16_t portal);

  Answer receive(const Pdu& request);
  const Negotiated& negotiated() const { return negotiated_; }

 private:
  enum class Security { choosing, chap, passed };

  LoginStatus identify(const Keys& keys, Bytes& text);
  LoginStatus authenticate(const Keys& keys, Bytes& text);
  std::optional<std::string> negotiate(std::string_view key, std::string_view offer);

  const TargetConfig& config_;
  const uint16_t portal_;
  Security security_;
  Chap chap_;
  Negotiated negotiated_;
  Bytes partial_text_;
  bool declared_limit_ = false;
};

}  // namespace atsfs::san
