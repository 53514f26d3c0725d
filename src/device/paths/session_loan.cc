#include "device/paths/session_loan.h"

#include <algorithm>
#include <climits>

#include "base/hooks.h"
#include "device/scsi/scsi.h"

namespace atsfs {

void SessionLoan::lend(const Terms& terms) {
  ATSFS_ASSERT(terms.shared && terms.session != LoginNumber{});
  std::scoped_lock lock(mutex_);
  loan_ += std::exchange(terms_, terms) != terms;
  is_lent_ = true;
  needs_flushes_ = terms.writes == Durability::by_flush;
}

void SessionLoan::recall() {
  std::scoped_lock lock(mutex_);
  terms_.reset();
  is_lent_ = false;
  ++loan_;
}

SessionLoan::Report SessionLoan::report() {
  std::scoped_lock lock(mutex_);
  std::erase_if(outstanding_by_tick_, [](const auto& entry) { return entry.second == 0; });
  Report report{.has_answered = std::exchange(has_answered_, false),
                .outstanding_bytes = outstanding_bytes_};
  if (!outstanding_by_tick_.empty()) report.oldest_tick = outstanding_by_tick_.begin()->first;
  return report;
}

bool SessionLoan::is_idle() const {
  std::scoped_lock lock(mutex_);
  return outstanding_ == 0 && unsettled_ == 0;
}

void SessionLoan::set_tick(uint64_t tick) {
  std::scoped_lock lock(mutex_);
  tick_ = tick;
}

bool SessionLoan::allows(uint64_t bytes, bool is_write) const {
  return terms_ && bytes <= terms_->max_bytes && (terms_->writes || !is_write);
}

bool SessionLoan::takes(uint64_t bytes, bool is_write) const {
  std::scoped_lock lock(mutex_);
  return allows(bytes, is_write);
}

SessionLoan::Calm SessionLoan::calm() const {
  std::scoped_lock lock(mutex_);
  return {loan_, disturbances_, terms_ ? terms_->shared->mishaps() : 0};
}

std::optional<SessionLoan::Sending> SessionLoan::begin(const Command& command,
                                                       std::optional<Durability> writes) {
  const bool is_write = !command.data_out.empty();
  const Buffers data = is_write ? command.data_out : command.data_in;
  const uint64_t bytes = total_bytes(data);
  std::scoped_lock lock(mutex_);
  if (data.size() > IOV_MAX || !allows(bytes, is_write)) return std::nullopt;
  if (writes && writes != terms_->writes) return std::nullopt;
  ++outstanding_by_tick_[tick_];
  ++outstanding_;
  outstanding_bytes_ += bytes;
  return Sending{loan_, tick_, bytes, terms_->session, terms_->shared};
}

bool SessionLoan::end(const Sending& sending, const Reply& reply) {
  std::scoped_lock lock(mutex_);
  uint32_t& outstanding_in_tick = outstanding_by_tick_[sending.tick];
  ATSFS_ASSERT(outstanding_in_tick > 0);
  --outstanding_in_tick;
  --outstanding_;
  outstanding_bytes_ -= sending.bytes;
  has_answered_ |= reply.outcome != Outcome::lost;
  unsettled_ += reply.outcome != Outcome::good;
  return sending.loan == loan_;
}

Task<> SessionLoan::settle(const Command& command, Reply reply, LoginNumber session) {
  co_await settle_(command, reply, session);
  std::scoped_lock lock(mutex_);
  --unsettled_;
}

Task<bool> SessionLoan::send(Runtime& worker, Command command, std::optional<Durability> writes) {
  ++senders_;
  Window::Turn turn(window_, worker, command);
  if (!turn.try_take()) co_await turn.take(Lane::data);
  const std::optional<Sending> sending = begin(command, writes);
  if (!sending) {
    --senders_;
    co_return false;
  }
  Reply reply = co_await sending->shared->execute_on_worker(worker, command);
  // Workers flush only an array that reports no cache, and that need not know the command.
  if (scsi::is_unsupported(reply) && command.cdb == scsi::synchronize_cache().cdb)
    reply = {Outcome::good};
  --senders_;
  turn.end(reply);
  const bool loan_stands = end(*sending, reply);
  if (reply.outcome == Outcome::good) co_return loan_stands;
  reached("worker_met_trouble");
  if (guard("core_settles_a_workers_command")) {
    co_await run_on(core_, worker, [&] { return settle(command, reply, sending->session); });
  }
  co_return false;
}

}  // namespace atsfs
