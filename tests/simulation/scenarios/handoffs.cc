// A handoff that has succeeded keeps third hosts out, whatever becomes of its source (P4), and not
// for longer than a dead host's image may be kept from them (P5).
#include "image/image.h"
#include "tests/simulation/scenarios.h"
#include "tests/simulation/stage.h"

namespace atsfs::sim {
namespace {

constexpr size_t source = 0, successor = 1, third = 2;

// As under libvirt: QEMU has locked the image, and the destination names itself.
CheckedFile& begin_migration(Stage& stage) {
  CheckedFile& image = stage.create(source, "image");
  stage.must(image.set_access(Access::exclusive));
  stage.populate(image, 0, 1);
  stage.must(stage.client(successor).handoff(image.id(), "h1", HandoffMode::name_only));
  return image;
}

void lose(Stage& stage, size_t host) {
  Life& life = stage.life(host);
  stage.faults.crash(life);
  stage.wait_for_recovery(life);
}

void require_third_is_kept_out(Stage& stage) {
  Status slipped = stage.cluster.run(stage.open(third, "image").set_access(Access::exclusive));
  require(failed_with(slipped, Code::busy), "P4", "a third host took an image that was handed off");
}

void require_third_gets_it_by(Stage& stage, Duration time) {
  stage.cluster.run_for(time - stage.cluster.world().elapsed());
  stage.must(stage.open(third, "image").write(0, page_bytes), "P5");
}

SCENARIO(a_name_outlives_the_takeover_of_its_source) {
  Stage stage(small_cluster(seed, 3));
  begin_migration(stage);
  const Duration death = stage.cluster.world().elapsed();
  lose(stage, source);
  require_third_is_kept_out(stage);
  stage.cluster.run_for(45s);
  require_third_is_kept_out(stage);
  require_third_gets_it_by(stage, death + stage.window() + 1min);
  stage.finish();
}

SCENARIO(a_successor_comes_first_if_the_source_dies_late_in_a_migration) {
  Stage stage(small_cluster(seed, 3));
  begin_migration(stage);
  stage.cluster.run_for(90s);
  const Duration death = stage.cluster.world().elapsed();
  lose(stage, source);
  stage.cluster.run_for(20s);
  require_third_is_kept_out(stage);
  require_third_gets_it_by(stage, death + stage.window() + 1min);
  stage.finish();
}

SCENARIO(a_name_runs_out_although_nobody_asks_for_the_image) {
  Stage stage(small_cluster(seed, 3));
  begin_migration(stage);
  const Duration death = stage.cluster.world().elapsed();
  lose(stage, source);
  require_third_gets_it_by(stage, death + stage.window() + 1min);
  stage.finish();
}

SCENARIO(no_reader_slips_in_between_release_and_claim) {
  Stage stage(small_cluster(seed, 3));
  CheckedFile& image = begin_migration(stage);
  auto require_backup_is_kept_out = [&](size_t host) {
    CheckedFile& backup = stage.open(host, "image");
    backup.handle().set_program(Program::qemu_img);
    require(failed_with(stage.cluster.run(backup.set_access(Access::shared)), Code::busy), "P4",
            "a reader took an image that was handed off");
  };
  stage.must(image.set_access(Access::shared));  // QEMU unlocks byte 101 first
  require_backup_is_kept_out(source);
  stage.must(image.set_access(Access::none));
  for (size_t host : {source, successor, third}) require_backup_is_kept_out(host);
  stage.must(stage.open(successor, "image").set_access(Access::exclusive), "P4");
  stage.finish();
}

// The source has not read the slots since the successor's restart, into a slot that has beaten
// long.
SCENARIO(a_name_lasts_no_longer_for_a_restart_just_before_the_release) {
  Stage stage(small_cluster(seed, 3));
  auto restart = [&] {
    stage.faults.crash(stage.life(successor));
    stage.mount(successor);
  };
  stage.cluster.run_for(5min);
  restart();
  CheckedFile& image = begin_migration(stage);
  stage.cluster.machine(successor).mount.inherited_files.push_back({image.id()});
  const Peer& own = image.handle().image().context().registry.peer(
      stage.life(source).volume().incarnation().slot);
  stage.wait_until([&, beats = own.record.beats] { return own.record.beats > beats; },
                   "the source beats");
  stage.cluster.run_for(20ms);
  restart();
  stage.close(image);
  require_third_gets_it_by(stage, stage.cluster.world().elapsed() + 65s);
  stage.finish();
}

SCENARIO(nothing_is_kept_for_a_successor_that_died_with_its_source) {
  Stage stage(small_cluster(seed, 3));
  begin_migration(stage);
  stage.faults.crash(stage.life(source));
  lose(stage, successor);
  require_third_gets_it_by(stage, stage.cluster.world().elapsed() + stage.window());
  stage.finish();
}

// An export does this when its daemon is restarted in the middle of a migration.
SCENARIO(a_restarted_source_takes_its_image_back_and_the_name_stays) {
  Stage stage(small_cluster(seed, 3));
  begin_migration(stage);
  lose(stage, source);
  stage.mount(source);
  CheckedFile& again = stage.open(source, "image");
  stage.must(again.set_access(Access::exclusive));
  stage.close(again);
  require_third_is_kept_out(stage);
  stage.populate(stage.open(successor, "image"), 0, 1);
  stage.finish();
}

SCENARIO(a_source_that_has_lost_its_image_cannot_hand_it_off) {
  Stage stage(small_cluster(seed, 3));
  const FileId image = stage.create(source, "image").id();
  lose(stage, source);
  CheckedFile& taken = stage.open(third, "image");
  stage.populate(taken, 0, 1);
  stage.mount(source);
  Status status =
      stage.cluster.run(stage.client(source).handoff(image, "h1", HandoffMode::release));
  require(failed_with(status, Code::busy), "P4", "a host handed off what a third host was writing");
  stage.populate(taken, 1, 1);
  stage.finish();
}

}  // namespace
}  // namespace atsfs::sim
