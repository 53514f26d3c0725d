// The target's side of one iSCSI connection, as bytes in and bytes out. It knows no socket.
//
// A command goes to the Array once all its data has come. Anything that breaks the protocol gets a
// Reject or ends this connection, and touches no other.
#pragma once

#include <unordered_map>

#include "san/iscsi/byte_queue.h"
#include "san/iscsi/login.h"
#include "san/iscsi/mailbox.h"

namespace atsfs::san {

class Connection {
 public:
  Connection(Array& array, const TargetConfig& config, uint16_t portal, std::function<void()> wake,
             Manner manner = {});
  ~Connection();  // the Array sees a sender that died

  ByteQueue input, output;

  // Turns input and the Array's answers into output. Call it after adding input, after taking
  // output, after running the Array's timers, and when woken.
  void work();
  bool wants_input() const;
  bool has_work() const;  // input is waiting that work() left for lack of room
  bool logging_in() const { return phase_ == Phase::login; }
  bool finished() const { return phase_ == Phase::finished; }  // send the output, then hang up

 private:
  enum class Phase { login, awaiting_array, full_feature, finished };
  enum class Rejection : uint8_t {
    protocol_error = 0x04,
    not_supported = 0x05,
    out_of_resources = 0x0A
  };

  struct Command {
    Request request;
    uint32_t expected_bytes = 0;
    uint32_t transferred_bytes = 0;  // of a write: how many the CDB asks for
    bool reads = false;
    bool gathering = false;    // its data has not all come
    uint32_t burst_end = 0;    // data may come up to here
    uint32_t data_number = 0;  // of the next Data-Out in this burst
    uint32_t bursts_asked = 0;
  };

  // connection.cc
  size_t wire_bytes_of(const Header& header) const;
  std::optional<Pdu> next_pdu(size_t& wire_bytes);
  void dispatch(const Pdu& pdu);
  bool take_command_number(const Header& header);
  void read_mail();
  Completion post_as(Letter::About about, uint32_t tag);
  void send(Header header, std::span<const uint8_t> data = {}, bool carries_status = true);
  void reject(const Pdu& pdu, Rejection reason);
  void on_login(const Pdu& pdu);
  void answer_login();
  void ping();
  void announce_end();
  void on_nop(const Pdu& pdu);
  void on_text(const Pdu& pdu);
  void on_logout(const Pdu& pdu);
  void answer_logout(uint32_t tag);

  // commands.cc
  void on_command(const Pdu& pdu);
  void on_data_out(const Pdu& pdu);
  void ask_for_data_or_submit(Command& command);
  void answer_command(uint32_t tag, const Reply& reply);
  uint32_t send_data(uint32_t tag, std::span<const uint8_t> data, const Header* status);
  void on_management(const Pdu& pdu);
  void answer_management(uint32_t tag, uint8_t response);

  Array* array_;  // a stranger's changes at its login
  const TargetConfig& config_;
  const uint16_t portal_;
  const Manner manner_;
  Phase phase_ = Phase::login;
  std::shared_ptr<Mailbox> mailbox_;
  std::vector<Letter> letters_;

  Login login_;
  Header login_request_;
  Login::Answer login_answer_;
  SessionHandle session_;

  size_t header_digest_bytes_ = 0, data_digest_bytes_ = 0;  // they begin after the login
  uint32_t status_number_ = manner_.first_status_number;
  uint32_t expected_command_number_ = 0;
  std::unordered_map<uint32_t, Command> commands_;  // by task tag
  uint64_t bytes_in_flight_ = 0;
  uint32_t managements_in_flight_ = 0;
};

}  // namespace atsfs::san
