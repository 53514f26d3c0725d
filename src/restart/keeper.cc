#include "restart/keeper.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>
#include <span>

#include "base/assert.h"
#include "machine/fd_message.h"
#include "machine/process.h"

namespace atsfs {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;

// A keeper greets with one byte and its descriptors, and any byte that it is sent dismisses it.
// That never changes: see saved_state.h. A note follows for each stored descriptor, and an empty
// one ends them.
constexpr int patience_for_a_join = 6;
constexpr int longest_answer_ms = 5000, tick_ms = 100;
constexpr Duration gap_between_restarts = 500ms;
const std::string own_program = "/proc/self/exe";  // even if an upgrade has replaced its file

// The descriptors that a keeper starts with, after the standard three. The ledger lists the ids of
// the stored descriptors.
enum Given {
  device = 3,
  table,
  listener,
  own_daemon,
  last_keeper,
  channel,
  ledger,
  pages,
  first_stored_fd
};

FileDescriptor new_socket() {
  return FileDescriptor(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
}

Result<std::pair<FileDescriptor, FileDescriptor>> new_pair(int type) {
  int ends[2];
  if (socketpair(AF_UNIX, type | SOCK_CLOEXEC, 0, ends) != 0) {
    return fail_with_errno(Code::io, "cannot start the mount's keeper");
  }
  return std::pair(FileDescriptor(ends[0]), FileDescriptor(ends[1]));
}

int call_with_address(auto call, const FileDescriptor& socket, const fs::path& path) {
  sockaddr_un address{.sun_family = AF_UNIX};
  path.native().copy(address.sun_path, sizeof address.sun_path - 1);
  return call(socket.number(), reinterpret_cast<sockaddr*>(&address), sizeof address);
}

bool becomes_readable(int descriptor) {
  pollfd wanted{descriptor, POLLIN};
  return TEMP_FAILURE_RETRY(poll(&wanted, 1, longest_answer_ms)) > 0;
}

// The child has `descriptors` as its 0, 1, 2 and so on, with /dev/null for a -1, and no others.
Result<pid_t> spawn(const std::string& program, std::vector<std::string> words,
                    const std::vector<int>& descriptors) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  const int count = int(descriptors.size());
  int error = 0;
  std::vector<FileDescriptor> copies;  // out of the way of the numbers that they are to have
  for (int number = 0; number < count; ++number) {
    if (descriptors[number] < 0) {
      posix_spawn_file_actions_addopen(&actions, number, "/dev/null", O_RDWR, 0);
      continue;
    }
    int source = descriptors[number];
    if (source < count)
      source = copies.emplace_back(fcntl(source, F_DUPFD_CLOEXEC, count)).number();
    if (posix_spawn_file_actions_adddup2(&actions, source, number) != 0) error = EMFILE;
  }
  posix_spawn_file_actions_addclosefrom_np(&actions, count);
  posix_spawn_file_actions_addchdir_np(&actions, "/");

  std::vector<char*> arguments;
  for (std::string& word : words) arguments.push_back(word.data());
  arguments.push_back(nullptr);
  pid_t child = 0;
  if (error == 0)
    error = posix_spawn(&child, program.c_str(), &actions, nullptr, arguments.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) return fail(Code::io, "cannot start {}: {}", program, std::strerror(error));
  return child;
}

// See warden.h. A keeper that cannot start one goes on without.
class Warden {
 public:
  explicit Warden(const fs::path& mountpoint) {
    auto ends = new_pair(SOCK_STREAM);
    if (!ends) return;
    const std::vector<int> given{ends->second.number(), -1, -1};
    if (spawn(own_program, {"atsfs-warden", "warden", mountpoint}, given))
      input_ = std::move(ends->first);
  }
  Warden(const Warden&) = delete;
  ~Warden() { send(input_.number(), "", 1, MSG_NOSIGNAL); }

 private:
  FileDescriptor input_;
};

// Starts daemons in the background, one at a time, until one of them serves.
class Restarter {
 public:
  explicit Restarter(const KeeperOptions& options) : options_(options) {}

  void try_again() {
    if (child_ != 0 && waitpid(child_, nullptr, WNOHANG) == 0) return;
    if (std::exchange(child_, 0) != 0) report_failure();
    if (options_.restart_command.empty() || Clock::now() < next_attempt_) return;
    next_attempt_ = Clock::now() + gap_between_restarts;
    output_ = FileDescriptor(memfd_create("output", MFD_CLOEXEC));
    // If the program has been removed, this one will do.
    for (const std::string& program : {options_.restart_command.front(), own_program}) {
      const Result<pid_t> child =
          spawn(program, options_.restart_command, {-1, -1, output_.number()});
      child_ = child.value_or(0);
      if (child) break;
      spdlog::error("{}", child.error().message);
    }
  }

