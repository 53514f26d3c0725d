// Arbitrary bytes on one connection, before or after its login. Its output must stay well framed,
// and the sessions of others must go on working.
#include <fuzzer/FuzzedDataProvider.h>

#include "san/iscsi/connection.h"
#include "san/model/test_rig.h"

namespace atsfs::san::rig {
namespace {

void send(Connection& connection, Header header, Bytes data) {
  put(header.bytes, 4, 4, data.size());
  data.resize(round_up(data.size(), 4));
  connection.input.append(header.bytes);
  connection.input.append(data);
}

// Mutation alone would rarely spell a key, or hit a live tag or the window of command numbers.
void send_login(Connection& connection, const TargetConfig& config, uint8_t flags,
                FuzzedDataProvider& input) {
  Bytes text;
  for (int i = input.ConsumeIntegralInRange(0, 3); i > 0; --i) {
    append_key(
        text,
        input.PickValueInArray({"AuthMethod", "CHAP_A", "CHAP_N", "CHAP_R", "CHAP_I", "CHAP_C",
                                "MaxBurstLength", "MaxRecvDataSegmentLength", "SessionType"}),
        input.PickValueInArray({"CHAP", "None", "5", "512", "0x", "0xf", "Discovery", ""}));
  }
  append_key(text, "InitiatorName", "iqn.test:stranger");
  append_key(text, "TargetName", config.name);
  send(connection, Header(PduKind::login, flags, 0), text);
}

void send_plausible(Connection& connection, FuzzedDataProvider& input) {
  auto kind = PduKind(0x40 | input.ConsumeIntegralInRange(0, 7));
  Header header(kind, input.ConsumeIntegral<uint8_t>(), input.ConsumeIntegralInRange(0, 3));
  header.set(Field::expected_length, input.PickValueInArray({0, 1, 24, 512, 1024, 4096, -1}));
  input.ConsumeData(&header.bytes[32], 16);
  Bytes data = input.ConsumeBytes<uint8_t>(input.ConsumeIntegralInRange(0, 24));
  if (input.ConsumeBool()) data.resize(input.ConsumeIntegralInRange(0, 2) * sector_bytes);
  send(connection, header, data);
}

void take_output(Connection& connection) {
  while (connection.output.size() > 0) {
    std::span bytes = connection.output.contents();
    size_t length = header_bytes + round_up(get(bytes, 5, 3), 4);
    ATSFS_ASSERT((bytes[0] & 0x20) && length <= bytes.size());
    connection.output.consume(length);
  }
}

void fuzz(FuzzedDataProvider input) {
  constexpr uint8_t straight_to_full_feature = 0x87;
  Bench bench({.bytes = MiB, .service_delay = {0s, input.ConsumeBool() ? 1ms : 0ms}});
  bench.a.run(reserve_out(ReserveAction::release, 0xA));
  TargetConfig config{.portals = {"127.0.0.1:3260"}};
  if (input.ConsumeIntegral<uint8_t>() > 200) config.initiator_credentials = {"user", "secret"};
  const Manner manner =
      input.ConsumeBool() ? Manner{} : Manner::drawn(input.ConsumeIntegral<uint8_t>());
  Connection connection(bench.array, config, 1, [] {}, manner);
  if (input.ConsumeBool()) send_login(connection, config, straight_to_full_feature, input);

  while (input.remaining_bytes() > 0 && !connection.finished()) {
    uint8_t choice = input.ConsumeIntegral<uint8_t>();
    if (choice < 180) {
      send_plausible(connection, input);
    } else if (choice < 200) {
      send_login(connection, config, input.ConsumeIntegral<uint8_t>(), input);
    } else if (choice < 230) {
      connection.input.append(input.ConsumeBytes<uint8_t>(input.ConsumeIntegral<uint8_t>()));
    } else {
      bench.time.run_for(1ms);
    }
    connection.work();
    take_output(connection);
  }
  bench.time.run_for(1s);
  ATSFS_ASSERT(bench.b.run({}).delivered);
}

}  // namespace
}  // namespace atsfs::san::rig

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  atsfs::san::rig::fuzz({data, size});
  return 0;
}
