#include "mend/roll_call.h"

#include "base/hooks.h"
#include "mend/rebuild.h"
#include "mend/testimony.h"

namespace atsfs::mend {
namespace {

constexpr int looks_per_beat = 8;
constexpr uint32_t ticks_until_passed_over = 3;

bool is_beating(const Peer& peer) {
  return peer.is_live() && peer.intact && peer.silent_ticks < ticks_until_passed_over;
}

Sector page_in(MendingCall call) { return {call.page * page_sectors}; }

}  // namespace

RollCall::RollCall(HostSession& session, Registry& registry, Heartbeat& heartbeat,
                   Takeovers& takeovers, Journal& journal, const Recollection& recollection)
    : session_(session),
      registry_(registry),
      heartbeat_(heartbeat),
      takeovers_(takeovers),
      journal_(journal),
      recollection_(recollection),
      wake_(session.runtime()) {}

void RollCall::start() {
  session_.background().spawn(answer_calls());
  session_.background().spawn([](RollCall* self) -> Task<> {
    while (co_await self->heartbeat_.next_tick()) self->wake_.notify_all();
  }(this));
}

const Peer* RollCall::leader() const {
  const auto found = std::ranges::find_if(registry_.peers(), [](const Peer& peer) {
    return is_beating(peer) && peer.record.bulletin.call.number != 0;
  });
  return found == registry_.peers().end() ? nullptr : &*found;
}

Task<> RollCall::answer_calls() {
  while (co_await session_.wait(wake_)) {
    const Peer* caller = leader();
    if (!caller || !session_.self()) continue;
    const MendingCall call = caller->record.bulletin.call;
    if (heartbeat_.bulletin().answer.number == call.number) continue;
    const Result<MendingAnswer> given = co_await answer(call);
    if (!given) continue;
    heartbeat_.bulletin().answer = *given;
    heartbeat_.announce_soon();
  }
}

Task<Status> RollCall::await_own(MendingCall call, std::function<bool()> is_so) {
  while (!is_so()) {
    CO_TRY(co_await session_.sleep(session_.beat_interval() / looks_per_beat));
    if (!leader() || leader()->record.bulletin.call != call) co_return fail(disturbed());
  }
  co_return ok();
}

Task<Result<MendingAnswer>> RollCall::answer(MendingCall call) {
  const Sector page = page_in(call);
  const Geometry& geometry = session_.geometry();
  if (kind_at(geometry, page) == Kind::none) CO_TRY(co_await session_.reread_superblock());
  const Kind kind = kind_at(geometry, page);
  if (kind == Kind::none) co_return fail(Code::invalid, "no record belongs there");
  MendingAnswer given{call.number};
  if (!call.has_drafts) {
    CO_ASSIGN(const TablePage found, co_await TablePage::read(session_, page));
    given.can_read = found.unreadable().empty();
    if (kind == Kind::files && !given.can_read) {
      const auto proved = co_await prove_copies(session_, recollection_, page);
      given.remembered = session_.watch(proved).value_or(0);
    }
    co_return given;
  }

  // This life may yet inherit its locks, and the caller has to wait for its end anyway.
  auto is_an_earlier_life = [&](const Peer& peer) {
    const SlotRecord& own = registry_.peer(session_.self().slot).record;
    return own.is_joining && peer.record.key != own.key && !peer.record.is_reusable() &&
           peer.record.name == own.name && peer.record.machine_id == own.machine_id;
  };
  auto is_still = [&] {
    if (kind == Kind::directories && std::ranges::any_of(registry_.peers(), is_an_earlier_life))
      return false;
    if (kind != Kind::slots)
      return recollection_.is_quiet(page) || !guard("answer_outwaits_claims");
    for (uint32_t index = 0; index < page_sectors; ++index) {
      if (takeovers_.is_active({uint16_t(page + index - geometry.slot_table)})) return false;
    }
    return true;
  };
  CO_TRY(co_await await_own(call, is_still));
  Drafts drafts(session_, call);
  CO_TRY(co_await drafts.load());
  CO_TRY(co_await testify(session_, registry_, recollection_, drafts));
  if (kind == Kind::regions && guard("answer_outwaits_a_checkpoint")) {
    const Sequence end = journal_.mark().sequence;
    CO_TRY(co_await await_own(call, [&] { return !journal_.may_be_replayed(end); }));
  }
  co_return given;
}

MendingCall RollCall::new_call(Sector page, bool has_drafts) const {
  const auto number = uint32_t(session_.runtime().random() % UINT32_MAX + 1);
  return {number, uint32_t(page.value / page_sectors), has_drafts};
}

Task<Status> RollCall::announce(MendingCall call) {
  heartbeat_.bulletin().call = call;
  CO_TRY(co_await heartbeat_.announce());
  wake_.notify_all();
  co_return co_await registry_.refresh_all();
}

void RollCall::hang_up() {
  if (std::exchange(heartbeat_.bulletin().call, {}) != MendingCall{}) heartbeat_.announce_soon();
}

Task<Status> RollCall::look_again(Duration deadline) {
  if (session_.self() != caller_) co_return fail(disturbed());
  if (heartbeat_.healthy_time() > deadline)
    co_return fail(Code::not_ready, "some host does not answer; see 'atsfs status'");
  CO_TRY(co_await session_.sleep(session_.beat_interval() / looks_per_beat));
  wake_.notify_all();
  co_return co_await registry_.refresh_all();
}

Task<Status> RollCall::take_turn(Sector page) {
  caller_ = session_.self();
  const MendingCall call = new_call(page, false);
  const Duration deadline = heartbeat_.healthy_time() + 2 * session_.patience();
  auto is_at_it = [&](const Peer& peer) {
    const MendingCall& theirs = peer.record.bulletin.call;
    return is_beating(peer) && peer.slot != session_.self().slot && theirs.number != 0 &&
           theirs.page == call.page;
  };
  CO_TRY(co_await registry_.refresh());
  for (bool has_called = false;;) {
    if (!has_called && std::ranges::none_of(registry_.peers(), is_at_it)) {
      CO_TRY(co_await announce(call));
      has_called = true;
    }
    if (has_called && leader() && leader()->slot == session_.self().slot) co_return ok();
    CO_TRY(co_await look_again(deadline));
    CO_ASSIGN(const TablePage found, co_await TablePage::read(session_, page));
    if (found.is_sound()) co_return ok();
  }
}

Task<Result<MendingAnswer>> RollCall::hear_who_can_read() {
  MendingAnswer all{heartbeat_.bulletin().call.number};
  const Duration deadline = heartbeat_.healthy_time() + session_.patience();
  for (std::set<Incarnation> heard;;) {
    bool has_heard_all = true;
    for (const Peer& peer : registry_.peers()) {
      const MendingAnswer& theirs = peer.record.bulletin.answer;
      if (theirs.number == all.number) {
        heard.insert(peer.incarnation());
        all.can_read |= theirs.can_read;
        all.remembered |= theirs.remembered;
      }
      has_heard_all &= !is_beating(peer) || heard.contains(peer.incarnation());
    }
    if (has_heard_all) co_return all;
    CO_TRY(co_await look_again(deadline));
  }
}

Task<Result<Drafts>> RollCall::gather(const TablePage& found) {
  const MendingCall call = new_call(found.first(), true);
  Drafts drafts(session_, call);
  CO_TRY(co_await drafts.place(found));
  CO_TRY(co_await announce(call));
  heard_.clear();
  const bool is_of_slots = kind_at(session_.geometry(), found.first()) == Kind::slots;
  CO_TRY(co_await hear_all(drafts, is_of_slots ? Until::being_fenced : Until::ended));
  co_return drafts;
}

Task<Status> RollCall::hear_latecomers(Drafts& drafts) {
  if (!guard("mender_hears_latecomers")) co_return ok();
  CO_TRY(co_await registry_.refresh_all());
  co_return co_await hear_all(drafts, Until::drained);
}

Task<Status> RollCall::hear_all(Drafts& drafts, Until until) {
  const uint32_t number = heartbeat_.bulletin().call.number;
  const Duration deadline = heartbeat_.healthy_time() + session_.patience();
  // Twice, since one read of the slots can show that a life has ended and not yet show its heir.
  for (int quiet_looks = 0; !drafts.addresses().empty();) {
    ++quiet_looks;
    for (const Peer& peer : registry_.peers()) {
      if (!peer.intact && until != Until::ended) continue;
      if (!peer.intact) co_return fail(Code::not_ready, "a host slot must be mended first");
      const Incarnation life = peer.incarnation();
      const bool is_spared = until == Until::being_fenced && !peer.is_live();
      if (is_spared || peer.record.bulletin.answer.number == number) heard_.insert(life);
      const bool has_ended =
          until == Until::drained ? peer.shows_drained(life) : peer.record.is_reusable();
      if (has_ended || heard_.contains(life)) continue;
      if (!guard("mender_hears_every_host")) continue;
      registry_.need(life);
      quiet_looks = 0;
    }
    if (quiet_looks == 0) CO_TRY(co_await look_again(deadline));
    if (quiet_looks == 1) CO_TRY(co_await registry_.refresh_all());
    CO_TRY(co_await drafts.load());
    if (quiet_looks == 2) break;
  }
  co_return ok();
}

}  // namespace atsfs::mend
