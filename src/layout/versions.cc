#include "layout/versions.h"

#include <algorithm>

#include "base/hooks.h"

namespace atsfs {
namespace {

// The pages of `version` that no newer one hides, among those for which `is_seen` holds.
PageMask showing_through(const Versions& versions, const Version& version, auto is_seen) {
  PageMask pages = version.mask;
  for (const Version& other : versions) {
    if (other.rank() > version.rank() && is_seen(other.epoch)) pages = pages - other.mask;
  }
  return pages;
}

// Those who see one epoch.
struct Audience {
  std::vector<const Sight*> sights;
  bool is_pinned = false;

  bool all_see(Epoch epoch) const {
    if (!guard("fill_only_what_all_see")) return sights.back()->has(epoch);
    return std::ranges::all_of(sights, [&](const Sight* sight) { return sight->has(epoch); });
  }
};

Audience audience_of(Epoch epoch, const Viewers& viewers) {
  Audience audience;
  for (const Viewer& viewer : viewers.others) {
    if (!viewer.sight.has(epoch)) continue;
    audience.sights.push_back(&viewer.sight);
    audience.is_pinned |= viewer.is_pinned;
  }
  if (viewers.image && viewers.image->has(epoch)) audience.sights.push_back(&*viewers.image);
  return audience;
}

bool is_read(const Versions& versions, const Version& version, const Audience& audience) {
  return std::ranges::any_of(audience.sights, [&](const Sight* sight) {
    if (sight != audience.sights.back() && !guard("every_viewer_is_asked")) return false;
    auto is_seen = [&](Epoch epoch) { return sight->has(epoch); };
    return !showing_through(versions, version, is_seen).is_empty();
  });
}

// All who see a version see the same older ones, so any of them will do as `sight`.
bool lies_over_another(const Versions& versions, const Version& version, const Sight& sight) {
  return std::ranges::any_of(versions, [&](const Version& other) {
    return other.rank() < version.rank() && sight.has(other.epoch);
  });
}

}  // namespace

const Version* newest_seen(const Versions& versions, const Sight& sight) {
  const auto found =
      std::ranges::find_if(versions, [&](const Version& one) { return sight.has(one.epoch); });
  return found == versions.end() ? nullptr : &*found;
}

bool sees_a_block(const Versions& versions, const Sight& sight, bool lies_on_a_block) {
  const auto decisive = std::ranges::find_if(versions, [&](const Version& version) {
    return sight.has(version.epoch) && (version.has_data() || version.mask == PageMask::whole());
  });
  return decisive == versions.end() ? lies_on_a_block : decisive->has_data();
}

std::vector<PageSource> resolve(const Versions& versions, const Sight& sight, PageRun pages) {
  using enum PageSource::Kind;
  std::vector<PageSource> sources;
  PageMask wanted = PageMask::of(pages);
  for (const Version& version : versions) {
    if (wanted.is_empty()) break;
    if (!sight.has(version.epoch)) continue;
    for (const PageRun run : (wanted & version.mask).runs()) {
      sources.push_back({.pages = run,
                         .kind = version.has_data() ? block : zeros,
                         .block = version.data_block(),
                         .shift = int32_t(version.page_in_block(run.first) - run.first)});
    }
    wanted = wanted - version.mask;
  }
  for (const PageRun run : wanted.runs()) sources.push_back({run, origin});
  std::ranges::sort(sources, {}, [](const PageSource& source) { return source.pages.first; });
  return sources;
}

ChangedPages changes_between(const Versions& versions, const Sight& from, const Sight& to,
                             bool has_origin) {
  PageMask changed, defined, zeros;
  for (const Version& version : versions) {
    const bool was_seen = from.has(version.epoch), is_seen = to.has(version.epoch);
    if (was_seen != is_seen && (is_seen || guard("changes_look_at_both_sides"))) {
      changed = changed | version.mask;
    }
    if (!is_seen) continue;
    if (!version.has_data()) zeros = zeros | (version.mask - defined);
    defined = defined | version.mask;
  }
  if (!has_origin) zeros = zeros | (PageMask::whole() - defined);
  return {changed, changed & zeros};
}

Collection judge_version(const Versions& versions, const Version& version, const Viewers& viewers) {
  using enum Collection::Kind;
  if (version.entry.is_discarded()) return {keep};
  const Audience audience = audience_of(version.epoch, viewers);
  if (!is_read(versions, version, audience)) return {drop};
  if (audience.is_pinned && guard("pinned_versions_stay")) return {keep};

  const bool hides_data = (viewers.has_origin && guard("origin_counts_as_older")) ||
                          (lies_over_another(versions, version, *audience.sights[0]) &&
                           guard("zeros_stay_over_older_data"));
  if (!version.has_data() && !hides_data) return {drop};

  auto all_see = [&](Epoch epoch) { return audience.all_see(epoch); };
  const Version& target = *std::ranges::find_if(versions, all_see, &Version::epoch);
  if (target.rank() == version.rank()) return {keep};
  return {fill, target, showing_through(versions, version, all_see)};
}

}  // namespace atsfs
