// One read of a round is late, and the volume changes meanwhile. See map/look.h.
#include "tests/simulation/scenarios.h"
#include "tests/simulation/stage.h"

namespace atsfs::sim {
namespace {

constexpr Duration hold = 2200ms;  // for two checkpoints

Tripwire::Filter next_at(Life& host, san::Operation operation, Sector sector) {
  return [&host, operation, sector](Life& life, const san::CommandView& command) {
    return &life == &host && command.operation == operation &&
           command.ranges.front().first == sector.value;
  };
}

void hold_next(Stage& stage, Tripwire::Filter filter, Duration duration = hold) {
  stage.tripwire.arm(std::move(filter), 0, [&stage, duration](Life& life, const auto& command) {
    return stage.faults.hold(life, command.id, san::Effect::hold_in_fabric, duration);
  });
}

void wait_for_the_hold(Stage& stage) {
  stage.wait_until([&] { return !stage.tripwire.is_armed(); }, "the command is held");
}

void hold_next_read_of_records(Stage& stage, size_t host, FileId file) {
  const Sector lease = stage.cluster.geometry().lease(file.index);
  hold_next(stage, next_at(stage.life(host), san::Operation::read, lease));
}

// A new time in the inode would show the look that something has changed.
void hold_back_times(Stage& stage, FileId file) {
  const auto records_it = next_at(stage.life(1), san::Operation::compare_and_write,
                                  stage.cluster.geometry().inode(file.index));
  stage.cluster.intercept = [&stage, records_it, tripwire = stage.cluster.intercept](
                                Life& life, const san::CommandView& command) {
    if (!records_it(life, command)) return tripwire(life, command);
    return stage.faults.hold(life, command.id, san::Effect::hold_in_fabric, hold + 500ms);
  };
}

Task<Status> store(Task<Result<Attributes>> request, Attributes& into) {
  CO_ASSIGN(into, co_await request);
  co_return ok();
}

void finish_request(Stage& stage, const std::optional<Status>& outcome) {
  stage.wait_until([&] { return outcome.has_value(); }, "the request has returned");
}

// Host 1 has it open, and host 0 has seen all of it.
CheckedFile& well_known_image(Stage& stage) {
  CheckedFile& image = stage.create(1, "image");
  stage.populate(image, 0, 1);
  stage.cluster.run_for(2s);
  stage.must(stage.client(0).lookup(in_root("image")));
  return image;
}

SCENARIO(a_stat_shows_no_later_change_without_an_earlier_one) {
  Stage stage(small_cluster(seed, 2));
  CheckedFile& first = well_known_image(stage);
  const FileId file = first.id();
  stage.close(first);
  const Attributes before = stage.must(stage.client(0).lookup(in_root("image")));

  hold_next_read_of_records(stage, 0, file);
  Attributes seen;
  const auto& outcome = stage.begin(store(stage.client(0).attributes(file), seen));
  wait_for_the_hold(stage);
  stage.cluster.run_for(100ms);
  CheckedFile& image = stage.open(1, "image");
  stage.populate(image, 1, 1);
  stage.close(image);
  stage.must(stage.client(1).change_owner(file));
  finish_request(stage, outcome);
  require(seen.ownership.user != before.ownership.user && seen.size > before.size, "P10",
          "a stat has the new owner, and lacks the size that was closed before");
  stage.finish();
}

SCENARIO(a_stat_has_a_size_that_leaves_the_journal_meanwhile) {
  Stage stage(small_cluster(seed, 2));
  CheckedFile& image = well_known_image(stage);
  hold_back_times(stage, image.id());
  stage.populate(image, 1, 1);
  hold_next_read_of_records(stage, 0, image.id());
  require(stage.must(stage.client(0).attributes(image.id())).size == image.handle().size(), "P10",
          "a stat lacks a size that was fsynced");
  stage.finish();
}

SCENARIO(an_open_has_a_size_that_leaves_the_journal_meanwhile) {
  Stage stage(small_cluster(seed, 2));
  CheckedFile& image = well_known_image(stage);
  hold_back_times(stage, image.id());
  stage.populate(image, 1, 1);
  hold_next_read_of_records(stage, 0, image.id());
  const SharedFile opened = stage.must(stage.client(0).open(image.id()));
  const uint64_t size = opened->handle().size();
  stage.must(opened->close());
  require(size == image.handle().size(), "P10", "an open lacks a size that was fsynced");
  stage.finish();
}

SCENARIO(a_lookup_has_a_size_that_its_own_host_releases_meanwhile) {
  Stage stage(small_cluster(seed, 2));
  const Geometry& geometry = stage.cluster.geometry();
  CheckedFile& first = well_known_image(stage);
  const FileId file = first.id();
  stage.close(first);
  SharedFile image = stage.must(stage.client(0).open(file));
  stage.must(image->write(2 * block_bytes, page_bytes));
  stage.must(image->sync());
  const uint64_t size = image->handle().size();
  stage.must(stage.client(0).lookup(in_root("image")));

  auto writes_the_root = [&](Life& life, const san::CommandView& command) {
    return std::ranges::any_of(root_address(geometry, file.index).copies, [&](Sector copy) {
      return next_at(stage.life(0), san::Operation::write, copy)(life, command);
    });
  };
  hold_next(stage, writes_the_root, 300ms);
  const auto& closed = stage.begin(image->close());
  wait_for_the_hold(stage);
  stage.cluster.run_for(100ms);
  hold_next(stage,
            next_at(stage.life(0), san::Operation::read, geometry.directory(root_directory.index)));
  Attributes seen;
  const auto& outcome = stage.begin(store(stage.client(0).lookup(in_root("image")), seen));
  finish_request(stage, closed);
  image.reset();
  finish_request(stage, outcome);
  require(seen.size == size, "P10", "a lookup lacks a size that this host has fsynced");
  stage.finish();
}

Task<Status> create_and_close(Client& client, Place place) {
  CO_ASSIGN(SharedFile file, co_await client.create(place));
  co_return co_await file->close();
}

SCENARIO(a_create_does_not_miss_a_remover_that_leaves_meanwhile) {
  Stage stage(small_cluster(seed, 2));
  const Geometry& geometry = stage.cluster.geometry();
  const FileId directory = stage.must(stage.client(1).make_directory(in_root("directory")));
  hold_next(
      stage,
      next_at(stage.life(1), san::Operation::compare_and_write, geometry.inode(directory.index)),
      300ms);
  const auto& removed = stage.begin(stage.client(1).remove_directory(in_root("directory")));
  wait_for_the_hold(stage);
  stage.must(stage.client(0).lookup(in_root("directory")));

  // The round that follows the lock of the new name, and no earlier one.
  const Sector bucket = geometry.directory(directory.index);
  stage.tripwire.arm(
      next_at(stage.life(0), san::Operation::compare_and_write, bucket), 0, [&](auto&, auto&) {
        stage.tripwire.arm(
            next_at(stage.life(0), san::Operation::read, geometry.lease(directory.index)), 0,
            [&](Life& life, const san::CommandView& command) {
              return stage.faults.hold(life, command.id, san::Effect::hold_reply, hold);
            });
        return san::Treatment{};
      });
  const auto& created = stage.begin(create_and_close(stage.client(0), {directory, "file"}));
  finish_request(stage, removed);
  stage.must(stage.life(1).unmount());
  finish_request(stage, created);
  require(!*removed || !*created, "P2", "a file was made in a directory that had been removed");
  stage.finish();
}

}  // namespace
}  // namespace atsfs::sim
