// The initiator's phases, with the test in the place of their socket.
#pragma once

#include "device/iscsi/full_feature_phase.h"

namespace atsfs::iscsi {

struct Wire {
  // As much as `most` of what the initiator has to send.
  Bytes take_output(size_t most = SIZE_MAX) {
    Bytes bytes;
    while (!outbox.empty() && bytes.size() < most) {
      const iovec piece = outbox.pieces().front();
      const auto* data = static_cast<const uint8_t*>(piece.iov_base);
      const size_t count = std::min(piece.iov_len, most - bytes.size());
      bytes.insert(bytes.end(), data, data + count);
      outbox.note_sent(count);
    }
    if (session) session->note_sent();
    return bytes;
  }

  Status give_input(std::span<const uint8_t> bytes) {
    while (!bytes.empty()) {
      const Buffers room = inbox.room();
      const size_t count = std::min<size_t>(bytes.size(), total_bytes(room));
      copy_into(room, 0, bytes.first(count));
      inbox.note_received(count);
      bytes = bytes.subspan(count);
      if (!session) TRY(continue_login());
      if (session) TRY(session->receive(inbox));
    }
    return ok();
  }

  Status continue_login() {
    while (!session) {
      ASSIGN(const std::optional<Pdu> pdu, inbox.take_pdu());
      if (!pdu) break;
      ASSIGN(const std::optional<LoginOutcome> outcome, login_phase->receive(*pdu));
      if (!outcome) continue;
      if (const auto* next = std::get_if<Redirection>(&*outcome)) {
        return fail(Code::not_ready, "sent on to {}", next->portal);
      }
      admit(std::get<Admission>(*outcome));
    }
    return ok();
  }

  void admit(const Admission& admission) {
    inbox.use(admission.terms.digests);
    outbox.use(admission.terms.digests);
    session.emplace(
        admission, 0, outbox, [this](const Reply& reply) { arrived.push_back(reply); },
        [this](Call& call) { finished.push_back(&call); });
  }

  // Skips the login.
  void open(Terms terms, uint32_t window) {
    Admission admission{terms};
    admission.last_response.set(Field::expected_command_number, first_command_number);
    admission.last_response.set(Field::max_command_number, first_command_number + window - 1);
    admit(admission);
  }

  static Bytes framed(Header header, Bytes data = {}) {
    header.set_data_bytes(uint32_t(data.size()));
    data.resize(round_up(data.size(), 4));
    data.insert(data.begin(), header.bytes.begin(), header.bytes.end());
    return data;
  }

  Inbox inbox;
  Outbox outbox;
  std::optional<LoginPhase> login_phase;
  std::optional<FullFeaturePhase> session;
  std::vector<Reply> arrived;
  std::vector<Call*> finished;
};

}  // namespace atsfs::iscsi
