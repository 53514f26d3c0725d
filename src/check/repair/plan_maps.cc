#include <algorithm>

#include "check/repair/kept_promises.h"
#include "check/repair/planners.h"

namespace atsfs::check {
namespace {

// One walk over every map.
class MapPlanner {
 public:
  MapPlanner(const Wreck& wreck, Fates& fates, const BlockSet& to_give_up, Plan& plan)
      : used(wreck.geometry()),
        contested(wreck.geometry()),
        wreck_(wreck),
        fates_(fates),
        to_give_up_(to_give_up),
        plan_(plan),
        claimed_(wreck.geometry()),
        marked_free_(wreck.geometry()),
        marked_used_(wreck.geometry()) {}

  Task<Status> run() {
    CO_TRY(co_await find_free_blocks());
    std::vector<FileFate*> files;
    for (auto& [index, fate] : fates_) files.push_back(&fate);
    IndexedWork work = [&](uint64_t position) { return plan_file(*files[position]); };
    co_return co_await for_each_index(wreck_.reader.runtime(), files.size(), work);
  }

  // After run(): those that an intact region has in use, or free, and that no map names.
  BlockSet leaked() const { return unclaimed_of(marked_used_); }
  BlockSet free() const { return unclaimed_of(marked_free_); }
  bool has_found_a_leak() const { return leaked().count() > 0; }

  bool looks_for_origins = false;  // for plan_origins(), whose decisions it otherwise follows
  bool has_lost_a_page = false;
  BlockSet used, contested;
  std::set<std::string> claimants;  // of the blocks to give up

 private:
  using Lease = FileState::Lease;
  using Journal = FileState::Journal;

  struct Unapplied {
    Incarnation writer;
    Records records;
    FileState state;

    void note(Journal found, bool applies) {
      if (applies) state.journal = std::max(state.journal, found);
    }
  };

  BlockSet unclaimed_of(BlockSet blocks) const {
    blocks.subtract(claimed_);
    return blocks;
  }

  Task<Result<Unapplied>> records_for(FileFate& file) {
    const Found<LeaseRecord>& lease = wreck_.catalog.at(file.id.index).lease;
    if (lease && lease->stamp.version != 0) co_return records_under(lease->record, file);
    CO_ASSIGN(const auto root, co_await read_latest_root(wreck_.reader, file.id.index));
    co_return records_with_no_lease(root, file);
  }

  static bool is_incomplete(const SalvagedJournal& journal) {
    return journal.is_broken || journal.may_be_wiped;
  }

  Unapplied records_under(const LeaseRecord& lease, const FileFate& file) const {
    const Incarnation writer = lease.writer;
    Unapplied result{writer};
    FileState& state = result.state;
    if (writer) state.lease = lease.background ? Lease::tidying : Lease::writing;
    if (writer && writer.slot.value < wreck_.geometry().host_slots) {
      const auto ring = wreck_.journals.find(writer.slot);
      if (ring == wreck_.journals.end() ||
          (ring->second.host.number < writer.number && !ring->second.is_whole))
        state.journal = Journal::missing;
      if (!wreck_.registry.slot(writer.slot)) state.slot = FileState::Slot::lost;
    }
    for (const auto& [slot, journal] : wreck_.journals) {
      if (journal.was_replayed) continue;
      const auto later = journal.records.upper_bound({file.id.index, lease.tenure});
      if (later != journal.records.end() && later->first.first == file.id.index)
        state.lease = Lease::outdated;
      if (writer != journal.host) continue;
      const auto found = journal.records.find({file.id.index, lease.tenure});
      if (found != journal.records.end()) result.records = found->second;
      result.note(Journal::has_records, !result.records.empty());
      result.note(Journal::incomplete, is_incomplete(journal));
    }
    if (lease.damaged) state.lease = Lease::marked;
    return result;
  }

