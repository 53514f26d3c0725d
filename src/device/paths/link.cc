#include "device/paths/link.h"

#include <algorithm>

#include "base/assert.h"
#include "base/hooks.h"

namespace atsfs {

void PathKey::establish() {
  ATSFS_ASSERT(standing_ == Standing::keyless);
  standing_ = Standing::established;
  ++registrations_;
  is_number_proven = true;
}

void PathKey::propose() {
  ATSFS_ASSERT(standing_ == Standing::established);
  standing_ = Standing::proposed;
}

void PathKey::announce() {
  ATSFS_ASSERT(standing_ == Standing::proposed);
  standing_ = Standing::announced;
}

void PathKey::forget_slot() { standing_ = std::min(standing_, Standing::established); }

Link::Link(std::unique_ptr<Path> path, size_t index, State state)
    : path_(std::move(path)), index_(index), state_(state) {
  ATSFS_ASSERT(state == State::down || state == State::unwanted);
  key.number = index;
}

bool Link::is_parked() const {
  return state_ == State::down && !is_active(port.state) && path_->is_connected() && !last_attempt_;
}

bool Link::is_idle() const {
  return traffic.outstanding == 0 && (!sharing.loan || sharing.loan->is_idle());
}

bool Link::is_reset_in_kernel() const {
  return own_reset.is_under_way() && !path_->can_end_commands();
}

bool Link::is_fit_for(Standing needed) const {
  if (is_reset_in_kernel()) return false;
  return rank() != Rank::closed && own_reset.stage != OwnReset::Stage::quiet &&
         traffic.waiting_for_quiet == 0 && key.suffices_for(needed);
}

void Link::want() {
  ATSFS_ASSERT(state_ == State::unwanted && attempts_ == 0);
  state_ = State::down;
}

void Link::begin_attempt() {
  ATSFS_ASSERT(state_ == State::down);
  state_ = State::coming_up;
}

void Link::put_to_use() {
  ATSFS_ASSERT(state_ == State::coming_up);
  ATSFS_ASSERT(is_dead({session_.value - 1}));
  state_ = State::usable;
  ++attempts_;
  last_attempt_ = ok();
  has_failed_ = false;
  traffic.silent_ticks = 0;
  reset_in_ = std::min(reset_in_, LoginNumber{session_.value - 1});
  trial = Trial::none;
}

void Link::fail_attempt(Error error) {
  ATSFS_ASSERT(state_ == State::coming_up);
  state_ = State::down;
  ++attempts_;
  last_attempt_ = fail(std::move(error));
}

void Link::cancel_attempt() {
  ATSFS_ASSERT(state_ == State::coming_up);
  state_ = State::down;
}

void Link::take_out_of_use() {
  if (is_usable()) state_ = is_wanted() ? State::down : State::unwanted;
}

void Link::give_up() { state_ = is_usable() ? State::leaving : State::unwanted; }

void Link::make_spare() {
  ATSFS_ASSERT(state_ == State::unwanted || state_ == State::down || state_ == State::usable);
  state_ = State::spare;
  may_outlive_a_reset = false;
  key.lose();
  note_dead_through(session_);
}

void Link::wake() {
  ATSFS_ASSERT(state_ == State::spare);
  state_ = State::down;
  last_attempt_ = ok();
  has_failed_ = false;
}

bool Link::can_be_vacated() const {
  return state_ == State::down && path_->is_gone() && !key.is_established() &&
         !has_live_changes() && traffic.outstanding == 0 && !own_reset.is_under_way();
}

void Link::vacate() {
  ATSFS_ASSERT(can_be_vacated());
  state_ = State::vacant;
  path_->retire();
}

void Link::turn_away() {
  ATSFS_ASSERT(state_ == State::down && trial == Trial::failed);
  state_ = State::vacant;
  trial = Trial::none;
  key.lose();
  path_->retire();
}

// Sessions go on being counted, so that nobody takes one of the new path's for one of the old.
void Link::take_in(std::unique_ptr<Path> path) {
  ATSFS_ASSERT(state_ == State::vacant);
  state_ = State::down;
  path_ = std::move(path);
  last_attempt_ = ok();
  has_failed_ = false;
  key.replaced = 0;
  key.lost_in = session_;  // like any that has never logged in
  if (guard("new_path_may_share_any_key")) key.is_number_proven = false;
  port = {};
  conduct = {};
  login_patience = login_limit;
}

bool Link::was_refused() const {
  return !last_attempt_ && !failed_with(last_attempt_, Code::not_ready) &&
         !failed_with(last_attempt_, Code::io);
}

void Link::note_login(uint64_t tick) {
  ATSFS_ASSERT(!is_usable());
  if (!guard("login_proves_nothing")) note_dead_through(session_);
  ++session_;
  traffic.logged_in_at_tick = tick;
}

void Link::note_dead_through(LoginNumber session) {
  ATSFS_ASSERT(session <= session_);
  dead_through_ = std::max(dead_through_, session);
}

void Link::note_change() {
  ATSFS_ASSERT(is_usable());
  changed_in_ = session_;
}

// One that has never logged in may have an earlier incarnation's.
bool Link::may_have_strays() const {
  return is_missing() && !is_gone() && (changed_in_ == session_ || key.lost_in == session_);
}

void Link::note_reset_in(LoginNumber session) {
  ATSFS_ASSERT(session <= session_);
  reset_in_ = std::max(reset_in_, session);
}

}  // namespace atsfs
