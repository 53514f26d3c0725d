// Arbitrary CDBs and data from a stranger, amid faults. Every command must get one answer, and as
// long as the stranger holds no key, the reservation must keep it from the medium.
#include <fuzzer/FuzzedDataProvider.h>

#include "san/model/test_rig.h"

namespace atsfs::san::rig {
namespace {

Request any_request(FuzzedDataProvider& input) {
  Request request;
  input.ConsumeData(request.cdb.data(), request.cdb.size());
  request.data = input.ConsumeBytes<uint8_t>(input.ConsumeIntegralInRange(0, 40));
  if (input.ConsumeBool()) request.data.resize(input.ConsumeIntegralInRange(0, 4) * sector_bytes);
  request.lun = input.ConsumeIntegral<uint8_t>() == 0xFF;
  return request;
}

void fuzz(FuzzedDataProvider input) {
  Bench bench({.bytes = MiB, .fabric_delay = {0s, 1ms}, .service_delay = {0s, 1ms}});
  Initiator stranger(bench.time, bench.array, "stranger");
  bench.a.run(write(0, 1));
  bool has_registered = false;
  bench.array.audit([&](const AuditEvent& event) {
    if (event.kind != EventKind::executed) return;
    has_registered |= event.command->operation == Operation::reserve_out && event.reply->good();
    ATSFS_ASSERT(has_registered || !event.changed_medium);
  });

  std::vector<Pending> sent;
  while (input.remaining_bytes() > 0) {
    uint8_t choice = input.ConsumeIntegral<uint8_t>(), detail = input.ConsumeIntegral<uint8_t>();
    if (choice < 200) {
      sent.push_back(stranger.send(any_request(input)));
    } else if (choice < 215) {
      sent.push_back(stranger.manage(Management(detail % 4)));
    } else if (choice < 235) {
      auto effect = Effect(detail % int(Effect::cut_off));
      bench.array.inject({.effect = effect, .duration = 5ms, .garbage = true, .delay = 3ms});
    } else if (choice < 245) {
      stranger.log_in(true);
    } else {
      bench.time.run_for(detail * 50us);
    }
  }
  bench.time.run_for(1s);
  for (const Pending& pending : sent) ATSFS_ASSERT(pending->has_value());
  ATSFS_ASSERT(has_registered || bench.content(0) == 1);
}

}  // namespace
}  // namespace atsfs::san::rig

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  atsfs::san::rig::fuzz({data, size});
  return 0;
}
