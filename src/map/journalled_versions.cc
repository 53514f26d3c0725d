// The steps of a JournalledMap for files that have snapshots.
#include "base/footprint.h"
#include "base/hooks.h"
#include "map/origin.h"
#include "map/snapshots.h"

namespace atsfs {
namespace {

// In no order, though higher planes, which come first, tend to have newer versions. False if a page
// has to be loaded.
bool visit_versions(JournalledMap& map, ThreadId thread, LogicalBlock logical, MapEntry base,
                    auto visit) {
  const Unpublished& unpublished = map.unpublished();
  if (unpublished.last_plane() == Plane{}) {
    auto if_a_version = [&](const WideEntry& wide, Plane plane) {
      if (wide.epoch != Epoch{}) visit(wide, plane);
    };
    if (!map.visit_wide_entries(thread, logical, if_a_version)) return false;
  } else {
    for (Plane plane = std::max(Plane{map.root().planes}, unpublished.last_plane());
         plane != Plane{}; --plane.value) {
      std::optional<WideEntry> wide = map.wide_entry(thread, plane, logical);
      if (!wide) return false;
      if (plane <= unpublished.last_plane()) wide = unpublished.over(plane, logical, *wide);
      if (wide->epoch != Epoch{}) visit(*wide, plane);
    }
  }
  if (base.is_live()) visit(Version::in_plane_0(base), Plane{});
  return true;
}

// False if the pool is dry.
bool add_index_block(JournalledMap& map) {
  const uint32_t copy = map.root().index_blocks[0] != Block{};
  return map.commit_with_a_ready_block({.change = Change::add_index_block, .count = copy})
      .has_value();
}

}  // namespace

std::optional<Versions> JournalledMap::versions(ThreadId thread, LogicalBlock logical) {
  const auto lock = lock_for(thread);
  return find_versions(thread, logical);
}

std::optional<std::vector<PageSource>> JournalledMap::sources(ThreadId thread, LogicalBlock logical,
                                                              PageRun pages) {
  const auto lock = lock_for(thread);
  return find_sources(epochs().images_sight(), thread, logical, pages);
}

std::optional<Location> JournalledMap::locate_in_versions(const Sight& sight, ThreadId thread,
                                                          Intent intent, LogicalBlock logical,
                                                          PageRun pages) {
  using enum Location::Kind;
  const std::optional<MapEntry> base = entry_with_unpublished(thread, logical);
  if (!base || !epochs().is_loaded()) return Location{needs_core};
  note_use(&epochs(), &sight, &root().planes, origin_.get());
  // Every request comes here, so it makes no list. A read minds only versions with a page of its
  // own.
  const PageMask wanted = PageMask::of(pages);
  std::optional<Version> newest;
  const bool is_loaded =
      visit_versions(*this, thread, logical, *base, [&](const WideEntry& version, Plane plane) {
        if (newest && newest->rank() > version.rank()) return;
        if (intent == Intent::read && (version.mask & wanted).is_empty()) return;
        if (sight.has(version.epoch)) newest = Version{version, plane};
      });
  if (!is_loaded) return Location{needs_core};
  if (intent == Intent::read) {
    if (!newest && origin_) return origin_->locate(thread, logical, pages);
    if (newest && (!newest->mask.has(pages) || newest->is_packed())) return Location{scattered};
    return newest && newest->entry.is_live() ? Location{block, newest->entry.block()}
                                             : Location{hole};
  }
  const Epoch epoch = newest ? newest->epoch : Epoch{};
  if (!epochs().is_private(epoch)) return Location{needs_version};
  if (epoch == Epoch{}) return std::nullopt;
  if (newest->entry.is_hole()) return Location{needs_version};
  const Block its_block = newest->entry.block();
  if (newest->entry.is_discarded())
    return Location{.kind = discarded, .block = its_block, .plane = newest->plane};
  if (!newest->mask.has(pages)) return Location{lacks_pages, its_block};
  return overwrite_of(thread, logical, pages, its_block);
}

std::optional<Versions> JournalledMap::find_versions(ThreadId thread, LogicalBlock logical) {
  const std::optional<MapEntry> base = entry_with_unpublished(thread, logical);
  if (!base) return std::nullopt;
  Versions found;
  auto add = [&](const WideEntry& entry, Plane plane) { found.push_back({entry, plane}); };
  if (!visit_versions(*this, thread, logical, *base, add)) return std::nullopt;
  std::ranges::sort(found, std::greater(), &Version::rank);
  return found;
}

Versions JournalledMap::loaded_versions(LogicalBlock logical) {
  std::optional<Versions> found = versions(the_core, logical);
  ATSFS_ASSERT(found);
  return *std::move(found);
}

Task<Status> JournalledMap::add_index_blocks(SpaceScout* scout) {
  const Duration deadline = context_.deadline(context_.session.patience());
  while (!root().has_index()) {
    CO_TRY(co_await prepare_step());
    if (root().has_index() || add_index_block(*this)) continue;
    CO_TRY(co_await (scout ? scout->wait_for_block(deadline)
                           : context_.pool.wait_for_block(deadline)));
  }
  co_return ok();
}

Task<Status> JournalledMap::add_table() {
  if (!root().has_table) {
    CO_TRY(co_await add_index_blocks());
    CO_TRY(co_await epochs().write_first_table());
    std::scoped_lock lock(mutex());
    amend_root().has_table = true;
  } else if (!epochs().table().snapshots.empty() || epochs().table().epoch > Epoch{1}) {
    co_return ok();  // a seal has published the root
  }
  // Or a crash after the first cut could leave versions that no collector knows of. An earlier
  // attempt may have failed just here.
  co_return co_await checkpoint({shared_from_this()}, Lane::metadata);
}

Task<Status> JournalledMap::settle_table() {
  ATSFS_ASSERT(tenure_ != Tenure{});
  if (epochs().is_settled()) CO_TRY(co_await load_index());
  if (!epochs().is_settled()) {
    const auto turn = co_await epochs().take_turn();
    if (!epochs().is_settled()) CO_TRY(co_await restore_table(*this));
    CO_TRY(co_await load_index());
  }
  if (has_a_nameless_epoch() && !root().collection_due) note_collection_due();
  co_return ok();
}

bool JournalledMap::has_a_nameless_epoch() {
  return root().has_table && root().newest_epoch > epochs().table().epoch && !epochs().is_cut();
}

void JournalledMap::note_collection_due() {
  amend_root().collection_due = true;
  context_.tidy_queue.add(root().file);
}

Result<std::optional<Plane>> JournalledMap::make_room_for_a_version(LogicalBlock logical) {
  ATSFS_ASSERT((root().has_index() || origin()) && is_own_loaded(logical));
  if (logical >= wide_end) return fail(too_large_for_snapshots());
  while (!root().has_index()) {  // a clone can lose its index in a repair
    if (!add_index_block(*this)) return std::nullopt;
  }
  Plane plane{1};
  while (plane.value <= max_planes && wide_entry(the_core, plane, logical) != WideEntry{}) ++plane;
  if (plane.value > max_planes) {
    return fail(Code::no_space,
                "MiB {} has too many versions; wait until deleted snapshots have been freed",
                logical);
  }
  while (!has_page(logical, plane)) {
    if (!add_map_block(logical, plane)) return std::nullopt;
  }
  return plane;
}

Version JournalledMap::open(LogicalBlock logical, const NewVersion& version, HeldRegion* region) {
  // Readers on other hosts rely on this: see record_effect.h.
  ATSFS_ASSERT(version.epoch >= root().newest_epoch);
  bool covers_a_packed_one = false;
  for (const Version& other : loaded_versions(logical)) {
    covers_a_packed_one |= other.is_packed();
    ATSFS_ASSERT((other.epoch != version.epoch || other.is_packed()) &&
                 other.plane != version.plane);
  }
  // If there is a snapshot, its deletion or the next one starts a collection.
  if (covers_a_packed_one && epochs().table().snapshots.empty() &&
      guard("last_packed_versions_are_collected")) {
    ++packed_versions_covered_;
    note_collection_due();
  }
  commit({.change = Change::open,
          .plane = version.plane,
          .logical = logical,
          .count = JournalRecord::count_of(version.pages),
          .block = version.block,
          .value = version.epoch.value},
         region);
  return {{MapEntry::live(version.block), version.epoch, PageMask::of(version.pages)},
          version.plane};
}

void JournalledMap::own(LogicalBlock logical, const Version& version, PageRun pages,
                        Journal::Haste haste) {
  const std::optional<WideEntry> now = wide_entry(the_core, version.plane, logical);
  ATSFS_ASSERT(now && now->epoch == version.epoch && now->entry == version.entry);
  ATSFS_ASSERT(!version.entry.is_discarded());
  JournalRecord record = record_about(Change::own, logical, version);
  record.count = JournalRecord::count_of(pages);
  commit(record, nullptr, haste);
}

void JournalledMap::record_a_promise(JournalRecord record) {
  ATSFS_ASSERT(!retired_ && tenure_ != Tenure{} && record.is_about_a_promise());
  record.file = root().file.index;
  record.file_tenure = tenure_;
  last_record_ = context_.journal.append(record);
  amend_root();  // so that a seal or a release checkpoints, and thereby waits for this record
}

bool JournalledMap::drop(LogicalBlock logical, const Version& version, HeldRegion* region) {
  ATSFS_ASSERT(!version.entry.is_discarded());
  const bool has_changed = version.plane == Plane{}
                               ? std::ranges::count(loaded_versions(logical), version) == 0
                               : loaded_entry(version.plane, logical) != version;
  if (has_changed && guard("only_an_unchanged_version_is_dropped")) return false;
  commit(record_about(Change::drop, logical, version), region);
  return true;
}

Error too_large_for_snapshots() {
  return {Code::too_large,
          fmt::format("a file with snapshots can be at most {}", format_size(max_versioned_bytes))};
}

JournalRecord record_about(Change change, LogicalBlock logical, const Version& version) {
  return {.change = change,
          .plane = version.plane,
          .logical = logical,
          .count = change == Change::discard ? 1U : 0U,
          .block = version.entry.block(),
          .value = version.epoch.value};
}

}  // namespace atsfs
