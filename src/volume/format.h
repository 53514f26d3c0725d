// Makes a LUN an empty volume. It writes only metadata, and the superblock last.
#pragma once

#include <string>

#include "base/runtime.h"
#include "device/device.h"
#include "layout/superblock.h"

namespace atsfs {

// A zero means "choose from the size of the LUN".
struct FormatOptions {
  std::string label;
  bool force = false;    // overwrite data; never a volume that is in use
  bool new_lun = false;  // no host has ever written to it
  // Nobody else can reach it, as in a simulation before it begins. No command line says so.
  bool has_no_rival = false;
  // The LUN was not free for the checks. That will do only if the volume on it needed the same.
  bool could_not_be_tested = false;
  Duration stale_window = default_stale_window;
  Duration grace = 0s;  // zero: the default, or the window if that is shorter
  bool timed_fencing = false;
  Duration max_io_delay = 0s;  // timed fencing only
  uint64_t region_bytes = 0;
  uint64_t journal_bytes = 0;  // for each host
  uint64_t max_bytes = 0;      // how far `grow` can take it
  uint32_t max_hosts = 0;
  uint32_t max_files = 0;
  Features features = Features::of_this_program();
  uint64_t drains_on = 0;  // as in the Superblock; 0 keeps what a volume on this LUN has recorded

  Deadlines deadlines() const {
    return {grace == 0s ? std::min(default_grace, stale_window) : grace, stale_window};
  }
};

// Code::exists for a volume that looks blank because its start has been wiped. It only reads.
Task<Status> refuse_remains_of_a_volume(Runtime& runtime, Device& device, FormatOptions options);

// `device` is open and has no key yet.
Task<Status> format_volume(Runtime& runtime, Device& device, FormatOptions options);

}  // namespace atsfs
