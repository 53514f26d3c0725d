// Each command for snapshots, cut off at every step, and repeated after others have gone on from
// whatever it had done. journal/commands-once.md has the table.
#include "image/image.h"
#include "tests/simulation/crashes/interruption.h"
#include "tests/simulation/scenarios.h"
#include "tests/simulation/scenarios/snapshot_stage.h"

namespace atsfs::sim {
namespace {

const SnapshotCall first_call{.request = {7}}, repetition{.request = {7}, .is_repeated = true};

// A file that nobody holds. It is longer than its snapshot "s", and has other bytes.
class OnceStage : public Stage {
 public:
  explicit OnceStage(uint64_t seed) : Stage(small_cluster(seed, 3)), seed_(seed) {
    const auto made = must(cluster.volume(1).create(root_directory, "disk", {0644})).handle;
    file = made->id();
    must(made->close());
    write(0, snapshotted);
    must(on(1).create({file}, "s"));
    write(0, Bytes(3 * page_bytes, 0x82));
    cluster.run_for(window());
  }

  Snapshots& on(size_t host) { return cluster.volume(host).snapshots(); }
  bool has(const std::string& name) { return !must(on(2).aim_at_all({file}, name)).empty(); }
  // As a reader finds it, who settles nothing.
  SnapshotTable table() { return must(read_snapshot_table(on(2).context().session, file)); }
  void hold() {
    holder = must(cluster.volume(1).open(file));
    must(holder->set_access(Access::exclusive));
  }
  void write(uint64_t offset, const Bytes& bytes) {
    const auto handle = must(cluster.volume(1).open(file));
    const iovec from = as_iovec(bytes);
    must(handle->write(offset, {&from, 1}));
    must(handle->sync());
    must(handle->close());
  }
  Bytes read() {
    const auto handle = must(cluster.volume(2).open(file));
    Bytes bytes(MiB);
    const iovec into = as_iovec(bytes);
    bytes.resize(must(handle->read(0, {&into, 1})));
    must(handle->close());
    return bytes;
  }
  // False if the command has fewer steps on that host.
  bool cut_off(size_t host, uint64_t step, Task<Status> command) {
    Interruption interruption(*this, all_manners[(seed_ + step) % all_manners.size()]);
    tripwire.arm_for_step(life(host), step, interruption.action());
    begin(std::move(command));
    const bool struck = interruption.wait(window() / 2);
    tripwire.disarm();
    if (struck) interruption.wait_for_recovery();
    return struck;
  }
  void refuse_table_after(uint64_t writes) {
    referee.note_failing_commands();
    tripwire.arm([](Life&, const auto& command) { return writes_a(SnapshotTable::magic, command); },
                 writes,
                 [this](Life&, const san::CommandView&) {
                   refuse_table_after(0);
                   return refusal;
                 });
  }
  void end() {
    if (holder) must(std::exchange(holder, nullptr)->close());
    delete_snapshots_of(*this, 2, "disk");
    must(cluster.volume(2).unlink(root_directory, "disk"));
    finish({});
  }

  const Bytes snapshotted = Bytes(page_bytes, 0x81);
  FileId file;
  std::unique_ptr<Handle> holder;

