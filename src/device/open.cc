#include "device/open.h"

#include <xxhash.h>

#include <asio/local/stream_protocol.hpp>
#include <fstream>
#include <sstream>

#include "base/hooks.h"
#include "device/iscsi/iscsi_path.h"
#include "device/kernel/kernel_paths.h"
#include "device/scsi/lun_traits.h"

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
  std::shared_ptr<void> seat;
};

// Observers that share a name take the lowest number that none on this machine is using. They
// cannot draw one: while a key that one of them left behind holds the reservation, LIO admits no
// other ISID of that name.
Result<Identity> take_observer_seat(EventLoop& loop, const std::string& name) {
  constexpr uint64_t max_observers = 64;
  using Socket = asio::local::stream_protocol::acceptor;
  for (uint64_t seat = 0; seat < max_observers; ++seat) {
    uint64_t number = XXH3_64bits_withSeed(name.data(), name.size(), seat);
    // An abstract socket is a lock that needs no directory, and ends with its process.
    auto lock = std::make_shared<Socket>(loop.context());
    std::error_code error;
    std::ignore = lock->open({}, error);
    if (!error)
      std::ignore = lock->bind({fmt::format("{}atsfs-observer-{:016x}", '\0', number)}, error);
    if (!error) return Identity{number, lock};
  }
  return fail(Code::busy, "{} commands are already looking at LUNs as {}; try again later",
              max_observers, name);
}

Result<Identity> identity_of(EventLoop& loop, const OpenOptions& options) {
  if (options.role == KeyKind::observer) {
    if (options.initiator_name.empty()) return Identity{loop.random()};
    return take_observer_seat(loop, options.initiator_name);
  }
  // A name that outlives the machine id needs an ISID that does too: on Linux LIO, an old session
  // with another ISID would write under the new registration.
  uint64_t seed = options.initiator_name.empty() ? options.machine_id : 0;
  return Identity{XXH3_64bits_withSeed(options.host_name.data(), options.host_name.size(), seed)};
}

std::string initiator_name(const OpenOptions& options, uint64_t identity, size_t path) {
  const bool must_differ_from_hosts =
      (options.role == KeyKind::observer || options.has_observers_name) &&
      guard("observer_has_own_name");
  std::string name = options.initiator_name;
  if (name.empty()) {
    std::string host = options.host_name.empty() ? "observer" : options.host_name;
    name = fmt::format("iqn.2027-01.dev.atsfs:{}:{:016x}", as_part_of_iscsi_name(host), identity);
  } else if (must_differ_from_hosts) {
    name += ":observer";
  }
  return path == 0 ? name : fmt::format("{}:path{}", name, path + 1);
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

Result<std::unique_ptr<Path>> make_path(EventLoop& loop, const OpenOptions& options,
                                        const Identity& identity, const std::string& url,
                                        size_t index) {
  ASSIGN(IscsiLogin login, parse_iscsi_url(url));
  ASSIGN(login.chap_secret, read_secret(options.chap_secret_file));
  login.initiator = initiator_name(options, identity.number, index);
  // Daemons for two LUNs of one target must not end each other's sessions.
  login.session_id = identity.number + uint64_t(login.lun) * max_paths + index;
  login.seat = identity.seat;
  if (login.chap_user.empty()) {
    login.chap_user = options.initiator_name.empty() ? login.initiator : options.initiator_name;
  }
  if (options.initiator_name.empty()) return std::make_unique<IscsiPath>(loop, login);

  IscsiLogin plain = login;
  plain.initiator = options.initiator_name;
  plain.naming = Naming::hosts;
  if (login.initiator == plain.initiator) return std::make_unique<IscsiPath>(loop, plain);
  if (options.role == KeyKind::observer) {
    plain.naming = Naming::borrowed;
    plain.session_id = loop.random();
  }
  IscsiLogin observer = login;
  observer.initiator = options.initiator_name + ":observer";
  observer.session_id = loop.random();
  return std::make_unique<IscsiPath>(loop, login, IscsiPath::Fallback{plain, observer});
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
    ASSIGN(paths.emplace_back(), make_path(loop, options, {loop.random()}, url, 0));
  }
  return paths;
}

