#include "mend/signs_of_life.h"

#include <set>

#include "base/hooks.h"
#include "layout/status_page.h"
#include "mend/table_page.h"

namespace atsfs::mend {
namespace {

constexpr uint32_t ticks_until_silent = 2;
constexpr int looks_that_a_sign_lasts = 3;

bool are_two_of_a_page_silent(const Geometry& geometry, const Registry& registry) {
  std::set<Sector> pages;
  return std::ranges::any_of(registry.peers(), [&](const Peer& peer) {
    return peer.intact && peer.is_live() && peer.silent_ticks >= ticks_until_silent &&
           !pages.insert(page_of(geometry.slot(peer.slot))).second;
  });
}

}  // namespace

Task<> give_sign_of_life_if_due(HostSession& session, const Registry& registry) {
  if (!registry.is_janitor() || session.self().slot.value >= session.geometry().host_slots ||
      !are_two_of_a_page_silent(session.geometry(), registry) ||
      !guard("janitor_gives_signs_of_life")) {
    co_return;
  }
  Claim<StatusPage> page(session, status_page_table + session.self().slot.value, Lane::background);
  (void)co_await page.load();  // it may never have been written
  (void)co_await page.try_write(page.record(), ClaimedSector::Damage::overwrite);
}

Task<> LifeWatch::look() {
  const Geometry& geometry = session_.geometry();
  const auto table =
      co_await session_.read_table(status_page_table, geometry.host_slots, Lane::control);
  looks_until_stale_ = std::max(looks_until_stale_ - 1, 0);
  if (!table) co_return;
  for (const Peer& peer : std::span(registry_.peers()).first(geometry.host_slots)) {
    const auto page = decode<StatusPage>(sector_at(*table, peer.slot.value), geometry,
                                         status_page_table + peer.slot.value);
    const uint64_t version = page ? page->stamp.version : 0;
    uint64_t& known = versions_.try_emplace(peer.slot, version).first->second;
    if (std::exchange(known, version) < version && peer.slot != session_.self().slot)
      looks_until_stale_ = looks_that_a_sign_lasts;
  }
}

void LifeWatch::forget() {
  versions_.clear();
  looks_until_stale_ = 0;
}

}  // namespace atsfs::mend
