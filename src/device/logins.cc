#include "device/logins.h"

#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <filesystem>
#include <fstream>
#include <numeric>
#include <sstream>

#include "base/hooks.h"

namespace atsfs {
namespace {

using Names = IscsiPath::Names;

std::string as_part_of_iscsi_name(std::string text) {
  for (char& letter : text) {
    letter = char(std::tolower(uint8_t(letter)));
    if (!std::isalnum(uint8_t(letter)) && letter != '.' && letter != '_') letter = '-';
  }
  return text;
}

Result<std::string> read_secret(const std::string& file) {
  constexpr size_t max_secret_bytes = 255;
  if (file.empty()) return "";
  std::ifstream stream(file);
  if (!stream) return fail_with_errno(Code::invalid, "cannot read {}", file);
  std::string secret;
  std::getline(stream, secret);
  if (secret.ends_with('\r')) secret.pop_back();  // it was saved on Windows
  if (secret.empty() || secret.size() > max_secret_bytes) {
    return fail(Code::invalid, "the first line of {} must be a CHAP secret of 1 to {} bytes", file,
                max_secret_bytes);
  }
  return secret;
}

// Daemons for two LUNs of one target must not end each other's sessions.
uint64_t session_id_from(uint64_t number, const IscsiLogin& login) {
  return number + uint64_t(login.lun) * max_paths + login.seat % max_paths +
         (login.seat / max_paths << 32);
}

uint64_t number_at_port(const std::string& name, const IscsiLogin& login) {
  return name_id(name) ^ port_id(login.target, *login.portal_group);
}

Names names_for(EventLoop& loop, const OpenOptions& options, const Identity& identity,
                IscsiLogin login, size_t seat) {
  const std::string given = login.initiator;
  login.lock = identity.lock;
  login.seat = seat;
  login.may_write = !options.read_only;
  login.without_digests = options.without_digests;
  login.initiator = preferred_name(options, identity, login);
  const auto bound = login.lock ? login.lock->bound_session_id(seat) : std::nullopt;
  const uint64_t number =
      identity.goes_by_port && login.portal_group ? number_at_port(given, login) : identity.number;
  login.session_id = bound.value_or(session_id_from(number, login));
  if (login.chap_user.empty()) login.chap_user = given.empty() ? login.initiator : given;
  login.is_timed_volume = options.is_timed_volume;
  if (given.empty()) return {login};

  IscsiLogin plain = login;
  plain.initiator = given;
  plain.naming = options.role == KeyKind::observer && !bound ? Naming::borrowed : Naming::hosts;
  if (login.initiator == plain.initiator || identity.borrows_hosts_name) return {plain};
  IscsiLogin onlooker = login;
  onlooker.initiator = given;
  onlooker.session_id = loop.random();
  // The lock of NAME:observer gives no right to NAME.
  if (identity.has_observers_name && login.lock) return {login, onlooker};
  IscsiLogin observer = onlooker;
  observer.initiator += ":observer";
  return {login, onlooker, IscsiPath::Fallback{plain, observer}};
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
  if (identity.lock && identity.lock->is_bound_to_another_group(seat, group)) {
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
  } else if (identity.goes_by_port || identity.names_its_port) {
    if (!identity.names_its_port && identity.lock && identity.lock->bound_session_id(seat))
      return std::nullopt;
  } else if (!options.initiator_name.empty() || options.role != KeyKind::host ||
             options.run_directory.empty() || is_first_group(options.run_directory, login, group)) {
    return std::nullopt;
  }
  return names_for(*loop, options, identity, login, seat);
}

void disconnect_all(const Paths& paths) {
  for (const auto& path : paths) path->disconnect();
}

Task<Status> ask(Path& path, const Paths& all, const Question& question, bool& is_answered) {
  Status status = co_await path.connect();
  if (status) status = co_await question(path);
  if (!status) {
    status.error().message.insert(0, path.name() + ": ");
    co_return status;
  }
  is_answered = true;
  disconnect_all(all);
  co_return ok();
}

}  // namespace

Identity identity_of(EventLoop& loop, const OpenOptions& options) {
  const std::string& name = options.initiator_name;
  const bool is_observer = options.role == KeyKind::observer;
  Identity identity{.has_observers_name = (is_observer || options.has_observers_name) &&
                                          guard("observer_has_own_name"),
                    .names_its_port = options.admits_ports_names == true};
  if (is_observer) {
    // While a key that an observer left behind holds the reservation, LIO admits no other ISID.
    identity.number = name.empty() ? loop.random() : XXH3_64bits(name.data(), name.size());
  } else {
    // With a given name, this is the ISID under which an older version's host of this name wrote.
    identity.number = XXH3_64bits_withSeed(options.host_name.data(), options.host_name.size(),
                                           name.empty() ? options.machine_id : 0);
  }
  return identity;
}

Result<std::vector<IscsiLogin>> plan_sessions(const OpenOptions& options, size_t count) {
  std::vector<IscsiLogin> logins = options.portals;
  if (logins.empty()) {
    ASSIGN(const std::string secret, read_secret(options.chap_secret_file));
    std::istringstream text(options.url);
    for (std::string url; std::getline(text, url, ',');) {
      ASSIGN(logins.emplace_back(), parse_iscsi_url(url));
      logins.back().initiator = options.initiator_name;
      logins.back().chap_secret = secret;
    }
  }
  for (size_t next = 0; !logins.empty() && logins.size() < count; ++next) {
    logins.push_back(IscsiLogin(logins[next]));
  }
  return logins;
}

bool has_its_ports_isid(const OpenOptions& options, const IscsiLogin& login) {
  return login.portal_group &&
         login.session_id == session_id_from(number_at_port(options.initiator_name, login), login);
}

std::string preferred_name(const OpenOptions& options, const Identity& identity,
                           const IscsiLogin& login) {
  std::string name = login.initiator;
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
  if (identity.names_its_port && login.portal_group)
    name += fmt::format(":at-{:08x}", uint32_t(port_id(login.target, *login.portal_group)));
  // On an array that goes by name, a key of the kernel's name would admit the kernel's sessions.
  const bool is_the_kernels = !options.portals.empty() && !identity.has_observers_name;
  return login.seat == 0 && !is_the_kernels ? name : fmt::format("{}:path{}", name, login.seat + 1);
}

std::unique_ptr<IscsiPath> make_path(EventLoop& loop, const OpenOptions& options,
                                     const Identity& identity, const IscsiLogin& login,
                                     size_t seat) {
  IscsiPath::Rename rename;
  if (guard("name_stays_at_its_portal_group")) {
    rename = std::bind_front(rename_for_group, &loop, options, identity, login, seat);
  }
  return std::make_unique<IscsiPath>(loop, names_for(loop, options, identity, login, seat),
                                     std::move(rename));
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
    paths.push_back(make_path(loop, options, identity, logins[place], seats[place]));
  }
  return paths;
}

Task<Status> ask_any_path(EventLoop& loop, const OpenOptions& options, Question question,
                          Duration patience) {
  Identity stranger = identity_of(loop, options);
  stranger.number = loop.random();
  CO_ASSIGN(const Paths paths, make_sessions(loop, options, stranger, 0));
  if (paths.empty()) co_return fail(Code::invalid, "give a path to the LUN");
  bool is_answered = false;
  const TimerId timer = loop.schedule(patience, [&] { disconnect_all(paths); });
  TaskGroup asking(loop);
  for (const auto& path : paths) asking.spawn(ask(*path, paths, question, is_answered));
  const Status status = co_await asking.join();
  loop.cancel(timer);
  co_return is_answered ? ok() : status;
}

}  // namespace atsfs