 private:
  uint64_t seed_;
};

SCENARIO(a_repeated_create_does_not_bring_back_a_deleted_snapshot) {
  for (const bool is_held : {false, true}) {
    for (uint64_t step = 0, struck = 1; struck; ++step) {
      OnceStage stage(seed);
      if (is_held) stage.hold();
      struck = stage.cut_off(0, step, stage.on(0).create({stage.file}, "new", first_call));
      const bool was_taken = stage.has("new");
      if (was_taken) stage.must(stage.on(2).remove(stage.file, "new"));
      stage.must(stage.on(2).create({stage.file}, "new", repetition), "P11");
      require(stage.has("new") != was_taken, "P11", "step {} took it twice, or never", step);
      stage.end();
    }
  }
}

SCENARIO(a_repeated_create_fails_only_if_the_table_may_have_forgotten_it) {
  for (const bool was_taken : {false, true}) {
    OnceStage stage(seed);
    auto take_and_delete = [&](size_t count) {
      for (; count > 0; --count) {
        stage.must(stage.on(1).create({stage.file}, "other"));
        stage.must(stage.on(1).remove(stage.file, "other"));
      }
    };
    take_and_delete(max_past_requests + 1);
    SnapshotCall again = repetition;
    again.count_before = stage.must(stage.on(0).count_past_requests({stage.file}));
    if (was_taken) {
      stage.must(stage.on(0).create({stage.file}, "new", first_call));
      stage.must(stage.on(1).remove(stage.file, "new"));
    }
    take_and_delete(max_past_requests);
    stage.hold();
    const Status status = stage.cluster.run(stage.on(0).create({stage.file}, "new", again));
    require(stage.has("new") != was_taken && status.has_value() != was_taken, "P11",
            "it took it twice, or never");
    stage.end();
  }
}

SCENARIO(a_repeated_resize_spares_a_later_shrink) {
  constexpr uint64_t larger = 8 * page_bytes;
  for (const bool is_held : {false, true}) {
    for (uint64_t step = 0, struck = 1; struck; ++step) {
      OnceStage stage(seed);
      if (is_held) stage.hold();
      SnapshotCall again = repetition;
      again.count_before = stage.must(stage.on(0).count_shrinks(stage.file));
      struck = stage.cut_off(0, step, stage.on(0).resize(stage.file, larger));
      if (!is_held) stage.hold();
      const bool was_made = stage.read().size() == larger;
      if (was_made) stage.must(stage.holder->truncate(3 * page_bytes));
      const Status status = stage.cluster.run(stage.on(2).resize(stage.file, larger, again));
      require((stage.read().size() == larger) != was_made && status.has_value() != was_made, "P11",
              "step {} grew it twice, or never", step);
      stage.end();
    }
  }
}

SCENARIO(a_repeated_deletion_spares_a_later_snapshot_of_that_name) {
  for (const bool is_held : {false, true}) {
    for (uint64_t step = 0, struck = 1; struck; ++step) {
      OnceStage stage(seed);
      if (is_held) stage.hold();
      const Aim aim = stage.must(stage.on(0).aim_at(stage.file, "s"));
      struck = stage.cut_off(0, step, stage.on(0).remove(aim, first_call));
      const bool was_deleted = !stage.has("s");
      // As after `atsfs receive`, even its identity is the same.
      if (was_deleted) stage.must(stage.on(2).create({stage.file}, "s", {aim.snapshot.identity}));
      stage.must(stage.on(2).remove(aim, repetition), "P11");
      stage.must(stage.on(2).remove_all({aim}, repetition), "P11");
      require(stage.has("s") == was_deleted, "P11", "step {} deleted two, or none", step);
      require(!stage.cluster.run(stage.on(2).roll_back(aim, {})), "P11",
              "a rollback took a namesake");
      stage.end();
    }
  }
}

SCENARIO(a_repeated_rollback_keeps_what_was_written_after_the_first) {
  for (const uint64_t offset : {uint64_t(0), 2 * page_bytes}) {
    for (uint64_t step = 0, struck = 1; struck; ++step) {
      OnceStage stage(seed);
      const Aim aim = stage.must(stage.on(0).aim_at(stage.file, "s"));
      struck = stage.cut_off(0, step, stage.on(0).roll_back(aim, first_call));
      const bool was_made = stage.read()[0] == stage.snapshotted[0];
      stage.write(offset, Bytes(page_bytes, 0x83));
      const Bytes written = stage.read();
      const Status status = stage.cluster.run(stage.on(2).roll_back(aim, repetition));
      require(stage.read() == (was_made ? written : stage.snapshotted), "P11",
              "step {} rolled back twice, or never", step);
      require(status.has_value() == (stage.read().size() == aim.size), "P11",
              "step {} gave the wrong answer", step);
      stage.end();
    }
  }
}

SCENARIO(a_repeated_rollback_is_finished_if_nobody_has_written) {
  for (uint64_t step = 0, struck = 1; struck; ++step) {
    OnceStage stage(seed);
    const Aim aim = stage.must(stage.on(0).aim_at(stage.file, "s"));
    struck = stage.cut_off(0, step, stage.on(0).roll_back(aim, first_call));
    stage.cluster.run_for(stage.window());
    stage.must(stage.on(2).roll_back(aim, repetition), "P11");
    require(stage.read() == stage.snapshotted, "P11", "step {} left it unfinished", step);
    stage.end();
  }
}

SCENARIO(a_failed_command_takes_back_nothing_that_a_reader_has_seen) {
  using Command = Task<Status> (Snapshots::*)(FileId, std::string);
  const std::array<Command, 3> commands{&Snapshots::remove, &Snapshots::make_clonable,
                                        &Snapshots::roll_back};
  for (const Command command : commands) {
    for (const uint64_t copies : {0, 1}) {
      OnceStage stage(seed);
      if (command != commands.back()) stage.hold();
      stage.refuse_table_after(copies);
      require(!stage.cluster.run((stage.on(1).*command)(stage.file, "s")), "progress",
              "it did not fail");
      const SnapshotTable seen = stage.table();
      const uint8_t shown = stage.read()[0];
      stage.tripwire.disarm();
      stage.must(stage.on(1).create({stage.file}, "next"));
      SnapshotTable settled = stage.table();
      settled.snapshots.pop_back();
      require(settled.snapshots == seen.snapshots && stage.read()[0] == shown, "P11",
              "the table went back");
      stage.end();
    }
  }
}

// On one host, where the lease keeps neither out.
SCENARIO(a_removal_and_a_snapshot_never_both_succeed) {
  for (Duration lead = -6ms; lead < 6ms; lead += 200us) {
    Stage stage(small_cluster(seed, 2));
    stage.must(stage.life(0).unmount());
    stage.mount(0);
    Volume& volume = stage.cluster.volume(0);
    auto handle = stage.must(volume.create(root_directory, "disk", {0644})).handle;
    const FileId file = handle->id();
    const bool renames = lead / 200us % 2 == 0;
    if (renames)
      stage.must(stage.must(volume.create(root_directory, "new", {0644})).handle->close());
    auto take = [&] { return volume.snapshots().create({file}, "s"); };
    auto remove = [&] {
      return renames
                 ? volume.rename(root_directory, "new", root_directory, "disk", RenameMode::replace)
                 : volume.unlink(root_directory, "disk");
    };
    const auto& first = stage.begin(lead < 0ms ? remove() : take());
    stage.cluster.run_for(std::chrono::abs(lead));
    const auto& second = stage.begin(lead < 0ms ? take() : remove());
    stage.wait_until([&] { return first && second; }, "both have returned");
    require(first->has_value() != second->has_value(), "P11", "both succeeded, or neither");
    stage.must(std::exchange(handle, nullptr)->close());
    if ((lead < 0ms ? second : first)->has_value()) delete_snapshots_of(stage, 1, "disk");
    for (const char* name : {"disk", "new"})
      std::ignore = stage.cluster.run(stage.cluster.volume(1).unlink(root_directory, name));
    stage.finish({});
  }
}

}  // namespace
}  // namespace atsfs::sim
