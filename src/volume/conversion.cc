#include "volume/conversion.h"

#include <spdlog/spdlog.h>

#include <map>

#include "base/hooks.h"
#include "claim/settings_note.h"
#include "cluster/feature_switch.h"
#include "layout/former_hosts.h"
#include "volume/volume.h"

namespace atsfs {
namespace {

using Hosts = std::map<SlotIndex, Stamped<SlotRecord>>;

Features beyond_the_format() { return Features::released() - Features::of_the_format(); }

bool is_an_older_host(const SlotRecord& slot) {
  return !slot.is_reusable() && beyond_the_format() - slot.known_features;
}

Task<Result<Hosts>> read_older_hosts(HostSession& session) {
  CO_ASSIGN(const std::vector<Stamped<SlotRecord>> slots, co_await read_every_slot(session));
  Hosts hosts;
  for (SlotIndex index; index.value < slots.size(); ++index) {
    if (is_an_older_host(slots[index.value].record)) hosts[index] = slots[index.value];
  }
  co_return hosts;
}

Task<Status> require_silence(HostSession& session, const Hosts& at_first) {
  CO_ASSIGN(const Hosts now, co_await read_older_hosts(session));
  for (const auto& [index, slot] : now) {
    const auto before = at_first.find(index);
    const bool is_silent =
        before != at_first.end() && before->second.stamp.version == slot.stamp.version;
    if (is_silent || !guard("conversion_needs_every_host_unmounted")) continue;
    co_return fail(Code::busy,
                   "{} has the volume mounted; stop its guests and unmount it, on every host",
                   slot.record.name);
  }
  co_return ok();
}

// Only reads that come back in time count, since a stall of the array silences every host.
Task<Status> watch_for_a_grace(HostSession& session, const Hosts& hosts) {
  const Duration grace = session.superblock().grace(), interval = session.beat_interval();
  spdlog::warn("{} has not unmounted; waiting {} to see whether it still runs",
               hosts.begin()->second.record.name, format_duration(grace));
  for (Duration watched{}; watched <= grace;) {
    const Instant began = session.runtime().now();
    CO_TRY(co_await session.sleep(interval));
    CO_TRY(co_await require_silence(session, hosts));
    if (session.runtime().now() - began <= std::max<Duration>(2 * interval, 1s))
      watched += interval;
  }
  co_return ok();
}

Task<Status> note_that_no_session_is_left(HostSession& session) {
  for (const Sector address : {superblock_copy_address, superblock_address}) {
    Claim<Superblock> superblock(session, address);
    CO_TRY(co_await superblock.load_and_update([](Superblock& next) {
      next.reserved.back() = names_were_always_recorded;
      set_forerunners(next, Forerunners::none);
      return Decision::write;
    }));
  }
  co_return ok();
}

Task<Result<bool>> shut_out(HostSession& session, bool has_no_old_sessions) {
  CO_TRY(require_no_repair(session.superblock()));
  CO_ASSIGN(const Hosts hosts, co_await read_older_hosts(session));
  if (!hosts.empty()) CO_TRY(co_await watch_for_a_grace(session, hosts));
  if (guard("conversion_shuts_out_older_releases_first")) {
    CO_TRY(co_await switch_on_if(session, beyond_the_format(),
                                 [&](Features) { return require_silence(session, hosts); }));
  }
  if (has_no_old_sessions) CO_TRY(co_await note_that_no_session_is_left(session));
  co_return true;
}

}  // namespace

Task<Status> shut_out_older_releases(HostSession& session, bool has_no_old_sessions) {
  ATSFS_ASSERT(beyond_the_format() && !session.self());
  CO_TRY(co_await with_a_note(session, shut_out(session, has_no_old_sessions)));
  co_return ok();
}

Task<Status> finish_conversion(Volume& volume) {
  const std::vector<Peer> peers = volume.registry().peers();
  for (const Peer& peer : peers) {
    if (is_an_older_host(peer.record)) CO_TRY(co_await volume.evict(peer.record.name));
  }
  CO_TRY(co_await volume.switch_on(Features::of_this_program()));
  co_return ok();
}

}  // namespace atsfs
