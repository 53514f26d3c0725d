// A lease or an inode is destroyed, and the hosts that knew it best have gone or let go.
#include "tests/simulation/scenarios.h"
#include "tests/simulation/scenarios/mending_site.h"

namespace atsfs::sim::mending {
namespace {

SCENARIO(a_site_starts_from_nothing_beside_destroyed_inodes) {
  Site site(seed);
  const FileIndex index = seed % 2 == 0 ? root_directory.index : site.theirs->id().index;
  for (const size_t host : {0, 1, 2}) site.faults.crash(site.life(host));
  site.strike(site.geometry.inode(index), all_harms[seed % 3]);
  site.mount(2);
  site.must(site.client(2).lookup(in_root("theirs")), "P10");
  site.must(site.open(2, "theirs").verify());
  site.use_names(2);
  site.finish();
}

SCENARIO(protection_outlasts_the_only_host_that_knew_of_it) {
  Site site(seed);
  const FileId file = site.must(site.client(0).lookup(in_root("spare0"))).id;
  site.must(site.cluster.volume(1).set_protected(file, true));
  site.faults.crash(site.life(1));
  site.strike(site.geometry.lease(file.index), all_harms[seed % 3]);
  site.must(site.cluster.volume(2).attributes(file));
  require(!site.cluster.run(site.cluster.volume(2).unlink(root_directory, "spare0")), "P10",
          "a protected image was deleted");
  site.must(site.cluster.volume(2).set_protected(file, false));
  site.finish();
}

// Only the release itself, which meets the damage, says who held the lease last.
SCENARIO(a_release_that_meets_damage_is_in_the_mended_lease) {
  Site site(seed);
  const Sector address = site.geometry.lease(site.ours->id().index);
  auto lease = [&] {
    SectorBytes bytes;
    site.cluster.array().peek(address, bytes);
    return decode<LeaseRecord>(bytes, site.geometry, address)->record;
  };
  const HostTag holder = lease().last_holder;
  site.strike(address, all_harms[seed % 3]);
  site.close(*site.ours);
  site.await_mending();
  require(lease().last_holder == holder, "P5", "the release was forgotten");
  site.finish();
}

SCENARIO(slots_that_one_host_cannot_read_for_a_while_are_left_alone) {
  Site site(seed);
  const san::SectorRange page{site.geometry.slot({0}).value, page_sectors};
  const Duration grace = site.cluster.options().format.deadlines().grace;
  site.cluster.intercept = [&](Life&, const san::CommandView& command) {
    require(
        command.operation != san::Operation::write_same || !command.ranges.front().overlaps(page),
        "P8", "sound slots were written over");
    return san::Treatment{};
  };
  site.faults.fail_commands(
      {san::Effect::medium_error,
       {"h1", {}, {san::Operation::read, san::Operation::compare_and_write}, page},
       grace * 3 / 4});
  site.cluster.run_for(2 * grace);
  site.cluster.intercept = nullptr;
  site.finish();
}

}  // namespace
}  // namespace atsfs::sim::mending