// One for each URL, and more until there are `count`, through the same portals in turn.
Result<Paths> make_sessions(EventLoop& loop, const OpenOptions& options, size_t count) {
  ASSIGN(const Identity identity, identity_of(loop, options));
  const std::vector<std::string> urls = urls_of(options);
  Paths paths;
  for (size_t index = 0; !urls.empty() && index < std::max(urls.size(), count); ++index) {
    ASSIGN(paths.emplace_back(),
           make_path(loop, options, identity, urls[index % urls.size()], index));
  }
  return paths;
}

void disconnect_all(const Paths& paths) {
  for (const auto& path : paths) path->disconnect();
}

// Only INQUIRY is sent, which uses up none of the array's notices.
Task<Status> ask_identity(EventLoop& loop, Path& path, const Paths& all,
                          std::optional<LunIdentity>& answer) {
  Status status = co_await path.connect();
  if (status) {
    Result<LunIdentity> identity = co_await read_identity(loop, path);
    status = identity ? ok() : fail(identity.error());
    if (identity) answer = *identity;
  }
  if (!status) co_return fail(status.error().code, "{}: {}", path.name(), status.error().message);
  disconnect_all(all);
  co_return ok();
}

Task<Result<std::string>> ask_any_path(EventLoop& loop, const Paths& paths) {
  constexpr Duration patience = 10s;
  std::optional<LunIdentity> answer;
  const TimerId timer = loop.schedule(patience, [&] { disconnect_all(paths); });
  TaskGroup asking(loop);
  for (const auto& path : paths) asking.spawn(ask_identity(loop, *path, paths, answer));
  const Status status = co_await asking.join();
  loop.cancel(timer);
  if (!answer)
    co_return status ? fail(Code::invalid, "give a path to the LUN") : fail(status.error());
  co_return answer->description +
      std::string(answer->designators.begin(), answer->designators.end());
}

}  // namespace

Task<Result<std::string>> identify_lun(EventLoop& loop, OpenOptions options) {
  if (is_kernel_device(options.url)) {
    CO_ASSIGN(const auto disks, find_kernel_disks(options.url));
    co_return disks.at(0).wwid.empty() ? disks[0].address : disks[0].wwid;
  }
  // The daemon's own initiator name, which the array must admit, with an ISID that is not its own.
  options.role = KeyKind::host;
  options.machine_id = loop.random();
  if (!options.initiator_name.empty()) options.host_name = std::to_string(loop.random());
  CO_ASSIGN(const Paths paths, make_paths(loop, options));
  co_return co_await ask_any_path(loop, paths);
}

size_t count_paths(std::string_view url) { return 1 + std::ranges::count(url, ','); }

bool is_device_url(std::string_view text) { return text.contains("://") || is_kernel_device(text); }

// Mount points lie under /dev too (/dev/shm), and looking at a stalled one would block.
bool is_kernel_device(std::string_view text) {
  return text.starts_with("/dev/") && !text.starts_with("/dev/shm/") &&
         !text.starts_with("/dev/fd/");
}

Result<std::vector<std::unique_ptr<Path>>> make_paths(EventLoop& loop, const OpenOptions& options) {
  return make_sessions(loop, options, 0);
}

Result<std::unique_ptr<Path>> make_further_path(EventLoop& loop, const OpenOptions& options,
                                                const std::string& url, size_t added) {
  ASSIGN(const Identity identity, identity_of(loop, options));
  return make_path(loop, options, identity, url,
                   std::max(options.sessions, count_paths(options.url)) + added);
}

Task<Result<std::unique_ptr<Device>>> open_device(EventLoop& loop, OpenOptions options) {
  Sessions sessions;
  if (is_kernel_device(options.url)) {
    CO_ASSIGN(sessions, kernel_sessions(loop, options.url, options.read_only, options.device));
  } else {
    CO_ASSIGN(Paths all, make_sessions(loop, options, options.sessions));
    for (std::unique_ptr<Path>& path : all) {
      Paths& kind =
          sessions.paths.size() < count_paths(options.url) ? sessions.paths : sessions.extra;
      kind.push_back(std::move(path));
    }
    CO_ASSIGN(sessions.of_commands, make_commands_paths(loop, options));
  }
  sessions.workers = {options.workers.begin(), options.workers.end()};
  sessions.workers_share_all_paths = is_kernel_device(options.url);
  co_return co_await open_sessions(loop, std::move(sessions), options.device);
}

}  // namespace atsfs