 private:
  void report_failure() {
    std::string text(4 * KiB, 0);
    text.resize(std::max<ssize_t>(0, pread(output_.number(), text.data(), text.size(), 0)));
    spdlog::error("the daemon did not start: {}", text);
  }

  const KeeperOptions& options_;
  pid_t child_ = 0;
  FileDescriptor output_;
  Clock::time_point next_attempt_;
};

void limit_waiting(const FileDescriptor& socket, int direction) {
  const timeval limit{.tv_sec = longest_answer_ms / 1000};
  setsockopt(socket.number(), SOL_SOCKET, direction, &limit, sizeof limit);
}

StoredFds read_ledger() {
  StoredFds held;
  StoredFdId id;
  for (int number = first_stored_fd; read(ledger, &id, sizeof id) == sizeof id; ++number) {
    held[id] = FileDescriptor(number);
  }
  return held;
}

// Nothing if the caller is a stranger, or has gone.
FileDescriptor greet_caller(const StoredFds& held) {
  FileDescriptor caller(accept4(listener, nullptr, nullptr, SOCK_CLOEXEC));
  char byte = 1;
  const bool is_greeted = caller && peer_credentials(caller.number()).uid == geteuid() &&
                          send_fd_message(caller.number(), {&byte, 1}, {device, table, listener});
  if (!is_greeted) return {};
  limit_waiting(caller, SO_SNDTIMEO);
  for (const auto& [id, descriptor] : held) {
    if (!send_note(caller.number(), id, descriptor.number())) return caller;
  }
  send_note(caller.number(), {}, -1);
  return caller;
}

bool is_dismissed_by(const FileDescriptor& daemon) {
  char byte = 0;
  return TEMP_FAILURE_RETRY(read(daemon.number(), &byte, 1)) == 1;
}

bool has_hung_up(const FileDescriptor& connection) {
  pollfd end{connection.number(), POLLRDHUP};
  return poll(&end, 1, 0) != 0;
}

// Nothing if that process has hung up, since its id may then be another's.
FileDescriptor program_of(pid_t process, const FileDescriptor& connection) {
  FileDescriptor program(open(fmt::format("/proc/{}/exe", process).c_str(), O_PATH | O_CLOEXEC));
  return has_hung_up(connection) ? FileDescriptor() : std::move(program);
}

// Until a daemon serves again, or the directory is unmounted. Fails if neither comes in time.
Status wait_for_successor(const KeeperOptions& options, const Result<MountEntry>& mount,
                          const StoredFds& held) {
  const Clock::time_point limit = Clock::now() + patience_for_a_join * options.patience;
  Clock::time_point alone_since = Clock::now();
  Restarter restarter(options);
  FileDescriptor successor;
  while (Clock::now() < limit && (successor || Clock::now() < alone_since + options.patience)) {
    if (!successor && mount && mount->is_in_place()) restarter.try_again();
    // The device has nothing to say but that the mount has ended.
    pollfd events[] = {{device, 0}, {successor ? successor.number() : listener, POLLIN}};
    poll(events, std::size(events), tick_ms);
    if (events[0].revents) return ok();
    if (!events[1].revents) continue;
    if (successor && is_dismissed_by(successor)) return ok();
    successor = successor ? FileDescriptor() : greet_caller(held);
    alone_since = Clock::now();
  }
  if (mount) mount->fail_every_request();
  // So that it is started again, and mounts anew.
  if (const pid_t late = peer_credentials(successor.number()).pid; late > 0) kill(late, SIGKILL);
  return fail(Code::not_ready,
              "no daemon has come back to serve {}, so its open files now fail. Mount it again",
              options.mountpoint.string());
}

}  // namespace

Result<std::optional<Keeper>> Keeper::find(const MountEntry& mount, MountFds& mount_fds) {
  FileDescriptor connection = new_socket();
  const int on = 1;  // SO_PEERCRED would name the daemon that made the listener
  setsockopt(connection.number(), SOL_SOCKET, SO_PASSCRED, &on, sizeof on);
  const auto busy = fail(Code::busy,
                         "{} is already mounted on {}. If its daemon has ended, then its keeper is "
                         "late: try again",
                         mount.source, mount.mountpoint.string());
  // Each caller that has given up stays in the listener's queue, which may thus be full.
  limit_waiting(connection, SO_SNDTIMEO);
  if (call_with_address(connect, connection, mount.keeper_socket()) != 0) {
    if (errno == ECONNREFUSED || errno == ENOENT) return std::nullopt;
    return busy;
  }
  if (!becomes_readable(connection.number())) return busy;
  char byte = 0;
  FdMessage greeting = receive_fd_message(connection.number(), {&byte, 1});
  std::vector<FileDescriptor>& given = greeting.descriptors;
  if (greeting.bytes < 0 && errno == ECONNRESET) return std::nullopt;  // the listener was closed
  if (given.size() < 3) return busy;
  mount_fds.device = std::move(given[0]);
  mount_fds.table = std::move(given[1]);
  mount_fds.listener = std::move(given[2]);
  mount_fds.program = program_of(greeting.sender, connection);
  limit_waiting(connection, SO_RCVTIMEO);
  while (true) {
    std::optional<FdStoreNote> note = receive_note(connection.number());
    mount_fds.is_cut_short = !note && !has_hung_up(connection);
    if (!note || !note->descriptor) break;
    mount_fds.stored_fds[note->id] = std::move(note->descriptor);
  }
  return Keeper(std::move(connection), 0);
}

