// Check, status and repair on a volume with any records spoiled. A repair that says it has
// succeeded must leave nothing for check to find.
#include "check/check.h"
#include "check/repair/repair.h"
#include "check/views/health.h"
#include "tests/fuzz/sample_volume.h"

namespace atsfs::fuzz {
namespace {

Task<> check_and_repair(Runtime& runtime, Device& device) {
  auto reader = co_await check::Reader::open(runtime, device);
  if (!reader || reader->superblock().stale_window > 1min) co_return;
  // A larger shape is only more zeros to read.
  if (reader->geometry().first_data_block.value > 4) co_return;
  ATSFS_ASSERT(co_await check::survey_status(*reader));
  auto report = co_await check::check_volume(runtime, device);
  ATSFS_ASSERT(report);
  if (report->findings.empty()) co_return;

  check::RepairOptions options;
  check::Approval yes = [](const auto&) { return true; };
  if (!co_await check::repair_volume(runtime, device, {}, options, yes)) co_return;
  report = co_await check::check_volume(runtime, device);
  ATSFS_ASSERT(report);
  if (!report->findings.empty()) invariant_broken(report->findings[0].message.c_str());
}

}  // namespace
}  // namespace atsfs::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace atsfs;
  fuzz::Lun lun = fuzz::SampleVolume::get().spoiled_by({data, size});
  VirtualTime world;
  fuzz::MemoryDevice device(world, lun);
  world.run(fuzz::check_and_repair(world, device), 48h);
  return 0;
}
