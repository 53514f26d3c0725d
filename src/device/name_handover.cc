#include "device/name_handover.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>
#include <numeric>

#include "base/hooks.h"
#include "device/full_status.h"
#include "device/key_reach.h"
#include "device/paths/path_keys.h"
#include "device/scsi/lun_traits.h"
#include "device/scsi/sessions.h"

namespace atsfs {
namespace {

bool is_hosts_key(uint64_t key) { return is_kind({key}, KeyKind::host) && !is_leavers_key(key); }

std::string without_seat(const std::string& name) {
  constexpr std::string_view seat = ":path";
  const std::string stem = name.substr(0, name.find_last_not_of("0123456789") + 1);
  return stem.ends_with(seat) ? stem.substr(0, stem.size() - seat.size()) : name;
}

// A session with no key may ask all of this.
Task<Status> ask_about_name(EventLoop* loop, const OpenOptions* options, Key last, NameInUse* use,
                            Path& path) {
  NameInUse found{name_id(options->initiator_name)};
  const Result<std::vector<uint64_t>> keys = co_await read_keys_on(*loop, path);
  if (!failed_with(keys, Code::unsupported)) CO_TRY(keys);
  for (const uint64_t key : keys.value_or(std::vector<uint64_t>())) {
    found.keys.insert(key);
    if (is_hosts_key(key)) found.hosts_keys.insert(owner_of(key));
  }
  if (keys && !found.hosts_keys.contains(last)) {
    const auto reservation = scsi::read_reservation();
    Reply reply = co_await execute_patiently(*loop, path, reservation);
    CO_TRY(scsi::to_status(reply, "read the reservation"));
    CO_ASSIGN(found.is_reserved, scsi::parse_is_reserved(reservation.received(reply)));
    const auto status = scsi::read_full_status();
    reply = co_await execute_patiently(*loop, path, status);
    if (!scsi::is_rejected(reply)) {
      CO_TRY(scsi::to_status(reply, "read the registrations"));
      found.under_name = keys_under_name(status.received(reply), options->initiator_name);
    }
  }
  *use = std::move(found);
  co_return ok();
}

Task<Result<NameInUse>> use_of_name(EventLoop& loop, const OpenOptions& options, Key last) {
  NameInUse use;
  CO_TRY(co_await ask_any_path(loop, options,
                               std::bind_front(ask_about_name, &loop, &options, last, &use)));
  co_return use;
}

Task<Status> note_naming(Naming* naming, Path& path) {
  *naming = path.naming();
  co_return ok();
}

// A name that the array does not admit has no session there. One that limits sessions has room
// again as soon as the other names have logged out.
Task<Status> log_in_once(EventLoop& loop, IscsiPath& path, std::optional<uint64_t>& port) {
  Status status = co_await path.connect();
  for (HandoverWait room(loop); failed_with(status, Code::busy);) {
    const bool may_yet_come = co_await room.again();
    if (!may_yet_come) break;
    status = co_await path.connect();
  }
  if (status) port = port_id(path.login().target, path.login().portal_group.value_or(""));
  path.disconnect();
  co_return failed_with(status, Code::denied) ? ok() : status;
}

// Logs in under each of the host's names at each portal, since `owner` may have had its URLs in
// another order. Each path does so twice: with the ISID that an older version made of the owner's
// host name, and then with the port's. Returns the ports at which nothing of the owner is left.
Task<Result<std::set<uint64_t>>> end_sessions_of(EventLoop& loop, OpenOptions options,
                                                 Namesake owner) {
  options.host_name = owner.host;
  Identity identity = identity_of(loop, options);
  identity.goes_by_port = guard("isid_follows_the_name");
  CO_ASSIGN(const std::vector<IscsiLogin> portals, plan_sessions(options, 0));
  const size_t owners_seats = std::bit_width(owner.paths);
  std::set<uint64_t> ports;
  for (const IscsiLogin& portal : portals) {
    std::vector<std::unique_ptr<IscsiPath>> paths(
        std::max({options.sessions, portals.size(), owners_seats}));
    std::optional<uint64_t> port;
    TaskGroup logins(loop);
    for (size_t seat = 0; seat < paths.size(); ++seat) {
      paths[seat] = make_path(loop, options, identity, portal, seat);
      logins.spawn(log_in_once(loop, *paths[seat], port));
    }
    const Status status = co_await logins.join();
    if (status && port) ports.insert(*port);
  }
  co_return ports;
}

bool is_sum_of_some(uint64_t sum, const std::set<uint64_t>& ports) {
  if (ports.size() > max_paths) return sum == std::reduce(ports.begin(), ports.end());
  std::vector<uint64_t> sums{0};
  for (const uint64_t port : ports) {
    for (size_t index = sums.size(); index-- > 0;) sums.push_back(sums[index] + port);
  }
  return std::ranges::count(sums, sum) > 0;
}

OpenOptions options_to_look(const OpenOptions& host, const NameInUse& use) {
  return {.url = host.url,
          .portals = host.portals,
          .role = use.is_reserved ? KeyKind::observer : KeyKind::host,
          .initiator_name = host.initiator_name,
          .admits_ports_names = use.admits_ports_names,
          .has_no_old_writes = host.has_no_old_writes,
          .chap_secret_file = host.chap_secret_file,
          .is_timed_volume = host.is_timed_volume,
          .read_only = true,
          .device = {.shared_registrations = host.device.shared_registrations}};
}

// The tests of a key's reach must log in under the name that the observer will register.
Task<Status> note_observers_name(EventLoop& loop, const OpenOptions& host, NameInUse& use) {
  if (!use.is_reserved) co_return ok();
  OpenOptions options = options_to_look(host, use);
  options.admits_ports_names.reset();
  CO_ASSIGN(use.admits_ports_names, co_await admits_ports_names(loop, options));
  co_return ok();
}

// Only a session with a key can read a reserved LUN, and an observer's admits no host's writes.
Task<Result<std::unique_ptr<Device>>> open_to_look(EventLoop& loop, const OpenOptions& host,
                                                   const NameInUse& use) {
  OpenOptions options = options_to_look(host, use);
  if (use.is_reserved) {
    Naming naming = Naming::own;
    CO_TRY(co_await ask_any_path(loop, options, std::bind_front(note_naming, &naming)));
    if (naming != Naming::borrowed) co_return co_await open_device(loop, options);
    // The observer has the host's name. While that has a key, the observer finds out whether the
    // array tells the two apart. Otherwise it cannot, but then a login harms nobody.
    const bool has_no_key = use.under_name && use.under_name->empty();
    if (has_no_key) CO_TRY(co_await end_sessions_of(loop, host, {host.host_name}));
  }
  options.device.leaves_no_key = true;  // one under the host's name could shut the host out
  const Identity identity{.number = loop.random(),
                          .has_observers_name = use.is_reserved,
                          .borrows_hosts_name = use.is_reserved};
  CO_ASSIGN(Paths paths, make_sessions(loop, options, identity, 0));
  co_return co_await open_paths(loop, std::move(paths), options.device);
}

std::unexpected<Error> name_is_taken(const OpenOptions& options, const std::string& host) {
  return fail(Code::exists,
              "host {0} has this volume mounted with the initiator name {1}, and two machines with "
              "one name cannot fence each other. Give each its own {2}. If {0} is dead, wait for "
              "its takeover, or run 'atsfs evict'",
              host, options.initiator_name,
              options.portals.empty() ? "--initiator-name" : "in /etc/iscsi/initiatorname.iscsi");
}

std::unexpected<Error> cannot_be_shown(const OpenOptions& options, const std::string& doubt) {
  return fail(Code::not_ready,
              "{}. So a mount as {} could let old writes in. If no other machine ever had that "
              "name, or each that had it is powered off, and the array lists no session of it, "
              "mount once with --no-old-writes{}",
              doubt, options.initiator_name,
              options.portals.empty()
                  ? ". Or leave out --initiator-name, which gives this machine a name of its own"
                  : "");
}

// Ends the sessions of a former owner, or leaves them to the bindings. False if some may be left.
Task<Result<bool>> account_for(EventLoop& loop, const OpenOptions& options, NameLock& lock,
                               const NameInUse& use, const Namesake& owner) {
  std::set<uint64_t> ports;
  if (use.own_keys.contains(owner.key)) {
    lock.note_own_key(owner.key.value);  // or a run of failed mounts would push it out
    ports = lock.bound_ports();
    // A later daemon may have freed its seats. Otherwise the file is older than one of its paths.
    if (owner.key.value != lock.standing_key() || is_sum_of_some(owner.ports, ports))
      co_return true;
  }
  CO_ASSIGN(std::set<uint64_t> reached_ports, co_await end_sessions_of(loop, options, owner));
  ports.merge(reached_ports);
  co_return is_sum_of_some(owner.ports, ports);
}

// It fails, so that every path is asked.
Task<Status> note_renumbered_seats(const NameLock* lock, std::vector<IscsiLogin>* seats,
                                   Path& path) {
  std::ranges::copy(lock->renumbered(static_cast<IscsiPath&>(path).login_with_its_group()),
                    std::back_inserter(*seats));
  co_return fail(Code::not_found, "another portal may have more");
}

Task<Result<KeyReach>> find_reach_as_an_observer(EventLoop& loop, const OpenOptions& options) {
  CO_ASSIGN(NameInUse use, co_await use_of_name(loop, options, Key{}));
  if (!use.is_reserved) co_return KeyReach::any;
  CO_TRY(co_await note_observers_name(loop, options, use));
  CO_ASSIGN(const std::unique_ptr<Device> device, co_await open_to_look(loop, options, use));
  Result<KeyReach> reach = KeyReach::any;
  const Status registered =
      co_await device->register_key(make_key(KeyKind::observer, loop.random()));
  if (registered) reach = co_await find_key_reach(&loop, options_to_look(options, use), use.keys);
  (void)co_await device->unregister_key();
  co_await device->close();
  co_return reach;
}

}  // namespace

Task<> free_renumbered_seats(EventLoop& loop, const OpenOptions& options, NameLock& lock) {
  const Result<KeyReach> reach = co_await find_reach_as_an_observer(loop, options);
  if (reach.value_or(KeyReach::any) == KeyReach::any) co_return;
  std::vector<IscsiLogin> seats;
  (void)co_await ask_any_path(loop, options, std::bind_front(note_renumbered_seats, &lock, &seats));
  for (const IscsiLogin& last : seats) {
    // Should the old port come back, the next login there must end that session.
    if (reach == KeyReach::same_isid || has_its_ports_isid(options, last)) lock.unbind(last.seat);
  }
}

std::optional<std::set<Key>> keys_under_name(std::span<const uint8_t> full_status,
                                             const std::string& name) {
  const auto registrants = parse_registrants(full_status);
  if (!registrants) return std::nullopt;
  std::set<Key> keys;
  for (const Registrant& each : *registrants) {
    const bool is_ours = name_id(without_seat(each.initiator)) == name_id(name);
    if (is_ours && is_hosts_key(each.key)) keys.insert(owner_of(each.key));
  }
  return keys;
}

Task<Result<bool>> may_be_anothers_name(EventLoop& loop, const OpenOptions& options,
                                        const NameLock& lock) {
  const NameLock::Owner last = lock.last_owner();
  CO_ASSIGN(const NameInUse use, co_await use_of_name(loop, options, Key{last.key}));
  if (use.hosts_keys.contains(Key{last.key})) co_return !last.other_host.empty();
  if (use.under_name) co_return !use.under_name->empty();
  if (use.hosts_keys.empty() || use.hosts_keys.contains(Key{lock.standing_key()})) co_return false;
  co_return fail(
      Code::not_ready,
      "the array admits only {0}, and does not say whether another machine has that name "
      "now; ask a mounted host, or let the array admit {0}:observer",
      options.initiator_name);
}

Task<Status> take_over_name(EventLoop& loop, const OpenOptions& options, NameLock& lock) {
  if (!options.find_namesakes || !guard("joiner_looks_for_namesakes")) co_return ok();
  const NameLock::Owner last = lock.last_owner();
  CO_ASSIGN(NameInUse use, co_await use_of_name(loop, options, Key{last.key}));
  // Nobody takes the name from a host that has a key. So a restart need not look at the volume, and
  // nor need a machine that has been refused and tries again.
  if (use.hosts_keys.contains(Key{last.key})) {
    if (!last.other_host.empty()) co_return name_is_taken(options, last.other_host);
    co_return ok();
  }

  for (const uint64_t key : lock.own_keys()) use.own_keys.insert(Key{key});
  CO_TRY(co_await note_observers_name(loop, options, use));
  use.is_vouched_for = options.has_no_old_writes;
  use.has_kept_its_key = use.hosts_keys.contains(Key{lock.standing_key()});
  use.find_key_reach =
      std::bind_front(find_key_reach, &loop, options_to_look(options, use), use.keys);
  use.may_be_the_whole_names =
      std::bind_front(may_be_the_whole_names, &loop, options_to_look(options, use));
  CO_ASSIGN(const std::unique_ptr<Device> device, co_await open_to_look(loop, options, use));
  Result<std::vector<Namesake>> found = co_await options.find_namesakes(*device, use);
  co_await device->close();
  CO_ASSIGN(std::vector<Namesake> owners, std::move(found));
  for (const Namesake& owner : owners) {
    if (!owner.is_mounted) continue;
    lock.note_owner({owner.key.value, owner.host});
    co_return name_is_taken(options, owner.host);
  }
  if (!use.is_reserved) co_return ok();  // so no key of ours could let anything in

  auto is_in_doubt = [](const Namesake& owner) { return !owner.doubt.empty(); };
  const auto doubtful = std::ranges::find_if(owners, is_in_doubt);
  std::optional<std::string> doubt;
  if (doubtful != owners.end() && !options.has_no_old_writes) doubt = doubtful->doubt;
  if (doubt && !doubtful->is_a_guess) co_return cannot_be_shown(options, *doubt);
  std::erase_if(owners, is_in_doubt);

  // What can be ended is ended, also where a format has left no record, or the operator is wrong.
  if (options.has_no_old_writes ||
      (use.own_keys.empty() && std::ranges::count(owners, options.host_name, &Namesake::host) == 0))
    owners.push_back({options.host_name});
  for (const Namesake& owner : owners) {
    CO_ASSIGN(const bool is_over, co_await account_for(loop, options, lock, use, owner));
    if (is_over || options.has_no_old_writes) continue;
    co_return cannot_be_shown(
        options, fmt::format("host {} had this initiator name at a portal that this machine does "
                             "not reach, and only a login there ends its sessions",
                             owner.host));
  }
  if (doubt) co_return cannot_be_shown(options, *doubt);
  co_return ok();
}

}  // namespace atsfs