Result<FileDescriptor> Keeper::listen(const fs::path& socket) {
  TRY(make_own_directory(socket.parent_path().parent_path()));
  TRY(make_own_directory(socket.parent_path()));
  unlink(socket.c_str());
  FileDescriptor listener = new_socket();
  if (call_with_address(bind, listener, socket) != 0 || chmod(socket.c_str(), 0600) != 0 ||
      ::listen(listener.number(), SOMAXCONN) != 0) {
    return fail_with_errno(Code::io, "cannot listen on {}", socket.string());
  }
  return listener;
}

Result<Keeper> Keeper::start(const KeeperOptions& options, const MountFds& mount_fds,
                             FdStore& fd_store, const std::optional<Keeper>& to_relieve) {
  ATSFS_ASSERT(mount_fds.table && mount_fds.listener);
  ASSIGN(auto connection, new_pair(SOCK_STREAM));
  ASSIGN(auto notes, new_pair(SOCK_SEQPACKET));
  const FileDescriptor ids(memfd_create("atsfs-ledger", MFD_CLOEXEC));
  std::vector<int> given{-1,
                         -1,
                         -1,
                         mount_fds.device.number(),
                         mount_fds.table.number(),
                         mount_fds.listener.number(),
                         connection.second.number(),
                         to_relieve ? to_relieve->connection() : -1,
                         notes.second.number(),
                         ids.number(),
                         mount_fds.page_expiry.keepers_end()};
  ATSFS_ASSERT(given.size() == first_stored_fd);
  std::vector<StoredFdId> listed;
  for (const auto& [id, descriptor] : fd_store.list()) {
    listed.push_back(id);
    given.push_back(descriptor);
  }
  const std::span text = std::as_bytes(std::span(listed));
  if (pwrite(ids.number(), text.data(), text.size(), 0) != ssize_t(text.size())) {
    return fail_with_errno(Code::io, "cannot start the mount's keeper");
  }
  if (to_relieve && to_relieve->child_ != 0) waitpid(to_relieve->child_, nullptr, 0);  // it died
  const Duration patience =
      std::max(options.patience, options.stale_window ? options.stale_window() : Duration{});
  std::vector<std::string> words{"atsfs-keeper", "keep", options.mountpoint,
                                 fmt::format("--patience={}us", patience / 1us)};
  if (!options.restart_command.empty()) {
    words.emplace_back("--");
    words.insert(words.end(), options.restart_command.begin(), options.restart_command.end());
  }
  ASSIGN(pid_t child, spawn(own_program, words, given));
  fd_store.attach(std::move(notes.first), child);
  return Keeper(std::move(connection.first), child);
}

void Keeper::relieve() const { send(connection(), "", 1, MSG_NOSIGNAL); }

void Keeper::dismiss() {
  relieve();
  if (becomes_readable(connection()) && child_ != 0) waitpid(child_, nullptr, 0);
}

Status run_keeper(const KeeperOptions& options) {
  struct stat status;
  if (fstat(own_daemon, &status) != 0 || !S_ISSOCK(status.st_mode)) {
    return fail(Code::invalid, "only `atsfs mount` can start a keeper");
  }
  // Those are for the daemon. A handler, unlike SIG_IGN, is not passed on to the next one.
  for (int number : {SIGUSR2, SIGHUP}) std::signal(number, [](int) {});
  // The daemon does this too, but might be killed between starting us and doing so.
  send(last_keeper, "", 1, MSG_NOSIGNAL);
  close(last_keeper);

  start_expiring_pages(device, pages);
  const Result<MountEntry> mount = find_mount(options.mountpoint);
  const Warden warden(options.mountpoint);
  // Never destroyed: a last close can take long, and the mount must not wait for it.
  static StoredFds& held = *new StoredFds(read_ledger());
  pollfd events[] = {{own_daemon, POLLIN}, {channel, POLLIN}};
  while (!events[0].revents) {
    poll(events, std::size(events), -1);
    if (!take_fd_store(channel, held)) events[1].fd = -1;
  }
  if (is_dismissed_by(FileDescriptor(dup(own_daemon)))) return ok();
  return wait_for_successor(options, mount, held);
}

}  // namespace atsfs
