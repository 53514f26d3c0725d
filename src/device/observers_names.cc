#include "device/observers_names.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include "device/full_status.h"
#include "device/key_reach.h"
#include "device/paths/path_keys.h"
#include "device/scsi/lun_traits.h"
#include "device/scsi/sessions.h"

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

std::filesystem::path note_of_clearance(const std::string& name, const std::string& lun) {
  return NameLock::file_of(name, lun) + ".cleared";
}

Task<Status> look_for_a_reservation(EventLoop* loop, bool* is_ours, Path& path) {
  const Result<std::vector<uint64_t>> keys = co_await read_keys_on(*loop, path);
  if (failed_with(keys, Code::unsupported)) co_return ok();
  CO_TRY(keys);
  const auto command = scsi::read_reservation();
  const Reply reply = co_await execute_patiently(*loop, path, command);
  CO_TRY(scsi::to_status(reply, "read the reservation"));
  CO_ASSIGN(const bool is_reserved, scsi::parse_is_reserved(command.received(reply)));
  *is_ours = is_reserved && (keys->empty() || std::ranges::any_of(*keys, is_atsfs_key));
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
  if (!is_for_the_name && !options.initiator_name.empty())
    clear_observers_name(options.initiator_name, identity_of_lun(device));
  co_return is_for_the_name;
}

}  // namespace

bool is_observers_name_cleared(const std::string& name, const std::string& lun) {
  return access(note_of_clearance(name, lun).c_str(), F_OK) == 0;
}

void clear_observers_name(const std::string& name, const std::string& lun) {
  if (is_observers_name_cleared(name, lun)) return;
  const std::filesystem::path note = note_of_clearance(name, lun);
  const FileDescriptor file(open(note.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600));
  const FileDescriptor parent(open(note.parent_path().c_str(), O_RDONLY | O_CLOEXEC));
  if (!file || fsync(parent.number()) != 0) spdlog::warn("cannot write {}", note.string());
}

Task<Result<bool>> is_reserved_by_atsfs(EventLoop& loop, const OpenOptions& options) {
  bool is_ours = false;
  CO_TRY(co_await ask_any_path(loop, options,
                               std::bind_front(look_for_a_reservation, &loop, &is_ours)));
  co_return is_ours;
}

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