  // The file's latest tenure in any journal is the one to apply, unless the root page has seen a
  // later one. Applying a tenure that has ended changes nothing. Tenures go on from one file of an
  // index to the next, so an earlier file's root page shows which were its.
  Unapplied records_with_no_lease(const std::optional<RootPage>& root, FileFate& file) const {
    if (root) file.tenure = root->applied_tenure + (root->file != file.id);
    const Tenure first = file.tenure;
    auto root_lacks = [&](Tenure tenure, Records records) {
      return !root || tenure > root->applied_tenure ||
             records.back().sequence >= root->applied_sequence;
    };
    Unapplied result{.state = {.lease = Lease::lost}};
    if (!root && file.id.generation > 1) result.state.root = FileState::Root::anyones;
    for (const auto& [slot, journal] : wreck_.journals) {
      // That host may have held it.
      result.note(Journal::incomplete, is_incomplete(journal) && !journal.was_replayed);
      for (auto next = journal.records.lower_bound({file.id.index, first});
           next != journal.records.end() && next->first.first == file.id.index; ++next) {
        const Tenure tenure = next->first.second;
        if (journal.was_replayed) {
          result.note(Journal::skipped, root_lacks(tenure, next->second));
        } else if (tenure >= file.tenure) {
          // Nothing says which of two lives with one tenure was the later.
          result.note(Journal::ambiguous, tenure == file.tenure && !result.records.empty());
          file.tenure = tenure;
          result.writer = journal.host;
          result.records = next->second;
        }
      }
    }
    result.note(Journal::has_records, !result.records.empty());
    return result;
  }

  // If a new lease were lost in its turn, old records with a higher tenure would pass for the
  // latest.
  void outrank_journals(FileFate& file) const {
    for (const auto& [slot, journal] : wreck_.journals) {
      const auto found = journal.highest_tenures.find(file.id.index);
      if (found != journal.highest_tenures.end())
        file.tenure = std::max(file.tenure, found->second);
    }
  }

  // By the intact region records, as their owners' journals leave them.
  Task<Status> find_free_blocks() {
    const Geometry& geometry = wreck_.geometry();
    Reader::SectorVisitor visit = [&](Sector address, std::span<const uint8_t> bytes) {
      Found<RegionRecord> found = decode<RegionRecord>(bytes, geometry, address);
      if (!found) return;
      const RegionIndex index{uint32_t(address - geometry.region_table)};
      RegionRecord& region = found->record;
      for (const JournalRecord& record : changes_to(index, region)) {
        region.used.set(geometry.offset_in_region(record.block), record.used_change() > 0);
      }
      for (uint32_t offset = 0; offset < geometry.region_blocks; ++offset) {
        BlockSet& marked = region.used.test(offset) ? marked_used_ : marked_free_;
        marked.insert(geometry.first_block(index) + offset);
      }
    };
    co_return co_await wreck_.reader.scan(all_regions(geometry), visit);
  }

  std::span<const JournalRecord> changes_to(RegionIndex index, const RegionRecord& region) const {
    const auto journal = wreck_.journals.find(region.owner.slot);
    if (journal == wreck_.journals.end() || journal->second.host != region.owner ||
        journal->second.was_replayed) {
      return {};
    }
    const auto found = journal->second.bitmap_changes.find({index, region.tenure});
    if (found == journal->second.bitmap_changes.end()) return {};
    return found->second;
  }

  bool may_keep(const FileFate& file, Block block) const {
    return claimed_.covers(block) && !(file.gives_up && to_give_up_.contains(block));
  }

  // False if the file cannot keep the block.
  bool claim(FileFate& file, Block block, bool has_data) {
    if (to_give_up_.contains(block))
      claimants.insert(fmt::format("{} (number {})", file.path, file.id.index));
    if (!may_keep(file, block)) {
      file.lost_data |= has_data;
      return false;
    }
    if (claimed_.insert(block)) contested.insert(block);
    if (has_data && !file.is_deleted) used.insert(block);
    return has_data;
  }

  // Each of the next five returns whether the page must be written.
  template <typename Page>
  bool mend_copies(FileFate& file, const MapPage<Page>& page) {
    has_lost_a_page |= page.mirror == Mirror::lost && !file.is_deleted;
    file.lost_data |= page.mirror == Mirror::lost || page.mirror == Mirror::disagrees;
    return page.journal_is_ahead || page.mirror != Mirror::intact;
  }

