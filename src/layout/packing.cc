#include "layout/packing.h"

#include <algorithm>

#include "base/hooks.h"

namespace atsfs {

bool is_pinned(const Version& version, const Viewers& viewers) {
  return std::ranges::any_of(viewers.others, [&](const Viewer& other) {
    return other.is_pinned && other.sight.has(version.epoch);
  });
}

std::optional<Version> version_to_pack(const Versions& versions, const Viewers& viewers) {
  auto is_worth_it = [&](const Version& version) {
    if (!version.entry.is_live() || version.mask.count() > most_pages_to_pack ||
        version.epoch > last_packed_epoch || is_pinned(version, viewers))
      return false;
    const auto sealer = std::ranges::find_if(
        viewers.others, [&](const Viewer& other) { return other.sight.has(version.epoch); });
    return sealer != viewers.others.end() && std::ranges::any_of(versions, [&](const auto& other) {
             return other.epoch < version.epoch && other.entry.is_live() &&
                    sealer->sight.has(other.epoch);
           });
  };
  auto has_work = [&](const Version& version) {
    return judge_version(versions, version, viewers).kind != Collection::Kind::keep;
  };
  const auto found = std::find_if(versions.rbegin(), versions.rend(), is_worth_it);
  if (found == versions.rend()) return std::nullopt;
  // What a guest is about to write may count as garbage, and is no matter here.
  auto is_in_the_way = [&](const Version& other) {
    return other.epoch <= found->epoch && has_work(other);
  };
  return std::ranges::any_of(versions, is_in_the_way) ? std::nullopt : std::optional(*found);
}

size_t members_of_a_pack(std::span<const PlacedVersion> members) {
  size_t count = 0;
  for (uint32_t pages = 0; count < members.size(); ++count) {
    pages += members[count].version.mask.count();
    if (pages > pages_per_block) break;
  }
  return count;
}

void PackCensus::note_versions(const Versions& versions) {
  for (const Version& version : versions) {
    if (version.is_packed() && guard("used_pack_stays")) used_.insert(version.packed.pack);
  }
}

std::vector<PlacedVersion> PackCensus::unused() const {
  std::vector<PlacedVersion> found;
  for (const auto& [block, owner] : owners_) {
    if (!used_.contains(block)) found.push_back(owner);
  }
  return found;
}

}  // namespace atsfs
