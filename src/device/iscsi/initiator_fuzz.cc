// A target that says anything. Each command must end once, and succeed only if all its data moved.
#include <fuzzer/FuzzedDataProvider.h>

#include <deque>

#include "device/scsi/scsi.h"
#include "tests/support/wire_fixture.h"

namespace atsfs::iscsi {
namespace {

constexpr uint8_t untouched = 0xEE;

struct Transfer {
  Transfer(bool reads, size_t bytes) : data(bytes, untouched), piece(as_iovec(data)) {
    command = reads ? scsi::read({0}, {&piece, 1}) : scsi::write({0}, {&piece, 1});
  }

  Bytes data;
  iovec piece;
  Command command;
  Call call{.command = &command};
};

uint32_t some_length(FuzzedDataProvider& input) {
  return input.PickValueInArray<uint32_t>({0, 1, 512, 1024, 8 * KiB, 32 * KiB, 64 * KiB});
}

// Mutation alone would rarely hit a live tag, or the right offset.
Bytes plausible_pdu(FuzzedDataProvider& input, const Call& call) {
  using enum Opcode;
  Header header(input.PickValueInArray(
                    {data_in, data_in, response, ready_to_transfer, nop_in, management_response}),
                input.ConsumeIntegral<uint8_t>(), call.tag);
  input.ConsumeData(&header.bytes[2], input.ConsumeBool() ? 0 : 2);
  header.set(Field::max_command_number, input.ConsumeIntegral<uint8_t>());
  header.set(Field::data_number, call.next_data_number);
  header.set(Field::buffer_offset, input.ConsumeBool() ? call.moved : some_length(input));
  header.set(Field::residual, some_length(input));
  if (header.opcode() != response) return Wire::framed(header, Bytes(some_length(input), 1));
  return Wire::framed(header, input.ConsumeBytes<uint8_t>(input.ConsumeIntegralInRange(0, 20)));
}

void fuzz_login(FuzzedDataProvider& input) {
  const IscsiLogin login{.chap_user = "user", .chap_secret = input.ConsumeBool() ? "secret" : ""};
  Wire wire;
  wire.login_phase.emplace(login, wire.outbox);
  while (input.remaining_bytes() > 0 && !wire.session) {
    Header header(Opcode::login_response, input.ConsumeIntegral<uint8_t>(), 0);
    Keys keys;
    for (int i = input.ConsumeIntegralInRange(0, 4); i > 0; --i) {
      const char* key = input.PickValueInArray({"AuthMethod", "CHAP_A", "CHAP_I", "CHAP_C", "X",
                                                "FirstBurstLength", "DataDigest", "InitialR2T"});
      keys[key] = input.PickValueInArray({"CHAP", "None", "5", "0x", "0b", "CRC32C", ""}) +
                  input.ConsumeRandomLengthString(8);
    }
    if (!wire.give_input(Wire::framed(header, to_text(keys)))) return;
  }
}

void fuzz_session(FuzzedDataProvider& input) {
  Wire wire;
  wire.open({.immediate_data = input.ConsumeBool(), .unsolicited_data = input.ConsumeBool()}, 2);
  std::deque<Transfer> transfers;
  for (Status status; status && input.remaining_bytes() > 0;) {
    const uint8_t choice = input.ConsumeIntegral<uint8_t>();
    if (transfers.empty() || (choice < 40 && transfers.size() < 16)) {
      const uint32_t bytes = uint32_t(round_up(some_length(input) + 1, sector_bytes));
      wire.session->start(transfers.emplace_back(input.ConsumeBool(), bytes).call);
    } else if (choice < 100) {
      wire.take_output(some_length(input));
    } else if (choice < 250) {
      const Bytes pdu = plausible_pdu(input, transfers[choice % transfers.size()].call);
      const size_t cut = input.ConsumeIntegralInRange<size_t>(0, pdu.size());
      status = wire.give_input(std::span(pdu).first(cut));
      if (status) status = wire.give_input(std::span(pdu).subspan(cut));
    } else {
      Bytes noise = input.ConsumeBytes<uint8_t>(header_bytes);
      noise.resize(header_bytes);
      std::fill_n(&noise[4], 4, 0);  // with no data, so that the next PDU is not taken for some
      status = wire.give_input(noise);
    }
  }
  wire.session->end();
  for (const Transfer& transfer : transfers) {
    ATSFS_ASSERT(std::ranges::count(wire.finished, &transfer.call) == 1);
    if (!scsi::to_status(transfer.call.reply, "")) continue;
    ATSFS_ASSERT(transfer.call.moved == transfer.data.size());
    ATSFS_ASSERT(wire.outbox.has_sent(transfer.call.last_pdu));
    const size_t left = transfer.command.data_in.empty() ? transfer.data.size() : 0;
    ATSFS_ASSERT(size_t(std::ranges::count(transfer.data, untouched)) == left);
  }
}

}  // namespace
}  // namespace atsfs::iscsi

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  input.ConsumeIntegral<uint8_t>() % 4 == 0 ? atsfs::iscsi::fuzz_login(input)
                                            : atsfs::iscsi::fuzz_session(input);
  return 0;
}
