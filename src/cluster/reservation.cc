#include "cluster/reservation.h"

#include <map>
#include <set>

#include "base/hooks.h"

namespace atsfs {
namespace {

constexpr Duration observer_key_life = 1h;  // an observer has no slot, and `check` may run for long

bool is_named(const Registry& registry, Key key) {
  return std::ranges::any_of(registry.peers(), [&](const Peer& peer) {
    return peer.record.key == key.value && !peer.record.is_reusable();
  });
}

// A host that is restarting has two slots, and one set of keys.
KeyCensus take_census(const HostSession& session, const Registry& registry) {
  KeyCensus census;
  std::set<std::string_view> names;
  for (const Peer& peer : registry.peers()) {
    if (peer.slot == session.self().slot && !registry.is_janitor()) census.rank = names.size();
    if (peer.record.is_reusable()) continue;
    names.insert(peer.record.name);
    census.limit = std::max<size_t>(census.limit, peer.record.key_limit);
  }
  census.hosts = names.size();
  return census;
}

// `unnamed_since` is in the heartbeat's healthy time.
Task<Status> sweep_keys(HostSession& session, Registry& registry, Duration now,
                        std::map<Key, Duration>& unnamed_since) {
  CO_ASSIGN(auto keys, session.watch(co_await session.device().registered_keys()));
  std::erase_if(unnamed_since, [&](auto& entry) {
    return !std::ranges::binary_search(keys, entry.first) || is_named(registry, entry.first);
  });
  for (Key key : keys) {
    bool is_host = is_kind(key, KeyKind::host);
    if (!(is_host || is_kind(key, KeyKind::observer)) || is_named(registry, key)) continue;
    // A joiner registers before it has a slot, and may wait a whole grace for one.
    Duration life = is_host ? 2 * session.superblock().grace() : observer_key_life;
    if (now - unnamed_since.try_emplace(key, now).first->second < life) continue;
    CO_TRY(co_await registry.refresh());  // it may have just found one
    if (is_named(registry, key)) continue;
    reached("leftover_key_swept");
    CO_TRY(session.watch(co_await session.device().preempt(key)));
  }
  co_return ok();
}

}  // namespace

Task<> watch_reservation(HostSession& session, Registry& registry, Heartbeat& heartbeat) {
  ATSFS_ASSERT(session.self());  // so a slot names its own key, which it must never sweep
  std::map<Key, Duration> unnamed_since;
  for (uint64_t tick = 1; co_await heartbeat.next_tick(); ++tick) {
    heartbeat.tell_key_limit(session.device().share_keys(take_census(session, registry)));
    // A joiner that finds every slot taken has to wait, so its time begins again.
    const bool spares_keys = !registry.has_free_slot() && guard("full_table_spares_keys");
    if (spares_keys) unnamed_since.clear();
    auto is_time = [&](Duration period) {
      return tick % std::max<uint64_t>(period / session.beat_interval(), 1) == 0;
    };
    if (is_time(session.superblock().stale_window)) {
      Result<bool> reserved = session.watch(co_await session.device().is_reserved());
      if (reserved ? !*reserved : reserved.error().code == Code::unsupported) {
        session.fence("the LUN's reservation is gone, so nothing keeps a fenced host out");
      }
    }
    if (is_time(session.superblock().grace()) && registry.is_janitor()) {
      (void)co_await sweep_keys(session, registry, heartbeat.healthy_time(), unnamed_since);
    }
  }
}

}  // namespace atsfs
