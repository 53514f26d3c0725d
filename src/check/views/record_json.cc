#include "check/views/record_json.h"

#include <fmt/chrono.h>

#include "layout/bucket.h"
#include "layout/file.h"
#include "layout/journal.h"
#include "layout/leaf_use.h"
#include "layout/locks.h"
#include "layout/region.h"
#include "layout/snapshot_request.h"
#include "layout/status_page.h"
#include "layout/superblock.h"

namespace atsfs::check {
namespace {

using Json = OrderedJson;

std::string_view pick(std::initializer_list<std::string_view> names, auto value) {
  return size_t(value) < names.size() ? names.begin()[size_t(value)] : "unknown";
}

// A struct, so that the overloads can call each other in any order.
struct Render {
#define FIELD(name) {#name, of(record.name)}
  static Json of(std::integral auto value) { return value; }
  static Json of(const std::string& text) { return text; }
  static Json of(Duration duration) { return duration.count(); }
  static Json of(WallTime time) { return format_time(time); }
  static Json of(Features features) {
    return {{"bits", features.bits}, {"names", features.names()}};  // some bits have no name
  }
  static Json of(SlotState state) { return name_of(state); }
  static Json of(Suspension suspension) { return uint8_t(suspension); }
  static Json of(TakeoverReason reason) { return name_of(reason); }
  static Json of(FileKind kind) { return pick({"regular", "directory"}, kind); }
  static Json of(Change change) {
    return pick({"map", "add_map_block", "revive", "discard", "free", "free_map_block", "resize",
                 "touch", "add_index_block", "free_index_block", "open", "own", "drop", "promise",
                 "withdraw", "shed", "open_packed"},
                change);
  }
  static Json of(SnapshotState state) {
    return pick({"plain", "clonable", "closing", "pending"}, state);
  }
  static Json of(SnapshotRequest::Operation operation) {
    return pick({"create", "remove", "make_clonable", "flatten", "undo", "resize"}, operation);
  }
  static Json of(SnapshotRequest::State state) {
    return pick({"asked", "taken", "done", "failed"}, state);
  }
  template <typename Tag, typename Integer>
  static Json of(Number<Tag, Integer> number) {
    return number.value;
  }
  template <typename T>
  static Json of(const std::vector<T>& elements) {
    Json list = Json::array();
    for (const T& element : elements) list.push_back(of(element));
    return list;
  }
  // By position, without the elements that are zero.
  template <typename T, size_t size>
  static Json of(const std::array<T, size>& elements) {
    Json sparse = Json::object();
    for (size_t index = 0; index < size; ++index) {
      if (elements[index] != T{}) sparse[std::to_string(index)] = of(elements[index]);
    }
    return sparse;
  }
  static Json of(MapEntry entry) {
    return entry.is_discarded() ? Json{{"discarded", entry.block().value}} : Json(entry.bits);
  }
  static Json of(const BlockBitmap& bitmap) {
    return runs_of(max_region_blocks, [&](uint32_t block) { return bitmap.test(block); });
  }
  static Json of(const PageMask& mask) {
    return runs_of(pages_per_block, [&](uint32_t page) { return mask.has(page); });
  }
  static Json runs_of(uint32_t end, auto has) {
    std::vector<std::string> runs;
    for (uint32_t next = 0; next < end; ++next) {
      const uint32_t first = next;
      while (next < end && has(next)) ++next;
      if (next == first + 1) runs.push_back(std::to_string(first));
      if (next > first + 1) runs.push_back(fmt::format("{}-{}", first, next - 1));
    }
    return fmt::to_string(fmt::join(runs, ","));
  }

