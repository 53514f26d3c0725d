#include "san/iscsi/connection.h"

#include <isa-l/crc.h>

namespace atsfs::san {
namespace {

// An initiator that does not read its replies is not read from either.
constexpr size_t max_waiting_output_bytes = 4 * MiB;

Header header_of(std::span<const uint8_t> bytes) {
  Header header;
  std::memcpy(header.bytes.data(), bytes.data(), header_bytes);
  return header;
}

constexpr size_t digest_bytes = 4;

std::array<uint8_t, digest_bytes> digest_of(std::span<const uint8_t> bytes) {
  const uint32_t sum = ~crc32_iscsi(const_cast<uint8_t*>(bytes.data()), int(bytes.size()), ~0u);
  std::array<uint8_t, digest_bytes> digest;
  put(digest, 0, digest_bytes, std::byteswap(sum));
  return digest;
}

bool is_intact(std::span<const uint8_t> bytes, size_t its_digest_bytes) {
  return its_digest_bytes == 0 || bytes.empty() ||
         std::ranges::equal(digest_of(bytes.first(bytes.size() - digest_bytes)),
                            bytes.last(digest_bytes));
}

}  // namespace

Connection::Connection(Array& array, const TargetConfig& config, uint16_t portal,
                       std::function<void()> wake, Manner manner)
    : array_(&array),
      config_(config),
      portal_(portal),
      manner_(manner),
      mailbox_(std::make_shared<Mailbox>(std::move(wake))),
      login_(config, manner_, portal) {}

// A login that completes after this leaves a session that sends nothing, until the next login.
Connection::~Connection() {
  for (const Letter& letter : mailbox_->close()) {
    if (letter.session) session_ = letter.session;
  }
  if (session_) array_->disconnect(session_);
}

bool Connection::wants_input() const {
  return (phase_ == Phase::login || phase_ == Phase::full_feature) &&
         output.size() < max_waiting_output_bytes;
}

bool Connection::has_work() const {
  return wants_input() && input.size() >= header_bytes &&
         input.size() >= wire_bytes_of(header_of(input.contents()));
}

void Connection::work() {
  read_mail();
  size_t wire_bytes = 0;
  while (std::optional<Pdu> pdu = next_pdu(wire_bytes)) {
    dispatch(*pdu);
    input.consume(wire_bytes);
    read_mail();
  }
}

size_t Connection::wire_bytes_of(const Header& header) const {
  const size_t data = round_up(header.data_bytes(), 4);
  return header_bytes + header.additional_header_bytes() + header_digest_bytes_ + data +
         (data > 0 ? data_digest_bytes_ : 0);
}

std::optional<Pdu> Connection::next_pdu(size_t& wire_bytes) {
  if (!wants_input() || input.size() < header_bytes) return {};
  Header header = header_of(input.contents());
  if (header.data_bytes() > (logging_in() ? max_text_bytes : manner_.segment_bytes) ||
      logging_in() != (header.kind() == PduKind::login)) {
    phase_ = Phase::finished;
    return {};
  }
  wire_bytes = wire_bytes_of(header);
  if (input.size() < wire_bytes) return {};
  const auto bytes = input.contents().first(wire_bytes);
  const size_t head = header_bytes + header.additional_header_bytes() + header_digest_bytes_;
  if (!is_intact(bytes.first(head), header_digest_bytes_) ||
      !is_intact(bytes.subspan(head), data_digest_bytes_)) {
    phase_ = Phase::finished;
    return {};
  }
  return Pdu{header, bytes.subspan(head, header.data_bytes())};
}

void Connection::dispatch(const Pdu& pdu) {
  using enum PduKind;
  PduKind kind = pdu.header.kind();
  if (kind == login) return on_login(pdu);
  if (kind == data_out) return on_data_out(pdu);
  if (kind > logout) return reject(pdu, Rejection::not_supported);
  if (!take_command_number(pdu.header)) return;
  if (kind == nop_out) return on_nop(pdu);
  if (kind == text) return on_text(pdu);
  if (kind == logout) return on_logout(pdu);
  if (!session_) return reject(pdu, Rejection::protocol_error);  // it is a discovery session
  kind == command ? on_command(pdu) : on_management(pdu);
}

// What lies outside the window is ignored in silence. One connection cannot reorder, so a gap is a
// command that the initiator withdrew, and nothing waits for it.
bool Connection::take_command_number(const Header& header) {
  if (header.immediate()) return true;
  uint32_t ahead = header[Field::command_number] - expected_command_number_;
  if (ahead >= manner_.command_window) return false;
  expected_command_number_ += ahead + 1;
  return true;
}

Completion Connection::post_as(Letter::About about, uint32_t tag) {
  return [mailbox = mailbox_, about, tag](Reply reply) {
    mailbox->post({about, tag, std::move(reply)});
  };
}

void Connection::read_mail() {
  mailbox_->collect(letters_);
  for (Letter& letter : letters_) {
    switch (letter.about) {
      case Letter::About::login:
        session_ = letter.session;
        if (!session_) {
          login_answer_ = {array_->is_out_of_sessions({login_.negotiated().initiator, 0, portal_})
                               ? LoginStatus::out_of_resources
                               : LoginStatus::service_unavailable};
        }
        answer_login();
        break;
      case Letter::About::command:
        answer_command(letter.tag, letter.reply);
        break;
      case Letter::About::management:
        --managements_in_flight_;
        if (letter.reply.delivered) answer_management(letter.tag, 0);
        break;
      case Letter::About::logout:
        if (letter.reply.delivered) answer_logout(letter.tag);
        break;
      case Letter::About::dropped:
        if (manner_.announces_end && phase_ == Phase::full_feature) announce_end();
        phase_ = Phase::finished;
        break;
    }
  }
}

void Connection::send(Header header, std::span<const uint8_t> data, bool carries_status) {
  static constexpr std::array<uint8_t, 3> padding{};
  if (finished()) return;
  const uint32_t window = manner_.command_window;
  auto open_slots = uint32_t(window - std::min<size_t>(commands_.size(), window));
  put(header.bytes, 5, 3, data.size());
  header.set(Field::status_number, carries_status ? status_number_++ : status_number_);
  header.set(Field::expected_command_number, expected_command_number_);
  header.set(Field::max_command_number, expected_command_number_ + open_slots - 1);
  output.append(header.bytes);
  if (header_digest_bytes_ > 0) output.append(digest_of(header.bytes));
  output.append(data);
  output.append(std::span(padding).first(-data.size() % 4));
  if (data_digest_bytes_ > 0 && !data.empty()) {
    output.append(digest_of(output.contents().last(round_up(data.size(), 4))));
  }
}

void Connection::reject(const Pdu& pdu, Rejection reason) {
  Header header(PduKind::rejection, final_flag, no_tag);
  header.bytes[2] = uint8_t(reason);
  send(header, pdu.header.bytes);
  // At error recovery level 0 there is no way back from a protocol error.
  if (reason == Rejection::protocol_error) phase_ = Phase::finished;
}

void Connection::on_login(const Pdu& pdu) {
  login_request_ = pdu.header;
  login_answer_ = login_.receive(pdu);
  expected_command_number_ = pdu.header[Field::command_number];
  if (login_.negotiated().is_stranger && config_.strangers == Strangers::hang_up) {
    phase_ = Phase::finished;
    return;
  }
  if (!login_answer_.complete || login_.negotiated().discovery) return answer_login();
  phase_ = Phase::awaiting_array;
  if (login_.negotiated().is_stranger && config_.default_lun) array_ = config_.default_lun;
  array_->login(
      {login_.negotiated().initiator, get(pdu.header.bytes, 8, 6), portal_},
      [mailbox = mailbox_](SessionHandle session) {
        mailbox->post({.about = Letter::About::login, .session = std::move(session)});
      },
      [mailbox = mailbox_] { mailbox->post({Letter::About::dropped}); });
}

void Connection::answer_login() {
  constexpr uint16_t session_handle = 1;  // it would only matter for adding a connection
  Header header(PduKind::login_response, login_answer_.flags, login_request_[Field::task_tag]);
  put(header.bytes, 8, 6, get(login_request_.bytes, 8, 6));
  put(header.bytes, 14, 2, login_answer_.complete ? session_handle : 0);
  put(header.bytes, 36, 2, uint16_t(login_answer_.status));
  send(header, login_answer_.text);
  if (login_answer_.complete) {
    phase_ = Phase::full_feature;
    header_digest_bytes_ = login_.negotiated().header_digest ? digest_bytes : 0;
    data_digest_bytes_ = login_.negotiated().data_digest ? digest_bytes : 0;
  }
  if (login_answer_.status != LoginStatus::success) phase_ = Phase::finished;
}

void Connection::ping() {
  Header header(PduKind::nop_in, final_flag, no_tag);
  header.set(Field::transfer_tag, status_number_ % 1000);
  send(header, {}, false);
}

void Connection::announce_end() {
  constexpr uint8_t logout_wanted = 1;
  if (status_number_ % 2 == 0) return reject({login_request_}, Rejection::not_supported);
  Header header(PduKind::asynchronous_message, final_flag, no_tag);
  header.bytes[36] = logout_wanted;
  send(header);
}

void Connection::on_nop(const Pdu& pdu) {
  if (pdu.header[Field::task_tag] == no_tag) return;
  if (session_ && !array_->answers_pings(session_)) return;
  Header header(PduKind::nop_in, final_flag, pdu.header[Field::task_tag]);
  header.set(Field::transfer_tag, no_tag);
  size_t echoed = std::min<size_t>(pdu.data.size(), login_.negotiated().send_segment_bytes);
  send(header, pdu.data.first(echoed));
}

void Connection::on_text(const Pdu& pdu) {
  std::optional<Keys> keys = parse_keys(pdu.data);
  if (!keys || pdu.header.flags() != final_flag) return reject(pdu, Rejection::protocol_error);
  Bytes text;
  for (const auto& [key, value] : *keys) {
    if (key != "SendTargets") {
      append_key(text, key, "NotUnderstood");
    } else if (value.empty() || value == "All" || value == config_.name) {
      append_key(text, "TargetName", config_.name);
      for (size_t i = 0; i < config_.portals.size(); ++i) {
        append_key(text, "TargetAddress", fmt::format("{},{}", config_.portals[i], i + 1));
      }
    }
  }
  if (text.size() > login_.negotiated().send_segment_bytes) {
    return reject(pdu, Rejection::not_supported);
  }
  Header header(PduKind::text_response, final_flag, pdu.header[Field::task_tag]);
  header.set(Field::transfer_tag, no_tag);
  send(header, text);
}

// Unlike a connection that breaks, a logout ends the session's commands before it is answered.
void Connection::on_logout(const Pdu& pdu) {
  uint32_t tag = pdu.header[Field::task_tag];
  if (commands_.empty()) return answer_logout(tag);
  phase_ = Phase::awaiting_array;
  array_->manage(session_, Management::abort_task_set, 0, post_as(Letter::About::logout, tag));
}

void Connection::answer_logout(uint32_t tag) {
  send(Header(PduKind::logout_response, final_flag, tag));
  phase_ = Phase::finished;
}

}  // namespace atsfs::san
