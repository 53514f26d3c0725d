// An unmount, a release and a takeover each let go of journal records. All must have been applied.
#include "layout/file.h"
#include "layout/journal.h"
#include "layout/pages.h"
#include "tests/simulation/scenarios.h"
#include "tests/simulation/stage.h"

namespace atsfs::sim {
namespace {

using enum san::Effect;
using enum san::Operation;

bool is_at(const san::CommandView& command, san::Operation operation, Sector first,
           uint64_t sectors = 1) {
  return command.operation == operation && command.ranges.front().first - first.value < sectors;
}

// The tidier is loading the map as the unmount looks for leases, and goes on at each later moment.
SCENARIO(an_unmount_overtakes_the_freeing_of_a_file) {
  for (Duration delay{}; delay < 3ms; delay += 100us) {
    Stage stage(small_cluster(seed, 2));
    const Geometry& geometry = stage.cluster.geometry();
    CheckedFile& image = stage.create(0, "image");
    const FileIndex index = image.id().index;
    stage.populate(image, 0, 6);
    stage.must(stage.client(0).unlink(in_root("image")));
    stage.cluster.run_for(stage.window());
    std::optional<san::CommandId> held;
    auto is_being_tidied = [&] {
      SectorBytes bytes;
      stage.cluster.array().peek(geometry.lease(index), bytes);
      return decode<LeaseRecord>(bytes, geometry, geometry.lease(index))->record.background;
    };
    bool gives_regions_back = false;
    stage.cluster.intercept = [&](Life& life, const san::CommandView& command) {
      if (&life != &stage.life(0)) return san::Treatment{};
      gives_regions_back |=
          is_at(command, compare_and_write, geometry.region_table, geometry.regions);
      if (held || !is_being_tidied() ||
          !is_at(command, read, root_address(geometry, index).copies[0])) {
        return san::Treatment{};
      }
      held = command.id;
      return stage.faults.hold(life, command.id, hold_in_fabric, 1min);
    };
    stage.close(image);
    stage.wait_until([&] { return held.has_value(); }, "the tidier loads the map");
    const auto& left = stage.begin(stage.life(0).unmount());
    stage.cluster.run_for(1s);
    gives_regions_back = false;
    stage.wait_until([&] { return gives_regions_back; }, "the unmount gives its regions back");
    stage.cluster.run_for(delay);
    stage.cluster.array().release(*held);
    stage.wait_until([&] { return left.has_value(); }, "the unmount has ended");
    stage.cluster.intercept = nullptr;
    stage.finish({});
    if (!*left) report_broken("progress", "the unmount failed: " + left->error().message);
  }
}

Task<Status> make_file(Volume& volume, std::string name, uint64_t blocks) {
  CO_ASSIGN(OpenedFile made, co_await volume.create(root_directory, name, {}));
  Bytes bytes(sector_bytes, 0x81);
  const iovec piece = as_iovec(bytes);
  for (uint64_t block = 0; block < blocks; ++block) {
    CO_TRY(co_await made.handle->write(block * block_bytes, {&piece, 1}));
  }
  co_return co_await made.handle->close();
}

Task<Status> make_and_delete_files(Runtime& runtime, Volume& volume) {
  for (const bool deletes : {false, true}) {
    TaskGroup group(runtime);
    for (uint64_t file = 0; file < 200; ++file) {
      co_await group.wait_until_fewer_than(64);
      const std::string name = fmt::format("f{}", file);
      group.spawn(deletes ? volume.unlink(root_directory, name)
                          : make_file(volume, name, 1 + file % 3));
    }
    CO_TRY(co_await group.join());
  }
  co_return ok();
}

// No fault at all. About one seed in 250 has a free overtake the last checkpoint.
SCENARIO(an_unmount_while_many_files_are_being_freed) {
  Dice dice(seed);
  ClusterOptions options = small_cluster(seed, 1);
  options.format.stale_window = 15s;
  options.format.max_files = 512;
  options.format.region_bytes = dice.pick({1, 4, 64}) * block_bytes;
  options.array.volatile_cache = dice.one_in(2);
  if (dice.one_in(2)) options.array.write_same = san::WriteSame::no_unmap_bit;
  options.array.service_delay = {100us, dice.spread(30ms, 100ms)};
  options.mount.pool_blocks = 8;
  fit_array(options, 2048 / (options.format.region_bytes / block_bytes));
  Stage stage(options);
  stage.must(make_and_delete_files(stage.life(0).runtime(), stage.cluster.volume(0)));
  require(stage.cluster.unmount(0).has_value(), "progress", "the unmount failed");
  require_consistent(stage.cluster);
}

// The record is garbage just as a full region is given back with news for its bitmap.
SCENARIO(a_release_that_meets_damage_forgets_no_block) {
  Stage stage(small_cluster(seed, 2));
  const Geometry& geometry = stage.cluster.geometry();
  CheckedFile& image = stage.create(0, "image");
  stage.populate(image, 0, geometry.region_blocks);
  std::vector<Sector> spoilt;
  for (RegionIndex index; index.value < geometry.regions; ++index) {
    SectorBytes bytes;
    stage.cluster.array().peek(geometry.region(index), bytes);
    if (open_envelope(bytes)->stamp.author != stage.cluster.volume(0).incarnation()) continue;
    spoilt.push_back(geometry.region(index));
  }
  // For as long as a record takes to be read three times.
  for (const Sector sector : spoilt) {
    stage.faults.fail_commands(
        {medium_error, {"h0", {}, {compare_and_write}, {{sector.value, 1}}}, {}, 1});
    stage.faults.fail_commands({flip_bit, {"h0", {}, {read}, {{sector.value, 1}}}, {}, 3});
  }
  stage.cluster.run_for(2 * stage.window());
  stage.finish();
}

// Host 0 has died with synced blocks that only its journal knows of.
struct Wreck : Stage {
  explicit Wreck(uint64_t seed, size_t hosts = 2, uint64_t size = 0)
      : Stage(small_cluster(seed, hosts)) {
    CheckedFile& image = create(0, "image");
    file = image.id().index;
    if (size > 0) must(image.truncate(size));
    populate(image, 0, 1);
    cluster.run_for(window());
    const uint64_t checkpoints = cluster.volume(0).counters().checkpoints;
    populate(image, 1, 1);
    ATSFS_ASSERT(cluster.volume(0).counters().checkpoints == checkpoints);
    faults.crash(life(0));
  }

