// Something else happens just before a page is lost, or in the middle of its mending.
#include "tests/simulation/scenarios.h"
#include "tests/simulation/scenarios/mending_site.h"

namespace atsfs::sim::mending {
namespace {

using san::Operation;

SCENARIO(a_handoff_outlasts_a_host_that_dies_as_it_answers) {
  Site site(seed);
  site.must(site.client(0).handoff(site.ours->id(), "h1", HandoffMode::name_only));
  site.faults.crash(site.life(0));
  site.strike(site.geometry.lease(site.ours->id().index), all_harms[seed % 3]);
  site.wait_for_recovery(site.life(0));
  site.require_refusal(2, "ours");
  site.must(site.open(1, "ours").set_access(Access::exclusive));
  site.finish();
}

SCENARIO(a_time_that_was_set_outlasts_its_host_and_its_inode) {
  Site site(seed);
  const FileId file = site.locked->id();
  const WallTime accessed(500s), modified(1000s);
  site.must(
      site.cluster.volume(0).change_attributes(file, {.accessed = accessed, .modified = modified}));
  site.faults.crash(site.life(0));
  site.strike(site.geometry.inode(file.index), all_harms[seed % 3]);
  const Attributes found = site.must(site.cluster.volume(1).attributes(file));
  require(found.accessed == accessed && found.modified == modified, "P10", "an older time is back");
  site.finish();
}

// The mender has read the free leases of a page of lock records, and its next inode comes late.
SCENARIO(a_stalled_mender_takes_no_new_file_for_damage) {
  ClusterOptions options = with_menders(seed);
  Stage stage(options);
  const Geometry& geometry = stage.cluster.geometry();
  const FileIndex index{page_sectors};
  destroy(stage.referee, {geometry.directory(index).value, 1}, Harm::noise);
  auto reads_the_inode = [&](Life&, const san::CommandView& command) {
    return command.operation == Operation::read &&
           command.ranges.front().first == geometry.inode(index).value;
  };
  stage.tripwire.arm(reads_the_inode, 0, [&](Life& life, const san::CommandView& command) {
    return stage.faults.hold(life, command.id, san::Effect::hold_in_fabric, 5s);
  });
  const auto& mended = stage.begin([](Volume& volume) -> Task<Status> {
    CO_ASSIGN(const auto done, co_await volume.mend());
    for (const std::string& line : done) require(!line.contains("cannot"), "P8", "{}", line);
    co_return ok();
  }(stage.cluster.volume(0)));
  stage.wait_until([&] { return !stage.tripwire.is_armed(); }, "the mender reads the inode");
  for (int made = 0; stage.create(1, fmt::format("new{}", made)).id().index != index;) ++made;
  require(!mended, "progress", "the file was made too late");
  stage.wait_until([&] { return mended.has_value(); }, "the mending ends");
  stage.finish({});
}

SCENARIO(an_event_that_turns_to_zeros_shows_no_rollback) {
  Site site(seed);
  const Sector event = site.geometry.event(site.cluster.volume(2).incarnation());
  site.faults.crash(site.life(2));
  site.must(site.client(0).evict(site.life(2)));
  site.strike(event, Harm::zeros);
  site.faults.drop_connections(site.life(0), std::nullopt);
  site.must(site.ours->verify(), "P8");
  site.finish();
}

// The bucket cannot be mended at first, since its neighbour is damaged too. Then both come back.
SCENARIO(a_name_whose_unlock_met_damage_is_unlocked_later) {
  Stage stage(with_menders(seed));
  const Sector bucket = stage.cluster.geometry().directory(root_directory.index);
  Bytes sound(2 * page_bytes);
  auto changes_the_bucket = [&](Life&, const san::CommandView& command) {
    return command.operation == Operation::compare_and_write &&
           command.ranges.front().first == bucket.value;
  };
  stage.tripwire.arm(changes_the_bucket, 1, [&](Life& life, const san::CommandView& command) {
    stage.faults.later(0s, [&] {
      stage.cluster.array().peek(bucket, sound);
      destroy(stage.referee, {bucket.value, 2 * page_sectors}, Harm::noise);
    });
    return stage.faults.hold(life, command.id, san::Effect::hold_in_fabric, 1ms);
  });
  stage.close(stage.create(0, "image"));
  stage.cluster.run_for(2s);
  require(!stage.tripwire.is_armed(), "progress", "the name was not unlocked");
  stage.cluster.array().poke(bucket, sound);
  stage.must(stage.client(1).unlink(in_root("image")), "P8");
  stage.finish();
}

// A peer has written the note by the time that host 0 looks at its own zeros.
SCENARIO(a_note_of_the_settings_that_a_peer_rewrites_shows_no_rollback) {
  ClusterOptions options = with_menders(seed);
  Stage stage(options);
  const Sector note = stage.cluster.geometry().settings_note();
  auto rewrite_note = [](Volume& volume) -> Task<Status> {
    CO_TRY(co_await volume.switch_on({}));
    co_return ok();
  };
  stage.must(rewrite_note(stage.cluster.volume(1)));
  SectorBytes peers_note;
  stage.cluster.array().peek(note, peers_note);
  stage.cluster.run_for(30s);
  destroy(stage.referee, {note.value, page_sectors}, Harm::unreadable);
  auto reads_its_zeros = [&](Life&, const san::CommandView& command) {
    return command.operation == Operation::read && command.ranges.front().first == note.value &&
           !stage.cluster.array().is_spoilt({note.value, page_sectors});
  };
  stage.tripwire.arm(reads_its_zeros, 0, [&](Life& life, const san::CommandView& command) {
    stage.faults.later(0s, [&] {
      stage.cluster.array().poke(note, peers_note);
      stage.faults.drop_connections(life, std::nullopt);
    });
    return stage.faults.hold(life, command.id, san::Effect::hold_in_fabric, 1ms);
  });
  stage.must(rewrite_note(stage.cluster.volume(0)), "P8");
  require(!stage.tripwire.is_armed(), "progress", "the note was not written over");
  stage.finish();
}

}  // namespace
}  // namespace atsfs::sim::mending
