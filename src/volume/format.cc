#include "volume/format.h"

#include "claim/session.h"
#include "layout/file.h"
#include "layout/region.h"
#include "layout/slot.h"
#include "volume/attach.h"

namespace atsfs {
namespace {

constexpr uint64_t default_growth = 16;
constexpr uint64_t max_default_bytes = PiB;
constexpr uint32_t records_per_write = 2048;
constexpr uint64_t max_region_count = 1 << 24;  // format writes a sector for each: 8 GiB
constexpr uint32_t min_data_blocks = 4;

Result<Shape> choose_shape(const FormatOptions& options, uint64_t lun_bytes) {
  const uint64_t blocks = std::min(lun_bytes / block_bytes, max_blocks);
  auto either = [](uint64_t asked, uint64_t chosen) {
    return uint32_t(std::min<uint64_t>(asked ? asked : chosen, UINT32_MAX));
  };
  if (options.region_bytes % block_bytes != 0) {
    return fail(Code::invalid, "the region size must be a whole number of MiB");
  }
  // Defaults give every host many regions, and the journals under 1% of a small volume.
  Shape shape{.host_slots = either(options.max_hosts, max_host_slots)};
  shape.journal_capacity = either(divide_up(options.journal_bytes, 2 * sector_bytes),
                                  std::clamp<uint64_t>(blocks / 32, 64, 8192));
  shape.files = either(options.max_files, std::clamp<uint64_t>(blocks, 1024, max_file_count));
  shape.region_blocks = either(options.region_bytes / block_bytes,
                               std::clamp<uint64_t>(std::bit_floor(blocks / 1024), 4, 1024));

  const uint64_t wanted = std::min(std::max(options.max_bytes / block_bytes, blocks), max_blocks);
  if (wanted / shape.region_blocks > max_region_count) {
    return fail(Code::invalid, "for {}, the region size must be at least {}",
                format_size(wanted * block_bytes),
                format_size(divide_up(wanted, max_region_count) * block_bytes));
  }
  uint64_t limit = options.max_bytes ? options.max_bytes
                                     : std::min(default_growth * lun_bytes, max_default_bytes);
  limit = std::min(std::max(limit / block_bytes, blocks), max_blocks);
  shape.max_regions =
      uint32_t(std::clamp<uint64_t>(limit / shape.region_blocks, 1, max_region_count));
  const uint64_t first = Geometry(0, shape).first_data_block.value;
  auto regions_below = [&](uint64_t end) {
    return uint32_t((end - std::min(first, end)) / shape.region_blocks);
  };
  shape.max_regions = std::min(shape.max_regions, regions_below(max_blocks));
  shape.regions = std::min(regions_below(blocks), shape.max_regions);
  if (uint64_t(shape.regions) * shape.region_blocks < min_data_blocks) {
    return fail(Code::no_space, "a LUN of {} is too small; these options need more than {}",
                format_size(lun_bytes), format_size((first + shape.region_blocks) * block_bytes));
  }
  if (!shape.is_valid()) {
    return fail(
        Code::invalid,
        "the limits are {} hosts, 2 to {} files, regions of up to {} and journals of {} to {}",
        max_host_slots, max_file_count, format_size(max_region_blocks * block_bytes),
        format_size(2 * sector_bytes * min_journal_capacity),
        format_size(2 * sector_bytes * max_journal_capacity));
  }
  return shape;
}

Result<VolumeDescription> plan(Runtime& runtime, const FormatOptions& options, uint64_t lun_bytes) {
  if (options.timed_fencing != (options.max_io_delay > 0s)) {
    return fail(Code::invalid, "--fencing timed and --max-io-delay go together");
  }
  ASSIGN(Shape shape, choose_shape(options, lun_bytes));
  VolumeDescription volume{{.shape = shape,
                            .stale_window = options.stale_window,
                            .timed_fencing = options.timed_fencing,
                            .max_io_delay = options.max_io_delay,
                            .created = runtime.wall_time(),
                            .label = options.label},
                           Geometry(runtime.random(), shape)};
  if (!volume.superblock.is_valid(volume.geometry)) {
    return fail(Code::invalid,
                "the stale window must be {} to {}, the I/O delay at most a day, and the label at "
                "most {} bytes",
                format_duration(min_stale_window), format_duration(max_stale_window),
                max_label_bytes);
  }
  return volume;
}

// Hosts that the volume lists as mounted are watched for a whole window. If none stirs they are
// dead or stalled, and format fences them.
Task<Status> refuse_if_in_use(Session& session, const VolumeDescription& old) {
  const Geometry& geometry = old.geometry;
  const Duration step = std::min<Duration>(250ms, old.superblock.stale_window / 8);
  CO_ASSIGN(Bytes first,
            co_await session.read_table(geometry.slot_table, geometry.slot_count(), Lane::control));
  std::string names;
  for (uint16_t index = 0; index < geometry.slot_count(); ++index) {
    auto slot = decode<SlotRecord>(sector_at(first, index), geometry, geometry.slot({index}));
    if (slot && !slot->record.is_reusable())
      names += (names.empty() ? "" : ", ") + slot->record.name;
  }
  const Duration watch = old.superblock.stale_window + old.superblock.max_io_delay;
  for (Duration waited{}; !names.empty() && waited <= watch; waited += step) {
    CO_TRY(co_await session.sleep(step));
    CO_ASSIGN(Bytes now, co_await session.read_table(geometry.slot_table, geometry.slot_count(),
                                                     Lane::control));
    if (now != first) {
      co_return fail(Code::busy, "this volume is in use by {}; unmount it everywhere first", names);
    }
  }
  co_return ok();
}

Task<Status> check_overwrite(Session& session, bool force) {
  Device& device = session.device();
  auto old = co_await read_description(device);
  if (failed_with(old, Code::damaged)) {
    CO_ASSIGN(Bytes copy, co_await session.read_table(superblock_copy_address, 1, Lane::control));
    if (auto intact = decode_superblock(copy, superblock_copy_address)) old = intact;
  }
  if (failed_with(old, Code::fenced) || failed_with(old, Code::denied)) co_return fail(old.error());
  if (failed_with(old, Code::unsupported)) co_return fail(old.error());  // it may be in use
  if (old && !force) {
    co_return fail(Code::exists, "this LUN already holds an atsfs volume; --force destroys it");
  }
  if (old) co_return co_await refuse_if_in_use(session, *old);

  // Partition tables, filesystems, LVM and RAID all mark the first or the last MiB.
  const uint64_t span = std::min(block_sectors, device.info().sectors);
  for (uint64_t first : {uint64_t(0), device.info().sectors - span}) {
    CO_ASSIGN(Bytes bytes, co_await session.read_table({first}, span, Lane::control));
    if (!force && !is_all_zeros(bytes)) {
      co_return fail(Code::exists,
                     "this LUN holds data; check the URL, or destroy it with --force");
    }
  }
  co_return ok();
}

// Leaves our key as the only one, so that nothing of an earlier volume's hosts can land.
Task<Status> take_reservation(Device& device, Key key, bool registered, bool timed_fencing) {
  if (timed_fencing && !registered) co_return ok();
  if (!registered) {
    Status status = co_await device.register_key(key);
    if (status) status = co_await device.reserve();
    if (!status) {
      co_return fail(status.error().code,
                     "this LUN cannot fence a host ({}); use one with SCSI-3 "
                     "persistent reservations, or accept the risk of --fencing timed",
                     status.error().message);
    }
  }
  CO_ASSIGN(auto keys, co_await device.registered_keys());
  for (Key other : keys) {
    if (other == key) continue;
    CO_ASSIGN(Preemption outcome, co_await device.preempt(other));
    if (outcome == Preemption::key_missing) CO_TRY(co_await device.reset());
  }
  co_return ok();
}

template <typename R>
Task<Status> write_records(Session& session, Sector first, uint64_t count, R record) {
  Bytes bytes(count * sector_bytes);
  for (uint64_t step = 0; step < count; ++step) {
    encode(record, session.geometry(), first + step, {1},
           std::span(bytes).subspan(step * sector_bytes, sector_bytes));
  }
  co_return co_await session.write(first, bytes, Lane::data);
}

Task<Status> write_metadata(Session& session) {
  const Geometry& geometry = session.geometry();
  // The old superblock goes first, so that a crash leaves no volume rather than half of one.
  const Extent head{superblock_address, geometry.slot_table.value};
  CO_TRY(co_await session.zero({&head, 1}, Lane::data));
  CO_TRY(co_await session.flush(Lane::data));
  // Journals are left alone: what they hold carries another volume's id.
  const Extent tables[] = {
      {geometry.slot_table, geometry.journal_area - geometry.slot_table},
      {geometry.region_table, first_sector(geometry.first_data_block) - geometry.region_table}};
  CO_TRY(co_await session.zero(tables, Lane::data));

  TaskGroup group(session.runtime());
  group.spawn(write_records(session, geometry.slot_table, geometry.slot_count(), SlotRecord{}));
  for (uint32_t done = 0; done < geometry.regions; done += records_per_write) {
    co_await group.wait_until_fewer_than(8);
    uint32_t count = std::min(records_per_write, geometry.regions - done);
    group.spawn(write_records(session, geometry.region({done}), count, RegionRecord{}));
  }
  const WallTime now = session.superblock().created;
  const InodeRecord root{.kind = FileKind::directory,
                         .linked = true,
                         .ownership = {.mode = 0755},
                         .accessed = now,
                         .changed = now,
                         .modified = now};
  group.spawn(write_records(session, geometry.lease({}), 1, LeaseRecord{.in_use = true}));
  group.spawn(write_records(session, geometry.inode({}), 1, root));
  group.spawn(write_records(session, superblock_copy_address, 1, session.superblock()));
  CO_TRY(co_await group.join());
  CO_TRY(co_await session.flush(Lane::data));
  CO_TRY(co_await write_records(session, superblock_address, 1, session.superblock()));
  co_return co_await session.flush(Lane::data);
}

}  // namespace

Task<Status> format_volume(Runtime& runtime, Device& device, FormatOptions options) {
  const Key key = make_key(KeyKind::host, runtime.random());
  CO_ASSIGN(bool registered, co_await register_if_reserved(device, key));
  // Some arrays tell their size only to a registered host.
  auto volume = plan(runtime, options, device.info().sectors * sector_bytes);
  Session session(runtime, device, volume.value_or(VolumeDescription{}));
  Status allowed = volume ? ok() : fail(volume.error());
  if (allowed) allowed = co_await check_overwrite(session, options.force);
  if (!allowed && registered) (void)co_await device.unregister_key();
  CO_TRY(allowed);
  CO_TRY(co_await take_reservation(device, key, registered, options.timed_fencing));
  CO_TRY(co_await write_metadata(session));
  if (!options.timed_fencing || !registered) co_return ok();
  CO_TRY(co_await device.release());  // the earlier volume's reservation
  co_return co_await device.unregister_key();
}

}  // namespace atsfs
