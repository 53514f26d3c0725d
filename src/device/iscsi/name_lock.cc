#include "device/iscsi/name_lock.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <algorithm>
#include <climits>
#include <cstring>
#include <fstream>
#include <map>
#include <set>

#include "device/kernel/blocking_calls.h"

namespace atsfs {
namespace {

std::string path_of(std::string_view top, const std::string& name, const std::string& lun) {
  const std::string both = name + '\0' + lun;
  return fmt::format("{}/atsfs/names/{:016x}", top, XXH3_64bits(both.data(), both.size()));
}

FileDescriptor open_under(const std::string& top, const std::string& path) {
  // If either fails, opening the file tells.
  mkdir((top + "/atsfs").c_str(), 0711);
  mkdir((top + "/atsfs/names").c_str(), 0700);
  chmod((top + "/atsfs/names").c_str(), 0700);  // somebody else may have made it
  return FileDescriptor(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600));
}

uint32_t number_of(const std::string& group) {
  return group.empty() ? 0 : uint32_t(std::strtoul(group.c_str(), nullptr, 10)) + 1;
}

std::string text(std::span<const char> kept) { return {kept.begin(), std::ranges::find(kept, 0)}; }

// With the names that lead to it.
int sync_bindings(const std::string& path) {
  for (const char* each : {path.c_str(), "/var/lib/atsfs/names", "/var/lib/atsfs", "/var/lib"}) {
    const FileDescriptor file(open(each, O_RDONLY | O_CLOEXEC));
    if (!file || (fsync(file.number()) != 0 && errno != EROFS)) return errno;
  }
  return 0;
}

}  // namespace

Result<std::shared_ptr<NameLock>> NameLock::take(const std::string& name, const std::string& lun,
                                                 const std::string& mountpoint) {
  // A daemon's next incarnation has it from the last, so that no command comes between them.
  static std::map<std::string, std::weak_ptr<NameLock>> of_this_process;
  const std::string path = path_of("/run", name, lun);
  if (auto held = of_this_process[path].lock()) return held;

  auto lock = std::make_shared<NameLock>();
  lock->lock_ = open_under("/run", path);
  const int file = lock->lock_.number();
  if (!lock->lock_ || flock(file, LOCK_EX | LOCK_NB) != 0) {
    if (errno == EWOULDBLOCK) return fail(Code::busy, "it holds {}", path);
    return fail(Code::denied, "cannot lock {}: {}; --initiator-name needs root", path,
                std::strerror(errno));
  }
  if (ftruncate(file, 0) != 0 ||
      pwrite(file, mountpoint.data(), mountpoint.size(), 0) != std::ssize(mountpoint)) {
    return fail_with_errno(Code::io, "cannot write {}", path);
  }
  lock->is_a_daemons_ = !mountpoint.empty();
  lock->owner_path_ = path + ".owner";
  lock->path_ = file_of(name, lun);
  lock->file_ = open_under("/var/lib", lock->path_);
  // A local disk that has gone read-only must not fail a restart, which binds nothing new.
  if (!lock->file_)
    lock->file_ = FileDescriptor(open(lock->path_.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW));
  if (!lock->file_ || pread(lock->file_.number(), &lock->bindings_, sizeof bindings_, 0) < 0) {
    return fail_with_errno(Code::io, "cannot use {}", lock->path_);
  }
  of_this_process[path] = lock;
  return lock;
}

std::string NameLock::file_of(const std::string& name, const std::string& lun) {
  return path_of("/var/lib", name, lun);
}

std::optional<std::string> NameLock::mountpoint_of_holder(const std::string& name,
                                                          const std::string& lun) {
  const FileDescriptor file(
      open(path_of("/run", name, lun).c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW));
  if (!file || flock(file.number(), LOCK_SH | LOCK_NB) == 0) return std::nullopt;
  std::array<char, PATH_MAX> text;
  const ssize_t bytes = pread(file.number(), text.data(), text.size(), 0);
  if (bytes <= 0) return std::nullopt;
  return std::string(text.data(), bytes);
}

