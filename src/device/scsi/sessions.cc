#include "device/scsi/sessions.h"

#include <algorithm>

#include "base/hooks.h"
#include "device/scsi/lun_traits.h"

namespace atsfs {

Task<bool> HandoverWait::again() {
  constexpr int max_pauses = 64;  // about 3 s, where SCST takes 35 ms
  if (pauses_ == max_pauses) co_return false;
  co_await runtime_.sleep(std::min(++pauses_, 10) * 5ms);
  co_return true;
}

Task<Result<std::vector<uint64_t>>> read_keys_on(Runtime& runtime, Path& path) {
  for (uint16_t room = scsi::first_room_for_keys;;) {
    auto command = scsi::read_keys(room);
    Reply reply = co_await execute_patiently(runtime, path, command);
    CO_TRY(scsi::to_status(reply, "read the reservation keys"));
    if (scsi::make_room_for_keys(command.received(reply), room)) continue;
    co_return scsi::parse_keys(command.received(reply));
  }
}

Task<Result<bool>> has_key(Runtime& runtime, Path& path, uint64_t key,
                           scsi::Persistence persistence) {
  using enum scsi::ReservationAction;
  auto probe = scsi::reservation_out(
      guard("used_path_is_only_probed") ? register_key : register_over_any_key, key, key,
      persistence);
  for (HandoverWait handover(runtime);;) {
    CO_ASSIGN(auto present, co_await read_keys_on(runtime, path));
    if (std::ranges::count(present, key) == 0) co_return false;
    Reply reply = co_await execute_patiently(runtime, path, probe);
    if (reply.outcome != Outcome::reservation_conflict) {
      CO_TRY(scsi::to_status(reply, "confirm a key"));
      co_return true;
    }
    if (!guard("listed_key_is_waited_for")) co_return false;
    const bool may_yet_come = co_await handover.again();
    if (!may_yet_come) co_return false;
  }
}

Task<Status> outlast_old_sessions(Runtime& runtime, Path& path) {
  if (!guard("read_outlasts_old_sessions")) co_return ok();
  SectorBytes sector;
  const iovec into = as_iovec(sector);
  Reply reply = co_await execute_patiently(runtime, path, scsi::read({0}, {&into, 1}));
  // A sector that cannot be read has been reached all the same.
  const bool is_unreadable = reply.outcome == Outcome::check_condition &&
                             !scsi::is_rejected(reply) &&
                             scsi::remedy_for(reply) == scsi::Remedy::none;
  if (is_unreadable) co_return ok();
  co_return scsi::to_status(reply, "read from the LUN");
}

}  // namespace atsfs
