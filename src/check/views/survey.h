// A quick, read-only look at who is on a volume and what is in it, for operators. It proves
// nothing and nothing is decided by it, so unlike the protocol it may compare hosts' clocks.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "check/reading/registry.h"
#include "layout/caps.h"

namespace atsfs::check {

struct HostView {
  Incarnation incarnation;
  SlotRecord slot;
  std::optional<Duration> heartbeat_age;  // while it is live or being taken over
  bool is_silent = false;                 // live, and not seen to beat
  std::string recoverer;
  // While it is silent, the time left of each deadline. Peers that saw less of the silence are
  // later.
  std::optional<Deadlines> time_left;
};

struct HostSurvey {
  std::vector<HostView> hosts;  // by name; an ended life only if it is the last of that name
  uint32_t free_slots = 0;
  uint32_t damaged_slots = 0;
  uint64_t used_blocks = 0, held_blocks = 0, pending_frees = 0;
};

// If some heartbeat looks old, this watches for a few seconds: it may be only a clock that is off.
Task<Result<HostSurvey>> survey_hosts(const Reader& reader);

struct FileView {
  FileId id;
  std::string path;  // empty for an orphan
  FileKind kind = FileKind::regular;
  Ownership ownership;
  uint64_t size = 0;
  uint64_t live_blocks = 0, discarded_blocks = 0, map_blocks = 0;
  Block first_block;              // none if the file begins with a hole
  std::string writer, successor;  // host names, or empty
  std::vector<std::string> readers;
  bool is_damaged = false;
  Caps caps;  // only after survey_caps()
};

// Every file in use, by path. The root is among them only if it is damaged.
Task<Result<std::vector<FileView>>> survey_files(const Reader& reader);

// A record that cannot be read shows no caps. A check reports it.
Task<Status> survey_caps(const Reader& reader, std::vector<FileView>& files);

// The last few takeovers of each slot, oldest first.
Task<Result<std::vector<EventRecord>>> survey_events(const Reader& reader);

}  // namespace atsfs::check
