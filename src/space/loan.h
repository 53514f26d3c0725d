// A dirty block, lent to a write that will cover all of it and so needs no zeros.
//
// Invariants:
// - Whatever was sent to the block is flushed before the loan ends, even if it failed.
// - The block gets into a file only after a write of all of it is durable. Until then it is free
//   and dirty, here and on the disk, so a crash exposes nothing.
#pragma once

#include "space/regions.h"

namespace atsfs {

class Loan {
 public:
  // The region must have an idle dirty block.
  Loan(HostSession& session, Regions& regions, RegionPointer region);
  Loan(const Loan&) = delete;
  ~Loan();

  Block block() const { return block_; }
  // Runs `write`, which covers the block, and makes it durable.
  Task<Status> fill(Task<Status> write);
  // After fill() has succeeded. The record that takes the block must follow before the next wait.
  HeldRegion* spend();

 private:
  Regions& regions_;
  const RegionPointer region_;
  std::vector<uint32_t> batch_;
  const Block block_;
};

}  // namespace atsfs
