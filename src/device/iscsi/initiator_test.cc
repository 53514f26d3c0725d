#include <deque>
#include <latch>
#include <random>
#include <thread>

#include "device/scsi/scsi.h"
#include "san/iscsi/connection.h"
#include "tests/support/device_fixture.h"
#include "tests/support/wire_fixture.h"

namespace atsfs::iscsi {
namespace {

using testing::HasSubstr;

// A READ or WRITE whose memory is in pieces.
struct Transfer {
  enum Direction { in, out };

  Transfer(Direction direction, uint64_t sector, size_t bytes, size_t piece_bytes = MiB)
      : data(bytes, 0xEE) {
    for (size_t at = 0; at < bytes; at += piece_bytes) {
      pieces.push_back(as_iovec(std::span(data).subspan(at, std::min(piece_bytes, bytes - at))));
    }
    command = direction == in ? scsi::read({sector}, pieces) : scsi::write({sector}, pieces);
  }
  Transfer(const Transfer&) = delete;
  bool succeeded() const { return scsi::to_status(call.reply, "").has_value(); }

  Bytes data;
  std::vector<iovec> pieces;
  Command command;
  Call call{.command = &command};
};

// Against the simulated array, with both streams cut at random places.
struct SanWire : Wire {
  explicit SanWire(uint64_t seed) : random(seed), target(array, config, 1, [] {}, manner(seed)) {
    if (seed % 3 == 0) config.initiator_credentials = {login.chap_user, login.chap_secret};
    login_phase.emplace(login, outbox);
  }
  static san::Manner manner(uint64_t seed) {
    san::Manner drawn = san::Manner::drawn(seed);
    if (seed % 5 == 0) drawn.command_window = 1;
    return drawn;
  }

  Status run_until(const std::function<bool()>& done) {
    const auto some = [&] { return 1 + random() % (uint64_t(4) << random() % 18); };
    for (int turns = 0; !done(); ++turns) {
      if (turns == 1'000'000 || target.finished()) return fail(Code::io, "the target gave up");
      target.input.append(take_output(some()));
      world.run_for(20us);
      target.work();
      const size_t count = std::min<size_t>(target.output.size(), some());
      TRY(give_input(target.output.contents().first(count)));
      target.output.consume(count);
    }
    return ok();
  }

  std::mt19937_64 random;
  VirtualTime world{1};
  san::Array array{world, {.service_delay = {0us, 200us}, .login_attention = false}};
  san::TargetConfig config;
  IscsiLogin login{.target = config.name,
                   .initiator = "iqn.test:a",
                   .chap_user = "user",
                   .chap_secret = "secret"};
  san::Connection target;
};

TEST(Initiator, DataSurvivesEveryMannerOfTarget) {
  constexpr size_t transfers = 12;
  for (uint64_t seed = 1; seed <= 60; ++seed) {
    SCOPED_TRACE(seed);
    SanWire wire(seed);
    ASSERT_TRUE(wire.run_until([&] { return wire.session.has_value(); }));
    std::deque<Transfer> writes, reads;
    for (size_t i = 0; i < transfers; ++i) {
      const size_t bytes = sector_bytes * (1 + wire.random() % (1 << wire.random() % 12));
      const auto piece = [&] { return std::array{size_t(333), 4 * KiB, MiB}[wire.random() % 3]; };
      Transfer& write = writes.emplace_back(Transfer::out, i * 4096, bytes, piece());
      for (size_t at = 0; at < bytes; ++at) write.data[at] = uint8_t(at % 251 + at / 4096 + i);
      reads.emplace_back(Transfer::in, i * 4096, bytes, piece());
    }
    for (auto* batch : {&writes, &reads}) {
      wire.finished.clear();
      for (Transfer& transfer : *batch) wire.session->start(transfer.call);
      const Status status = wire.run_until([&] { return wire.finished.size() == transfers; });
      ASSERT_TRUE(status) << status.error().message;
    }
    for (size_t i = 0; i < transfers; ++i) {
      ASSERT_TRUE(writes[i].succeeded() && reads[i].succeeded());
      ASSERT_TRUE(reads[i].data == writes[i].data);
    }
  }
}

TEST(Initiator, AWrongSecretIsExplained) {
  SanWire wire(3);
  wire.config.initiator_credentials->secret = "another";
  Status status = ok();
  for (int turns = 0; status && turns < 100; ++turns) {
    wire.target.input.append(wire.take_output());
    wire.target.work();
    status = wire.give_input(wire.target.output.contents());
    wire.target.output.consume(wire.target.output.size());
  }
  ASSERT_FALSE(status);
  EXPECT_EQ(status.error().message, "authentication failed");
}

// Against a target that says exactly what the test wants.
struct ScriptedWire : Wire {
  explicit ScriptedWire(Terms terms = {}, uint32_t window = 8) { open(terms, window); }

