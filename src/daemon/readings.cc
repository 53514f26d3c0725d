#include "daemon/readings.h"

#include <algorithm>
#include <cmath>

namespace atsfs {

std::vector<Reading> take_readings(const Rejoiner& rejoiner, Activity& activity) {
  auto total = [](const char* name, uint64_t value, const char* help) {
    return Reading{name, Reading::Kind::total, double(value), help};
  };
  auto level = [](const char* name, auto value, const char* help) {
    return Reading{name, Reading::Kind::level, double(value), help};
  };
  std::shared_ptr<Volume> volume = rejoiner.volume();
  VolumeCounters counters = volume->counters();
  SpaceUsage space = volume->space_usage();
  std::vector<PathState> paths = rejoiner.device().paths();
  size_t sessions = 0, refused_sessions = 0, worker_sessions = 0;
  for (const PathState& path : paths) {
    sessions += path.sessions;
    refused_sessions += path.refusals.size();
  }
  for (ThreadId worker{1}; worker.value <= rejoiner.device().workers(); ++worker) {
    worker_sessions += volume->can_use(worker);
  }
  const auto held_images = std::ranges::count_if(activity.meters(), [](const auto& each) {
    return each.second.lock()->limiter.brake.is_on();
  });
  return {
      total("first_writes", counters.first_writes, "Writes into a block that was not mapped"),
      total("pool_waits", counters.pool_waits, "First writes that waited for a zeroed block"),
      total("blocks_zeroed", counters.blocks_zeroed, "Blocks zeroed for the pool"),
      total("blocks_zeroed_ahead", counters.blocks_zeroed_ahead, "Blocks zeroed for the reserve"),
      total("blocks_freed", counters.blocks_freed, "Blocks given back to their regions"),
      total("region_claims_won", counters.region_claims_won, "Regions claimed"),
      total("region_claims_lost", counters.region_claims_lost, "Claims lost to another host"),
      total("journal_writes", counters.journal_writes, "Writes to this host's journal"),
      total("checkpoints", counters.checkpoints, "Checkpoints of this host's journal"),
      total("takeovers", counters.takeovers, "Other hosts that this host recovered"),
      total("fences", rejoiner.fences(), "Times that this host was fenced"),
      total("damage_met", activity.damage_met(), "Requests that failed for damaged metadata"),
      level("fenced", volume->is_fenced(), "1 while this host is fenced and has not rejoined"),
      level("heartbeat_age_seconds", in_seconds(counters.heartbeat_age),
            "Time since this host's last heartbeat"),
      level("silent_hosts", counters.silent_hosts,
            "Peers that have been silent for the grace, and that nobody has needed yet"),
      level("next_takeover_seconds", in_seconds(counters.until_takeover),
            "Time until the first silent peer is taken over in any case; 0 if there is none"),
      level("pool_blocks", counters.pool_blocks, "Zeroed blocks that are ready"),
      level("reserve_blocks", counters.reserve_blocks,
            "Free blocks that are zeroed ahead for all hosts; 0 but on the host that fills them"),
      level("reserve_target_blocks", counters.reserve_target_blocks,
            "The most that this host would zero ahead"),
      level("filling_reserve", counters.is_filling_reserve,
            "1 while this host tops up the reserve, or waits for the array to have time for it"),
      level("zeroing_bytes_per_second", counters.zeroing_bytes_per_second,
            "How fast the array zeroed when this host last asked; 0 if it has not"),
      level("owned_regions", counters.owned_regions, "Regions that this host owns"),
      level("blocks_waiting_to_be_freed", counters.blocks_waiting_to_be_freed,
            "Blocks on this host's lists of frees"),
      level("journal_used_bytes", counters.journal_used_bytes, "Journal not yet checkpointed"),
      level("journal_bytes", counters.journal_bytes, "Size of this host's journal"),
      level("map_cache_bytes", counters.map_cache_bytes, "Memory that holds block maps"),
      level("origin_cache_bytes", counters.origin_cache_bytes,
            "Memory that holds data of templates"),
      total("origin_bytes_spared", counters.origin_bytes_spared,
            "Bytes of templates that clones read from that memory"),
      level("open_images", counters.open_images, "Files that are open on this host"),
      level("held_images", held_images, "Images that are held to their share of a busy array"),
      level("volume_bytes", space.total_bytes, "Size of the volume"),
      level("volume_used_bytes", space.is_use_known ? double(space.used_bytes) : NAN,
            "Space in use on the whole volume"),
      level("workers", rejoiner.device().workers(), "Threads that can take over busy guests"),
      level("worker_sessions", worker_sessions, "Workers that have a session"),
      total("requests_on_workers", activity.totals().requests_on_workers,
            "Guests' requests that a worker served by itself"),
      level("sessions", sessions, "Sessions with the array that work"),
      level("refused_sessions", refused_sessions, "Extra sessions that the array has refused"),
      level("paths", paths.size(), "Paths to the LUN"),
      level("usable_paths", std::ranges::count(paths, true, &PathState::usable),
            "Paths to the LUN that work"),
      level("standby_paths", std::ranges::count(paths, "standby", &PathState::state),
            "Paths to a port that the array keeps on standby"),
      level("spare_paths", std::ranges::count(paths, "spare", &PathState::state),
            "Paths that have no key until another path fails"),
  };
}

}  // namespace atsfs