  bool mend_entry(FileFate& file, MapEntry& entry) {
    // Any host may have zeroed it, or lent it to another file.
    file.lost_data |= entry.is_live() && marked_free_.contains(entry.block());
    if (entry.is_hole() || claim(file, entry.block(), entry.is_live())) return false;
    entry = {};
    return true;
  }

  template <uint32_t count>
  bool mend_map_blocks(FileFate& file, Stretches<count>& stretches) {
    bool changed = false;
    for (uint32_t index = 0; index < stretches.map_blocks.size(); ++index) {
      const Block map_block = stretches.map_blocks[index];
      if (map_block == Block{} || claim(file, map_block, true)) continue;
      stretches.drop_map_block(index);
      changed = true;
    }
    return changed;
  }

  bool mend_index_blocks(FileFate& file, RootPage& root) {
    bool changed = false;
    for (uint32_t copy : {0, 1}) {
      if (root.index_blocks[copy] == Block{} || claim(file, root.index_blocks[copy], true))
        continue;
      root.drop_index_block(copy);
      changed = true;
    }
    return changed;
  }

  template <typename Page>
  bool mend(FileFate& file, MapPage<Page>& page, LogicalBlock first, EntryCounts& counts) {
    bool changed = mend_copies(file, page);
    for (MapEntry& entry : page.page.entries) changed |= mend_entry(file, entry);
    counts.add(page.page.entries, first);
    return changed && !file.is_deleted;
  }

  // The walk over the wide planes of one file.
  struct PlaneWalk {
    FileFate& file;
    Records records;
    bool are_discards_freed;
    EntryCounts& counts;
    size_t& pages_changed;
    std::set<std::pair<LogicalBlock, uint64_t>> versions;  // in the present stretch, by rank
    std::set<Block> packs;                                 // that the file keeps
    Uses uses;
    bool are_uses_wrong = false;
  };

  // A version that loses its block keeps its mask, so that older data does not show through it.
  WideEntry mended(PlaneWalk& walk, WideEntry version, LogicalBlock logical) {
    if (version.is_empty()) return version;
    if (version.is_packed() && !walk.packs.contains(version.packed.pack)) {
      walk.file.lost_data |= !walk.file.is_deleted;  // a deletion frees packs first
      version.packed = {};
    }
    if (version.epoch != Epoch{} && !walk.versions.emplace(logical, version.rank()).second) {
      walk.file.lost_data = true;
      return {};
    }
    if (walk.are_discards_freed && version.entry.is_discarded()) version.entry = {};
    mend_entry(walk.file, version.entry);
    if (version.entry.is_hole() && (version.mask.is_empty() || version.epoch == Epoch{})) return {};
    walk.counts.add(version, logical);
    return version;
  }

  // A version may lie in a pack whose entry comes later in the walk.
  Task<Status> find_packs(PlaneWalk& walk, const Header& header) {
    for (uint32_t stretch = 0; stretch < max_wide_stretches; ++stretch) {
      if (header.page.leaf_groups[stretch] == 0) continue;
      CO_ASSIGN(const auto leaves,
                co_await read_leaves(wreck_.reader, header, stretch, walk.records));
      for (const auto& leaf : leaves) {
        for (const WideEntry& wide : leaf.page.entries) {
          if (wide.owns_a_pack() && may_keep(walk.file, wide.entry.block()))
            walk.packs.insert(wide.entry.block());
        }
      }
    }
    co_return ok();
  }

  Task<Status> plan_wide_stretch(PlaneWalk& walk, const Header& header, uint32_t stretch) {
    CO_ASSIGN(auto leaves, co_await read_leaves(wreck_.reader, header, stretch, walk.records));
    for (auto& leaf : leaves) {
      const WideLeaf before = leaf.page;
      if (walk.uses.is_wrong_about(leaf)) {
        walk.are_uses_wrong = true;
        // Hosts may have given older data for its versions, or written under them.
        walk.file.lost_data |= !std::ranges::all_of(leaf.page.entries, &WideEntry::is_empty);
      }
      for (LogicalBlock logical = first_wide_logical(leaf.index);
           WideEntry & version : leaf.page.entries) {
        version = mended(walk, version, logical);
        ++logical;
      }
      const bool changed = mend_copies(walk.file, leaf) || leaf.page.entries != before.entries;
      if (!changed || walk.file.is_deleted) continue;
      plan_.put_leaf_or_header(leaf);
      ++walk.pages_changed;
    }
    co_return ok();
  }

