#include "san/model/fault_table.h"

#include <algorithm>
#include <cctype>

namespace atsfs::san {
namespace {

bool covers(const Scope& scope, const Decoded& command) {
  if (!scope.operations.empty() && std::ranges::count(scope.operations, command.operation) == 0) {
    return false;
  }
  return !scope.sectors || std::ranges::any_of(command.ranges(), [&](SectorRange range) {
    return range.overlaps(*scope.sectors);
  });
}

// iSCSI names have no case, so an initiator on a host called Alpha says alpha.
bool is_same_name(std::string_view first, std::string_view second) {
  auto lower = [](unsigned char letter) { return std::tolower(letter); };
  return std::ranges::equal(first, second, {}, lower, lower);
}

bool use_one(std::atomic<uint64_t>& remaining) {
  uint64_t seen = remaining;
  while (seen > 0 && !remaining.compare_exchange_weak(seen, seen - 1)) {
  }
  return seen > 0;
}

}  // namespace

bool covers(const Scope& scope, const Nexus& nexus, SessionId session) {
  return (scope.host.empty() || is_same_name(scope.host, nexus.host())) &&
         (!scope.portal || scope.portal == nexus.portal) &&
         (!scope.newest_session || session <= scope.newest_session);
}

FaultId FaultTable::add(Fault fault) {
  // A spent hold stays, because clearing it is what releases its commands.
  std::erase_if(entries_, [](const auto& entry) {
    return entry.second.remaining == 0 && !is_hold(entry.second.fault.effect);
  });
  Entry& entry = entries_[++last_id_];
  entry.id = last_id_;
  entry.to_skip = fault.skip;
  entry.remaining = fault.count.value_or(UINT64_MAX);
  entry.fault = std::move(fault);
  return entry.id;
}

std::vector<std::pair<FaultId, Fault>> FaultTable::list() const {
  std::vector<std::pair<FaultId, Fault>> faults;
  for (const auto& [id, entry] : entries_) {
    Fault& copy = faults.emplace_back(id, entry.fault).second;
    if (copy.count) copy.count = entry.remaining.load();
  }
  return faults;
}

bool FaultTable::is_in_force(Effect effect, const Nexus& nexus, SessionId session) const {
  return std::ranges::any_of(entries_, [&](const auto& each) {
    const Entry& entry = each.second;
    return entry.fault.effect == effect && entry.remaining > 0 &&
           covers(entry.fault.scope, nexus, session);
  });
}

const FaultTable::Entry* FaultTable::take(Effect effect, const Nexus& nexus, SessionId session,
                                          const Decoded* command) {
  for (auto& [id, entry] : entries_) {
    const Scope& scope = entry.fault.scope;
    if (entry.fault.effect == effect && covers(scope, nexus, session) &&
        (!command || covers(scope, *command)) && !use_one(entry.to_skip) &&
        use_one(entry.remaining)) {
      return &entry;
    }
  }
  return nullptr;
}

}  // namespace atsfs::san
