// One bad sector gives no wrong count, ends no promise, and costs no host that it does not concern.
#include "tests/simulation/scenarios.h"
#include "tests/simulation/scenarios/mending_site.h"
#include "tests/simulation/users/guest.h"

namespace atsfs::sim::mending {
namespace {

using san::Operation;
constexpr san::Effect medium_error = san::Effect::medium_error;

ClusterOptions with_a_long_window(uint64_t seed) {
  ClusterOptions options = with_menders(seed);
  options.format.grace = 3s;
  options.format.stale_window = 60s;
  return options;
}

void unmount(Stage& stage, size_t host) {
  require(stage.cluster.unmount(host).has_value(), "progress", "an unmount failed");
}

template <typename R>
R record_at(Stage& stage, Sector address) {
  SectorBytes bytes;
  stage.cluster.array().peek(address, bytes);
  return decode<R>(bytes, stage.cluster.geometry(), address).value().record;
}

// One copy of host 0's whole ring.
san::SectorRange ring(Stage& stage, int copy) {
  const Geometry& geometry = stage.cluster.geometry();
  return {geometry.journal(stage.cluster.volume(0).incarnation().slot, {}, copy).value,
          geometry.journal_capacity * page_sectors};
}

SCENARIO(df_is_right_from_the_start_beside_slots_that_nobody_remembers) {
  Site site(seed);
  const uint64_t used = site.cluster.volume(0).space_usage().used_bytes;
  site.close(*site.ours);
  unmount(site, 0);
  for (const size_t host : {1, 2}) site.faults.crash(site.life(host));
  site.strike(site.geometry.slot({0}), all_harms[seed % 3]);
  site.mount(0);
  for (int looks = 0; looks < 200; ++looks, site.cluster.run_for(100ms)) {
    const uint64_t said = site.cluster.volume(0).space_usage().used_bytes;
    require(said == used, "P10", "df says {} MiB for {}", said / MiB, used / MiB);
  }
  site.finish();
}

SCENARIO(df_is_right_on_a_host_that_had_not_seen_the_destroyed_slots_latest) {
  Stage stage(with_a_long_window(seed));
  stage.faults.pause(stage.life(0), 6s);
  CheckedFile& file = stage.create(1, "image");
  stage.populate(file, 0, 20);
  stage.close(file);
  const uint64_t used = stage.cluster.volume(1).space_usage().used_bytes;
  unmount(stage, 1);
  stage.faults.crash(stage.life(2));
  require(stage.life(0).runtime().is_paused(), "progress", "the writer was slow");
  destroy(stage.referee, {stage.cluster.geometry().slot_table.value, page_sectors}, Harm::noise);
  stage.wait_until([&] { return !stage.life(0).runtime().is_paused(); }, "the pause ends");
  stage.cluster.run_for(1s);  // two heartbeats
  for (int looks = 0; looks < 200; ++looks, stage.cluster.run_for(100ms)) {
    const uint64_t said = stage.cluster.volume(0).space_usage().used_bytes;
    require(said == used, "P10", "df says {} MiB for {}", said / MiB, used / MiB);
  }
  stage.finish();
}

SCENARIO(a_handoff_that_cannot_be_copied_is_refused_and_taken_back) {
  Site site(seed);
  const FileId file = site.ours->id();
  site.close(*site.ours);
  const san::SectorRange notes{site.geometry.xattrs(file.index).value, xattr_sectors_per_file};
  site.faults.fail_commands({medium_error, {"h0", {}, {Operation::compare_and_write}, notes}, 20s});
  const Status named = site.cluster.run(site.client(0).handoff(file, "h1", HandoffMode::name_only));
  require(!named, "P4", "a handoff was promised that only one page and one host know of");
  site.must(site.open(2, "ours").set_access(Access::exclusive));
  site.finish();
}

SCENARIO(a_handoff_goes_on_beside_attributes_that_no_host_can_read) {
  Site site(seed);
  site.strike(site.geometry.xattrs(site.ours->id().index), all_harms[seed % 3]);
  site.must(site.client(0).handoff(site.ours->id(), "h1", HandoffMode::name_only));
  site.close(*site.ours);
  site.require_refusal(2, "ours");
  site.must(site.cluster.volume(0).mend());
  site.finish();
}

SCENARIO(an_image_with_full_attributes_and_no_lease_admits_no_writer) {
  Stage stage(with_menders(seed));
  CheckedFile& file = stage.create(0, "template");
  const FileId id = file.id();
  stage.close(file);
  for (size_t bytes = 256, count = 0; bytes > 0; bytes /= 2) {
    for (int attempt = 0; attempt < 32; ++attempt) {
      std::ignore = stage.cluster.run(stage.cluster.volume(0).set_xattr(
          id, fmt::format("user.{}", ++count), std::string(bytes, 'x'), XattrMode::any));
    }
  }
  stage.must(stage.cluster.volume(0).handoff(id, "h0", HandoffMode::name_only));
  unmount(stage, 0);
  destroy(stage.referee, {stage.cluster.geometry().lease(id.index).value, 1}, Harm::noise);
  CheckedFile& rival = stage.open(1, "template");
  require(!stage.cluster.run(rival.handle().set_access(Access::exclusive)), "P4",
          "it has a writer");
  stage.must(stage.cluster.volume(1).set_protected(id, false));
  stage.must(rival.set_access(Access::exclusive));
  stage.finish();
}

SCENARIO(a_journal_goes_on_with_one_copy) {
  Stage stage(with_menders(seed));
  CheckedFile& file = stage.create(0, "image");
  stage.faults.fail_commands(
      {medium_error, {{}, {}, {Operation::write}, ring(stage, int(seed % 2))}, 5min});
  for (uint64_t block = 0; block < 20; ++block)
    stage.must(file.write(block * block_bytes, page_bytes), "P8");
  stage.must(file.sync());
  stage.faults.crash(stage.life(0));
  stage.wait_for_recovery(stage.life(0));
  stage.must(stage.open(1, "image").verify());
  stage.finish();
}

SCENARIO(a_host_that_dies_in_a_bad_stretch_of_one_copy_is_taken_over) {
  Stage stage(with_menders(seed));
  CheckedFile& file = stage.create(0, "image");
  stage.cluster.run_for(5s);  // so that the ring is filled
  stage.faults.fail_commands(
      {medium_error,
       {{}, {}, {Operation::read, Operation::write}, ring(stage, int(seed % 2))},
       1h});
  stage.populate(file, 0, 1);
  stage.faults.crash(stage.life(0));
  stage.cluster.run_for(30s);
  require(stage.life(0).fate.recovered.has_come(), "P5", "one bad copy holds up the takeover");
  stage.must(stage.open(1, "image").verify());
  stage.finish();
}

// The copy that was never written still has an intact page, as the end of a journal does.
SCENARIO(a_lone_page_that_cannot_be_read_is_not_taken_for_the_end) {
  Stage stage(with_menders(seed));
  CheckedFile& file = stage.create(0, "image");
  stage.populate(file, 0, 1);
  stage.cluster.run_for(5s);
  const int lacking = int(seed % 2);
  stage.faults.fail_commands(
      {medium_error, {{}, {}, {Operation::write}, ring(stage, lacking)}, 20s});
  stage.must(file.write(block_bytes, page_bytes));
  stage.must(file.sync());
  stage.faults.fail_commands(
      {medium_error, {{}, {}, {Operation::read}, ring(stage, 1 - lacking)}, 20s});
  stage.faults.crash(stage.life(0));
  const auto seen = stage.cluster.run(stage.cluster.volume(1).attributes(file.id()));
  require(!seen || seen->size > block_bytes, "P10", "a peer has an old size");
  stage.wait_for_recovery(stage.life(0));
  stage.must(stage.open(1, "image").verify());
  stage.finish();
}

SCENARIO(a_guest_is_resumed_although_its_hosts_slot_is_reused_and_its_event_destroyed) {
  Stage stage(with_menders(seed));
  for (const size_t host : {0, 1, 2}) unmount(stage, host);
  stage.mount(0);
  Guest guest(stage.referee, stage.life(0));
  stage.must(guest.attach(stage.client(0), in_root("image"), Access::exclusive));
  stage.populate(guest.disk(0), 0, 2);
  const Incarnation first = stage.cluster.volume(0).incarnation();
  unmount(stage, 0);
  stage.mount(2);
  require(stage.cluster.volume(2).incarnation().slot == first.slot, "progress", "it took another");
  const Sector page = mend::page_of(stage.cluster.geometry().event(first));
  destroy(stage.referee, {page.value, page_sectors}, all_harms[seed % 3]);
  stage.mount(0);
  const auto refusal = stage.cluster.run(guest.wake(stage.life(0)));
  if (refusal) report_broken("resume", "a guest was refused: " + refusal->error.message);
  stage.cluster.run(guest.end());
  stage.must(stage.cluster.volume(0).mend());
  stage.finish({});
}

SCENARIO(a_guest_is_resumed_although_its_hosts_slot_was_mended_and_its_event_destroyed) {
  Stage stage(with_menders(seed));
  Guest guest(stage.referee, stage.life(0));
  stage.must(guest.attach(stage.client(0), in_root("image"), Access::exclusive));
  stage.populate(guest.disk(0), 0, 2);
  const Geometry& geometry = stage.cluster.geometry();
  const Sector event = geometry.event(stage.cluster.volume(0).incarnation());
  stage.faults.crash(stage.life(0));
  stage.wait_for_recovery(stage.life(0));
  stage.cluster.run_for(2s);
  for (const Sector page : {geometry.slot_table, mend::page_of(event)}) {
    destroy(stage.referee, {page.value, page_sectors}, all_harms[seed % 3]);
    stage.must(stage.cluster.volume(1).mend());
  }
  stage.mount(0);
  const auto refusal = stage.cluster.run(guest.wake(stage.life(0)));
  if (refusal) report_broken("resume", "a guest was refused: " + refusal->error.message);
  stage.cluster.run(guest.end());
  stage.finish({});
}

SCENARIO(blocks_come_back_soon_after_the_late_mending_of_their_region) {
  Site site(seed);
  const Sector region = site.region_of(*site.ours);
  site.close(*site.ours);
  unmount(site, 0);
  site.strike(region, Harm::noise);
  const san::SectorRange beside{site.page.value + page_sectors, page_sectors};
  site.faults.fail_commands({medium_error, {{}, {}, {Operation::read}, beside}, 10s});
  site.must(site.client(1).unlink(in_root("ours")));
  site.cluster.run_for(40s);
  require(is_mended(site.cluster, site.page) && require_consistent(site.cluster).orphans == 0, "P5",
          "the file was not freed");
  site.finish();
}

}  // namespace
}  // namespace atsfs::sim::mending
