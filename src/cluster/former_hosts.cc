#include "cluster/former_hosts.h"

#include "claim/claim.h"
#include "claim/fencing.h"
#include "layout/former_hosts.h"

namespace atsfs {
namespace {

// The session hears of features only once it has joined.
bool has_the_table(HostSession& session) {
  return (session.superblock().features | session.features()).has(Feature::initiator_names);
}

}  // namespace

// A host that has come back has ended its own sessions.
bool awaits_the_table(HostSession& session, std::span<const Peer> peers, const SlotRecord& slot,
                      const HostIdentity& joiner) {
  if (has_the_table(session) || !may_have_left_a_name(slot) ||
      !session.fencing().keeps_a_reservation() || slot.name.starts_with(commands_name_prefix))
    return false;
  auto is_its_next_life = [&](const Peer& peer) {
    return peer.is_live() && peer.record.name == slot.name;
  };
  const bool has_come_back = slot.reason == TakeoverReason::restarted || slot.name == joiner.name ||
                             std::ranges::any_of(peers, is_its_next_life);
  return !has_come_back;
}

// A joiner has ended the sessions of its own name, and of its own machine.
Task<Status> remember_former_host(HostSession& session, SlotRecord slot, uint64_t machine_id) {
  const bool is_its_own = slot.initiator != 0 ? slot.initiator == session.device().initiator().name
                                              : slot.machine_id == machine_id;
  if (!has_the_table(session) || !may_have_left_a_name(slot) || is_its_own) co_return ok();
  if (!guard("reused_slot_is_remembered")) co_return ok();
  // The last step comes round to the first place again, and takes it from whoever has it.
  for (uint64_t step = 0; step <= former_hosts; ++step) {
    Claim<SlotRecord> place(session, former_host_table + (slot.key + step) % former_hosts);
    const Result<bool> written = co_await place.try_write(slot, ClaimedSector::Damage::overwrite);
    if (failed_with(written, Code::damaged)) continue;  // some other record has strayed there
    CO_ASSIGN(bool is_stored, written);
    if (!is_stored && (!may_have_left_a_name(place.record()) || step == former_hosts)) {
      CO_ASSIGN(is_stored, co_await place.try_write(slot));
    }
    if (is_stored || place->key == slot.key) break;
  }
  co_return ok();
}

Task<std::vector<Sector>> find_former_owners(HostSession& session) {
  std::vector<Sector> found;
  const uint64_t name = session.device().initiator().name;
  if (name == 0) co_return found;
  const Result<Bytes> table =
      co_await session.read_table(former_host_table, former_hosts, Lane::metadata);
  for (uint64_t index = 0; table && index < former_hosts; ++index) {
    if (slot_in(std::span(*table).subspan(index * sector_bytes, sector_bytes)).initiator == name)
      found.push_back(former_host_table + index);
  }
  co_return found;
}

}  // namespace atsfs
