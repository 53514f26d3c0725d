// A word that each holder of a HostLock leaves to the next, outside the run directory. It dates
// that directory for a daemon that finds no keeper: see mapped_memory.h.
//
// It is a mapped file in /dev/atsfs. That is in RAM, no backup of /run takes it along, and unlike
// /dev/shm only root can put a name there or fill it. Another user's daemon has a folder in
// /dev/shm.
#pragma once

#include <filesystem>
#include <memory>

#include "base/result.h"
#include "machine/host_lock.h"

namespace atsfs {

std::filesystem::path path_of_spare_witness(const HostLock& lock);
// If it has been lost, it starts at random.
Result<std::shared_ptr<uint64_t>> attach_spare_witness(const HostLock& lock);

}  // namespace atsfs
