// Replay of a journal that says anything, under the tenures that make it apply.
#include <fuzzer/FuzzedDataProvider.h>

#include "layout/file.h"
#include "layout/promises.h"
#include "layout/region.h"
#include "layout/slot.h"
#include "tests/fuzz/sample_volume.h"

namespace atsfs::fuzz {
namespace {

template <typename R>
R record_at(Sector address) {
  const SampleVolume& sample = SampleVolume::get();
  SectorBytes bytes;
  sample.lun.read(address, bytes);
  auto found = decode<R>(bytes, sample.geometry, address);
  return found ? found->record : R{};
}

JournalRecord any_record(FuzzedDataProvider& input, const Geometry& geometry, bool has_planes) {
  // Small numbers meet what the volume holds, and large ones its limits.
  auto number = [&](uint64_t small, uint64_t large) {
    return input.ConsumeIntegralInRange<uint64_t>(0, input.ConsumeBool() ? large : small);
  };
  JournalRecord record;
  const Change last = has_planes ? last_change : Change::touch;
  record.change = Change(input.ConsumeIntegralInRange<uint8_t>(0, uint8_t(last)));
  if (has_planes) record.plane = {uint8_t(number(2, max_planes))};
  record.file = {input.ConsumeIntegralInRange<uint32_t>(0, geometry.files - 1)};
  record.file_tenure = record_at<LeaseRecord>(geometry.lease(record.file)).tenure;
  record.logical = {uint32_t(number(303, logical_end.value))};
  record.count = number(3, leaf_entries);
  record.block = geometry.first_data_block + number(geometry.data_blocks() - 1, 255);
  record.region_tenure =
      record_at<RegionRecord>(geometry.region(geometry.region_of(record.block))).tenure;
  record.value = number(3, UINT64_MAX);
  if (record.is_about_a_promise()) {
    const uint32_t first = record.count % pages_per_block, pages = number(2, max_promised_pages);
    record.count = JournalRecord::count_of({first, first + pages});
    if (record.is_valid(geometry) && input.ConsumeBool()) {  // it has been kept
      Bytes data(promised_bytes(record));
      SampleVolume::get().lun.read(first_promised_sector(record), data);
      record.set_checksum(checksum_of_promised(data));
    }
  }
  return record;
}

// Without these, a replay would refuse nearly every record of a wide plane.
void add_blocks_for(JournalRecord record, std::vector<JournalRecord>& records) {
  const Plane plane = record.plane;
  const Geometry& geometry = SampleVolume::get().geometry;
  record.block = geometry.first_data_block + (geometry.data_blocks() - 4);
  for (const Change change : {Change::add_index_block, Change::add_map_block}) {
    record.change = change;
    record.plane = change == Change::add_map_block ? plane : Plane{};
    for (record.count = 0; record.count < 2; ++record.count, ++record.block) {
      records.push_back(record);
    }
  }
}

Lun with_journal(FuzzedDataProvider& input, bool has_planes) {
  const SampleVolume& sample = SampleVolume::get();
  const Geometry& geometry = sample.geometry;
  const SlotIndex slot = sample.dead_host.slot;
  Lun lun = sample.lun;
  Sequence sequence = record_at<SlotRecord>(geometry.slot(slot)).bulletin.journal_tail +
                      input.ConsumeIntegralInRange(0, 15);
  for (; input.remaining_bytes() > 0; ++sequence) {
    JournalPage page{.durable_end = sequence};
    while (input.remaining_bytes() > 0 && page.records.size() < 13) {
      const JournalRecord record = any_record(input, geometry, has_planes);
      if (!record.is_valid(geometry)) continue;
      if (record.is_wide() && page.records.empty()) add_blocks_for(record, page.records);
      page.records.push_back(record);
    }
    Bytes bytes(page_bytes);
    const Sector address = geometry.journal(slot, sequence);
    encode(page, geometry, address, {sequence.value, sample.dead_host}, bytes);
    lun.write(address, bytes);
  }
  return lun;
}

}  // namespace
}  // namespace atsfs::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  // This takes no byte, so that the inputs in found/, which begin with odd ones, keep their
  // meaning.
  const bool has_planes = size > 0 && data[0] % 2 == 0;
  atsfs::fuzz::Lun lun = atsfs::fuzz::with_journal(input, has_planes);
  atsfs::fuzz::mount_and_use(lun);
  return 0;
}
