// Joins small reads that are waiting for their turns, and lie near each other, into one command.
// Each is still sent after it was asked for, so no caller's order changes.
#pragma once

#include <map>
#include <span>

#include "base/semaphore.h"
#include "device/device.h"

namespace atsfs::check {

class GatheredReads {
 public:
  GatheredReads(Runtime& runtime, Device& device, uint32_t commands_at_once)
      : runtime_(runtime), device_(device), turns_(runtime, commands_at_once) {}

  // Like read_sectors().
  Task<Status> read(Sector first, std::span<uint8_t> into);

 private:
  struct Wanted;

  std::vector<Wanted*> take_around(const Wanted& leader);
  Task<> read_together(std::vector<Wanted*> batch);

  Runtime& runtime_;
  Device& device_;
  Semaphore turns_;
  std::multimap<Sector, Wanted*> waiting_;
};

}  // namespace atsfs::check
