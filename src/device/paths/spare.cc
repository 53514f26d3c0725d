#include "device/paths/spare.h"

#include <algorithm>

#include "device/paths/path_keys.h"
#include "device/paths/reservations.h"
#include "device/scsi/sessions.h"

namespace atsfs {
namespace {

constexpr Duration patience = 5s;
constexpr size_t first_index = 256 - max_paths;  // far from the paths' own keys

}  // namespace

bool Spare::is_its_key(uint64_t key) const {
  return owner_of(key) == paths_.registration().key() && uint8_t(key) >= first_index;
}

Task<Status> Spare::occupy() {
  Links& links = paths_.links();
  CO_ASSIGN(const Link* working, co_await links.wait_for_usable());
  port_ = working->index;
  Path& path = *ports_.at(port_);

  std::optional<Status> outcome;
  TaskGroup attempts(runtime_);
  attempts.spawn(attempt(path, outcome));
  const Instant deadline = runtime_.now() + patience;
  while (!outcome && !links.have_ended() && runtime_.now() < deadline) {
    co_await links.changed().wait_for(deadline - runtime_.now());
  }
  if (!outcome) path.disconnect();
  (void)co_await attempts.join();
  co_return *outcome;
}

Task<> Spare::attempt(Path& path, std::optional<Status>& outcome) {
  outcome = co_await log_in_and_register(path);
  paths_.links().changed().notify_all();
}

Task<Status> Spare::log_in_and_register(Path& path) {
  CO_TRY(co_await path.connect());
  CO_ASSIGN(const LunIdentity identity, co_await read_identity(runtime_, path));
  CO_TRY(lun_.check_identity(identity));
  if (!paths_.registration().key()) co_return ok();

  const uint64_t key = path_key(*paths_.registration().key(), first_index + port_);
  const auto command =
      scsi::reservation_out(scsi::ReservationAction::register_over_any_key, 0, key);
  for (HandoverWait handover(runtime_);;) {
    CO_TRY(paths_.check_not_ended());
    may_have_key_ = true;
    const Reply reply = co_await execute_patiently(runtime_, path, command);
    CO_TRY(scsi::to_status(reply, "register a key"));
    CO_ASSIGN(const auto present, co_await read_keys_on(runtime_, path));
    if (std::ranges::count(present, key) > 0) co_return ok();
    const bool may_yet_work = co_await handover.again();
    if (!may_yet_work) co_return fail(Code::no_space, "the array does not keep another key");
  }
}

Task<> Spare::let_go() {
  ports_.at(port_)->disconnect();
  const std::optional<Key> key = paths_.registration().key();
  if (!std::exchange(may_have_key_, false) || !key) co_return;
  co_await remove_idle_key(paths_, path_key(*key, first_index + port_));
}

}  // namespace atsfs
