#include "map/space_scout.h"

#include "map/versioned_io.h"

namespace atsfs {
namespace {

constexpr Duration look_period = 250ms;
constexpr Duration life_of_a_verdict = 2s;  // several of the front ends' pauses

Status for_a_guest(Status status) {
  if (failed_with(status, Code::not_ready)) status.error().code = Code::no_space;
  return status;
}

}  // namespace

Task<> SpaceScout::run(ImageContext& context, Duration deadline, std::shared_ptr<Wait> wait) {
  wait->outcome = co_await context.pool.wait_for_block(deadline);
  wait->ended_at = context.session.runtime().now();
  wait->ended.notify_all();
}

bool SpaceScout::has_just_given_up() const {
  return left_behind_ && failed_with(left_behind_->outcome.value_or(ok()), Code::not_ready) &&
         context_.session.runtime().now() < left_behind_->ended_at + life_of_a_verdict;
}

Task<Status> SpaceScout::wait_for_block(Duration deadline) {
  auto is_hungry = [this] { return context_.heartbeat.bulletin().hungry; };
  if (has_just_given_up()) co_return for_a_guest(*left_behind_->outcome);
  if (is_out() && is_hungry()) co_return fail(pool_is_dry());
  HostSession& session = context_.session;
  const auto wait = std::make_shared<Wait>(session.runtime());
  session.background().spawn(run(context_, deadline, wait));
  while (!wait->outcome) {
    CO_TRY(co_await session.wait(wait->ended, look_period));
    if (wait->outcome || !is_hungry()) continue;
    if (!is_out()) left_behind_ = wait;
    co_return fail(pool_is_dry());
  }
  co_return for_a_guest(*wait->outcome);
}

}  // namespace atsfs