  Sector page(Sequence sequence, int copy) { return geometry.journal(victim.slot, sequence, copy); }
  Sequence journals_end() {
    Bytes bytes(page_bytes);
    for (Sequence end;; ++end) {
      cluster.array().peek(page(end, 0), bytes);
      if (is_all_zeros(bytes)) return end;
    }
  }
  void wait_for(san::Operation operation, Sector first, uint64_t sectors) {
    tripwire.arm(
        [=](Life&, const auto& command) { return is_at(command, operation, first, sectors); }, 0,
        [](Life&, const auto&) { return san::Treatment{}; });
    wait_until([&] { return !tripwire.is_armed(); }, "the replay has got that far");
  }
  // As in a ring that has been used before.
  void put_older_page(Sequence sequence, int copy) {
    Bytes bytes(page_bytes);
    const Incarnation earlier{victim.slot, victim.number - 1};
    encode(JournalPage{}, geometry, page(sequence, 0), {sequence.value, earlier}, bytes);
    cluster.array().poke(page(sequence, copy), bytes);
  }
  void make_unreadable(Sector first) {
    faults.fail_commands({medium_error, {{}, {}, {read}, {{first.value, 1}}}});
  }

  const Geometry& geometry = cluster.geometry();
  const Incarnation victim = cluster.volume(0).incarnation();
  FileIndex file;
};

SCENARIO(a_replay_skips_no_record_that_it_misreads) {
  enum class Misread { lease, root, regions };
  for (const Misread kind : {Misread::lease, Misread::root, Misread::regions}) {
    Wreck stage(seed);
    auto misread = [&](Sector first, uint64_t sectors) {
      stage.faults.fail_commands(
          {flip_bit, {"h1", {}, {read}, {{first.value, sectors}}}, 3 * stage.window()});
    };
    if (kind == Misread::lease) misread(stage.geometry.lease(stage.file), 1);
    if (kind == Misread::regions) misread(stage.geometry.region_table, stage.geometry.regions);
    if (kind == Misread::root) {
      for (Sector copy : root_address(stage.geometry, stage.file).copies) misread(copy, 1);
    }
    stage.wait_for_recovery(stage.life(0));
    stage.faults.heal();
    stage.must(stage.open(1, "image").verify(), "P1");
    stage.finish();
  }
}

SCENARIO(a_misread_page_is_not_the_end_of_a_journal) {
  Wreck stage(seed);
  san::Array& array = stage.cluster.array();
  Sequence last = stage.journals_end();
  --last.value;
  Bytes page(page_bytes);
  array.peek(stage.page(last, 0), page);
  for (int copy : {0, 1}) array.poke(stage.page(last, copy), Bytes(page_bytes));
  stage.wait_for(read, stage.page({}, 0), stage.geometry.journal_capacity * page_sectors);
  stage.cluster.run_for(1ms);
  for (int copy : {0, 1}) array.poke(stage.page(last, copy), page);
  stage.wait_for_recovery(stage.life(0));
  stage.must(stage.open(1, "image").verify(), "P1");
  stage.finish();
}

SCENARIO(one_copy_of_a_journal_is_enough_for_a_takeover) {
  for (int copy : {0, 1}) {
    Wreck stage(seed);
    const Sequence end = stage.journals_end();
    stage.put_older_page(end, 1 - copy);
    stage.make_unreadable(stage.page(end, copy));
    const Result<SharedFile> early = stage.cluster.run(stage.client(1).open(in_root("image")));
    const bool was_read = early && stage.cluster.run((*early)->verify());
    if (early) stage.must((*early)->close());
    stage.wait_for_recovery(stage.life(0));
    require(was_read, "P10", "a reader needed both copies of the journal");
    stage.finish();
  }
}

// The last page is wiped in one copy, and the other cannot be read for a while.
SCENARIO(a_wiped_copy_is_not_the_end_of_a_journal) {
  for (const bool has_a_reader : {false, true}) {
    for (int copy : {0, 1}) {
      Wreck stage(seed);
      Sequence last = stage.journals_end();
      --last.value;
      stage.cluster.array().poke(stage.page(last, 1 - copy), Bytes(page_bytes));
      stage.make_unreadable(stage.page(last, copy));
      if (has_a_reader) {
        const Result<SharedFile> early = stage.cluster.run(stage.client(1).open(in_root("image")));
        if (early) (void)stage.cluster.run((*early)->verify());  // an error, but no zeros
        if (early) stage.must((*early)->close());
      }
      stage.cluster.run_for(5 * stage.window());
      stage.faults.heal();
      stage.wait_for_recovery(stage.life(0));
      stage.must(stage.open(1, "image").verify(), "P1");
      stage.finish();
    }
  }
}

// A page that reached only one copy is applied to the map but not to the region. Then the recoverer
// dies, and that copy cannot be read for a while.
SCENARIO(half_a_replay_needs_the_page_that_it_applied) {
  Wreck stage(seed, 3, 2 * block_bytes);  // so that the last page maps a block
  const Geometry& geometry = stage.geometry;
  Sequence last = stage.journals_end();
  --last.value;
  stage.put_older_page(last, 1);
  stage.faults.fail_commands(
      {medium_error,
       {"h1", {}, {compare_and_write}, {{geometry.region_table.value, geometry.regions}}}});
  stage.begin(stage.cluster.volume(1).evict("h0"));
  stage.wait_for(write, root_address(geometry, stage.file).copies[0], 1);
  stage.cluster.run_for(5ms);
  stage.faults.crash(stage.life(1));
  stage.make_unreadable(stage.page(last, 0));
  stage.cluster.run_for(5 * stage.window());
  stage.faults.heal();
  stage.wait_for_recovery(stage.life(0));
  require_consistent(stage.cluster);
  stage.finish();
}

// With no FUA, a heartbeat shows before its flush.
SCENARIO(a_reader_does_not_believe_a_slot_that_goes_back) {
  ClusterOptions options = small_cluster(seed, 2);
  options.array.force_unit_access = false;
  Stage stage(options);
  stage.populate(stage.create(0, "image"), 0, 1);
  stage.cluster.run_for(stage.window());
  for (size_t host : {0, 1}) {
    stage.faults.hinder(stage.life(host), {hold_in_fabric, {.operations = {flush}}, 1200ms});
  }
  stage.cluster.run_for(1100ms);
  stage.must(stage.open(1, "image").verify());
  stage.faults.crash(stage.life(0));
  stage.faults.power_cut({san::PowerCut::Loss::everything});
  stage.wait_for_recovery(stage.life(0));
  stage.finish();
}

}  // namespace
}  // namespace atsfs::sim
