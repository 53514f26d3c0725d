// The latest commands that were slow or failed, and the paths that went down, for `atsfs report`.
// The list is the process's, so it outlasts a rejoin. Any thread may call, and no decision rests on
// it.
#pragma once

#include <vector>

#include "device/scsi/path.h"

namespace atsfs {

struct Incident {
  enum class Kind : uint8_t { slow, unanswered, busy, failed, aborted, lost, path_down };

  WallTime first, last;
  uint64_t count = 1;  // like ones that follow closely count as one
  Kind kind = Kind::slow;
  std::string path;
  std::string command;  // the longest of them, in words and with none of its data
  std::string detail;   // the sense in words, or why the path is down
  Duration took{};      // 0 if a worker had it
};

inline constexpr Duration slow_command = 1s;
inline constexpr size_t most_incidents = 500;

const char* name_of(Incident::Kind kind);

// It ignores a command that was quick, and had an answer that atsfs expects.
void note_ending(Runtime& runtime, const Path& path, const Command& command, const Reply& reply,
                 Duration took);
void note_incident(Runtime& runtime, Incident incident);
std::vector<Incident> recent_incidents();  // the oldest first

}  // namespace atsfs
