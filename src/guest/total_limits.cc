#include "guest/total_limits.h"

#include "share/cost.h"

namespace atsfs {
namespace {

constexpr Duration want_lasts = 1s;

uint64_t part_of(uint64_t limit, double part) {
  if (limit == 0 || part >= 1) return limit;
  return std::max<uint64_t>(uint64_t(double(limit) * part), 1);
}

}  // namespace

std::shared_ptr<Limiter> TotalLimits::limiter_of(TotalLimit limit) {
  if (!limit.caps) return nullptr;
  Account& account = accounts_[limit.directory];
  if (account.caps != limit.caps) {
    account = {limit.caps, std::make_shared<Limiter>()};
    account.limiter->set(limit.caps);
  }
  return account.limiter;
}

uint16_t TotalLimits::Measure::note(Instant now, double rate, uint64_t limit, bool is_in_debt) {
  if (limit == 0) return 0;
  if (is_in_debt) wants_more_until = now + want_lasts;
  part = smoothed(part, std::min(rate / double(limit), 1.0));
  return now < wants_more_until ? whole_limit : uint16_t(part * whole_limit);
}

void TotalLimits::look(Instant now, Duration elapsed, Scheduler& scheduler) {
  std::erase_if(accounts_, [](const auto& each) { return each.second.limiter.use_count() == 1; });
  const FleetDemand fleet = accounts_.empty() ? FleetDemand{} : scheduler.fleet();
  const double seconds = in_seconds(elapsed);
  std::vector<LimitUse> uses;
  for (auto& [directory, account] : accounts_) {
    const Limiter::Charges charges = account.limiter->take_charges(now);
    const LimitUse use{uint16_t(directory.index.value),
                       account.requests.note(now, double(charges.requests) / seconds,
                                             account.caps.requests, charges.owes_for_requests),
                       account.bytes.note(now, double(charges.bytes) / seconds, account.caps.bytes,
                                          charges.owes_for_bytes)};
    if (use.requests > 0 || use.bytes > 0) uses.push_back(use);
    account.limiter->adjust(
        {part_of(account.caps.requests, fleet.part_of_limit(use.directory, &LimitUse::requests)),
         part_of(account.caps.bytes, fleet.part_of_limit(use.directory, &LimitUse::bytes))});
  }
  scheduler.tell_of_limits(std::move(uses));
}

}  // namespace atsfs
