#include "device/last_boots_keys.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "device/full_status.h"
#include "device/logins.h"
#include "device/paths/path_keys.h"
#include "device/scsi/lun_traits.h"
#include "device/scsi/sessions.h"

namespace atsfs {
namespace {

// A host logs in again at once, but may have to wait for a login that it had begun.
constexpr Duration time_to_show_itself = 2 * login_limit;

Task<Status> list_registrants(EventLoop* loop, std::vector<Registrant>* all, Path& path) {
  CO_ASSIGN(*all, co_await read_registrants(*loop, path));
  co_return ok();
}

std::string without_its_id(const std::string& name) { return name.substr(0, name.rfind(':') + 1); }

Task<Result<bool>> unregister(EventLoop& loop, Path& path, uint64_t key) {
  CO_TRY(co_await path.connect());
  CO_ASSIGN(const bool is_its_port, co_await has_key(loop, path, key));
  if (!is_its_port) co_return false;
  co_await loop.sleep(time_to_show_itself);
  if (!path.is_connected()) co_return fail(Code::exists, "another machine has that session");
  CO_ASSIGN(const std::vector<uint64_t> keys, co_await read_keys_on(loop, path));
  if (keys.empty() || std::ranges::min(keys) >= key) co_return false;
  const auto command = scsi::reservation_out(scsi::ReservationAction::register_key, key, 0);
  const Reply reply = co_await execute_patiently(loop, path, command);
  co_return reply.outcome == Outcome::good;
}

}  // namespace

Task<bool> remove_a_key_of_the_last_boot(EventLoop& loop, const OpenOptions& host) {
  if (!host.initiator_name.empty() || is_kernel_device(host.url)) co_return false;
  std::vector<Registrant> registrants;
  const Status listed =
      co_await ask_any_path(loop, host, std::bind_front(list_registrants, &loop, &registrants));
  const Result<std::vector<IscsiLogin>> portals = plan_sessions(host, 0);
  if (!listed || !portals) co_return false;
  std::ranges::sort(registrants, std::greater(), &Registrant::key);
  const std::string own = without_its_id(preferred_name(host, {}, portals->at(0)));
  for (const Registrant& old : registrants) {
    if (!old.initiator.starts_with(own) || !is_kind({old.key}, KeyKind::host)) continue;
    for (IscsiLogin login : *portals) {
      login.initiator = old.initiator;
      login.session_id = old.isid.value_or(0);
      if (!has_isid_of(old, login.session_id)) break;  // so a live owner would not notice
      if (login.chap_user.empty()) login.chap_user = login.initiator;
      IscsiPath path(loop, login);
      const TimerId timer = loop.schedule(3 * time_to_show_itself, [&] { path.disconnect(); });
      const Result<bool> is_gone = co_await unregister(loop, path, old.key);
      loop.cancel(timer);
      if (failed_with(is_gone, Code::exists)) co_return false;
      if (is_gone != true) continue;
      spdlog::info("to make room, the key that {} left has been removed", old.initiator);
      co_return true;
    }
  }
  co_return false;
}

}  // namespace atsfs
