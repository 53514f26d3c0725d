#include "check/views/health.h"

#include <algorithm>

#include "check/views/file_count.h"
#include "check/views/peer_health.h"
#include "layout/journal.h"
#include "layout/region.h"

namespace atsfs::check {
namespace {

using Warnings = std::vector<Warning>;

constexpr uint64_t warning_percent = 90, critical_percent = 99;
constexpr Duration missed_for = 24h;  // after that, a host that never came back is taken as retired

std::string when_taken_over(Deadlines left) {
  auto in = [](Duration time) {
    return fmt::format("in {} s", std::chrono::ceil<std::chrono::seconds>(time).count());
  };
  if (left.stale_window == 0s)
    return "once a peer has watched it for the stale window, or for the grace and needs something "
           "of it";
  if (left.grace == left.stale_window) return in(left.stale_window);
  return fmt::format("{}, or {} a peer needs something of it", in(left.stale_window),
                     left.grace == 0s ? "as soon as" : in(left.grace) + " if");
}

void warn_of_host(const HostView& host, const Reader& reader, bool anyone_beats, Warnings& out) {
  const std::string& name = host.slot.name;
  const std::string age = format_duration(host.heartbeat_age.value_or(0s));
  const char* mount_one = "mount the volume on any host; it will recover the others";
  if (host.is_silent && anyone_beats) {
    out.push_back(
        {Health::warning, "host_silent", fmt::format("{} has had no heartbeat for {}", name, age),
         fmt::format(
             "it will be taken over {}; if you know that it is dead, 'atsfs evict' does so now",
             when_taken_over(*host.time_left))});
  } else if (host.is_silent) {
    out.push_back({Health::critical, "host_silent",
                   fmt::format("{} has had no heartbeat for {}, and no host is there to take over",
                               name, age),
                   mount_one});
  } else if (host.slot.state == SlotState::fencing) {
    out.push_back(
        {anyone_beats ? Health::warning : Health::critical, "takeover",
         fmt::format("{} is being taken over{}{}", name, host.recoverer.empty() ? "" : " by ",
                     host.recoverer),
         anyone_beats ? "wait; if it takes over a minute, read the recoverer's log" : mount_one});
  } else if (host.slot.state == SlotState::recovered &&
             host.slot.beat_at > reader.runtime().wall_time() - missed_for) {
    out.push_back({Health::warning, "host_down",
                   fmt::format("{} was taken over and has not come back", name),
                   "start its VMs on another host, and mount the volume on it again"});
  } else if (host.slot.state == SlotState::live && host.slot.bulletin.overdue_beats > 0) {
    out.push_back(
        {Health::warning, "takeover",
         fmt::format("the array does not answer a command that {} sent for a takeover", name),
         "it tries again, or gives the job up; if this lasts, look for stuck I/O on the array"});
  } else if (host.slot.state == SlotState::live && host.slot.bulletin.hungry) {
    out.push_back({Health::warning, "host_hungry",
                   fmt::format("{} is waiting for other hosts to give it space", name),
                   "if this lasts, free some space"});
  }
}

void warn_of_room(const VolumeStatus& status, const Geometry& geometry, Warnings& out) {
  const uint64_t percent = 100 * status.hosts.used_blocks / geometry.data_blocks();
  if (percent >= warning_percent) {
    out.push_back({percent >= critical_percent ? Health::critical : Health::warning, "space_low",
                   fmt::format("the volume is {}% full", percent),
                   "delete or trim images, or enlarge the LUN and run 'atsfs grow'"});
  }
  const FileCount& count = status.count;
  const uint64_t indexes_in_use = uint64_t(1) + count.files + count.directories + count.orphans;
  if (100 * indexes_in_use / geometry.files >= warning_percent) {
    out.push_back({Health::warning, "files_low",
                   fmt::format("{} of {} files are in use", indexes_in_use, geometry.files),
                   "delete files, or move some to another volume"});
  }
  if (status.hosts.free_slots == 0) {
    out.push_back({Health::warning, "registry_full",
                   fmt::format("all {} host slots are taken", geometry.host_slots),
                   "unmount a host before you add another"});
  }
}

void warn_of_volume(const VolumeStatus& status, const Reader& reader, Warnings& out) {
  const Superblock& superblock = reader.superblock();
  const char* run_check = "run 'atsfs check'";
  for (const Reader::Flaw& flaw : reader.flaws()) {
    out.push_back({Health::critical, "damage", flaw.message, run_check});
  }
  if (status.hosts.damaged_slots + status.damaged_files > 0) {
    out.push_back({Health::critical, "damage",
                   fmt::format("damaged metadata in {} host slots and {} files",
                               status.hosts.damaged_slots, status.damaged_files),
                   run_check});
  }
  if (superblock.under_repair) {
    out.push_back({Health::critical, "under_repair", "a repair has begun, and no host can mount",
                   "if it is not still running, run 'atsfs check --repair' again"});
  }
  if (superblock.timed_fencing) {
    out.push_back({Health::warning, "timed_fencing",
                   fmt::format("fencing is by timer: a write or a host that stalls for over {} "
                               "can corrupt images",
                               format_duration(superblock.max_io_delay)),
                   "move to a LUN with persistent reservations"});
  }
  if (superblock.timed_fencing && reader.device().info().has_lios_own_backstore) {
    out.push_back({Health::critical, "unfit_lun", std::string(for_one_host),
                   fmt::format("keep one host mounted at most, and {}", leave_lios_backstore)});
  }
}

Task<Status> warn_of_ruined_journals(const Reader& reader, Warnings& out) {
  CO_ASSIGN(const auto events, co_await survey_events(reader));
  for (const EventRecord& event : events) {
    if (!event.end_was_ruined || event.time < reader.runtime().wall_time() - missed_for) continue;
    out.push_back({Health::warning, "journal_end_ruined", describe_ruined_end(event.victim_name),
                   "a write that is cut off can leave that, and then nothing is lost; if the array "
                   "has reported damage, check the disks of that host's guests"});
  }
  co_return ok();
}

// Returns the blocks that they hold.
Task<Result<uint64_t>> count_files(const Reader& reader, std::set<FileIndex> suspects,
                                   VolumeStatus& status) {
  CO_ASSIGN(const auto files, co_await survey_files(reader, {.suspects = suspects}));
  CO_TRY(co_await add_to_count(reader, files, status.count));
  uint64_t in_files = 0;
  for (const FileView& file : files) {
    in_files += file.live_blocks + file.map_blocks;
    status.damaged_files += file.is_damaged;
    status.blocks_being_freed += file.discarded_blocks;
    if (file.path.empty() && !file.is_kept_for_clones)
      status.blocks_being_freed += file.live_blocks + file.map_blocks;
  }
  co_return in_files;
}

// What hosts have met may have been mended since, so it is looked at again.
Task<Status> go_by_the_count(const Reader& reader, std::set<FileIndex> suspects,
                             VolumeStatus& status) {
  suspects.merge(suspects_of(status.hosts.hosts));
  suspects.insert(status.count.damaged.begin(), status.count.damaged.end());
  CO_ASSIGN(const auto files, co_await examine_files(reader, suspects));
  status.damaged_files = std::ranges::count_if(files, &FileView::is_damaged);
  status.blocks_being_freed = status.hosts.pending_frees;
  co_return ok();
}

Task<Result<uint64_t>> estimate_zeroed_blocks(const Reader& reader) {
  constexpr uint64_t piece_regions = 512, most_pieces = 32;
  const Geometry& geometry = reader.geometry();
  const uint64_t stride = std::max(piece_regions, divide_up(geometry.regions, most_pieces));
  uint64_t regions = 0, blocks = 0;
  const Reader::SectorVisitor count = [&](Sector address, std::span<const uint8_t> bytes) {
    const Found<RegionRecord> region = decode<RegionRecord>(bytes, geometry, address);
    ++regions;
    if (region && region->record.zeroed) {
      blocks += geometry.region_blocks - region->record.used.count();
    }
  };
  for (uint64_t first = 0; first < geometry.regions; first += stride) {
    const Extent piece{geometry.region_table + first,
                       std::min(piece_regions, geometry.regions - first)};
    CO_TRY(co_await reader.scan(piece, count));
  }
  co_return blocks* geometry.regions / regions;
}

}  // namespace

Task<Result<VolumeStatus>> survey_status(const Reader& reader, LocalHost local) {
  VolumeStatus status;
  CO_ASSIGN(const auto published, co_await read_file_count(reader, life_of_a_count));
  const bool has_many =
      published && uint64_t(published->files) + published->directories > few_files;
  uint64_t in_files = 0;
  if (!has_many) {
    CO_ASSIGN(in_files, co_await count_files(reader, local.suspects, status));
  }
  CO_ASSIGN(status.hosts, co_await survey_hosts(reader));
  if (has_many) {
    status.count = *published;
    CO_TRY(co_await go_by_the_count(reader, local.suspects, status));
  }
  CO_ASSIGN(status.zeroed_blocks, co_await estimate_zeroed_blocks(reader));
  // Hosts report their use with their next heartbeat, so the files may already show more.
  status.hosts.used_blocks =
      std::max(status.hosts.used_blocks, std::min(in_files, reader.geometry().data_blocks()));

  warn_of_volume(status, reader, status.warnings);
  CO_TRY(co_await warn_of_ruined_journals(reader, status.warnings));
  if (!reader.superblock().timed_fencing) {
    CO_ASSIGN(const bool is_reserved, co_await reader.device().is_reserved());
    if (!is_reserved) {
      status.warnings.push_back({Health::critical, "no_reservation",
                                 "the array has lost the LUN's reservation",
                                 "stop atsfs on every host that uses this LUN, then mount one with "
                                 "--restore-reservation"});
    }
  }
  const bool anyone_beats = std::ranges::any_of(status.hosts.hosts, [](const HostView& host) {
    return host.slot.state == SlotState::live && !host.is_silent;
  });
  for (const HostView& host : status.hosts.hosts) {
    warn_of_host(host, reader, anyone_beats, status.warnings);
  }
  CO_TRY(co_await warn_of_peers(reader, status.hosts.hosts, local.name, status.warnings));
  warn_of_room(status, reader.geometry(), status.warnings);
  std::ranges::sort(status.warnings, std::greater(), &Warning::level);
  co_return status;
}

Health health_of(const std::vector<Warning>& warnings) {
  Health health = Health::ok;
  for (const Warning& warning : warnings) health = std::max(health, warning.level);
  return health;
}

}  // namespace atsfs::check
