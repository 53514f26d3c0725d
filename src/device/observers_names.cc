#include "device/observers_names.h"

#include <algorithm>

#include "device/full_status.h"
#include "device/key_reach.h"
#include "device/paths/path_keys.h"
#include "device/scsi/lun_traits.h"

namespace atsfs {
namespace {

Task<Status> look_for_older_isids(EventLoop* loop, const std::vector<IscsiLogin>* older,
                                  bool* needs_them, Path& path) {
  CO_ASSIGN(const LunIdentity lun, co_await read_identity(*loop, path));
  *needs_them = lun.is_linux_lio();  // whose keys count at one port
  if (*needs_them) co_return ok();
  CO_ASSIGN(const std::vector<Registrant> registrants, co_await read_registrants(*loop, path));
  for (const Registrant& registrant : registrants) {
    *needs_them |= std::ranges::any_of(*older, [&](const IscsiLogin& login) {
      return name_id(login.initiator) == name_id(registrant.initiator) &&
             has_isid_of(registrant, login.session_id);
    });
  }
  co_return ok();
}

Task<Result<bool>> try_a_key(EventLoop& loop, const OpenOptions& options, Device& device) {
  // Where no reservation of ours can be, no key keeps anything out.
  const Result<bool> is_reserved = co_await device.is_reserved();
  if (failed_with(is_reserved, Code::unsupported)) co_return false;
  CO_TRY(is_reserved);
  CO_ASSIGN(const std::vector<Key> keys, co_await device.registered_keys());
  if (*is_reserved && std::ranges::none_of(keys, is_atsfs_key, &Key::value)) co_return false;
  const Key key = make_key(KeyKind::observer, loop.random());
  const Status registered = co_await device.register_key(key);
  if (failed_with(registered, Code::unsupported)) co_return false;
  CO_TRY(registered);
  const bool is_for_the_name = co_await may_be_the_whole_names(&loop, options, key);
  (void)co_await device.unregister_key();
  co_return is_for_the_name;
}

}  // namespace

Task<Result<bool>> may_go_by_port(EventLoop& loop, const OpenOptions& options,
                                  const Identity& observer) {
  CO_ASSIGN(const std::vector<IscsiLogin> portals, plan_sessions(options, 0));
  std::vector<IscsiLogin> older(max_paths);
  for (size_t seat = 0; seat < older.size(); ++seat)
    older[seat] = make_path(loop, options, {observer.number, true}, portals.at(0), seat)->login();
  bool needs_older_isids = false;
  CO_TRY(co_await ask_any_path(
      loop, options, std::bind_front(look_for_older_isids, &loop, &older, &needs_older_isids)));
  co_return !needs_older_isids;
}

Task<Result<bool>> needs_a_name_for_each_port(EventLoop& loop, OpenOptions options,
                                              Identity observer) {
  options.read_only = true;
  CO_ASSIGN(Paths paths, make_sessions(loop, options, observer, 0));
  CO_ASSIGN(const auto device, co_await open_paths(loop, std::move(paths), options.device));
  const Result<bool> answer = co_await try_a_key(loop, options, *device);
  co_await device->close();
  co_return answer;
}

}  // namespace atsfs
