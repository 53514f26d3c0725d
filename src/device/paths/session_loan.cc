#include "device/paths/session_loan.h"

#include <algorithm>
#include <climits>

#include "base/footprint.h"
#include "base/hooks.h"
#include "device/scsi/scsi.h"

namespace atsfs {

void SessionLoan::lend(const Terms& terms) {
  ATSFS_ASSERT(terms.shared && terms.session != LoginNumber{});
  std::scoped_lock lock(mutex_);
  loan_ += std::exchange(terms_, terms) != terms;
  max_bytes_ = terms.max_bytes;
  takes_writes_ = terms.writes.has_value();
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

// Under the lock it is more than a hint.
bool SessionLoan::takes(uint64_t bytes, bool is_write) const {
  return is_lent_ && bytes <= max_bytes_ && (takes_writes_ || !is_write);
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
  if (data.size() > IOV_MAX || !takes(bytes, is_write)) return std::nullopt;
  if (writes && writes != terms_->writes) return std::nullopt;
  ++outstanding_by_tick_[tick_];
  note_use(this, &window_, &*outstanding_by_tick_.begin());
  note_virtual_use(terms_->shared.get());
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

// One command, from its wait for the window until its reply. It frees itself as it ends.
class SessionLoan::Borrower : public Pooled {
 public:
  Borrower(SessionLoan& loan, const Sender& sender, const Command& command,
           std::optional<Durability> writes)
      : loan_(loan), sender_(sender), writes_(writes), turn_(loan.window_, sender.here, command) {
    exchange_.command = command;
  }

  void start() {
    ++loan_.senders_;
    if (turn_.try_take()) return send();
    turn_.take(sender_.lane).await_suspend(next_.set<&Borrower::send>(this));
  }

 private:
  void send() {
    sending_ = loan_.begin(exchange_.command, writes_);
    if (!sending_) {
      --loan_.senders_;
      return end(false);
    }
    exchange_.waiter = next_.set<&Borrower::on_reply>(this);
    sending_->shared->start(sender_.here, exchange_);
  }

  void on_reply() {
    Reply& reply = exchange_.reply;
    // Workers flush only an array that reports no cache, and that need not know the command.
    if (reply.outcome != Outcome::good && scsi::is_unsupported(reply) &&
        exchange_.command.cdb == scsi::synchronize_cache().cdb)
      reply = {Outcome::good};
    --loan_.senders_;
    turn_.end(reply);
    const bool loan_stands = loan_.end(*sending_, reply);
    if (reply.outcome == Outcome::good) return end(loan_stands);
    end_once_settled();
  }

  Detached end_once_settled() {
    reached("worker_met_trouble");
    if (guard("core_settles_a_workers_command")) {
      co_await run_on(loan_.core_, sender_.here, [this] {
        return loan_.settle(exchange_.command, exchange_.reply, sending_->session);
      });
    }
    end(false);
  }

  void end(bool is_done) {
    const Sender sender = sender_;
    delete this;
    sender.is_done = is_done;
    sender.waiter.resume();
  }

  SessionLoan& loan_;
  const Sender sender_;
  const std::optional<Durability> writes_;
  Window::Turn turn_;
  std::optional<Sending> sending_;
  Callback next_;
  Exchange exchange_;
};

void SessionLoan::start(const Sender& sender, const Command& command,
                        std::optional<Durability> writes) {
  (new Borrower(*this, sender, command, writes))->start();
}

Task<bool> SessionLoan::send(Runtime& worker, Command command, std::optional<Durability> writes) {
  bool is_done = false;
  co_await started_by(
      [&](std::coroutine_handle<> self) { start({worker, is_done, self}, command, writes); });
  co_return is_done;
}

}  // namespace atsfs
