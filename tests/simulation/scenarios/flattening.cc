// Flattening a clone, whose template has been deleted and is freed as soon as it may be.
#include "volume/flattening.h"

#include "map/origin.h"
#include "tests/simulation/scenarios.h"
#include "tests/simulation/scenarios/heir_stage.h"

namespace atsfs::sim {
namespace {

using State = FlatteningProgress::State;

class FlatteningStage : public HeirStage {
 public:
  explicit FlatteningStage(ClusterOptions options, uint64_t blocks = 3)
      : HeirStage(std::move(options)) {
    populate(image, 2, blocks - 2);
    must(take("all"));
    must(try_clone(0, "clone", "all"));
    first_of_the_origin = first_sector(root_of(image_id).entries[0].block());
    delete_file(image, "image");
    file = &open(0, "clone");
    id = file->id();
  }

  Task<Status> flatten(size_t host = 1) { return cluster.volume(host).snapshots().flatten(id); }
  Result<FlatteningProgress> look() { return cluster.run(look_at_flattening(context(1), id, 0)); }
  // It asks no host, since a look would help the flattening on.
  void await_the_templates_end() {
    wait_until([&] { return !lease_of(image_id).in_use; }, "the template's end");
  }
  void hold_next_read_of_the_origin(Duration duration) {
    tripwire.arm(
        [this](Life&, const auto& command) {
          return reads_any(command, {first_of_the_origin + 64, 1});
        },
        0,
        [=, this](Life& sender, const san::CommandView& command) {
          return faults.hold(sender, command.id, san::Effect::hold_in_fabric, duration);
        });
  }

