// One 4 KiB of metadata is destroyed, for each row of the table in docs/repair.md.
#include "layout/set_aside.h"
#include "tests/simulation/scenarios.h"
#include "tests/simulation/scenarios/mending_site.h"

namespace atsfs::sim::mending {
namespace {

using enum san::Effect;
using san::Operation;

Sector xattrs_of_no_file(Site& site) {
  for (FileIndex index;; index = index + 2) {
    auto is_free = [&](FileIndex each) {
      SectorBytes bytes;
      site.cluster.array().peek(site.geometry.lease(each), bytes);
      return !decode<LeaseRecord>(bytes, site.geometry, site.geometry.lease(each))->record.in_use;
    };
    if (is_free(index) && is_free(index + 1)) return site.geometry.xattrs(index);
  }
}

struct Row {
  const char* name;
  Sector (*sector)(Site&);
  bool needs_a_memory = false;  // of a host that was mounted before
};

#define AT(sector) [](Site& site) -> Sector { return (void)site, sector; }
const Row rows[] = {
    {"sector 0", AT(superblock_address)},
    {"its copy", AT(superblock_copy_address)},
    {"the hosts' slots", AT(site.geometry.slot({0}))},
    {"free slots", AT(site.geometry.slot({8}))},
    {"events", AT(site.geometry.event_table)},
    {"regions", AT(site.region_of(*site.theirs))},
    {"the root's inode", AT(site.geometry.inode({0})), true},
    {"a writer's lease", AT(site.geometry.lease(site.theirs->id().index)), true},
    {"readers' lease", AT(site.geometry.lease(site.base->id().index)), true},
    {"the root's bucket", AT(site.geometry.directory({0}))},
    {"a lock record", AT(site.geometry.directory(site.locked->id().index))},
    {"a shared bucket", AT(site.shared_bucket_of("theirs"))},
    {"a journal page", AT(site.geometry.journal(site.cluster.volume(1).incarnation().slot, {3}))},
    {"a root page", AT(root_address(site.geometry, site.theirs->id().index).copies[0])},
    {"a leaf", AT(site.root_of(*site.theirs).leaf_address({0}).copies[1])},
};
#undef AT

// Three seeds in a row give each row every harm.
void for_each_row(uint64_t seed, void (*story)(Site&, const Row&, Harm)) {
  // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): the loop replaces the original
  const std::string label = run_label();
  for (uint64_t turn = seed; const Row& row : rows) {
    const Harm harm = all_harms[turn++ % all_harms.size()];
    set_run_label(fmt::format("{}, at {} with harm {}", label, row.name, int(harm)));
    Site site(seed);
    story(site, row, harm);
  }
}

SCENARIO(guests_run_through_any_destroyed_page) {
  for_each_row(seed, [](Site& site, const Row& row, Harm harm) {
    site.strike(row.sector(site), harm);
    for (CheckedFile* image : {site.ours, site.theirs}) site.populate(*image, 2, 5);
    site.use_names(2);
    site.require_refusal(2, "theirs");
    site.require_refusal(0, "base");
    site.require_its_lock();
    site.await_mending();
    for (CheckedFile* image : {site.ours, site.theirs})
      site.populate(*image, direct_entries + 1, 1);
    site.require_refusal(2, "theirs");
    site.require_refusal(0, "base");
    site.require_its_lock();
    site.finish();
  });
}

SCENARIO(no_destroyed_page_holds_up_a_takeover) {
  for_each_row(seed, [](Site& site, const Row& row, Harm harm) {
    site.populate(*site.theirs, 2, 2);
    site.populate(*site.theirs, direct_entries + 1, 1);
    const Sector sector = row.sector(site);
    site.faults.crash(site.life(1));
    site.strike(sector, harm);
    site.wait_for_recovery(site.life(1));
    CheckedFile& heir = site.open(2, "theirs");
    site.must(heir.set_access(Access::exclusive));
    site.must(heir.verify());
    site.populate(*site.ours, 2, 5);
    site.await_mending();
    site.require_its_lock();
    site.finish();
  });
}

SCENARIO(a_site_starts_from_nothing_beside_a_destroyed_page) {
  for_each_row(seed, [](Site& site, const Row& row, Harm harm) {
    if (row.needs_a_memory) return site.finish();
    site.populate(*site.theirs, 2, 2);
    const Sector sector = row.sector(site);
    for (size_t host : {0, 1, 2}) site.faults.crash(site.life(host));
    Life& writer = site.life(1);
    site.strike(sector, harm);
    site.mount(2);
    site.wait_for_recovery(writer);
    site.must(site.open(2, "theirs").verify());
    site.use_names(2);
    site.await_mending();
    site.finish();
  });
}

SCENARIO(a_protected_image_stays_so) {
  Site site(seed);
  const FileId file = site.must(site.client(0).lookup(in_root("spare0"))).id;
  site.must(site.cluster.volume(1).set_protected(file, true));
  site.strike(site.geometry.lease(file.index), all_harms[seed % 3]);
  site.must(site.cluster.volume(2).attributes(file));
  require(!site.cluster.run(site.cluster.volume(2).unlink(root_directory, "spare0")), "P10",
          "a protected image was deleted");
  site.must(site.cluster.volume(2).set_protected(file, false));
  site.finish();
}

SCENARIO(attributes_of_no_file_are_mended) {
  Site site(seed);
  site.strike(xattrs_of_no_file(site), all_harms[seed % 3]);
  site.await_mending();
  site.finish();
}

SCENARIO(only_an_operator_clears_a_files_attributes) {
  Site site(seed);
  Volume& volume = site.cluster.volume(0);
  site.strike(site.geometry.xattrs(site.ours->id().index), all_harms[seed % 3]);
  require(!site.cluster.run(volume.list_xattrs(site.ours->id())), "P10", "a loss was hidden");
  site.populate(*site.ours, 2, 2);
  require(site.must(volume.mend()).size() > 1, "P10", "a loss was not told");
  site.must(volume.list_xattrs(site.ours->id()));
  site.finish();
}

// Host 1 alone has seen the file, and dies with all of its data still in the journal.
SCENARIO(an_operator_sets_aside_a_file_whose_name_nobody_knows) {
  Stage stage(with_menders(seed));
  Volume& volume = stage.cluster.volume(0);
  OpenedFile made = stage.must(stage.cluster.volume(1).create(root_directory, "first", {}));
  const FileIndex index = made.handle->id().index;
  stage.must(volume.attributes(root_directory));
  Bytes data(page_bytes, 7), found(page_bytes);
  const iovec from = as_iovec(data), into = as_iovec(found);
  stage.must(made.handle->write(0, {&from, 1}));
  stage.must(made.handle->sync());
  if (seed % 2 == 0) stage.cluster.run_for(2s);
  // Any copy on the LUN has the wrong name.
  stage.must(stage.cluster.volume(1).rename(root_directory, "first", root_directory, "image",
                                            RenameMode::no_replace));
  stage.faults.crash(stage.life(1));
  const Sector page = mend::page_of(stage.cluster.geometry().inode(index));
  const Harm harm = all_harms[seed % 3];
  destroy(stage.referee, {page.value, page_sectors}, harm);
  if (harm != Harm::unreadable || seed % 2 == 0) stage.wait_for_recovery(stage.life(1));
  require(!stage.cluster.run(volume.lookup(root_directory, "image")), "P10", "a name was guessed");
  require(stage.cluster.array().is_spoilt({page.value, 1}) == (harm == Harm::unreadable), "P1",
          "a page that may come back was written over");

  stage.must(volume.mend());
  const std::string name = unsheltered_prefix(index) + "unnamed";
  const auto listing = stage.must(volume.list(root_directory));
  require(listing.size() == 1 && listing[0].name == name, "P10", "the file was not set aside");
  const std::unique_ptr<Handle> kept = stage.must(volume.open(listing[0].id));
  stage.must(kept->read(0, {&into, 1}));
  require(found == data, "P1", "the file has lost its data");
  stage.must(kept->close());
  stage.must(volume.unlink(root_directory, name));
  stage.finish();
}

SCENARIO(a_lost_map_holds_up_no_takeover_and_no_other_file) {
  Site site(seed);
  CheckedFile& sound = site.create(1, "sound");
  site.populate(sound, 0, 2);
  site.populate(*site.theirs, direct_entries + 1, 1);
  site.populate(*site.theirs, 2, 1);
  const bool is_root = seed % 2 == 0;
  const PageAddress lost = is_root ? root_address(site.geometry, site.theirs->id().index)
                                   : site.root_of(*site.theirs).leaf_address({0});
  site.faults.crash(site.life(1));
  for (Sector copy : lost.copies) site.strike(copy, seed % 4 < 2 ? Harm::noise : Harm::zeros);
  site.wait_for_recovery(site.life(1));
  site.must(site.open(2, "sound").verify());

  site.referee.note_failing_commands();
  const auto reopened = site.cluster.run(site.client(2).open(site.theirs->id()));
  require(reopened.has_value() != is_root, "P1", "a file with no root page was opened");
  if (is_root) return;
  site.must((*reopened)->read(2 * block_bytes, page_bytes));
  const Status read = site.cluster.run((*reopened)->read(direct_entries * block_bytes, page_bytes));
  require(failed_with(read, Code::damaged), "P1", "a lost leaf was read");
  site.must((*reopened)->close());
}

SCENARIO(a_page_that_another_host_can_read_is_left_alone) {
  Site site(seed);
  const Sector bucket = site.geometry.directory({0});
  SectorBytes before, after;
  site.cluster.array().peek(bucket, before);
  site.faults.fail_commands({medium_error, {"h2", {}, {Operation::read}, {{bucket.value, 1}}}});
  require(!site.cluster.run(site.client(2).lookup(in_root("ours"))), "P8", "the fault did nothing");
  site.cluster.array().peek(bucket, after);
  require(before == after, "P10", "a sound bucket was written over");
  site.finish();
}

// One host's zeros land after its neighbours have written their slots again.
SCENARIO(a_late_plain_write_is_only_more_damage) {
  Site site(seed);
  site.strike(site.geometry.slot({0}), Harm::unreadable);
  std::optional<san::CommandId> late;
  site.cluster.intercept = [&](Life& life, const san::CommandView& command) {
    const bool is_it = !late && command.operation == Operation::write_same &&
                       command.ranges.front().first == site.page.value;
    if (is_it) late = command.id;
    return is_it ? site.faults.hold(life, command.id, hold_inside, 2s) : san::Treatment{};
  };
  site.wait_until([&] { return late.has_value(); }, "the zeros are sent");
  site.wait_until([&] { return !site.cluster.array().is_spoilt({site.page.value, 1}); },
                  "another host has written zeros");
  site.cluster.run_for(3s);
  site.await_mending();
  site.require_refusal(0, "theirs");
  for (CheckedFile* image : {site.ours, site.theirs}) site.populate(*image, 2, 2);
  site.finish();
}

// The reply to host 1's claim is on its way while the lease is destroyed and host 0 mends it.
SCENARIO(a_claim_that_has_won_unseen_is_kept) {
  Site site(seed);
  CheckedFile& wanted = site.open(1, "spare0");
  const Sector lease = site.geometry.lease(wanted.id().index);
  bool is_sent = false;
  site.cluster.intercept = [&](Life& life, const san::CommandView& command) {
    const bool is_it = !is_sent && command.operation == Operation::compare_and_write &&
                       command.ranges.front().first == lease.value;
    is_sent |= is_it;
    return is_it ? site.faults.hold(life, command.id, hold_reply, 1400ms) : san::Treatment{};
  };
  const auto& taken = site.begin(wanted.set_access(Access::exclusive));
  site.wait_until([&] { return is_sent; }, "the claim is sent");
  site.cluster.run_for(5ms);
  site.strike(lease, Harm::noise);
  site.must(site.cluster.volume(0).attributes(wanted.id()));
  site.wait_until([&] { return taken.has_value(); }, "the claim is answered");
  require(taken->has_value(), "progress", "the claim failed");
  site.require_refusal(2, "spare0");
  site.finish();
}

// Host 1's release has won, and its reply is on its way. Host 0 has had the lease since.
SCENARIO(a_claim_that_was_given_up_unseen_stays_so) {
  Site site(seed);
  const Sector lease = site.geometry.lease(site.theirs->id().index);
  CheckedFile& next = site.open(0, "theirs");
  bool is_given_up = false, is_deaf = true;
  site.cluster.intercept = [&](Life& life, const san::CommandView& command) {
    if (&life != &site.life(1) || command.ranges.empty() || !is_deaf ||
        command.ranges.front().first != lease.value || command.ranges.front().count != 1) {
      return san::Treatment{};
    }
    const bool is_release = command.operation == Operation::compare_and_write;
    if (is_release && !std::exchange(is_given_up, true)) return san::Treatment{fail_late};
    return is_given_up && !is_release ? san::Treatment{medium_error} : san::Treatment{};
  };
  site.referee.note_failing_commands();
  site.begin(site.theirs->set_access(Access::none));
  site.wait_until([&] { return is_given_up; }, "the release is sent");
  site.cluster.run_for(10ms);
  site.must(next.set_access(Access::exclusive));
  site.must(next.set_access(Access::none));
  site.strike(lease, Harm::noise);
  site.must(site.cluster.volume(0).attributes(next.id()));
  require(site.must(site.cluster.volume(2).writer_of(next.id())).empty(), "P4",
          "the lease was given back to a host that had released it");
  is_deaf = false;
  site.finish();
}

// Host 1 has given the region back, and has yet to write the map that names its blocks.
SCENARIO(a_region_is_rebuilt_only_from_maps_that_are_written) {
  Site site(seed);
  const Sector root = root_address(site.geometry, site.theirs->id().index).copies[0];
  site.faults.hinder(
      site.life(1),
      {hold_in_fabric, {.operations = {Operation::write}, .sectors = {{root.value, 1}}}, 20s});
  site.populate(*site.theirs, 2, 24);
  site.cluster.run_for(2s);
  for (uint32_t first = 0; first < site.geometry.regions; first += page_sectors) {
    site.strike(site.geometry.region({first}), Harm::noise);
    site.must(site.cluster.volume(0).mend());
  }
  site.finish();
}

// Host 1's writes are queued, and it cannot write its slot again.
SCENARIO(the_owner_of_a_destroyed_slot_is_shut_out_before_its_replay) {
  Site site(seed);
  Life& stalled = site.life(1);
  site.faults.stall(stalled, hold_in_fabric, 5min);
  site.begin(site.theirs->write(0, page_bytes));
  site.strike(site.geometry.slot({0}), all_harms[seed % 3]);
  site.wait_for_recovery(stalled);
  CheckedFile& heir = site.open(2, "theirs");
  site.must(heir.set_access(Access::exclusive));
  site.populate(heir, 0, 1);
  site.cluster.array().clear_faults();
  site.cluster.run_for(1s);
  site.must(heir.verify());
  site.finish();
}

}  // namespace
}  // namespace atsfs::sim::mending