  static Json of(Incarnation record) { return {FIELD(slot), FIELD(number)}; }
  static Json of(FileId record) { return {FIELD(index), FIELD(generation)}; }
  static Json of(const Ownership& record) { return {FIELD(mode), FIELD(user), FIELD(group)}; }
  static Json of(const Xattr& record) {
    if (record.name != request_xattr) return {FIELD(name), FIELD(value)};
    return {FIELD(name), {"value", request_json(Bytes(record.value.begin(), record.value.end()))}};
  }
  static Json of(const Shape& record) {
    return {FIELD(host_slots),    FIELD(journal_capacity), FIELD(journal_sectors), FIELD(files),
            FIELD(region_blocks), FIELD(max_regions),      FIELD(regions)};
  }
  static Json of(const Superblock& record) {
    return {FIELD(format),        FIELD(features),     FIELD(proposed),       FIELD(reserved),
            FIELD(shape),         FIELD(stale_window), FIELD(timed_fencing),  FIELD(max_io_delay),
            FIELD(created),       FIELD(under_repair), FIELD(drains_on),      FIELD(label),
            FIELD(shorter_grace), FIELD(is_retiming),  FIELD(version_of_copy)};
  }
  static Json of(const MendingCall& record) {
    return {FIELD(number), FIELD(page), FIELD(has_drafts)};
  }
  static Json of(const MendingAnswer& record) {
    return {FIELD(number), FIELD(can_read), FIELD(remembered)};
  }
  static Json of(const Bulletin& record) {
    return {FIELD(journal_tail),  FIELD(used_at_tail), FIELD(used),       FIELD(held_blocks),
            FIELD(pending_frees), FIELD(tidying),      FIELD(hungry),     FIELD(wanted),
            FIELD(overdue_beats), FIELD(handed_off),   FIELD(filled_end), FIELD(call),
            FIELD(answer),        FIELD(offered),      FIELD(lone_end),   FIELD(advice)};
  }
  static Json of(const SlotRecord& record) {
    return {FIELD(state),           FIELD(number),    FIELD(key),
            FIELD(machine_id),      FIELD(joined),    FIELD(beat_at),
            FIELD(beats),           FIELD(recoverer), FIELD(drained),
            FIELD(reason),          FIELD(sweep_due), FIELD(name),
            FIELD(bulletin),        FIELD(version),   FIELD(known_features),
            FIELD(features_in_use), FIELD(mute),      FIELD(is_joining),
            FIELD(padding),         FIELD(paths),     FIELD(cost_a_host),
            FIELD(initiator),       FIELD(ports),     FIELD(is_forgotten),
            FIELD(suspension),      FIELD(key_limit)};
  }
  static Json of(const EventRecord& record) {
    return {FIELD(victim),      FIELD(recoverer),      FIELD(reason),
            FIELD(time),        FIELD(took),           FIELD(records_replayed),
            FIELD(victim_name), FIELD(recoverer_name), FIELD(victim_version),
            FIELD(victim_key),  FIELD(victim_beats),   FIELD(end_was_ruined)};
  }
  static Json of(const Rate& record) {
    return {FIELD(per_second), FIELD(kibibytes_per_second), FIELD(mean_microseconds)};
  }
  static Json of(const Rates& record) { return {FIELD(read), FIELD(write), FIELD(sync)}; }
  static Json of(const ImageStatus& record) {
    return {FIELD(file), FIELD(traffic), FIELD(waited_seconds), FIELD(has_met_damage)};
  }
  static Json of(const PathNote& record) {
    return {FIELD(name), FIELD(is_avoided), FIELD(microseconds), FIELD(others_microseconds),
            FIELD(busy), FIELD(lost)};
  }
  static Json of(const Diagnosis& record) {
    return {FIELD(file),
            FIELD(requests),
            FIELD(failures),
            FIELD(milliseconds),
            FIELD(waited_seconds),
            FIELD(limit_microseconds),
            FIELD(share_microseconds),
            FIELD(own_microseconds),
            FIELD(array_microseconds),
            FIELD(is_wait_whole),
            FIELD(percent_at_limit),
            FIELD(percent_held),
            FIELD(worst_path)};
  }
  static Json of(const StatusPage& record) {
    return {
        FIELD(host),           FIELD(time),    FIELD(paths_down), FIELD(stopped_guests),
        FIELD(waiting_images), FIELD(traffic), FIELD(images),     FIELD(slow_array_milliseconds),
        FIELD(diagnoses)};
  }
  static Json of(const FileCount& record) {
    return {
        FIELD(time),   FIELD(files), FIELD(directories), FIELD(orphans), FIELD(provisioned_bytes),
        FIELD(damaged)};
  }
  static Json of(const JournalRecord& record) {
    return {FIELD(change), FIELD(file),  FIELD(plane),         FIELD(file_tenure), FIELD(logical),
            FIELD(count),  FIELD(block), FIELD(region_tenure), FIELD(value)};
  }
  static Json of(const JournalPage& record) { return {FIELD(durable_end), FIELD(records)}; }
  static Json of(const RegionRecord& record) {
    return {FIELD(owner), FIELD(tenure), FIELD(zeroed), FIELD(used)};
  }
  static Json of(const Hold& record) { return {FIELD(host), FIELD(tenure)}; }
  static Json of(const Sharing& record) { return {FIELD(host), FIELD(count)}; }
  static Json of(const CloneOrigin& record) { return {FIELD(file), FIELD(epoch)}; }
  static Json of(const LeaseRecord& record) {
    return {FIELD(generation),
            FIELD(in_use),
            FIELD(writer),
            FIELD(tenure),
            FIELD(background),
            FIELD(reuse_count),
            FIELD(tidy_due),
            FIELD(damaged),
            FIELD(successor),
            FIELD(successor_deadline),
            FIELD(last_holder),
            FIELD(awaits_release),
            FIELD(taken_back),
            FIELD(readers),
            FIELD(has_root),
            FIELD(last_held_in),
            FIELD(earlier_hold),
            FIELD(is_locked),
            FIELD(handoffs),
            FIELD(is_name_only),
            FIELD(was_free_when_named),
            FIELD(is_asked_for),
            FIELD(last_sharing),
            FIELD(padding),
            FIELD(is_abandoned),
            FIELD(more_padding),
            FIELD(ticket),
            FIELD(good),
            FIELD(good_since),
            FIELD(links),
            FIELD(origin),
            FIELD(shared),
            FIELD(successor_host),
            FIELD(successor_until),
            FIELD(is_protected)};
  }
  static Json of(const InodeRecord& record) {
    return {FIELD(generation),     FIELD(kind),     FIELD(linked),  FIELD(parent),
            FIELD(ownership),      FIELD(accessed), FIELD(changed), FIELD(modified),
            FIELD(modified_basis), FIELD(name)};
  }
  static Json of(const XattrRecord& record) { return {FIELD(generation), FIELD(xattrs)}; }
  static Json of(const NameEntry& record) {
    return {FIELD(hash), FIELD(directory), FIELD(file), FIELD(incoming), FIELD(holder)};
  }
  static Json of(const BucketRecord& record) {
    return {FIELD(generation), FIELD(overflowed), FIELD(entries)};
  }
  static Json of(const LockEntry& entry) {
    return {{"first", entry.lock.range.first},
            {"last", entry.lock.range.last},
            {"exclusive", entry.lock.exclusive},
            {"waiting", entry.waiting},
            {"hosts", entry.hosts}};
  }
  static Json of(const LockRecord& record) {
    return {FIELD(generation), FIELD(entries), FIELD(hosts)};
  }
  static Json of(const RootPage& record) {
    return {FIELD(file),
            FIELD(size),
            FIELD(live_blocks),
            FIELD(discarded_blocks),
            FIELD(mapped_end),
            FIELD(written_at),
            FIELD(write_count),
            FIELD(last_writer),
            FIELD(unclean),
            FIELD(applied_tenure),
            FIELD(applied_sequence),
            FIELD(entries),
            FIELD(map_blocks),
            FIELD(leaf_groups),
            FIELD(last_writers_tenure),
            FIELD(index_blocks),
            FIELD(planes),
            FIELD(has_table),
            FIELD(newest_epoch),
            FIELD(origin),
            FIELD(collection_due),
            FIELD(is_flattening),
            FIELD(reserved_end),
            FIELD(shrinks),
            FIELD(past_requests),
            FIELD(use_pages),
            FIELD(packings)};
  }
  static Json of(const LeafPage& record) { return {FIELD(file), FIELD(entries)}; }
  static Json of(const PlaneHeader& record) {
    return {FIELD(file), FIELD(map_blocks), FIELD(leaf_groups)};
  }
  static Json of(const LeafUse& record) {
    return {FIELD(file), FIELD(last_version), FIELD(groups)};
  }
  static Json of(const PackPlace& record) { return {FIELD(pack), FIELD(first)}; }
  static Json of(const WideEntry& record) {
    if (record.is_packed()) return {FIELD(packed), FIELD(epoch), FIELD(mask)};
    return {FIELD(entry), FIELD(epoch), FIELD(mask)};
  }
  static Json of(const WideLeaf& record) { return {FIELD(file), FIELD(entries)}; }
  static Json of(const SnapshotRow& record) {
    return {FIELD(epoch),   FIELD(size),    FIELD(time),  FIELD(identity),
            FIELD(request), FIELD(members), FIELD(state), FIELD(name)};
  }
  static Json of(const Branch& record) { return {FIELD(first), FIELD(parent)}; }
  static Json of(const PastRequest& record) { return {FIELD(request), FIELD(epoch)}; }
  static Json of(const SnapshotTable& record) {
    return {FIELD(file), FIELD(epoch), FIELD(snapshots), FIELD(branches), FIELD(past)};
  }
  static Json of(const SnapshotRequest& record) {
    return {FIELD(id),     FIELD(asker),  FIELD(operation), FIELD(state),
            FIELD(cause),  FIELD(name),   FIELD(files),     FIELD(message),
            FIELD(holder), FIELD(tenure), FIELD(identity),  FIELD(size)};
  }
#undef FIELD
};

// Calls `action` with an empty record of the kind, if there is such a kind.
void with_kind(Magic magic, auto action) {
  auto try_each = [&]<typename... R>() { ((magic == R::magic ? action(R{}) : void()), ...); };
  try_each.template
  operator()<Superblock, SlotRecord, EventRecord, JournalPage, RegionRecord, LeaseRecord,
             InodeRecord, XattrRecord, BucketRecord, LockRecord, RootPage, LeafPage, PlaneHeader,
             WideLeaf, LeafUse, SnapshotTable, StatusPage, FileCount>();
}

}  // namespace

std::string_view name_of(SlotState state) {
  return pick({"empty", "live", "fencing", "recovered", "left"}, state);
}

std::string_view name_of(TakeoverReason reason) {
  return pick({"stale", "evicted", "restarted", "stuck"}, reason);
}

std::string format_time(WallTime time) {
  const uint64_t nanoseconds = time.time_since_epoch().count();
  return fmt::format("{:%FT%T}.{:09}Z", fmt::gmtime(time_t(nanoseconds / 1'000'000'000)),
                     nanoseconds % 1'000'000'000);
}

bool lies_in_data_blocks(Magic magic) {
  return magic == LeafPage::magic || magic == PlaneHeader::magic || magic == WideLeaf::magic ||
         magic == LeafUse::magic || magic == SnapshotTable::magic;
}

std::optional<size_t> record_bytes(Magic magic) {
  if (magic == RootPage::magic || lies_in_data_blocks(magic) || magic == JournalPage::magic)
    return page_bytes;
  std::optional<size_t> size;
  with_kind(magic, [&](auto) { size = sector_bytes; });
  return size;
}

Json envelope_json(const Envelope& envelope) {
  return {{"checksum", fmt::format("{:016x}", envelope.checksum)},
          {"magic", std::string(envelope.magic.begin(), envelope.magic.end())},
          {"volume_id", fmt::format("{:016x}", envelope.volume_id)},
          {"address", envelope.address.value},
          {"version", envelope.stamp.version},
          {"author", Render::of(envelope.stamp.author)}};
}

Json fields_json(Magic magic, std::span<const uint8_t> record) {
  Json json;
  with_kind(magic, [&](auto fields) {
    Decoder{record.subspan(envelope_bytes)}(fields);
    json = Render::of(fields);
  });
  return json;
}

Json request_json(std::span<const uint8_t> value) {
  SnapshotRequest request;
  Decoder{value}(request);
  return Render::of(request);
}

Status verify_record(Magic magic, std::span<const uint8_t> record, const Geometry& geometry,
                     Sector address) {
  Status status;
  with_kind(magic, [&]<typename R>(R) {
    if (auto found = decode<R>(record, geometry, address); !found) status = fail(found.error());
  });
  return status;
}

}  // namespace atsfs::check