  CheckedFile* file;
  FileId id;
  Sector first_of_the_origin;
};

ClusterOptions slow_array(uint64_t seed, size_t hosts) {
  ClusterOptions options = small_cluster(seed, hosts);
  options.array.service_delay = {5ms, 5ms};
  return options;
}

SCENARIO(a_flattened_clone_and_its_snapshots_need_no_origin) {
  FlatteningStage stage(with_workers(seed));
  CheckedFile& clone = *stage.file;
  stage.must(clone.write(block_bytes + 5000, 100));
  stage.must(stage.snapshots.take(stage.life(0), clone, "own"));
  stage.must(clone.zero(0, block_bytes, ZeroMode::punch, true));
  stage.must(stage.flatten());
  stage.await_the_templates_end();
  require(stage.look()->state == State::flat, "progress", "it does not count as flat");
  stage.must(clone.verify(), "P1");
  stage.verify(1, clone, "own");
  stage.must(stage.snapshots.remove(stage.life(0), clone, "own"));
  stage.await_used_blocks(2 + 4);  // with its index, and the map of a wide plane
  stage.must(clone.zero(2 * block_bytes, block_bytes, ZeroMode::punch, true));
  stage.must(clone.write(3 * block_bytes, 100));
  stage.must(stage.clone_of(clone, 1, "next").verify(), "P1");
  stage.finish({});
}

// The places lie at the edges of the root page, a leaf, a run of leaves, a group and a stretch.
SCENARIO(a_flattening_gives_no_block_to_space_that_was_only_reserved) {
  HeirStage stage(small_cluster(seed, 2));
  stage.must(stage.image.reserve(0, 8 * block_bytes, false));
  for (const uint64_t page : {pages_per_block / 2 + 1, pages_per_block - 1})
    stage.must(stage.image.write(5 * block_bytes + page * page_bytes, page_bytes));
  stage.must(stage.take("all"));
  CheckedFile& clone = stage.clone(0, "clone", "all");
  stage.must(stage.cluster.volume(1).snapshots().flatten(clone.id()));
  stage.wait_until([&] { return stage.lease_of(clone.id()).origin == CloneOrigin{}; }, "its end");
  const uint32_t blocks = stage.root_of(clone.id()).live_blocks;
  require(blocks == 3, "P5", "the clone has {} blocks", blocks);
  for (uint64_t block = 0; block < 8; ++block)
    stage.must(clone.read(block * block_bytes, block_bytes), "P1");
  stage.finish({});
}

SCENARIO(a_sparse_clone_of_clones_is_flattened_without_a_walk_over_its_holes) {
  ClusterOptions options = small_cluster(seed, 2);
  fit_array(options, 128);
  HeirStage stage(options);
  std::vector<LogicalBlock> places;
  for (const uint32_t leaf : {0u, 3u, run_leaves, 2 * leaves_per_group, leaves_per_stretch}) {
    places.push_back({first_logical({leaf}).value - 1});
    places.push_back(first_logical({leaf}));
  }
  for (const LogicalBlock place : places) stage.must(stage.image.write(offset_of(place), 100));
  CheckedFile& parent = stage.clone_of(stage.image, 0, "parent");
  places.push_back(first_logical({100}));
  stage.must(parent.write(offset_of(places.back()), 100));
  CheckedFile& clone = stage.clone_of(parent, 1, "clone");

  auto origin = Origin::shared(stage.context(1), stage.lease_of(clone.id()).origin);
  uint32_t visits = 0;
  for (LogicalBlock next; next < logical_end; next = origin->skip_holes(page_end(next)), ++visits)
    stage.must(origin->load(next, Lane::metadata));
  require(visits <= 2 * places.size(), "progress", "a walk has visited {} leaves", visits);
  origin.reset();

  stage.must(stage.cluster.volume(1).snapshots().flatten(clone.id()));
  stage.wait_until([&] { return stage.lease_of(clone.id()).origin == CloneOrigin{}; }, "its end");
  for (const LogicalBlock place : places) stage.must(clone.read(offset_of(place), 100), "P1");
  stage.finish({});
}

SCENARIO(a_flattening_goes_on_wherever_its_file_goes) {
  enum Event { migration, death, restart, unmount };
  for (const Event event : {migration, death, restart, unmount}) {
    FlatteningStage stage(slow_array(seed, 2), 20);
    stage.must(stage.file->write(100, 100));
    if (event == restart || event == unmount) stage.close(*stage.file);
    stage.must(stage.flatten(0));
    stage.cluster.run_for(30ms);
    require(stage.lease_of(stage.id).origin != CloneOrigin{}, "progress", "it has ended too soon");
    if (event == death || event == restart) stage.faults.crash(stage.life(0));
    if (event == restart) stage.mount(0);
    if (event == unmount) stage.must(stage.life(0).unmount());
    if (event == migration) {
      stage.close(*stage.file);
      stage.must(stage.open(1, "clone").write(7 * block_bytes + 100, 100));
    }
    stage.await_the_templates_end();
    stage.finish({});
  }
}

SCENARIO(a_flattening_copies_nothing_before_it_is_on_record) {
  FlatteningStage stage(small_cluster(seed, 2));
  stage.must(stage.file->write(0, page_bytes));
  stage.tripwire.arm(
      [](Life&, const auto& command) { return writes_a(RootPage::magic, command); }, 0,
      [&](Life& sender, const san::CommandView& command) {
        return stage.faults.hold(sender, command.id, san::Effect::hold_in_fabric, 1h);
      });
  stage.begin(stage.flatten(0));
  stage.cluster.run_for(200ms);
  stage.faults.crash(stage.life(0));
  stage.wait_for_recovery(stage.life(0));
  stage.finish({});
}

SCENARIO(a_slow_read_gets_nothing_of_an_origin_that_a_flattening_has_freed) {
  for (const size_t host : {0, 1}) {
    ClusterOptions options = small_cluster(seed, 2);
    options.format.stale_window = 30s;
    FlatteningStage stage(options);
    stage.must(stage.file->set_access(Access::exclusive));
    CheckedFile& reader = stage.open(host, "clone");
    stage.cluster.run_for(2s);
    stage.hold_next_read_of_the_origin(8s);
    const auto& read = stage.begin(reader.read(0, 64 * KiB));
    stage.cluster.run_for(50ms);
    stage.must(stage.flatten(0));
    stage.wait_until([&] { return read.has_value(); }, "the read");
    stage.finish({});
  }
}

SCENARIO(a_flattened_clones_origin_stays_for_a_reader_lease) {
  FlatteningStage stage(small_cluster(seed, 2));
  stage.must(stage.file->set_access(Access::shared));
  stage.must(stage.file->verify());
  stage.must(stage.flatten());
  stage.cluster.run_for(10 * stage.window());
  stage.must(stage.file->verify(), "P1");
  require(stage.look()->state == State::awaits_readers, "progress", "it names no reader");
  stage.close(*stage.file);
  stage.await_the_templates_end();
  stage.finish({});
}

SCENARIO(a_flattening_waits_for_the_clones_own_clones) {
  FlatteningStage stage(small_cluster(seed, 2));
  stage.must(stage.file->set_access(Access::exclusive));
  stage.hold_next_read_of_the_origin(1s);
  stage.must(stage.flatten(0));
  CheckedFile& next = stage.clone_of(*stage.file, 0, "next");
  stage.must(next.verify());
  stage.cluster.run_for(10 * stage.window());
  stage.must(next.verify(), "P1");
  require(failed_with(stage.look(), Code::not_permitted), "progress", "it names no obstacle");
  stage.must(stage.snapshots.remove(stage.life(0), *stage.file, "next"));
  stage.must(stage.cluster.volume(1).snapshots().flatten(next.id()));
  stage.await_the_templates_end();
  stage.finish({});
}

SCENARIO(a_flattening_copies_no_misread_and_skips_no_failure) {
  for (const san::Effect effect : {san::Effect::flip_bit, san::Effect::medium_error}) {
    FlatteningStage stage(small_cluster(seed, 2));
    stage.referee.note_failing_commands();
    auto is_a_copy = [&](Life&, const san::CommandView& command) {
      return reads_any(command, {stage.first_of_the_origin, 1});
    };
    stage.tripwire.arm(is_a_copy, seed % 2,
                       [=](Life&, const auto&) { return san::Treatment{.effect = effect}; });
    stage.must(stage.flatten());
    stage.await_the_templates_end();
    require(!stage.tripwire.is_armed(), "progress", "nothing went wrong");
    stage.must(stage.file->read(0, block_bytes), "P1");
    stage.finish({});
  }
}

SCENARIO(a_flattening_leaves_the_last_space_to_writes) {
  FlatteningStage stage(small_cluster(seed, 2), 24);
  stage.referee.note_scarcity();
  CheckedFile& ballast = stage.create(1, "ballast");
  stage.populate(ballast, 0, 20);
  stage.must(stage.flatten());
  stage.cluster.run_for(10 * stage.window());
  require(failed_with(stage.look(), Code::no_space), "P7", "it does not say that it lacks space");
  stage.must(ballast.write(20 * block_bytes, page_bytes), "P7");
  stage.delete_file(ballast, "ballast", 1);
  stage.await_the_templates_end();
  stage.finish({});
}

}  // namespace
}  // namespace atsfs::sim
