#include "check/views/survey.h"

#include <algorithm>
#include <set>

#include "check/reading/catalog.h"
#include "check/reading/maps.h"
#include "layout/bucket.h"

namespace atsfs::check {
namespace {

constexpr Duration watch_interval = 50ms;

// Long enough for two heartbeats.
Duration patience(const Superblock& superblock) {
  return std::min<Duration>(superblock.grace() / 2, 2500ms);
}

// Clamped first, because the disk can say anything.
Duration age_of(WallTime time, WallTime now) {
  return now - std::clamp<WallTime>(time, WallTime(), now + 24h);
}

void forget_those_that_beat(std::set<SlotIndex>& silent, const Registry& before,
                            const Registry& now) {
  std::erase_if(silent, [&](SlotIndex slot) {
    const Found<SlotRecord>& found = now.slots[slot.value];
    return !found || found->stamp != before.slots[slot.value]->stamp;
  });
}

HostView view_of(SlotIndex index, const Registry& registry, bool is_silent, WallTime now,
                 Duration watched) {
  const SlotRecord& slot = *registry.slot(index);
  HostView host{.incarnation = {index, slot.number}, .slot = slot, .is_silent = is_silent};
  const Duration age = age_of(slot.beat_at, now);
  if (is_silent || slot.state == SlotState::fencing) {
    host.heartbeat_age = std::max(age, is_silent ? watched : 0s);
  } else if (slot.state == SlotState::live) {
    host.heartbeat_age = std::clamp<Duration>(age, 0s, watched);
  }
  if (slot.state == SlotState::fencing && slot.recoverer) {
    host.recoverer = registry.name_of(slot.recoverer);
  }
  return host;
}

void drop_superseded_lives(std::vector<HostView>& hosts) {
  std::ranges::sort(hosts, std::greater(), [](const HostView& host) {
    return std::pair(!host.slot.is_reusable(), host.slot.joined);
  });
  std::set<std::string> seen;
  std::vector<HostView> kept;
  for (HostView& host : hosts) {
    bool is_last = seen.insert(host.slot.name).second;
    if (is_last || !host.slot.is_reusable()) kept.push_back(std::move(host));
  }
  hosts = std::move(kept);
  std::ranges::sort(hosts, [](const HostView& first, const HostView& second) {
    return strverscmp(first.slot.name.c_str(), second.slot.name.c_str()) < 0;
  });
}

FileView view_of(FileIndex index, const Catalog& catalog, const Registry& registry) {
  const CatalogEntry& entry = catalog.at(index);
  FileView file{.id = catalog.id_of(index), .is_damaged = entry.is_damaged()};
  if (entry.is_linked() || file.is_damaged) file.path = catalog.path_of(index);
  if (const InodeRecord* inode = entry.current_inode()) {
    file.kind = inode->kind;
    file.ownership = inode->ownership;
  }
  if (!entry.lease) return file;
  const LeaseRecord& lease = entry.lease->record;
  file.is_damaged |= lease.damaged;
  if (registry.is_active(lease.writer) && !lease.background) {
    file.writer = registry.name_of(lease.writer);
  }
  for (Incarnation reader : registry.readers_of(lease)) {
    file.readers.push_back(registry.name_of(reader));
  }
  if (registry.is_active(lease.successor) &&
      (lease.awaits_release ||
       registry.slot(lease.successor.slot)->beats < lease.successor_deadline)) {
    file.successor = registry.name_of(lease.successor);
  }
  return file;
}

// The journals were read earlier. If the page has since passed to a later tenure or a later file,
// this drops `records`, which would be counted twice.
Task<Result<Root>> read_present_root(const Reader& reader, FileId file, bool has_root,
                                     Records& records) {
  CO_ASSIGN(const auto root, co_await read_root(reader, file, has_root, records));
  if (records.empty() || root.mirror == Mirror::lost) co_return root;
  const bool is_gone = has_root && root.version == 0;
  if (!is_gone && root.page.applied_tenure <= records.back().record.file_tenure) co_return root;
  records = {};
  co_return co_await read_root(reader, file, has_root, records);
}

// By the address of each one's first copy.
using LostLeaves = std::set<Sector>;

Task<Result<LostLeaves>> find_lost_leaves(const Reader& reader, const Root& root, Records records) {
  LostLeaves lost;
  for (uint32_t stretch = 0; stretch < max_stretches; ++stretch) {
    if (root.page.leaf_groups[stretch] == 0) continue;
    CO_ASSIGN(const auto leaves, co_await read_leaves(reader, root, stretch, records));
    for (const Leaf& leaf : leaves) {
      if (leaf.mirror == Mirror::lost) lost.insert(leaf.address.copies[0]);
    }
  }
  co_return lost;
}

// A leaf also looks lost if its map block has been freed since the journals were read.
Task<Status> confirm_lost_leaves(const Reader& reader,
                                 const std::map<FileView*, LostLeaves>& suspects) {
  Journals journals(reader);
  CO_TRY(co_await journals.begin());
  CO_ASSIGN(const Catalog catalog, co_await Catalog::read(reader));
  for (const auto& [file, before] : suspects) {
    const CatalogEntry& entry = catalog.at(file->id.index);
    if (!entry.is_linked() || catalog.id_of(file->id.index) != file->id) continue;
    Records records = journals.of_file(file->id.index, entry.lease);
    CO_ASSIGN(const auto root,
              co_await read_present_root(reader, file->id, entry.has_root(), records));
    CO_ASSIGN(const LostLeaves now, co_await find_lost_leaves(reader, root, records));
    for (Sector leaf : now) file->is_damaged |= before.contains(leaf);
  }
  co_return ok();
}

Task<Status> add_map(const Reader& reader, bool has_root, Records records, FileView& file,
                     std::map<FileView*, LostLeaves>& suspects) {
  if (file.kind == FileKind::directory) co_return ok();
  CO_ASSIGN(const auto root, co_await read_present_root(reader, file.id, has_root, records));
  CO_ASSIGN(const LostLeaves lost, co_await find_lost_leaves(reader, root, records));
  if (!lost.empty()) suspects[&file] = lost;
  file.is_damaged |= root.mirror == Mirror::lost;
  file.size = root.page.size;
  if (root.page.entries[0].is_live()) file.first_block = root.page.entries[0].block();
  file.live_blocks = root.page.live_blocks;
  file.discarded_blocks = root.page.discarded_blocks;
  file.map_blocks = root.page.map_block_count();
  co_return ok();
}

// Its attributes, and its bucket or its locks. `overflowed` gains a directory that has names in the
// shared table.
Task<Status> add_own_records(const Reader& reader, FileView& file,
                             std::vector<FileView*>& overflowed) {
  if (file.path.empty() || file.is_damaged) co_return ok();
  const Extent attributes{reader.geometry().xattrs(file.id.index), xattr_sectors_per_file};
  CO_ASSIGN(const auto xattrs, co_await reader.table<XattrRecord>(attributes));
  for (const Found<XattrRecord>& found : xattrs) file.is_damaged |= !found;
  // A lock record passes for an empty bucket.
  const Extent sector{reader.geometry().directory(file.id.index), 1};
  CO_ASSIGN(const auto found, co_await reader.table<BucketRecord>(sector));
  file.is_damaged |= !found[0];
  if (file.kind == FileKind::directory && found[0] && found[0]->record.overflowed) {
    overflowed.push_back(&file);
  }
  co_return ok();
}

// A directory cannot be listed if any bucket of its window is damaged.
Task<Status> add_small_records(const Reader& reader, std::vector<FileView>& files) {
  std::vector<FileView*> overflowed;
  IndexedWork work = [&](uint64_t position) {
    return add_own_records(reader, files[position], overflowed);
  };
  CO_TRY(co_await for_each_index(reader.runtime(), files.size(), work));
  if (overflowed.empty()) co_return ok();
  const Geometry& geometry = reader.geometry();
  std::set<Sector> damaged;
  const Reader::SectorVisitor note = [&](Sector address, std::span<const uint8_t> bytes) {
    if (!decode<BucketRecord>(bytes, geometry, address)) damaged.insert(address);
  };
  CO_TRY(co_await reader.scan({geometry.name_table, geometry.name_buckets()}, note));
  for (FileView* directory : overflowed) {
    const BucketWindow window = overflow_window(geometry, directory->id);
    const auto next = damaged.lower_bound(window.first);
    directory->is_damaged |= next != damaged.end() && *next < window.first + window.buckets;
  }
  co_return ok();
}

Task<Status> add_caps(const Reader& reader, FileView& file) {
  const Extent sector{xattr_address(reader.geometry(), file.id.index, caps_xattr), 1};
  CO_ASSIGN(const auto found, co_await reader.table<XattrRecord>(sector));
  if (!found[0] || found[0]->record.generation != file.id.generation) co_return ok();
  for (const Xattr& xattr : found[0]->record.xattrs) {
    if (xattr.name == caps_xattr) file.caps = decode_caps(xattr.value);
  }
  co_return ok();
}

}  // namespace

Task<Result<HostSurvey>> survey_hosts(const Reader& reader) {
  Runtime& runtime = reader.runtime();
  const Duration limit = patience(reader.superblock());
  CO_ASSIGN(const Registry first, co_await Registry::read(reader));
  std::set<SlotIndex> silent;
  for (Incarnation host : first.active()) {
    const SlotRecord& slot = *first.slot(host.slot);
    const Duration age = age_of(slot.beat_at, runtime.wall_time());
    if (slot.state == SlotState::live && std::chrono::abs(age) > limit) silent.insert(host.slot);
  }
  Registry registry = first;
  for (const Instant end = runtime.now() + limit; !silent.empty() && runtime.now() < end;) {
    co_await runtime.sleep(watch_interval);
    CO_ASSIGN(registry, co_await Registry::read(reader));
    forget_those_that_beat(silent, first, registry);
  }

  HostSurvey survey;
  for (SlotIndex index; index.value < registry.slots.size(); ++index) {
    const SlotRecord* slot = registry.slot(index);
    const bool is_rescue = index.value >= reader.geometry().host_slots;
    if (!slot) {
      ++survey.damaged_slots;
      continue;
    }
    survey.used_blocks += slot->bulletin.used;
    if (slot->is_reusable()) {
      survey.free_slots += !is_rescue;
      if (is_rescue || slot->state == SlotState::empty || slot->is_forgotten) continue;
    } else {
      survey.held_blocks += slot->bulletin.held_blocks;
      survey.pending_frees += slot->bulletin.pending_frees;
    }
    HostView& host = survey.hosts.emplace_back(
        view_of(index, registry, silent.contains(index), runtime.wall_time(), limit));
    if (!host.is_silent) continue;
    auto left_of = [&](Duration whole) { return whole - std::min(whole, *host.heartbeat_age); };
    host.time_left = {left_of(reader.superblock().grace()),
                      left_of(reader.superblock().stale_window)};
  }
  // Each host's count is a heartbeat old, so for a moment the sum can be out of range.
  survey.used_blocks = std::clamp<int64_t>(survey.used_blocks, 0, reader.geometry().data_blocks());
  drop_superseded_lives(survey.hosts);
  co_return survey;
}

Task<Result<std::vector<FileView>>> survey_files(const Reader& reader) {
  Journals journals(reader);
  CO_TRY(co_await journals.begin());
  CO_ASSIGN(const Catalog catalog, co_await Catalog::read(reader));
  CO_ASSIGN(const Registry registry, co_await Registry::read(reader));
  std::vector<FileView> files{{.id = root_directory,
                               .path = "/",
                               .kind = FileKind::directory,
                               .is_damaged = catalog.at(root_directory.index).is_damaged()}};
  for (const auto& [index, entry] : catalog.files()) {
    if (index != root_directory.index && entry.may_exist()) {
      files.push_back(view_of(index, catalog, registry));
    }
  }
  std::map<FileView*, LostLeaves> suspects;
  IndexedWork work = [&](uint64_t position) {
    const FileIndex index = files[position].id.index;
    return add_map(reader, catalog.at(index).has_root(),
                   journals.of_file(index, catalog.at(index).lease), files[position], suspects);
  };
  CO_TRY(co_await for_each_index(reader.runtime(), files.size(), work));
  if (!suspects.empty()) CO_TRY(co_await confirm_lost_leaves(reader, suspects));
  CO_TRY(co_await add_small_records(reader, files));
  if (!files.front().is_damaged) files.erase(files.begin());
  std::ranges::sort(files, {}, &FileView::path);
  co_return files;
}

Task<Status> survey_caps(const Reader& reader, std::vector<FileView>& files) {
  IndexedWork work = [&](uint64_t position) { return add_caps(reader, files[position]); };
  co_return co_await for_each_index(reader.runtime(), files.size(), work);
}

Task<Result<std::vector<EventRecord>>> survey_events(const Reader& reader) {
  CO_ASSIGN(const auto records, co_await reader.table<EventRecord>(all_events(reader.geometry())));
  std::vector<EventRecord> events;
  for (const Found<EventRecord>& found : records) {
    if (found && found->record.victim && !found->record.is_farewell())
      events.push_back(found->record);
  }
  std::ranges::sort(events, {}, &EventRecord::time);
  co_return events;
}

}  // namespace atsfs::check
