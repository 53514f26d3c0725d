#include "device/paths/worker_channel.h"

#include <algorithm>

#include "base/hooks.h"
#include "device/scsi/scsi.h"

namespace atsfs {
namespace {

Command durable_write(const Transfer& write) {
  Command command = scsi::write(write.first, write.data);
  scsi::set_fua(command, guard("workers_writes_carry_fua"));
  return command;
}

}  // namespace

void WorkerChannel::add(SessionLoan& loan) {
  loans_.at(count_) = &loan;
  ++count_;
}

bool WorkerChannel::takes(uint64_t bytes, bool is_write) const {
  if (const SessionLoan* own = own_) return own->takes(bytes, is_write);
  return std::ranges::any_of(loans(),
                             [&](SessionLoan* loan) { return loan->takes(bytes, is_write); });
}

// Equals take turns. A path that falls silent keeps its commands, and so gets no more than its
// share.
SessionLoan& WorkerChannel::choose() {
  if (SessionLoan* own = own_) return *own;
  const auto all = loans();
  ATSFS_ASSERT(!all.empty());
  const size_t first = turn_++;
  SessionLoan* best = all[first % all.size()];
  for (size_t i = 1; i < all.size(); ++i) {
    SessionLoan* const loan = all[(first + i) % all.size()];
    if (loan->load() < best->load()) best = loan;
  }
  return *best;
}

void WorkerChannel::start(Transfer& transfer) {
  constexpr uint64_t crowd = 16, bytes_of_a_command = 256 * KiB;
  SessionLoan& loan = choose();
  // A large command counts for several, since the array's thread for a session copies all its data.
  const uint64_t weight = 1 + total_bytes(transfer.data) / bytes_of_a_command;
  if (core_ && loan.load() * weight >= crowd && loan.takes(0, false) &&
      worker_.now() >= next_report_)
    return void(report_and_start(transfer));
  const SessionLoan::Sender sender{worker_, transfer.is_done, transfer.waiter};
  if (!transfer.is_write) return loan.start(sender, scsi::read(transfer.first, transfer.data));
  if (loan.needs_flushes()) return void(write_and_flush(loan, transfer));
  loan.start(sender, durable_write(transfer), Durability::by_fua);
}

// Not on a kernel device, which would end the command on a thread that may be held up.
bool WorkerChannel::takes_the_cores_write(uint64_t bytes) const {
  const SessionLoan* const own = own_;
  return own && own->takes(bytes, true) && !own->needs_flushes();
}

void WorkerChannel::start_for(Runtime& core, Transfer& write) {
  own_.load()->start({core, write.is_done, write.waiter, Lane::metadata}, durable_write(write),
                     Durability::by_fua);
}

void WorkerChannel::report_crowding(Runtime& core, std::function<void()> report) {
  core_ = &core;
  report_ = std::move(report);
}

// The transfer goes along, since the Device lasts only as long as it has one.
Detached WorkerChannel::report_and_start(Transfer& transfer) {
  next_report_ = worker_.now() + 1min;
  co_await core_->enter();
  report_();
  co_await worker_.enter();
  start(transfer);
}

Detached WorkerChannel::write_and_flush(SessionLoan& loan, Transfer& transfer) {
  SharedFlushes& flushes = flushes_.try_emplace(&loan, worker_, loan).first->second;
  transfer.is_done = co_await flushes.write(scsi::write(transfer.first, transfer.data));
  transfer.waiter.resume();
}

}  // namespace atsfs
