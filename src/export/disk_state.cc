#include "export/disk_state.h"

#include <algorithm>

namespace atsfs::vhost {

bool may_follow(DiskState from, DiskState to) {
  using enum DiskState;
  const auto is_among = [to](std::initializer_list<DiskState> next) {
    return std::ranges::find(next, to) != next.end();
  };
  if (from == to) return true;
  switch (from) {
    case idle:
      return is_among({connected, released, refused, dead_and_idle});
    case connected:
      return is_among({serving, refused, idle, dead});
    case serving:
      return is_among({released, refused, idle, connected, interrupted});
    case released:
      return is_among({serving, refused, idle, connected, dead});
    case refused:
      return is_among({idle, connected, dead});
    case interrupted:
      return is_among({resume_refused, serving, dead, dead_and_idle});
    case resume_refused:
      return is_among({serving, dead, dead_and_idle});
    case dead:
      return is_among({dead_and_idle});
    case dead_and_idle:
      return is_among({dead});
  }
  return false;
}

}  // namespace atsfs::vhost
