#include "check/repair/repair.h"

#include "base/hooks.h"
#include "check/repair/mark.h"
#include "check/repair/planners.h"
#include "check/views/record_json.h"

namespace atsfs::check {
namespace {

constexpr Duration watch_interval = 100ms;

Status mark_those_that_give_up(const RepairOptions& options, Fates& fates) {
  for (const std::string& word : options.give_up) {
    auto file = std::ranges::find_if(fates, [&](const auto& entry) {
      const std::string& path = entry.second.path;
      return word == path || "/" + word == path || word == std::to_string(entry.first.value);
    });
    if (file == fates.end()) return fail(Code::not_found, "there is no file '{}' to give up", word);
    file->second.gives_up = true;
  }
  return ok();
}

Task<Result<Wreck>> read_wreck(const Reader& reader) {
  Wreck wreck{reader};
  CO_ASSIGN(wreck.registry, co_await Registry::read(reader));
  CO_ASSIGN(wreck.catalog, co_await Catalog::read(reader));
  CO_ASSIGN(wreck.names, co_await NameIndex::read(reader));
  CO_ASSIGN(wreck.journals, co_await salvage_journals(reader, wreck.registry));
  co_return wreck;
}

Task<Result<VolumeDescription>> read_copy(const Reader& reader) {
  SectorBytes bytes;
  CO_TRY(co_await read_sectors(reader.device(), superblock_copy_address, bytes));
  co_return decode_superblock(bytes, superblock_copy_address, Features{UINT32_MAX});
}

// Sector 0 may be from a backup. A verdict on draining may have been taken back since, and to do
// without one costs only resets. Hosts have noted in their slots which features they used.
Task<Result<Reader>> open_with_later_settings(Runtime& runtime, Device& device) {
  CO_ASSIGN(const Reader opened, co_await Reader::open(runtime, device));
  CO_ASSIGN(const Reader reader, co_await opened.with_noted_settings());
  const auto copy = co_await read_copy(reader);
  if (reader.has_its_copy()) CO_TRY(copy);
  const uint64_t verdict = reader.superblock().drains_on;
  const bool is_confirmed = reader.has_its_copy() && copy->superblock.drains_on == verdict;
  CO_ASSIGN(const Registry registry, co_await Registry::read(reader));
  Features features = reader.superblock().features;
  for (const Found<SlotRecord>& slot : registry.slots) {
    if (slot) features = features | slot->record.features_in_use;
  }
  CO_TRY(require_features(features, Features::of_this_program()));
  co_return reader.with(features, is_confirmed ? verdict : 0);
}

// A superblock that was restored from a backup may be older than a grow. Then the maps name blocks
// that lie past its end and on the LUN, and the volume takes what a grow would.
Task<Result<Reader>> open_all_of_it(Runtime& runtime, Device& device) {
  CO_ASSIGN(const Reader reader, co_await open_with_later_settings(runtime, device));
  const Reader grown = reader.grown();
  if (grown.regained_regions() == 0) co_return reader;
  CO_ASSIGN(const Wreck wreck, co_await read_wreck(grown));
  CO_ASSIGN(const Fates fates, co_await find_files(wreck));
  CO_ASSIGN(const BlockSet used, co_await blocks_in_maps(wreck, fates));
  bool has_grown = false;
  used.for_each([&](Block block) { has_grown |= first_sector(block) >= reader.geometry().end(); });
  co_return has_grown ? grown : reader;
}

Task<Result<Plan>> make_plan(const Reader& reader, const RepairOptions& options) {
  CO_ASSIGN(const Wreck wreck, co_await read_wreck(reader));
  Plan plan(reader.geometry());
  if (const uint64_t regions = reader.regained_regions()) {
    plan.say(
        "take in the last {} of the LUN: files have data there, and the superblock is too old to "
        "know",
        format_size(regions * reader.geometry().region_blocks * block_bytes));
  }
  if (!reader.flaws().empty()) plan.say("write the superblock and its copy again");
  if (!reader.has_its_copy()) {
    plan.say(
        "leave no verdict on draining, a grace of {} and a stale window of {}, since the "
        "superblock may be an old one; if need be, repeat 'atsfs qualify --record-in' and 'atsfs "
        "upgrade'",
        format_duration(reader.superblock().grace()),
        format_duration(reader.superblock().stale_window));
  }
  if (reader.superblock().under_repair) plan.say("let hosts mount the volume again");
  CO_ASSIGN(Fates fates, co_await find_files(wreck));
  CO_TRY(mark_those_that_give_up(options, fates));
  CO_ASSIGN(const BlockSet used, co_await plan_maps(wreck, fates, plan));
  CO_TRY(plan_names(wreck, fates, plan));
  CO_TRY(co_await plan_notes(wreck, fates, plan));
  CO_TRY(co_await plan_claims(wreck, fates, used, plan));
  co_return plan;
}

Task<Status> require_no_change(const Reader& reader, const Registry& before) {
  CO_ASSIGN(const Registry now, co_await Registry::read(reader));
  for (size_t index = 0; index < now.slots.size(); ++index) {
    const Found<SlotRecord>&old = before.slots[index], &slot = now.slots[index];
    if (slot && (!old || old->stamp != slot->stamp)) {
      co_return fail(Code::busy, "the host {} is using the volume; unmount it on every host first",
                     slot->record.name);
    }
  }
  co_return ok();
}

bool has_no_hosts(const Registry& registry) {
  return std::ranges::all_of(registry.slots, [](const Found<SlotRecord>& slot) {
    return slot && slot->record.is_reusable();
  });
}

// A slot that says "live" may be a dead host's, and a damaged one may be a living host's.
Task<Result<Registry>> require_silence(const Reader& reader) {
  Runtime& runtime = reader.runtime();
  CO_ASSIGN(Registry registry, co_await Registry::read(reader));
  const Instant end = runtime.now() + (has_no_hosts(registry) ? 0s : reader.superblock().grace());
  while (runtime.now() < end) {
    co_await runtime.sleep(watch_interval);
    CO_TRY(co_await require_no_change(reader, registry));
  }
  co_return registry;
}

struct Census {
  uint64_t own = 0, foreign = 0;
};

Task<Result<Census>> count_records(const Reader& reader, const Geometry& geometry, Extent extent) {
  uint64_t own = 0, foreign = 0;
  Reader::SectorVisitor count = [&](Sector address, std::span<const uint8_t> bytes) {
    Envelope envelope;
    Decoder{bytes}(envelope);
    if (envelope.address == address) ++(envelope.volume_id == geometry.volume_id ? own : foreign);
  };
  CO_TRY(co_await reader.scan(extent, count));
  co_return Census{own, foreign};
}

// Whether most of the records in its tables are its own, as `format` leaves them.
Task<Result<bool>> is_borne_out(const Reader& reader, const Geometry& geometry) {
  const Sector end = first_sector(geometry.first_data_block);
  const Extent tables{geometry.region_table, end - geometry.region_table};
  CO_ASSIGN(const Census census, co_await count_records(reader, geometry, tables));
  co_return census.own > census.foreign;
}

Task<Status> require_no_other_tables(const Reader& reader) {
  constexpr uint64_t step = step_to_any_tables;
  const Sector reach = end_of_any_tables();
  std::optional<Sector> found;
  Reader::SectorVisitor look = [&](Sector address, std::span<const uint8_t> bytes) {
    const auto envelope = open_envelope(bytes);
    if (envelope && envelope->address == address &&
        envelope->volume_id != reader.geometry().volume_id) {
      found = address;
    }
  };
  IndexedWork work = [&](uint64_t index) { return reader.scan({{index * step}, 1}, look); };
  const uint64_t steps = divide_up(std::min(reach.value, reader.device().info().sectors), step);
  CO_TRY(co_await for_each_index(reader.runtime(), steps, work));
  if (!found) co_return ok();
  co_return fail(Code::damaged,
                 "sector {} has a record of another volume, and nothing is left to say which of "
                 "the two was made later; nothing was changed. Restore the superblock of the "
                 "LUN's last format to sector 0. Only if this is surely that one, give "
                 "--trust-superblock",
                 *found);
}

// An earlier volume's tables may survive in free blocks, but every format rewrites the slots and
// the superblock's copy.
Task<Status> require_no_later_format(const Reader& reader, const RepairOptions& options) {
  const Extent slots{{any_slot_table}, most_slots};
  CO_ASSIGN(const Census census, co_await count_records(reader, reader.geometry(), slots));
  if (census.own > 0) co_return ok();
  if (census.foreign == 0) {
    if (reader.has_its_copy() || options.trusts_superblock) co_return ok();
    co_return co_await require_no_other_tables(reader);
  }
  co_return fail(
      Code::damaged,
      "the host slots on this LUN are all of another volume than its superblock; nothing "
      "was changed. Restore the right superblock to sector 0. Only if this one is surely "
      "right, zero the {} sectors from sector {}",
      most_slots, any_slot_table);
}

// By a superblock from the wrong backup, every record that is intact would count as damaged.
Task<Status> require_own_superblock(const Reader& reader, const RepairOptions& options) {
  CO_ASSIGN(const bool is_own, co_await is_borne_out(reader, reader.geometry()));
  if (!is_own) {
    co_return fail(Code::damaged,
                   "the records on this LUN are not of the volume that its superblock describes; "
                   "nothing was changed. If it came from a backup, restore the right one to sector "
                   "0, or zero that sector if the copy in sector {} is intact",
                   superblock_copy_address);
  }
  CO_TRY(co_await require_no_later_format(reader, options));
  SectorBytes bytes;
  CO_TRY(co_await read_sectors(reader.device(), superblock_copy_address, bytes));
  const auto copy = decode_superblock(bytes, superblock_copy_address, Features{UINT32_MAX});
  if (!copy || copy->geometry.volume_id == reader.geometry().volume_id) co_return ok();
  CO_ASSIGN(const bool has_a_rival, co_await is_borne_out(reader, copy->geometry));
  if (!has_a_rival) co_return ok();
  co_return fail(Code::damaged,
                 "the superblock and its copy in sector {} are of two volumes, and the LUN has "
                 "records of both; nothing was changed. Zero the sector of the wrong one",
                 superblock_copy_address);
}

// What a newer atsfs wrote looks like damage to the planners.
Task<Status> require_understood(const Reader& reader, Sector address, const Bytes& replacement) {
  if (is_all_zeros(replacement)) co_return ok();  // only for what is known to be damage
  Bytes found(replacement.size());
  CO_TRY(co_await read_sectors(reader.device(), address, found));
  const Envelope envelope = *open_envelope(replacement);
  const Status status = verify_record(envelope.magic, found, reader.geometry(), envelope.address);
  co_return failed_with(status, Code::unsupported) ? status : ok();
}

Task<Status> for_each_write(const Reader& reader, const Plan::Writes& stage,
                            std::function<Task<Status>(Sector, const Bytes&)> action) {
  auto next = stage.begin();
  IndexedWork work = [&](uint64_t) {
    const auto& [address, bytes] = *next++;
    return action(address, bytes);
  };
  co_return co_await for_each_index(reader.runtime(), stage.size(), work);
}

// A host that is only cut off would otherwise beat again, and write.
Task<Status> stop_heartbeats(const Reader& reader, Mark& mark) {
  const Geometry& geometry = reader.geometry();
  for (SlotIndex index; index.value < geometry.slot_count(); ++index) {
    const Sector address = geometry.slot(index);
    SectorBytes found, desired;
    CO_TRY(co_await read_sectors(reader.device(), address, found));
    Found<SlotRecord> slot = decode<SlotRecord>(found, geometry, address);
    // The owner of a damaged slot looks for the repair's mark before it mends that.
    if (!slot || slot->record.state != SlotState::live) continue;
    slot->record.state = SlotState::fencing;
    encode(slot->record, geometry, address, {slot->stamp.version + 1}, desired);
    CO_TRY(co_await mark.replace_record(address, found, desired));
  }
  co_return co_await reader.device().flush(Lane::metadata);
}

// A host registers, and takes a slot, before it last reads the superblock. So it has either seen
// the mark, or has both. claim/fencing.h says why these two ways suffice.
Task<Status> fence_all_hosts(const Reader& reader, Mark& mark, const Registry& registry,
                             Key own_key) {
  const Superblock& superblock = reader.superblock();
  if (superblock.timed_fencing) {
    CO_TRY(co_await stop_heartbeats(reader, mark));
    co_await reader.runtime().sleep(superblock.grace() + superblock.max_io_delay);
    co_return ok();
  }
  // If the array has lost the reservation, a host needs no key.
  CO_ASSIGN(const bool is_reserved, co_await reader.device().is_reserved());
  if (!is_reserved && !has_no_hosts(registry)) CO_TRY(co_await reader.device().reserve());
  CO_ASSIGN(const auto keys, co_await reader.device().registered_keys());
  for (Key key : keys) {
    if (key != own_key && is_kind(key, KeyKind::host))
      CO_TRY(co_await reader.device().preempt(key));
  }
  co_return co_await reader.device().reset();  // for those whose keys someone else had removed
}

Task<Status> carry_out(const Reader& reader, Mark& mark, const Plan& plan) {
  for (const Plan::Writes& stage : plan.stages()) {
    if (stage.empty()) continue;
    CO_TRY(co_await for_each_write(reader, stage, std::bind_front(&Mark::replace, &mark)));
    CO_TRY(co_await reader.device().flush(Lane::metadata));
  }
  co_return ok();
}

}  // namespace

Task<Status> repair_volume(Runtime& runtime, Device& device, Key key, RepairOptions options,
                           Approval approve) {
  CO_ASSIGN(const Reader reader, co_await open_all_of_it(runtime, device));
  CO_TRY(co_await require_own_superblock(reader, options));
  CO_ASSIGN(const Registry silent, co_await require_silence(reader));
  CO_ASSIGN(const Plan shown, co_await make_plan(reader, options));
  if (shown.steps().empty()) co_return ok();
  for (const Plan::Writes& stage : shown.stages()) {
    CO_TRY(co_await for_each_write(reader, stage,
                                   std::bind_front(require_understood, std::cref(reader))));
  }
  if (!approve(shown.steps())) co_return fail(Code::denied, "nothing was changed");

  CO_TRY(co_await require_no_change(reader, silent));
  Mark mark(reader);
  CO_TRY(co_await mark.set());
  if (guard("repair_fences_hosts")) CO_TRY(co_await fence_all_hosts(reader, mark, silent, key));
  CO_TRY(co_await device.flush(Lane::metadata));
  CO_ASSIGN(const Plan plan, co_await make_plan(reader, options));
  if (!plan.is_same_but_for_slots(shown)) {
    co_return fail(Code::not_ready,
                   "a host or another repair wrote after the plan was made, and is now fenced; "
                   "nothing is repaired "
                   "yet, and no host can mount until you run the repair again");
  }
  CO_TRY(co_await carry_out(reader, mark, plan));
  co_return co_await mark.clear();
}

}  // namespace atsfs::check
