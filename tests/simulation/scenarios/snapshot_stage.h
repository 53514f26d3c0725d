// What the stories about snapshots begin with.
#pragma once

#include "map/snapshots.h"
#include "tests/simulation/cluster/plane_driver.h"
#include "tests/simulation/stage.h"
#include "tests/simulation/users/checked_snapshots.h"

namespace atsfs::sim {

inline constexpr san::Treatment refusal{.effect = san::Effect::medium_error};

inline bool writes_data(const san::CommandView& command) {
  return command.operation == san::Operation::write && !writes_metadata(command);
}

inline bool writes_a(Magic magic, const san::CommandView& command) {
  return writes_metadata(command) && magic_of(command.request.data) == magic;
}

// A file keeps its name while it has any.
inline void delete_snapshots_of(Stage& stage, size_t host, const std::string& name) {
  const FileId file = stage.must(stage.cluster.volume(host).lookup(root_directory, name)).id;
  CheckedSnapshots snapshots(stage.referee);
  stage.must(snapshots.remove_all(stage.life(host), file));
}

// Host 0 holds an image of 4 MiB, with two pages of data in each of the first two.
class SnapshotStage : public Stage {
 public:
  explicit SnapshotStage(ClusterOptions options) : Stage(std::move(options)) {
    must(image.set_access(Access::exclusive));
    image.use_thread(the_core);
    must(image.truncate(4 * block_bytes));
    populate(image, 0, 2);
  }

  Task<Status> take(std::string name) { return snapshots.take(life(0), image, std::move(name)); }
  Task<Status> remove(std::string name) {
    return snapshots.remove(life(0), image, std::move(name));
  }
  // False if there is no such snapshot.
  bool verify(size_t host, CheckedFile& file, const std::string& name) {
    for (uint64_t block = 0; block < 4; ++block) {
      const Status status =
          cluster.run(snapshots.read(life(host), file, name, block * block_bytes));
      if (failed_with(status, Code::not_found)) return false;
      require(status.has_value(), "P1", "snapshot {} cannot be read", name);
    }
    return true;
  }
  void hold_next_data_write(Duration duration) {
    tripwire.arm([](Life&, const auto& command) { return writes_data(command); }, 0,
                 [=, this](Life& sender, const san::CommandView& command) {
                   return faults.hold(sender, command.id, san::Effect::hold_in_fabric, duration);
                 });
  }
  // The array takes so many writes of a table, and refuses the rest until the tripwire is disarmed.
  void refuse_table_after(uint64_t writes) {
    referee.note_failing_commands();
    tripwire.arm([](Life&, const auto& command) { return writes_a(SnapshotTable::magic, command); },
                 writes,
                 [this](Life&, const san::CommandView&) {
                   refuse_table_after(0);
                   return refusal;
                 });
  }
  CheckedFile& move_to(size_t host) {
    CheckedFile& file = open(host, "image");
    must(file.set_access(Access::exclusive));
    return file;
  }
  CheckedFile& crash_and_move_to(size_t host) {
    tripwire.disarm();
    faults.crash(life(0));
    wait_for_recovery(life(0));
    return move_to(host);
  }

  CheckedFile& image = create(0, "image");
  CheckedSnapshots snapshots{referee};
};

// The referee knows nothing of rollbacks, so this file is its own judge.
class RolledBackFile : public Stage {
 public:
  // It has the snapshots "long" and then "short", and has changed since.
  explicit RolledBackFile(uint64_t seed) : Stage(small_cluster(seed, 2)) {
    file = must(cluster.volume(0).create(root_directory, "disk", {0644})).handle;
    uint8_t filling = 0x80;
    for (const auto& [name, size] :
         {std::pair("long", 3 * MiB), {"short", MiB + 100}, {"", 2 * MiB}}) {
      must(file->truncate(size));
      const Bytes data(5000, ++filling);
      const iovec from = as_iovec(data);
      for (const uint64_t offset : {uint64_t(filling), size - data.size()})
        must(file->write(offset, {&from, 1}));
      contents[name] = read_all(*file);
      if (*name) must(take_snapshots({file->image().content().get()}, name, {}));
    }
  }

  Bytes read_all(Handle& handle) {
    Bytes bytes(4 * MiB);
    const iovec into = as_iovec(bytes);
    bytes.resize(must(handle.read(0, {&into, 1}), "P1"));
    return bytes;
  }
  static Task<Status> roll(Handle& handle, std::string name) {
    CO_ASSIGN(const Pass pass, co_await handle.image().begin_change(handle.user(), std::nullopt));
    co_return co_await roll_back(*pass, name);
  }
  void roll_to_each_and_end(Handle& handle, size_t host) {
    for (const char* name : {"long", "short", "long"}) {
      must(roll(handle, name));
      require(read_all(handle) == contents[name], "P1", "it is not as '{}' was", name);
    }
    must(handle.close());
    delete_snapshots_of(*this, host, "disk");
    must(cluster.volume(host).unlink(root_directory, "disk"));
    finish({});
  }

  std::unique_ptr<Handle> file;
  std::map<std::string, Bytes> contents;
};

}  // namespace atsfs::sim
