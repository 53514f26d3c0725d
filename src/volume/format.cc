#include "volume/format.h"

#include "claim/session.h"
#include "layout/file.h"
#include "layout/region.h"
#include "layout/slot.h"
#include "volume/attach.h"
#include "volume/plan.h"

namespace atsfs {
namespace {

constexpr uint32_t records_per_write = 2048;

// Hosts that the volume lists as mounted are watched for a whole window. If none stirs they are
// dead or stalled, and format fences them.
Task<Status> refuse_if_in_use(Session& session, const VolumeDescription& old) {
  const Geometry& geometry = old.geometry;
  const Duration step = std::min<Duration>(250ms, old.superblock.stale_window / 8);
  CO_ASSIGN(Bytes first,
            co_await session.read_table(geometry.slot_table, geometry.slot_count(), Lane::control));
  std::string names;
  for (SlotIndex index; index.value < geometry.slot_count(); ++index) {
    auto slot = decode<SlotRecord>(sector_at(first, index.value), geometry, geometry.slot(index));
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
  auto volume = plan_volume(runtime, options, device.info().sectors * sector_bytes);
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
