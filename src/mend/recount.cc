#include "mend/recount.h"

#include <spdlog/spdlog.h>

#include "check/miscount.h"

namespace atsfs::mend {

// The slot is read before the count, so of two hosts that count together only one corrects it.
Task<Status> recount_used_space(HostSession& session, Registry& registry) {
  const auto not_now = fail(Code::not_ready, "the used space cannot be counted just now");
  CO_TRY(co_await registry.refresh_all());
  const auto free = std::ranges::find_if(
      registry.peers(), [](const Peer& peer) { return peer.record.is_reusable(); });
  if (free == registry.peers().end()) co_return not_now;
  Claim<SlotRecord> slot(session, session.geometry().slot(free->slot), Lane::background);
  CO_TRY(co_await slot.load());
  CO_ASSIGN(const auto reader, co_await check::Reader::open(session.runtime(), session.device()));
  CO_ASSIGN(const auto missing, session.watch(co_await check::find_miscount(reader)));
  if (missing == 0) co_return ok();
  CO_ASSIGN(const auto again, session.watch(co_await check::find_miscount(reader)));
  if (!missing || missing != again || !slot->is_reusable()) co_return not_now;

  // A sweeper may have written the slot meanwhile, which changes no count.
  const SlotRecord before = slot.record();
  const auto used = int64_t(uint64_t(before.bulletin.used) + *missing);
  CO_TRY(co_await slot.update([&](SlotRecord& next) {
    if (next.number != before.number || next.bulletin.used != before.bulletin.used)
      return Decision::leave;
    next.bulletin.used_at_tail = next.bulletin.used = used;
    return Decision::write;
  }));
  if (slot->number != before.number || slot->bulletin.used != used) co_return not_now;
  spdlog::warn("corrected the count of used space by {} blocks", *missing);
  co_return co_await registry.learn_from(slot);
}

}  // namespace atsfs::mend