Result<std::vector<size_t>> NameLock::deal(const std::vector<IscsiLogin>& sessions) {
  dealt_.reset();
  // A portal's first session is the one that must log in, so no later one keeps a seat from it.
  std::set<uint64_t> short_of_a_seat;
  for (size_t place = 0; place < std::min(sessions.size(), max_seats); ++place) {
    const uint64_t portal = portal_id(sessions[place]), bound = bindings_[place].portal;
    if (bound != 0 && bound != portal) short_of_a_seat.insert(portal);
    dealt_[place] = bound == portal && !short_of_a_seat.contains(portal);
  }
  const std::bitset<max_seats> keeps_its_place = dealt_;
  std::vector<size_t> seats;
  for (size_t place = 0; place < sessions.size(); ++place) {
    seats.push_back(place);
    if (place < max_seats && keeps_its_place[place]) continue;
    ASSIGN(seats.back(), deal_another(sessions[place], place));
  }
  return seats;
}

Result<size_t> NameLock::deal_another(const IscsiLogin& session, size_t place) {
  // A bound seat comes first, since to log in there ends what is left of its last session.
  for (const uint64_t portal : {portal_id(session), uint64_t(0)}) {
    for (size_t step = 0; step < max_seats; ++step) {
      const size_t seat = portal != 0 ? step : (place + step) % max_seats;
      if (dealt_[seat] || bindings_[seat].portal != portal) continue;
      if (session.portal_group && is_bound_to_another_group(seat, *session.portal_group)) continue;
      dealt_[seat] = true;
      return seat;
    }
  }
  return fail(Code::no_space,
              "every name of this initiator is bound to another portal; give the URLs that it had, "
              "or remove {} once no write can be on its way to those",
              path_);
}

bool NameLock::is_bound_to_another_group(size_t seat, const std::string& group) const {
  const uint32_t bound = bindings_.at(seat).group;
  return bound != 0 && bound != number_of(group);
}

bool NameLock::has_dealt_every_bound_portal() const {
  return std::ranges::all_of(bindings_, [&](const Binding& binding) {
    for (size_t seat = 0; seat < max_seats; ++seat) {
      if (dealt_[seat] && bindings_[seat].portal == binding.portal) return true;
    }
    return binding.portal == 0;
  });
}

IscsiLogin NameLock::last_login(size_t seat) const {
  const Binding& binding = bindings_[seat];
  IscsiLogin login{.portal = text(binding.address),
                   .target = text(binding.target),
                   .lun = binding.lun,
                   .initiator = text(binding.initiator),
                   .session_id = binding.session_id,
                   .seat = seat,
                   .chap_user = text(binding.chap_user)};
  if (binding.group != 0) login.portal_group = std::to_string(binding.group - 1);
  return login;
}

std::vector<IscsiLogin> NameLock::renumbered(const IscsiLogin& seen) const {
  std::vector<IscsiLogin> logins;
  for (size_t seat = 0; seat < max_seats && seen.portal_group; ++seat) {
    if (bindings_[seat].portal == portal_id(seen) &&
        is_bound_to_another_group(seat, *seen.portal_group))
      logins.push_back(last_login(seat));
  }
  return logins;
}

std::vector<IscsiLogin> NameLock::misplaced(const std::vector<IscsiLogin>& sessions) const {
  std::vector<IscsiLogin> logins;
  for (size_t seat = 0; seat < std::min(sessions.size(), max_seats); ++seat) {
    const Binding& binding = bindings_[seat];
    if (binding.portal == 0 || binding.portal == portal_id(sessions[seat])) continue;
    logins.push_back(last_login(seat));
  }
  return logins;
}

std::optional<uint64_t> NameLock::bound_session_id(size_t seat) const {
  if (bindings_.at(seat).portal == 0) return std::nullopt;
  return bindings_[seat].session_id;
}

