#include "fuse/chore_turn.h"

#include "fuse/request.h"
#include "machine/chore_mark.h"
#include "share/scheduler.h"

namespace atsfs::fuse {
namespace {

constexpr Duration longest_step_made_up = 100ms;  // a slower write has waited for space

}  // namespace

bool is_a_chore(const Connection& connection, const DataRequest& request) {
  return has_chore_mark(request.flags) && connection.is_the_mount();
}

ChoreTurn::ChoreTurn(Connection& connection, const DataRequest& request) : connection_(connection) {
  if (!is_a_chore(connection, request)) return;
  volume_ = connection.filesystem.host.volume();
  ChorePace& pace = volume_->scheduler().chores();
  piece_bytes_ = pace.piece_bytes();
  step_bytes_ = std::min<uint64_t>(request.bytes, piece_bytes_);
  step_ = pace.try_step(step_bytes_);
  has_had_step_ = step_ != nullptr;
}

Task<> ChoreTurn::wait_for_step() {
  ATSFS_ASSERT(lacks_its_step());
  if (auto step = co_await volume_->scheduler().chores().begin_step(step_bytes_))
    step_ = std::move(*step);
  has_had_step_ = true;
}

void ChoreTurn::end(Activity::Meter& meter, uint64_t counted_bytes, Duration took) {
  if (!volume_) return;
  step_.reset();
  took_ = took;
  meter.note_chore({1, counted_bytes, took});
}

Task<> ChoreTurn::make_up_for_it() {
  co_await wait_for_step();
  co_await connection_.filesystem.host.loop().sleep(std::min(took_, longest_step_made_up));
  step_.reset();
}

}  // namespace atsfs::fuse
