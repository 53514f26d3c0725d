// The login phase of one connection: who is calling, their proof, and the limits of the session.
// One connection for each session, error recovery level 0.
#pragma once

#include <vector>

#include "san/iscsi/chap.h"
#include "san/iscsi/manner.h"
#include "san/iscsi/pdu.h"

namespace atsfs::san {

inline constexpr uint32_t max_text_bytes = 64 * KiB;

class Array;

// What a name that is not admitted meets.
enum class Strangers { refuse, hang_up, no_lun, default_lun };

struct TargetConfig {
  std::string name = "iqn.2027-01.dev.atsfs:san";
  std::vector<std::string> portals;   // ADDRESS:PORT; the first is portal 1
  std::vector<std::string> admitted;  // initiator names; if there are none, any is
  Strangers strangers = Strangers::refuse;
  Array* default_lun = nullptr;              // another LUN, under the same number
  uint64_t rejects_over_bytes = UINT64_MAX;  // with a Reject PDU, whatever limit the LUN states
  std::optional<Credentials> initiator_credentials, target_credentials;
  bool drops_high_byte_of_lun = false;  // as SPDK does, so that LUN 256 is LUN 0
  bool allows_digests = false;
  bool varied_manner = false;  // each connection draws a Manner of its own
  // It spares a busy session its thread's wake-ups, and costs a core for each. So it is off, and is
  // for benchmarks: journal/mending-the-benchmark.md.
  bool polls_under_load = false;
};

// RFC 7143's defaults, until the initiator offers something else.
struct Negotiated {
  std::string initiator;
  bool discovery = false, is_stranger = false;
  uint32_t send_segment_bytes = 8 * KiB;
  uint32_t burst_bytes = 256 * KiB;
  uint32_t first_burst_bytes = 64 * KiB;
  bool immediate_data = true, unsolicited_data = false;
  bool header_digest = false, data_digest = false;
};

enum class LoginStatus : uint16_t {
  success = 0x0000,
  initiator_error = 0x0200,
  authentication_failed = 0x0201,
  not_admitted = 0x0202,
  target_not_found = 0x0203,
  unsupported_version = 0x0205,
  missing_parameter = 0x0207,
  no_such_session = 0x020A,
  service_unavailable = 0x0301,
  out_of_resources = 0x0302,
};

class Login {
 public:
  struct Answer {
    LoginStatus status = LoginStatus::success;
    uint8_t flags = 0;
    Bytes text;
    bool complete = false;  // sending this starts the full feature phase
  };

  Login(const TargetConfig& config, const Manner& manner, uint16_t portal);

  Answer receive(const Pdu& request);
  const Negotiated& negotiated() const { return negotiated_; }

 private:
  enum class Security { choosing, chap, passed };

  Answer respond(const Pdu& request);
  LoginStatus identify(const Keys& keys, Bytes& text);
  LoginStatus authenticate(const Keys& keys, Bytes& text);
  std::optional<std::string> negotiate(std::string_view key, std::string_view offer);

  const TargetConfig& config_;
  const Manner& manner_;
  const uint16_t portal_;
  Security security_;
  Chap chap_;
  Negotiated negotiated_;
  Bytes partial_text_;
  bool declared_limit_ = false;
  bool awaits_answer_ = false;            // to an offer of ours
  std::optional<Answer> rest_of_answer_;  // for the initiator's next, empty request
};

}  // namespace atsfs::san
