#include "device/open.h"

#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <filesystem>
#include <fstream>
#include <numeric>
#include <sstream>

#include "base/assert.h"
#include "base/hooks.h"
#include "device/iscsi/iscsi_path.h"
#include "device/iscsi/name_lock.h"
#include "device/kernel/kernel_paths.h"
#include "device/scsi/lun_traits.h"
#include "device/scsi/sessions.h"

namespace atsfs {
namespace {

std::string as_part_of_iscsi_name(std::string text) {
  for (char& letter : text) {
    letter = char(std::tolower(uint8_t(letter)));
    if (!std::isalnum(uint8_t(letter)) && letter != '.' && letter != '_') letter = '-';
  }
  return text;
}

struct Identity {
  uint64_t number = 0;
  bool has_observers_name = false;
  std::shared_ptr<NameLock> lock;
};

Identity identity_of(EventLoop& loop, const OpenOptions& options) {
  const std::string& name = options.initiator_name;
  const bool is_observer = options.role == KeyKind::observer;
  Identity identity{.has_observers_name = (is_observer || options.has_observers_name) &&
                                          guard("observer_has_own_name")};
  if (is_observer) {
    // While a key that an observer left behind holds the reservation, LIO admits no other ISID.
    identity.number = name.empty() ? loop.random() : XXH3_64bits(name.data(), name.size());
  } else {
    // A name that outlives the machine id needs an ISID that does too: on Linux LIO, an old session
    // with another ISID would write under the new registration.
    identity.number = XXH3_64bits_withSeed(options.host_name.data(), options.host_name.size(),
                                           name.empty() ? options.machine_id : 0);
  }
  return identity;
}

std::string initiator_name(const OpenOptions& options, const Identity& identity,
                           const IscsiLogin& login) {
  std::string name = options.initiator_name;
  if (name.empty()) {
    // No name is ever used at two portals, where its key could admit what was sent to the other.
    uint64_t portal = guard("name_stays_at_its_portal") ? portal_id(login) : 0;
    if (const auto& group = login.portal_group) portal ^= XXH3_64bits(group->data(), group->size());
    std::string host = options.host_name.empty() ? "observer" : options.host_name;
    name = fmt::format("iqn.2027-01.dev.atsfs:{}:{:016x}", as_part_of_iscsi_name(host),
                       identity.number ^ portal);
  } else if (identity.has_observers_name) {
    name += ":observer";
  }
  return login.seat == 0 ? name : fmt::format("{}:path{}", name, login.seat + 1);
}

Result<std::string> read_secret(const std::string& file) {
  constexpr size_t max_secret_bytes = 255;
  if (file.empty()) return "";
  std::ifstream stream(file);
  if (!stream) return fail_with_errno(Code::invalid, "cannot read {}", file);
  std::string secret;
  std::getline(stream, secret);
  if (secret.empty() || secret.size() > max_secret_bytes) {
    return fail(Code::invalid, "the first line of {} must be a CHAP secret of 1 to {} bytes", file,
                max_secret_bytes);
  }
  return secret;
}

using Paths = std::vector<std::unique_ptr<Path>>;

using Names = IscsiPath::Names;

Result<Names> names_for(EventLoop& loop, const OpenOptions& options, const Identity& identity,
                        IscsiLogin login, size_t seat) {
  ASSIGN(login.chap_secret, read_secret(options.chap_secret_file));
  login.lock = identity.lock;
  login.seat = seat;
  login.may_write = !options.read_only;
  login.initiator = initiator_name(options, identity, login);
  const auto bound = login.lock ? login.lock->bound_session_id(seat) : std::nullopt;
  // Daemons for two LUNs of one target must not end each other's sessions.
  login.session_id = bound.value_or(identity.number + uint64_t(login.lun) * max_paths +
                                    seat % max_paths + (seat / max_paths << 32));
  if (login.chap_user.empty()) {
    login.chap_user = options.initiator_name.empty() ? login.initiator : options.initiator_name;
  }
  // The lock of NAME:observer gives no right to NAME.
  if (options.initiator_name.empty() || (identity.has_observers_name && login.lock)) {
    return Names{login};
  }

  IscsiLogin plain = login;
  plain.initiator = options.initiator_name;
  plain.naming = options.role == KeyKind::observer && !bound ? Naming::borrowed : Naming::hosts;
  if (login.initiator == plain.initiator) return Names{plain};
  IscsiLogin observer = login;
  observer.initiator = options.initiator_name + ":observer";
  observer.session_id = loop.random();
  return Names{login, IscsiPath::Fallback{plain, observer}};
}

// A default name belongs to the group at which it was first used. A link is made whole or not at
// all, and only once. If none can be made, the answer is the safe one.
bool is_first_group(const std::string& run_directory, const IscsiLogin& login,
                    const std::string& group) {
  const std::string link = fmt::format("{}/portal-{:016x}", run_directory, portal_id(login));
  const std::string target = "group-" + group;
  std::error_code error;
  std::filesystem::create_symlink(target, link, error);
  return std::filesystem::read_symlink(link, error) == target;
}

// An address that has passed to another portal group is another portal.
Result<std::optional<Names>> rename_for_group(EventLoop* loop, const OpenOptions& options,
                                              const Identity& identity, IscsiLogin login,
                                              size_t seat, const std::string& group) {
  login.portal_group = group;
  if (identity.lock) {
    if (!identity.lock->is_bound_to_another_group(seat, group)) return std::nullopt;
    if (options.role == KeyKind::observer && !identity.has_observers_name) {
      return fail(Code::invalid,
                  "{} may still have writes on their way to the portal group that this address "
                  "used to lead to; remove {} once none can arrive",
                  options.initiator_name, identity.lock->file());
    }
    spdlog::warn(
        "{} leads to another portal group than before, so each session there uses a further "
        "{}:pathN. Let the array admit those, or stop the daemon and remove {} once no old write "
        "can arrive",
        login.portal, options.initiator_name, identity.lock->file());
    ASSIGN(seat, identity.lock->deal_another(login, seat));
  } else if (!options.initiator_name.empty() || options.role != KeyKind::host ||
             options.run_directory.empty() || is_first_group(options.run_directory, login, group)) {
    return std::nullopt;
  }
  return names_for(*loop, options, identity, login, seat);
}

Result<std::unique_ptr<Path>> make_path(EventLoop& loop, const OpenOptions& options,
                                        const Identity& identity, const IscsiLogin& login,
                                        size_t seat) {
  ASSIGN(Names names, names_for(loop, options, identity, login, seat));
  IscsiPath::Rename rename;
  if (guard("name_stays_at_its_portal_group")) {
    rename = std::bind_front(rename_for_group, &loop, options, identity, login, seat);
  }
  return std::make_unique<IscsiPath>(loop, std::move(names), std::move(rename));
}

std::vector<std::string> urls_of(const OpenOptions& options) {
  std::vector<std::string> urls;
  std::istringstream text(options.url);
  for (std::string url; std::getline(text, url, ',');) urls.push_back(url);
  return urls;
}

Result<Paths> make_commands_paths(EventLoop& loop, OpenOptions options) {
  Paths paths;
  if (options.initiator_name.empty() || options.read_only) return paths;
  options.role = KeyKind::observer;
  for (const std::string& url : urls_of(options)) {
    ASSIGN(const IscsiLogin login, parse_iscsi_url(url));
    ASSIGN(paths.emplace_back(), make_path(loop, options, {loop.random(), true}, login, 0));
  }
  return paths;
}

// One for each URL, and more until there are `count`, through the same portals in turn.
Result<std::vector<IscsiLogin>> plan_sessions(const OpenOptions& options, size_t count) {
  std::vector<IscsiLogin> logins;
  for (const std::string& url : urls_of(options)) {
    ASSIGN(logins.emplace_back(), parse_iscsi_url(url));
  }
  for (size_t next = 0; !logins.empty() && logins.size() < count; ++next) {
    logins.push_back(IscsiLogin(logins[next]));
  }
  return logins;
}

Result<Paths> make_sessions(EventLoop& loop, const OpenOptions& options, const Identity& identity,
                            size_t count) {
  ASSIGN(const std::vector<IscsiLogin> logins, plan_sessions(options, count));
  std::vector<size_t> seats(logins.size());
  std::iota(seats.begin(), seats.end(), 0);
  if (identity.lock) {
    ASSIGN(seats, identity.lock->deal(logins));
  }
  Paths paths;
  for (size_t place = 0; place < logins.size(); ++place) {
    ASSIGN(paths.emplace_back(), make_path(loop, options, identity, logins[place], seats[place]));
  }
  return paths;
}

void disconnect_all(const Paths& paths) {
  for (const auto& path : paths) path->disconnect();
}

struct Sighting {
  std::string lun;
  Naming naming;  // of the session that was admitted
};

// Only INQUIRY is sent, which uses up none of the array's notices.
Task<Status> ask_identity(EventLoop& loop, Path& path, const Paths& all,
                          std::optional<Sighting>& answer) {
  Status status = co_await path.connect();
  if (status) {
    Result<LunIdentity> lun = co_await read_identity(loop, path);
    status = lun ? ok() : fail(lun.error());
    if (lun) {
      answer = {lun->description + std::string(lun->designators.begin(), lun->designators.end()),
                path.naming()};
    }
  }
  if (!status) co_return fail(status.error().code, "{}: {}", path.name(), status.error().message);
  disconnect_all(all);
  co_return ok();
}

// Under the names that the array must admit, with ISIDs that are nobody's.
Task<Result<Sighting>> ask_any_path(EventLoop& loop, const OpenOptions& options) {
  constexpr Duration patience = 10s;
  Identity stranger = identity_of(loop, options);
  stranger.number = loop.random();
  CO_ASSIGN(const Paths paths, make_sessions(loop, options, stranger, 0));
  std::optional<Sighting> answer;
  const TimerId timer = loop.schedule(patience, [&] { disconnect_all(paths); });
  TaskGroup asking(loop);
  for (const auto& path : paths) asking.spawn(ask_identity(loop, *path, paths, answer));
  const Status status = co_await asking.join();
  loop.cancel(timer);
  if (!answer)
    co_return status ? fail(Code::invalid, "give a path to the LUN") : fail(status.error());
  co_return *answer;
}

// Null if the daemon is to be asked instead.
Task<Result<std::shared_ptr<NameLock>>> wait_for_name(EventLoop& loop, const OpenOptions& options,
                                                      std::string name, std::string lun) {
  constexpr Duration patience = 10s;
  const bool is_daemons = name == options.initiator_name;
  if (is_daemons && options.is_daemon_down) {
    co_return fail(Code::not_ready,
                   "the array admits only {}, which is the daemon's; start that, or ask another "
                   "host",
                   name);
  }
  for (const Instant deadline = loop.now() + patience;;) {
    auto lock = NameLock::take(name, lun, options.mountpoint);
    if (!failed_with(lock, Code::busy)) co_return lock;
    const auto daemon = NameLock::mountpoint_of_holder(options.initiator_name, lun);
    if (daemon && options.ask_daemon && !options.is_daemon_down) co_return nullptr;
    if (daemon && is_daemons && options.role == KeyKind::observer) {
      co_return fail(Code::busy,
                     "the array admits only {0}, which the daemon of {1} is using; give that "
                     "mountpoint, use a machine with no mount, or let the array admit {0}:observer",
                     name, *daemon);
    }
    if (loop.now() > deadline) {
      co_return fail(Code::busy,
                     "another atsfs on this machine is using this LUN as {} ({}); wait for it, or "
                     "end it",
                     name, lock.error().message);
    }
    co_await loop.sleep(50ms);
  }
}

Result<std::unique_ptr<Device>> ask_daemon(const OpenOptions& options, const std::string& lun) {
  if (const auto mountpoint = NameLock::mountpoint_of_holder(options.initiator_name, lun)) {
    ASSIGN(std::unique_ptr<Device> device, options.ask_daemon(*mountpoint));
    if (identity_of_lun(*device) == lun) return device;
  }
  return fail(Code::not_ready, "this machine's daemon is starting or stopping; try again");
}

// What is inside the array under a key that has gone is the business of a takeover.
Task<Status> outlast_unless_keyless(EventLoop& loop, Path& path) {
  for (HandoverWait handover(loop);;) {
    const Status status = co_await outlast_old_sessions(loop, path);
    if (!failed_with(status, Code::denied)) co_return status;
    const bool may_yet_have_one = co_await handover.again();
    if (!may_yet_have_one) co_return ok();
  }
}

// The login ends what the seat's last session had in the fabric, and the rest is outlasted.
Task<> free_seat(EventLoop& loop, NameLock& lock, IscsiLogin last) {
  IscsiPath path(loop, last);
  const TimerId timer = loop.schedule(2 * login_limit, [&] { path.disconnect(); });
  Status status = co_await path.connect();
  if (status) status = co_await outlast_unless_keyless(loop, path);
  loop.cancel(timer);
  if (status) co_return lock.unbind(last.seat);
  spdlog::warn(
      "{} may have writes on their way to {}, so it is used at no other portal: {}. Let the array "
      "admit a further NAME:pathN, or stop the daemon and remove {} once none can arrive",
      last.initiator, path.name(), status.error().message, lock.file());
}

// The array may admit no more names than there are sessions.
Task<Status> free_misplaced_seats(EventLoop& loop, const OpenOptions& options, NameLock& lock) {
  CO_ASSIGN(const auto sessions, plan_sessions(options, options.sessions));
  CO_ASSIGN(const std::string secret, read_secret(options.chap_secret_file));
  TaskGroup freeing(loop);
  for (IscsiLogin& last : lock.misplaced(sessions)) {
    last.chap_secret = secret;
    freeing.spawn(free_seat(loop, lock, last));
  }
  co_return co_await freeing.join();
}

Result<Sessions> iscsi_sessions(EventLoop& loop, const OpenOptions& options,
                                const Identity& identity) {
  Sessions sessions;
  ASSIGN(Paths all, make_sessions(loop, options, identity, options.sessions));
  // The array may be one whose keys admit a name at every portal.
  const bool borrows_name = options.role == KeyKind::observer && !identity.has_observers_name;
  if (borrows_name && identity.lock && !identity.lock->has_dealt_every_bound_portal()) {
    return fail(Code::invalid,
                "{} may still have writes on their way to another portal; give every URL that it "
                "last used",
                options.initiator_name);
  }
  for (std::unique_ptr<Path>& path : all) {
    Paths& kind =
        sessions.paths.size() < count_paths(options.url) ? sessions.paths : sessions.extra;
    kind.push_back(std::move(path));
  }
  ASSIGN(sessions.of_commands, make_commands_paths(loop, options));
  return sessions;
}

}  // namespace

Task<Result<std::string>> identify_lun(EventLoop& loop, OpenOptions options) {
  if (is_kernel_device(options.url)) {
    CO_ASSIGN(const auto disks, find_kernel_disks(options.url));
    co_return disks.at(0).wwid.empty() ? disks[0].address : disks[0].wwid;
  }
  options.role = KeyKind::host;
  CO_ASSIGN(const Sighting sighting, co_await ask_any_path(loop, options));
  co_return sighting.lun;
}

std::string identity_of_lun(const Device& device) {
  const DeviceInfo& info = device.info();
  return info.description + std::string(info.designators.begin(), info.designators.end());
}

Status check_login_settings(const OpenOptions& options) {
  if (is_kernel_device(options.url)) return ok();
  TRY(plan_sessions(options, 0));
  TRY(read_secret(options.chap_secret_file));
  return ok();
}

size_t count_paths(std::string_view url) { return 1 + std::ranges::count(url, ','); }

bool is_device_url(std::string_view text) { return text.contains("://") || is_kernel_device(text); }

// Mount points lie under /dev too (/dev/shm), and looking at a stalled one would block.
bool is_kernel_device(std::string_view text) {
  return text.starts_with("/dev/") && !text.starts_with("/dev/shm/") &&
         !text.starts_with("/dev/fd/");
}

Result<std::vector<std::unique_ptr<Path>>> make_paths(EventLoop& loop, const OpenOptions& options) {
  return make_sessions(loop, options, identity_of(loop, options), 0);
}

Result<std::unique_ptr<Path>> make_further_path(EventLoop& loop, const OpenOptions& options,
                                                const Device& device, const std::string& url,
                                                size_t added) {
  ATSFS_ASSERT(options.role == KeyKind::host);
  ASSIGN(const IscsiLogin login, parse_iscsi_url(url));
  Identity identity = identity_of(loop, options);
  size_t seat = std::max(options.sessions, count_paths(options.url)) + added;
  if (!options.initiator_name.empty()) {
    ASSIGN(identity.lock,
           NameLock::take(options.initiator_name, identity_of_lun(device), options.mountpoint));
    ASSIGN(seat, identity.lock->deal_another(login, seat));
  }
  return make_path(loop, options, identity, login, seat);
}

Task<Result<std::unique_ptr<Device>>> open_device(EventLoop& loop, OpenOptions options) {
  Sessions sessions;
  if (is_kernel_device(options.url)) {
    CO_ASSIGN(sessions, kernel_sessions(loop, options.url, options.read_only, options.device));
  } else {
    Identity identity = identity_of(loop, options);
    if (!options.initiator_name.empty()) {
      CO_ASSIGN(const Sighting sighting, co_await ask_any_path(loop, options));
      // The array admits only the host's name. The ISID is that of its seat, if that is bound.
      if (sighting.naming == Naming::borrowed) identity = {loop.random()};
      const std::string name =
          options.initiator_name + (identity.has_observers_name ? ":observer" : "");
      CO_ASSIGN(identity.lock, co_await wait_for_name(loop, options, name, sighting.lun));
      if (!identity.lock) co_return ask_daemon(options, sighting.lun);
      if (options.role == KeyKind::host) {
        CO_TRY(co_await free_misplaced_seats(loop, options, *identity.lock));
      }
    }
    CO_ASSIGN(sessions, iscsi_sessions(loop, options, identity));
  }
  sessions.workers = {options.workers.begin(), options.workers.end()};
  sessions.workers_share_all_paths = is_kernel_device(options.url);
  co_return co_await open_sessions(loop, std::move(sessions), options.device);
}

}  // namespace atsfs
