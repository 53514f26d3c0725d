// What the stories about the end of a clone's origin have in common.
#pragma once

#include "tests/simulation/scenarios/clone_stage.h"

namespace atsfs::sim {

inline bool reads_any(const san::CommandView& command, Extent extent) {
  return command.operation == san::Operation::read &&
         command.ranges[0].first < extent.first.value + extent.sectors &&
         extent.first.value < command.ranges[0].first + command.ranges[0].count;
}

class HeirStage : public CloneStage {
 public:
  using CloneStage::CloneStage;

  ImageContext& context(size_t host) { return cluster.volume(host).snapshots().context(); }
  LeaseRecord lease_of(FileId file) {
    Bytes pair(2 * sector_bytes);
    cluster.array().peek(cluster.geometry().lease(file.index), pair);
    return decode_file(pair, cluster.geometry(), file.index).value().lease;
  }
  RootPage root_of(FileId file) { return must(read_root(context(0).session, file, true)).page; }

  void delete_file(CheckedFile& file, std::string name, size_t host = 0) {
    close(file);
    delete_snapshots_of(*this, host, name);
    must(client(host).unlink(in_root(std::move(name))));
  }
  uint64_t used_blocks() {
    const check::BlockTotals blocks = require_consistent(cluster).blocks;
    return blocks.data - blocks.free;
  }
  void await_used_blocks(uint64_t wanted) {
    const Duration deadline = cluster.world().elapsed() + reclaim_limit(cluster.options().format);
    for (uint64_t used = 0; (used = used_blocks()) != wanted; cluster.run_for(window() / 3)) {
      require(cluster.world().elapsed() < deadline, "P5", "{} blocks are used, and not {}", used,
              wanted);
    }
  }
  // Until the tripwire is disarmed.
  void refuse_reads_of(std::array<Sector, 2> sectors) {
    referee.note_failing_commands();
    auto reads_one = [=](Life&, const san::CommandView& command) {
      return reads_any(command, {sectors[0], 1}) || reads_any(command, {sectors[1], 1});
    };
    tripwire.arm(reads_one, 0, [=, this](Life&, const san::CommandView&) {
      refuse_reads_of(sectors);
      return refusal;
    });
  }
};

}  // namespace atsfs::sim
