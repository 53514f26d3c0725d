#include "tests/fuzz/sample_volume.h"

#include <fuzzer/FuzzedDataProvider.h>
#include <spdlog/spdlog.h>
#include "locks/file_locks.h"

#include "check/views/record_json.h"
#include "layout/journal.h"
#include "layout/superblock.h"
#include "volume/format.h"

namespace atsfs::fuzz {
namespace {

using Handles = std::vector<std::unique_ptr<Handle>>;

constexpr int max_changes = 16;

Task<Status> write_at(Handle& handle, std::vector<uint64_t> mebibytes) {
  const Bytes data(sector_bytes, 0xDA);
  const iovec buffer = as_iovec(data);
  for (uint64_t at : mebibytes) CO_TRY(co_await handle.write(at * MiB, {&buffer, 1}));
  co_return co_await handle.sync();
}

Task<Status> fill(Runtime& runtime, Volume& volume, Handles& open) {
  CO_ASSIGN(Attributes directory, co_await volume.make_directory(root_directory, "dir", {0755}));
  for (const char* name : {"closed", "open", "deleted"}) {
    CO_ASSIGN(OpenedFile file, co_await volume.create(directory.id, name, {0644}));
    CO_TRY(co_await volume.set_xattr(file.attributes.id, "user.guest", name, XattrMode::any));
    open.push_back(std::move(file.handle));
    CO_TRY(co_await write_at(*open.back(), {0, 1, 300}));
  }
  CO_TRY(co_await open.front()->close());
  const auto locks = volume.locks(*open[1], std::make_shared<ByteLocks>());
  CO_TRY(co_await locks->try_lock(*open[1], {.range = {5, 50}, .exclusive = true}));
  co_await runtime.sleep(3s);
  CO_TRY(co_await volume.unlink(directory.id, "deleted"));
  CO_TRY(co_await open[1]->zero(MiB, MiB, ZeroMode::punch, true));
  co_return co_await write_at(*open[1], {2, 301, 300'000});
}

Task<Status> make(Runtime& runtime, SampleVolume& sample) {
  MemoryDevice formatter(runtime, sample.lun), device(runtime, sample.lun);
  const FormatOptions options{.stale_window = 2s,
                              .region_bytes = 8 * MiB,
                              .journal_bytes = 32 * journal_bytes_per_page,
                              .max_bytes = 256 * MiB,
                              .max_hosts = 2,
                              .max_files = 16};
  CO_TRY(co_await format_volume(runtime, formatter, options));
  CO_ASSIGN(auto volume, co_await Volume::mount(runtime, device, sample.mount_options));
  sample.dead_host = volume->incarnation();
  Handles open;
  Status filled = co_await fill(runtime, *volume, open);
  co_await volume->stop("killed");
  co_return filled;
}

// The sectors at which records start, less pages' second copies and the unused places.
std::vector<Sector> records_in(const Lun& lun, const Geometry& geometry) {
  std::vector<Sector> records;
  for (const auto& [sector, bytes] : lun.sectors) {
    Envelope envelope;
    Decoder{bytes}(envelope);
    if (envelope.volume_id == geometry.volume_id && envelope.address == sector &&
        (envelope.stamp.version != 0 || envelope.magic == JournalPage::magic)) {
      records.push_back(sector);
    }
  }
  return records;
}

void change_record(FuzzedDataProvider& input, const SampleVolume& sample, Sector sector, Lun& lun) {
  Envelope envelope;
  Decoder{sample.lun.sectors.at(sector)}(envelope);
  Bytes bytes(*check::record_bytes(envelope.magic));
  lun.read(sector, bytes);

  const auto choice = input.ConsumeIntegral<uint8_t>();
  // Most fields are near the start.
  const size_t reach = choice & 1 ? bytes.size() - 1 : 160;
  const size_t offset = input.ConsumeIntegralInRange<size_t>(sizeof envelope.checksum, reach);
  input.ConsumeData(&bytes[offset],
                    std::min<size_t>(1 << (choice >> 1 & 3), bytes.size() - offset));
  const int style = choice >> 3;
  if (style == 31) std::ranges::fill(bytes, 0);
  if (style < 30) seal(bytes);

  lun.write(sector, bytes);
  if (style == 29) return;
  for (const auto& [other, content] : sample.lun.sectors) {
    if (content == sample.lun.sectors.at(sector)) lun.write(other, bytes);  // its second copy
  }
}

}  // namespace

const SampleVolume& SampleVolume::get() {
  static const SampleVolume sample = [] {
    spdlog::set_level(spdlog::level::off);
    SampleVolume made{.lun = {.capacity = 128 * MiB / sector_bytes}};
    VirtualTime world;
    const Status status = world.run(make(world, made));
    if (!status) invariant_broken(status.error().message.c_str());
    const SectorBytes& superblock = made.lun.sectors.at(superblock_address);
    made.geometry = decode_superblock(superblock, superblock_address)->geometry;
    made.lun.capacity *= 2;  // so that there is somewhere wrong to write to
    return made;
  }();
  return sample;
}

Lun SampleVolume::spoiled_by(std::span<const uint8_t> bytes) const {
  static const std::vector<Sector> records = records_in(lun, geometry);
  FuzzedDataProvider input(bytes.data(), bytes.size());
  Lun copy = lun;
  for (int change = 0; change < max_changes && input.remaining_bytes() > 0; ++change) {
    const size_t index = input.ConsumeIntegralInRange<size_t>(0, records.size() - 1);
    change_record(input, *this, records[index], copy);
  }
  return copy;
}

}  // namespace atsfs::fuzz