Task<Status> NameLock::bind(EventLoop& loop, const IscsiLogin& login, const std::string& group) {
  const size_t seat = login.seat;
  Binding binding{portal_id(login), login.session_id, login.lun, number_of(group)};
  login.portal.copy(binding.address.data(), sizeof(Text));
  login.target.copy(binding.target.data(), sizeof(Text));
  login.initiator.copy(binding.initiator.data(), sizeof(Text));
  login.chap_user.copy(binding.chap_user.data(), sizeof(Text));
  if (is_durable_[seat] && bindings_.at(seat) == binding) co_return ok();
  is_durable_[seat] = false;
  CO_TRY(save(seat, binding));
  // A slow local disk must not hold up the heartbeat.
  BlockingCalls calls(loop);
  const auto error = std::make_shared<int>();
  const std::function<void()> sync = [error, path = path_] { *error = sync_bindings(path); };
  co_await calls.run(sync);
  if (*error) co_return fail(Code::io, "cannot write {}: {}", path_, std::strerror(*error));
  is_durable_[seat] = bindings_[seat] == binding;
  co_return ok();
}

void NameLock::unbind(size_t seat) {
  is_durable_[seat] = false;
  (void)save(seat, {});  // to stay bound is safe
}

// Its key may stay on a path that is down, and then keeps nobody from taking the name.
void NameLock::give_up(size_t seat) {
  unbind(seat);
  if (is_a_daemons_) note_owner({});
}

size_t NameLock::bound_seats() const {
  return max_seats - std::ranges::count(bindings_, uint64_t(0), &Binding::portal);
}

std::set<uint64_t> NameLock::bound_ports() const {
  std::set<uint64_t> ports;
  for (const Binding& binding : bindings_) {
    if (binding.portal == 0) continue;
    ports.insert(port_id(text(binding.target), std::to_string(std::max(binding.group, 1U) - 1)));
  }
  return ports;
}

NameLock::Keys NameLock::keys() const {
  Keys keys;
  std::ignore = pread(file_.number(), &keys, sizeof keys, sizeof bindings_);
  return keys;
}

void NameLock::save(const Keys& keys) {
  std::ignore = pwrite(file_.number(), &keys, sizeof keys, sizeof bindings_);
}

std::vector<uint64_t> NameLock::own_keys() const {
  const Keys noted = keys();
  std::vector<uint64_t> own(noted.own.begin(), noted.own.end());
  if (const Owner last = last_owner(); last.other_host.empty()) own.insert(own.begin(), last.key);
  std::erase(own, 0);
  return own;
}

void NameLock::note_own_key(uint64_t key) {
  Keys next = keys();
  const auto place = std::find(next.own.begin(), next.own.end() - 1, key);
  std::shift_right(next.own.begin(), place + 1, 1);
  next.own[0] = key;
  save(next);
}

// The note in /run serves while the local disk is read-only. It says what the file held then, and
// is void if the file has been replaced since.
NameLock::Owner NameLock::last_owner() const {
  Owner owner;
  std::ifstream file(owner_path_);
  if (!(std::getline(file, owner.other_host) >> owner.key)) return {};
  uint64_t in_the_file = 0;
  const bool is_void =
      owner.other_host.empty() && file >> in_the_file && in_the_file != keys().owner;
  return is_void ? Owner() : owner;
}

void NameLock::note_owner(const Owner& owner) {
  const uint64_t own = owner.other_host.empty() ? owner.key : 0;
  if (own != 0) note_own_key(own);
  save({own, keys().own});
  std::ofstream(owner_path_) << owner.other_host << '\n'
                             << owner.key << ' ' << keys().owner << '\n';
}

Status NameLock::save(size_t seat, const Binding& binding) {
  constexpr ssize_t bytes = sizeof(Binding);
  if (bindings_.at(seat) != binding &&
      pwrite(file_.number(), &binding, bytes, off_t(seat) * bytes) != bytes) {
    return fail_with_errno(Code::io, "cannot write {}", path_);
  }
  bindings_[seat] = binding;
  return ok();
}

}  // namespace atsfs
