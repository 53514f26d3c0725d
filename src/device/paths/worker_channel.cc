#include "device/paths/worker_channel.h"

#include <algorithm>

#include "base/hooks.h"
#include "device/scsi/scsi.h"

namespace atsfs {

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

Task<bool> WorkerChannel::read(Sector first, Buffers into) {
  return choose().send(worker_, scsi::read(first, into));
}

Task<bool> WorkerChannel::write(Sector first, Buffers from) {
  Command command = scsi::write(first, from);
  SessionLoan& loan = choose();
  if (loan.needs_flushes())
    return flushes_.try_emplace(&loan, worker_, loan).first->second.write(command);
  scsi::set_fua(command, guard("workers_writes_carry_fua"));
  return loan.send(worker_, command, Durability::by_fua);
}

}  // namespace atsfs