  // Once the rest of the map has been walked. Returns whether the table is written.
  //
  // A lost table is replaced by an empty one. The file then shows every version, even those that a
  // rollback had left behind, which is why it counts as having lost data.
  Task<Result<bool>> plan_table(FileFate& file, const Root& root) {
    if (!root.page.has_table) co_return false;
    CO_ASSIGN(auto table, co_await read_snapshot_table(wreck_.reader, root));
    file.has_lost_its_table = table.mirror == Mirror::lost;
    const SnapshotTable before = table.page;
    if (looks_for_origins) file.table = table.page;
    if (file.table) table.page = *file.table;
    const bool is_damaged = mend_copies(file, table);
    if (file.is_deleted) co_return false;
    if (file.lost_data) renew_identities(file, table);
    if (!is_damaged && table.page == before) co_return false;
    plan_.put(table);
    co_return true;
  }

  // An identity stands for a snapshot's bytes, also in its backups. The new one cannot be random,
  // since the plan is made twice and must come out the same.
  void renew_identities(const FileFate& file, MapPage<SnapshotTable>& table) {
    for (SnapshotRow& row : table.page.snapshots) {
      if (row.state == SnapshotState::closing) continue;
      const std::string seed = fmt::format("{} {}", row.identity.value, table.version);
      row.identity = {hash_name(wreck_.geometry(), file.id, seed).value | 1};
      plan_.say(
          "give {}@{} a new identity, since it may now show zeros or older data; its next "
          "backup must be a full one",
          file.path, row.name);
    }
  }

  // Returns whether the root has changed. The list of leaves in use is given up unless all is well,
  // and the next holder makes another.
  Task<Result<bool>> plan_planes(PlaneWalk walk, Root& root) {
    FileFate& file = walk.file;
    const size_t changed_before = walk.pages_changed;
    CO_ASSIGN(walk.uses, co_await read_uses(wreck_.reader, root));
    CO_ASSIGN(auto headers, co_await read_headers(wreck_.reader, root, walk.records));
    for (Header& header : headers) {
      const bool has_lost_a_block = mend_map_blocks(file, header.page);
      if (!(mend_copies(file, header) || has_lost_a_block) || file.is_deleted) continue;
      plan_.put_leaf_or_header(header);
      ++walk.pages_changed;
    }
    for (const Header& header : headers) {
      if (root.page.packings != 0) CO_TRY(co_await find_packs(walk, header));
    }
    for (uint32_t stretch = 0; stretch < max_wide_stretches; ++stretch) {
      walk.versions.clear();
      for (const Header& header : headers) {
        if (header.page.leaf_groups[stretch] == 0) continue;
        CO_TRY(co_await plan_wide_stretch(walk, header, stretch));
      }
    }
    auto is_intact = [](const auto& page) { return page.mirror == Mirror::intact; };
    const bool is_all_well = !walk.are_uses_wrong && walk.pages_changed == changed_before &&
                             std::ranges::all_of(walk.uses.pages, is_intact);
    co_return !is_all_well && std::exchange(root.page.use_pages, 0) != 0;
  }