  static Header response(const Transfer& transfer, uint8_t status = 0) {
    Header header(Opcode::response, final_flag, transfer.call.tag);
    header.bytes[3] = status;
    return header;
  }
  static Header with_residual(Header header, uint8_t flag, uint32_t bytes) {
    header.bytes[1] |= flag;
    header.set(Field::residual, bytes);
    return header;
  }
  static Header data_in(const Transfer& transfer, uint32_t number, uint32_t offset) {
    Header header(Opcode::data_in, 0, transfer.call.tag);
    header.set(Field::data_number, number);
    header.set(Field::buffer_offset, offset);
    return header;
  }
  static Header request_for_data(const Transfer& transfer, uint32_t offset, uint32_t length) {
    Header header(Opcode::ready_to_transfer, final_flag, transfer.call.tag);
    header.set(Field::buffer_offset, offset);
    header.set(Field::desired_length, length);
    return header;
  }

  void send(Transfer& transfer) {
    session->start(transfer.call);
    take_output();
  }
  Status say(Header header, Bytes data = {}) { return give_input(framed(header, std::move(data))); }
};

constexpr uint8_t underflow = 0x02, overflow = 0x04, check_condition = 0x02;
const Bytes recovered_error{0, 14, 0x70, 0, 0x01, 0, 0, 0, 0, 6, 0, 0, 0, 0, 0x17, 0x01};

TEST(Initiator, ATargetFailureIsALostCommandWhateverItsStatus) {
  expect_guarded("target_failure_is_no_success", [] {
    ScriptedWire wire;
    Transfer write(Transfer::out, 0, 4 * KiB);
    wire.send(write);
    Header header = wire.response(write);
    header.bytes[2] = 0x01;
    const bool session_ends = !wire.say(header);
    return session_ends && wire.finished.empty() && write.call.reply.outcome == Outcome::lost;
  });
}

TEST(Initiator, AResidualIsAFailure) {
  for (uint8_t flag : {underflow, overflow}) {
    for (const Bytes& sense : {Bytes(), recovered_error}) {
      expect_guarded("short_transfer_is_no_success", [&] {
        ScriptedWire wire;
        Transfer write(Transfer::out, 0, 4 * KiB);
        wire.send(write);
        const Header header = wire.response(write, sense.empty() ? 0 : check_condition);
        EXPECT_TRUE(wire.say(wire.with_residual(header, flag, 512), sense));
        return !write.succeeded();
      });
    }
  }
}

TEST(Initiator, BytesThatNeverMovedAreMissedWithNoResidual) {
  for (auto direction : {Transfer::in, Transfer::out}) {
    expect_guarded("moved_bytes_are_counted", [&] {
      ScriptedWire wire;
      Transfer transfer(direction, 0, MiB);
      wire.send(transfer);
      if (direction == Transfer::in)
        EXPECT_TRUE(wire.say(wire.data_in(transfer, 0, 0), Bytes(512)));
      EXPECT_TRUE(wire.say(wire.response(transfer)));
      return !transfer.succeeded();
    });
  }
}

TEST(Initiator, AShortAnswerToAQuestionIsNoFailure) {
  ScriptedWire wire;
  const scsi::OwnedCommand inquiry = scsi::inquiry();
  Call call{.command = &static_cast<const Command&>(inquiry)};
  wire.session->start(call);
  wire.take_output();
  constexpr uint8_t with_status = 0x01;
  ASSERT_TRUE(wire.say({Opcode::data_in, final_flag | with_status, call.tag}, Bytes(9)));
  EXPECT_EQ(call.reply.outcome, Outcome::good);
  EXPECT_EQ(inquiry.received(call.reply).size(), 9);
}

TEST(Initiator, ARefusalBeforeTheDataHasLeftKeepsTheSessionAndTheBuffer) {
  constexpr uint8_t busy = 0x08;
  ScriptedWire wire;
  Transfer write(Transfer::out, 0, 4 * KiB);
  wire.session->start(write.call);
  wire.take_output(header_bytes);
  ASSERT_TRUE(wire.say(wire.response(write, busy)));
  EXPECT_TRUE(wire.finished.empty());
  wire.take_output();
  EXPECT_EQ(wire.finished.size(), 1);
  EXPECT_EQ(write.call.reply.outcome, Outcome::busy);
}

// Else the flush would vouch for a cache that is gone.
TEST(Initiator, ANoticeCountsAtOnceThoughItsWriteHasYetToLeave) {
  const Bytes power_on{0, 14, 0x70, 0, 0x06, 0, 0, 0, 0, 6, 0, 0, 0, 0, 0x29, 0x00};
  ScriptedWire wire;
  const Command synchronize = scsi::synchronize_cache();
  Call flush{.command = &synchronize};
  Transfer write(Transfer::out, 0, 4 * KiB);
  wire.session->start(flush);
  wire.session->start(write.call);
  wire.take_output(2 * header_bytes);
  ASSERT_TRUE(wire.say(wire.response(write, check_condition), power_on));
  ASSERT_TRUE(wire.say({Opcode::response, final_flag, flush.tag}));
  EXPECT_THAT(wire.finished, testing::ElementsAre(&flush));
  ASSERT_EQ(wire.arrived.size(), 2);
  EXPECT_TRUE(scsi::is_power_on_notice(wire.arrived.front()));
  wire.take_output();
  EXPECT_EQ(wire.finished.size(), 2);
  EXPECT_EQ(wire.arrived.size(), 2);
}

// The sender stays in its system call until the receiver has looked at the reply. A ping just ahead
// of that shows when the receiver has the session's lock, which it keeps until then.
bool succeeds_before_its_sender_is_back(Transfer::Direction direction) {
  ScriptedWire wire({}, 64);
  Transfer transfer(direction, 0, KiB);
  wire.session->start(transfer.call);
  Header ping(Opcode::nop_in, final_flag, no_tag);
  ping.set(Field::transfer_tag, 1);
  Bytes input = wire.framed(ping);
  const auto add = [&](const Bytes& pdu) { input.insert(input.end(), pdu.begin(), pdu.end()); };
  if (direction == Transfer::in) add(wire.framed(wire.data_in(transfer, 0, 0), Bytes(KiB, 7)));
  add(wire.framed(wire.response(transfer)));

  std::deque<Transfer> others;
  std::latch is_sending(1);
  std::thread sender([&] {
    std::unique_lock sending(wire.outbox.senders_lock());
    const uint64_t bytes = total_bytes(wire.outbox.pieces());
    is_sending.count_down();
    while (wire.outbox.waiting_bytes() == bytes) std::this_thread::yield();
    // These move the table of commands under the receiver.
    while (others.size() < 32) wire.session->start(others.emplace_back(Transfer::in, 0, KiB).call);
    wire.outbox.note_sent(bytes);
    sending.unlock();
    wire.session->note_sent();
  });
  is_sending.wait();
  const Status status = wire.give_input(input);
  sender.join();
  return status && transfer.succeeded() && wire.finished == std::vector{&transfer.call} &&
         transfer.data == Bytes(KiB, direction == Transfer::in ? 7 : 0xEE);
}

TEST(Initiator, AReplyMayComeBeforeTheSenderIsBack) {
  for (auto direction : {Transfer::in, Transfer::out}) {
    expect_guarded("receiver_waits_for_the_sender",
                   [&] { return succeeds_before_its_sender_is_back(direction); });
  }
}

TEST(Initiator, WhatBreaksTheProtocolEndsTheSessionAndTouchesNoBuffer) {
  Transfer read(Transfer::in, 0, KiB), write(Transfer::out, 0, 64 * KiB);
  const std::function<Bytes()> offences[] = {
      [&] { return Wire::framed(ScriptedWire::data_in(read, 0, 512), Bytes(512)); },
      [&] { return Wire::framed(ScriptedWire::data_in(read, 1, 0), Bytes(512)); },
      [&] { return Wire::framed(ScriptedWire::data_in(read, 0, 0), Bytes(KiB + 4)); },
      [&] { return Wire::framed(ScriptedWire::data_in(read, 0, 0), Bytes(MiB)); },
      [&] { return Wire::framed(ScriptedWire::data_in(write, 0, 8 * KiB), Bytes(512)); },
      [&] { return Wire::framed(ScriptedWire::request_for_data(read, 0, 512)); },
      [&] { return Wire::framed(ScriptedWire::request_for_data(write, 0, 512)); },
      [&] { return Wire::framed(ScriptedWire::request_for_data(write, 8 * KiB, 64 * KiB)); },
      [&] { return Wire::framed(ScriptedWire::response(write, 0x22)); },
      [&] { return Wire::framed(ScriptedWire::response(write, check_condition)); },
      [&] { return Wire::framed({Opcode::response, final_flag, write.call.tag + (1 << 16)}); },
      [&] { return Wire::framed({Opcode::management_response, final_flag, write.call.tag}); },
      [&] { return Wire::framed({Opcode::rejection, final_flag, no_tag}); },
      [&] { return Wire::framed({Opcode::notice, final_flag, no_tag}); },
      [&] { return Wire::framed({Opcode::login_response, final_flag, 0}); },
  };
  for (const auto& offence : offences) {
    SCOPED_TRACE(&offence - offences);
    ScriptedWire wire;
    for (Transfer* transfer : {&read, &write}) {
      transfer->call = {.command = &transfer->command};
      wire.send(*transfer);
    }
    EXPECT_FALSE(wire.give_input(offence()));
    wire.session->end();
    EXPECT_EQ(wire.finished.size(), 2);
    for (const Transfer* transfer : {&read, &write}) {
      EXPECT_EQ(transfer->call.reply.outcome, Outcome::lost);
      EXPECT_THAT(transfer->data, testing::Each(0xEE));
    }
  }
}

TEST(Initiator, AWrongDigestEndsTheSession) {
  EXPECT_EQ(digest_of(Bytes(32)), (Digest{0xAA, 0x36, 0x91, 0x8A}));  // RFC 7143, A.4
  for (Digests digests : {Digests{.header = true}, Digests{.data = true}}) {
    ScriptedWire wire({digests});
    Transfer read(Transfer::in, 0, KiB);
    wire.send(read);
    Bytes bytes = wire.framed(wire.data_in(read, 0, 0), Bytes(KiB));
    bytes.resize(bytes.size() + digest_bytes);
    EXPECT_THAT(wire.give_input(bytes).error().message, HasSubstr("damaged on its way"));
    EXPECT_THAT(read.data, testing::Each(0xEE));
  }
}

TEST(Initiator, DataThatGoesStraightToItsReaderIsCheckedToo) {
  constexpr size_t length = 64 * KiB, first_part = KiB;
  for (const size_t flipped : {SIZE_MAX, size_t(100), 40 * KiB, header_bytes + length + 1}) {
    ScriptedWire wire({{.data = true}});
    Transfer read(Transfer::in, 0, length, 333);
    wire.send(read);
    const Bytes data(length, 0x5A);
    Bytes bytes = wire.framed(wire.data_in(read, 0, 0), data);
    const Digest digest = digest_of(data);
    bytes.insert(bytes.end(), digest.begin(), digest.end());
    if (flipped != SIZE_MAX) bytes.at(flipped) ^= 1;
    ASSERT_TRUE(wire.give_input(std::span(bytes).first(first_part)));
    EXPECT_EQ(read.data.front(), 0x5A);
    EXPECT_EQ(wire.give_input(std::span(bytes).subspan(first_part)).has_value(),
              flipped == SIZE_MAX);
    EXPECT_EQ(read.call.moved, flipped == SIZE_MAX ? length : 0);
  }
}

TEST(Initiator, AHeartbeatIsFirstThroughAClosedWindow) {
  ScriptedWire wire({}, 1);
  Transfer first(Transfer::in, 0, KiB), second(Transfer::in, 0, KiB);
  const scsi::OwnedCommand beat = scsi::compare_and_write({0}, {}, {}, false);
  Call urgent{.command = &static_cast<const Command&>(beat)};
  wire.send(first);
  wire.session->start(second.call);
  wire.session->start(urgent);
  EXPECT_TRUE(wire.outbox.empty());

  Header opening(Opcode::nop_in, final_flag, no_tag);
  opening.set(Field::transfer_tag, no_tag);
  opening.set(Field::max_command_number, 2);
  opening.set(Field::expected_command_number, 9);  // which makes that window void
  ASSERT_TRUE(wire.say(opening));
  EXPECT_TRUE(wire.outbox.empty());
  opening.set(Field::expected_command_number, 2);
  ASSERT_TRUE(wire.say(opening));
  EXPECT_NE(urgent.tag, no_tag);
  EXPECT_EQ(second.call.tag, no_tag);
}

TEST(Terms, WhatWeCannotKeepIsRefusedAndWhatIsDeclinedIsTheDefault) {
  for (const Keys& answers : {Keys{{"ErrorRecoveryLevel", "2"}}, Keys{{"DataPDUInOrder", "No"}},
                              Keys{{"HeaderDigest", "MD5"}}, Keys{{"FirstBurstLength", "0"}}}) {
    EXPECT_TRUE(failed_with(settle_terms(answers), Code::unsupported));
  }
  const Terms terms = settle_terms({{"FirstBurstLength", "Irrelevant"},
                                    {"InitialR2T", "Reject"},
                                    {"MaxBurstLength", "0x1000"}})
                          .value();
  EXPECT_FALSE(terms.unsolicited_data);
  EXPECT_EQ(terms.first_burst_bytes, 4 * KiB);
}

TEST(Terms, AChallengeMayBeInHexadecimalOrBase64) {
  const auto answer = [](const char* challenge) {
    return answer_challenge({{"CHAP_A", "5"}, {"CHAP_I", "97"}, {"CHAP_C", challenge}}, "me", "b");
  };
  const char* md5_of_abc = "0x900150983cd24fb0d6963f7d28e17f72";
  EXPECT_EQ(answer("0x63")->at("CHAP_R"), md5_of_abc);
  EXPECT_EQ(answer("0bYw==")->at("CHAP_R"), md5_of_abc);
  EXPECT_FALSE(answer("63"));
}

}  // namespace
}  // namespace atsfs::iscsi