  Task<Status> plan_file(FileFate& file) {
    CO_ASSIGN(Unapplied unapplied, co_await records_for(file));
    CO_ASSIGN(const auto settled, co_await settle_promises(wreck_.reader, unapplied.records));
    unapplied.note(Journal::incomplete, settled.is_in_doubt);
    const Records records = settled.records;
    const Tenure tenure = file.tenure;  // of those records
    outrank_journals(file);
    const bool had_root = wreck_.catalog.at(file.id.index).has_root();
    CO_ASSIGN(auto root, co_await read_root(wreck_.reader, file.id, had_root, records));
    if (root.mirror == Mirror::lost) unapplied.state.root = FileState::Root::lost;
    unapplied.state.origin = file.state_of_origin;
    file.lost_data |= verdict_on(unapplied.state) == Verdict::set_aside;
    // An earlier repair frees discarded blocks with no new tenure, so the records bring them back.
    const bool are_discards_freed = !root.journal_is_ahead && root.page.discarded_blocks == 0;
    EntryCounts counts;
    bool root_changed = mend(file, root, {}, counts);
    size_t leaves_changed = 0;
    root_changed |= mend_map_blocks(file, root.page);
    root_changed |= mend_index_blocks(file, root.page);
    for (uint32_t stretch = 0; stretch < max_stretches; ++stretch) {
      if (root.page.leaf_groups[stretch] == 0) continue;
      CO_ASSIGN(auto leaves, co_await read_leaves(wreck_.reader, root, stretch, records));
      for (Leaf& leaf : leaves) {
        if (are_discards_freed && leaf.journal_is_ahead) {
          std::ranges::replace_if(leaf.page.entries, &MapEntry::is_discarded, MapEntry{});
        }
        if (!mend(file, leaf, first_logical(leaf.index), counts)) continue;
        plan_.put_leaf_or_header(leaf);
        ++leaves_changed;
      }
    }
    const PlaneWalk walk{file, records, are_discards_freed, counts, leaves_changed};
    CO_ASSIGN(const bool has_lost_its_uses, co_await plan_planes(walk, root));
    root_changed |= has_lost_its_uses;
    // An old leaf, such as an array may bring back, is given away only by the root's count.
    file.lost_data |= counts.live < root.page.live_blocks;
    CO_ASSIGN(const bool is_table_changed, co_await plan_table(file, root));
    leaves_changed += is_table_changed;
    root_changed |= mend_origin(file, root);
    if (file.is_deleted) {
      if (root.version != 0) plan_.put(emptied(root, file.id, tenure, records));
      co_return ok();
    }
    file.has_content = root.page.size > 0 || counts.live > 0 || root.mirror == Mirror::lost ||
                       root.page.map_block_count() + root.page.index_block_count() > 0;
    if (root.journal_is_ahead) {  // or a second run would count the records twice
      root.page.applied_tenure = tenure;
      root.page.applied_sequence = records.back().sequence + 1;
    }
    root_changed |= recount(root, counts);
    root_changed |= name_last_writer(file, unapplied, tenure, root);
    root_changed |= !had_root && root.version != 0;  // the lease is about to vouch for both copies
    if (root_changed) plan_.put(root);
    file.needs_tidying = root.page.collection_due || root.page.is_flattening;
    file.has_root = root_changed || root.version != 0;
    if (root_changed || leaves_changed > 0) {
      plan_.say("rewrite {} of the map pages of {}", root_changed + leaves_changed, file.path);
    }
    co_return ok();
  }

  // The root page says what a clone reads from. If that is lost, its lease does.
  bool mend_origin(FileFate& file, Root& root) const {
    const CatalogEntry& entry = wreck_.catalog.at(file.id.index);
    const bool is_lost = root.mirror == Mirror::lost;
    RootPage& page = root.page;
    if (looks_for_origins)
      file.origin = is_lost && entry.is_in_use() ? entry.lease->record.origin : page.origin;
    if (is_lost && file.origin != CloneOrigin{}) {
      page.size = std::max(page.size, file.origins_size);
      page.mapped_end = std::max(page.mapped_end, page.size_in_blocks());
    }
    file.size = std::max(page.size, page.mapped_end.value * block_bytes);
    return std::exchange(page.origin, file.origin) != file.origin;
  }

  // If its lease and inode were lost one day, the page would claim blocks that others have by then.
  static MapPage<RootPage> emptied(MapPage<RootPage> root, FileId file, Tenure tenure,
                                   Records records) {
    root.page = {.file = file,
                 .applied_tenure = root.journal_is_ahead ? tenure : root.page.applied_tenure,
                 .applied_sequence = root.journal_is_ahead ? records.back().sequence + 1
                                                           : root.page.applied_sequence};
    return root;
  }

  // To whoever still has the file open, a loss is a write, in the tenure of the new lease.
  static bool name_last_writer(const FileFate& file, const Unapplied& unapplied, Tenure tenure,
                               Root& root) {
    if (file.lost_data) {
      root.page.last_writer = {};
      root.page.last_writers_tenure = file.tenure + 1;
    } else if (root.journal_is_ahead && std::ranges::any_of(unapplied.records, [](auto& entry) {
                 return entry.record.change == Change::touch;
               })) {
      root.page.last_writer = unapplied.writer;
      root.page.last_writers_tenure = tenure;
    }
    return file.lost_data && (file.has_content || root.version != 0);
  }

  static bool recount(MapPage<RootPage>& root, EntryCounts counts) {
    RootPage& page = root.page;
    counts.live_end = std::min(counts.live_end, logical_end);
    if (root.mirror == Mirror::lost) {
      page.size = std::max(page.size, counts.live_end.value * block_bytes);
    }
    const bool wrong = page.live_blocks != counts.live || page.discarded_blocks != 0 ||
                       page.mapped_end < counts.live_end || page.newest_epoch < counts.newest_epoch;
    page.newest_epoch = std::max(page.newest_epoch, counts.newest_epoch);
    page.live_blocks = counts.live;
    page.discarded_blocks = 0;
    // A clone's also covers what shows through from its origin.
    page.mapped_end =
        std::max(counts.live_end, page.has_origin() ? page.mapped_end : LogicalBlock{});
    return wrong;
  }

  const Wreck& wreck_;
  Fates& fates_;
  const BlockSet& to_give_up_;
  Plan& plan_;
  BlockSet claimed_, marked_free_, marked_used_;
};

}  // namespace

Task<Result<Fates>> origins_in_maps(const Wreck& wreck, Fates fates, const BlockSet& to_give_up) {
  Plan unused(wreck.geometry());
  MapPlanner look(wreck, fates, to_give_up, unused);
  look.looks_for_origins = true;
  CO_TRY(co_await look.run());
  co_return fates;
}

Task<Result<BlockSet>> blocks_in_maps(const Wreck& wreck, Fates fates) {
  const BlockSet nothing;
  Plan unused(wreck.geometry());
  CO_TRY(co_await decide_on_origins(wreck, fates, nothing));
  MapPlanner planner(wreck, fates, nothing, unused);
  CO_TRY(co_await planner.run());
  co_return std::move(planner.used);
}

Task<Result<BlockSet>> plan_maps(const Wreck& wreck, Fates& fates, Plan& plan) {
  const BlockSet nothing;
  Plan unused(wreck.geometry());
  Fates trial_fates = fates;
  MapPlanner trial(wreck, trial_fates, nothing, unused);
  auto has_no_lease = [&](FileIndex index) { return !wreck.catalog.at(index).lease; };
  if (std::ranges::any_of(fates, [&](const auto& entry) {
        return entry.second.gives_up || has_no_lease(entry.first);
      })) {
    CO_TRY(co_await trial.run());
  }
  if (trial.has_found_a_leak()) {
    for (auto& [index, fate] : fates) fate.lost_data |= has_no_lease(index);
  }
  CO_TRY(co_await decide_on_origins(wreck, fates, trial.contested));
  MapPlanner planner(wreck, fates, trial.contested, plan);
  CO_TRY(co_await planner.run());
  if (planner.contested.count() > 0) {
    MapPlanner again(wreck, trial_fates, planner.contested, unused);
    CO_TRY(co_await again.run());
    co_return fail(Code::damaged,
                   "{} of blocks have more than one claimant, and a repair does not guess whose "
                   "data they hold; copy those files away, then name the ones that lose the "
                   "blocks with --give-up. They are {}",
                   format_size(planner.contested.count() * block_bytes),
                   fmt::join(again.claimants, ", "));
  }
  if (planner.has_lost_a_page)
    keep_unclaimed_blocks(wreck, planner.leaked(), planner.free(), planner.used, fates, plan);
  co_return std::move(planner.used);
}

}  // namespace atsfs::check
