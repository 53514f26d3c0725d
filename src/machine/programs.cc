#include "machine/programs.h"

#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <charconv>
#include <climits>
#include <csignal>
#include <cstring>
#include <thread>

#include "machine/child_call.h"

namespace atsfs {
namespace {

constexpr Duration patience = 5s;
constexpr size_t max_looks = 256, max_looks_of_a_user = 16, max_others = 1024;

std::string_view name_in(std::string_view path) {
  constexpr std::string_view replaced = " (deleted)";  // by an upgrade of its package
  if (path.ends_with(replaced)) path.remove_suffix(replaced.size());
  return path.substr(path.rfind('/') + 1);
}

Program program_at(std::string_view path) {
  const std::string_view name = name_in(path);
  if (name.starts_with("qemu-system-") || name == "qemu-kvm" || name == "kvm")
    return Program::guest;
  if (name == "swtpm") return Program::tpm;
  if (name == "qemu-img") return Program::qemu_img;
  const bool is_a_tool = name == "qemu-io" || name == "qemu-nbd" || name == "qemu-storage-daemon";
  return is_a_tool ? Program::qemu_tool : Program::other;
}

enum class Memory { unknown, fresh, incoming, loaded };

// This and the rest are for a child, and allocate nothing.
Memory memory_of(int directory) {
  const FileDescriptor file(openat(directory, "cmdline", O_RDONLY));
  char bytes[4096], word[16];
  size_t length = 0, words = 0;
  ssize_t count = 0;
  while ((count = read(file.number(), bytes, sizeof bytes)) > 0) {
    for (char byte : std::string_view(bytes, count)) {
      if (byte != '\0') {
        if (length < sizeof word) word[length++] = byte;
        continue;
      }
      std::string_view whole(word, std::exchange(length, 0));
      if (whole.starts_with("--")) whole.remove_prefix(1);
      if (whole == "-incoming") return Memory::incoming;
      if (whole == "-loadstate") return Memory::loaded;
      ++words;
    }
  }
  return count == 0 && words > 0 ? Memory::fresh : Memory::unknown;
}

Program guest_in(int directory) {
  const Memory memory = memory_of(directory);
  if (memory == Memory::unknown) return Program::unknown;
  return memory == Memory::fresh ? Program::guest : Program::incoming_guest;
}

Program program_in(int directory) {
  char path[PATH_MAX];
  const ssize_t length = readlinkat(directory, "exe", path, sizeof path);
  if (length <= 0) return Program::unknown;
  const Program program = program_at({path, size_t(length)});
  return program == Program::guest ? guest_in(directory) : program;
}

// QEMU cannot be built without its assertions, and they name their source file.
bool has_qemus_driver_in(int directory) {
  constexpr std::string_view source = "block/file-posix.c";
  constexpr off_t most_bytes = 256 << 20;
  const FileDescriptor file(openat(directory, "exe", O_RDONLY));
  char bytes[64 << 10];
  for (off_t offset = 0; offset < most_bytes; offset += sizeof bytes - source.size()) {
    const ssize_t count = pread(file.number(), bytes, sizeof bytes, offset);
    if (count <= 0) break;
    if (memmem(bytes, count, source.data(), source.size())) return true;
  }
  return false;
}

bool catches_sigterm(int directory) {
  constexpr std::string_view heading = "\nSigCgt:\t";
  const FileDescriptor file(openat(directory, "status", O_RDONLY));
  char bytes[8192];
  const std::string_view status(bytes,
                                std::max<ssize_t>(read(file.number(), bytes, sizeof bytes), 0));
  const size_t place = status.find(heading);
  uint64_t caught = 0;
  if (place != status.npos)
    std::from_chars(status.begin() + place + heading.size(), status.end(), caught, 16);
  return caught >> (SIGTERM - 1) & 1;
}

Startup startup_in(int directory) {
  if (catches_sigterm(directory)) return Startup::over;
  return memory_of(directory) == Memory::loaded ? Startup::loads_state : Startup::under_way;
}

bool has_path(std::string_view word, const std::function<bool(std::string_view)>& is_its_path) {
  for (size_t at = word.find('/'); at != word.npos; at = word.find('/', at + 1))
    if (is_its_path(word.substr(at, word.find_first_of(",\"", at) - at))) return true;
  return false;
}

// False if the command line cannot be read. libvirt has "pflash" in the name of a flash's node, and
// Proxmox "efidisk".
bool for_each_word(int directory, auto take) {
  const FileDescriptor file(openat(directory, "cmdline", O_RDONLY));
  char bytes[4096], word[8192];
  size_t length = 0;
  ssize_t count = 0;
  bool follows_its_option = false;
  while ((count = read(file.number(), bytes, sizeof bytes)) > 0) {
    for (char byte : std::string_view(bytes, count)) {
      if (byte != '\0') {
        if (length < sizeof word) word[length++] = byte;
        continue;
      }
      const std::string_view whole(word, std::exchange(length, 0));
      take(whole, follows_its_option || whole.contains("pflash") || whole.contains("efidisk"));
      follows_its_option = whole.ends_with("-pflash");
    }
  }
  return count == 0;
}

// See packaging/libvirt/atsfs_hook/arrival.py.
bool is_judged_by_the_hook_in(int directory) {
  constexpr size_t uuid_bytes = 36;
  char note[PATH_MAX] = {};
  bool follows_its_option = false;
  for_each_word(directory, [&](std::string_view word, bool) {
    if (follows_its_option && word.size() == uuid_bytes && !word.contains('/'))
      fmt::format_to(note, "root/run/libvirt/atsfs-arrivals/{}.judged", word);
    follows_its_option = word == "-uuid";
  });
  struct stat status;
  return fstatat(directory, note, &status, AT_SYMLINK_NOFOLLOW) == 0;
}

// As that process would follow it. It is empty if a volume on the way does not answer.
std::optional<bool> leads_to(int directory, std::string_view value, uint64_t inode) {
  char path[PATH_MAX] = {};
  if (value.empty() || value.size() >= sizeof path) return false;
  value.copy(path, value.size());
  const bool is_absolute = value.starts_with('/');
  const FileDescriptor start(openat(directory, is_absolute ? "root" : "cwd", O_PATH));
  const open_how how{.flags = O_PATH, .mode = 0, .resolve = is_absolute ? RESOLVE_IN_ROOT : 0U};
  const FileDescriptor file(int(syscall(SYS_openat2, start.number(), path, &how, sizeof how)));
  if (!file) return errno == EIO || errno == EAGAIN ? std::nullopt : std::optional(false);
  struct statx found{};
  return statx(file.number(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &found) == 0 &&
         found.stx_ino == inode;
}

std::optional<Mention> mention_in(int directory, uint64_t inode,
                                  const std::function<bool(std::string_view)>& is_its_path) {
  bool has_a_flash = false, is_named = false, is_one = false, is_sure = true;
  auto look_for_its_name = [&](std::string_view word, bool is_a_flashs) {
    const bool names_it = has_path(word, is_its_path);
    is_one |= is_a_flashs && names_it;
    has_a_flash |= is_a_flashs;
    is_named |= names_it;
  };
  if (!for_each_word(directory, look_for_its_name)) return std::nullopt;
  if (is_one) return Mention::as_a_flash;
  if (!has_a_flash || is_named) return Mention::otherwise;

  auto follow_paths = [&](std::string_view word, bool is_a_flashs) {
    while (is_a_flashs && !is_one && !word.empty()) {
      const size_t end = std::min(word.find_first_of(",=\""), word.size());
      const std::optional<bool> leads_here = leads_to(directory, word.substr(0, end), inode);
      is_one = leads_here == true;
      is_sure &= leads_here.has_value();
      word.remove_prefix(std::min(end + 1, word.size()));
    }
  };
  const bool is_read = for_each_word(directory, follow_paths);
  if (is_one) return Mention::as_a_flash;
  return is_read && is_sure ? std::optional(Mention::perhaps_as_a_flash) : std::nullopt;
}

}  // namespace

struct Programs::Look {
  const uid_t user;
  std::atomic<int> answer = -1;

  bool has_ended() const { return answer >= 0; }
};

bool Programs::has_room_for(uid_t user) {
  looks_.remove_if(std::mem_fn(&Look::has_ended));
  const size_t its_own = std::ranges::count(looks_, user, &Look::user);
  return looks_.size() < max_looks && its_own < max_looks_of_a_user;
}

Task<Program> Programs::identify(Process process, pid_t thread, uid_t user) {
  if (process.id == 0) co_return Program::unknown;
  const std::string name = name_of(process);
  if (const auto known = others_.find(process); known != others_.end() && known->second == name)
    co_return Program::other;

  const Program program = co_await look_at(thread, user, Evidence::executable);
  // A script of such a name may go on to exec the real one.
  if (program == Program::other && !is_qemu(process)) {
    if (others_.size() == max_others) others_.clear();
    others_[process] = name;
  }
  co_return program;
}

Task<Program> Programs::as_a_guest(Process process, pid_t thread, uid_t user) {
  if (process.id == 0) co_return Program::unknown;
  const std::string name = name_of(process);
  if (const auto known = booting_.find(process); known != booting_.end() && known->second == name)
    co_return Program::guest;
  const Program program = co_await look_at(thread, user, Evidence::command_line_alone);
  if (booting_.size() == max_others) booting_.clear();
  if (program == Program::guest && !is_qemu(process)) booting_[process] = name;
  co_return program;
}

Task<bool> Programs::has_qemus_driver(Process process, uid_t user) {
  co_return co_await ask(process.id, user, has_qemus_driver_in) == 1;
}

Task<std::optional<bool>> Programs::has_loadvm(Process process, uid_t user) {
  const std::optional<int> answer = co_await ask(process.id, user, [](int directory) {
    bool has_it = false;
    auto look = [&](std::string_view word, bool) {
      has_it |= word == "-loadvm" || word == "--loadvm";
    };
    return for_each_word(directory, look) ? int(has_it) : 2;
  });
  co_return answer && *answer <= 1 ? std::optional(*answer == 1) : std::nullopt;
}

Task<bool> Programs::starts_from_a_snapshot(Process process, uid_t user) {
  const std::optional<bool> has_it = co_await has_loadvm(process, user);
  co_return has_it != false;
}

Task<bool> Programs::is_judged_by_the_hook(Process process, uid_t user) {
  co_return co_await ask(process.id, user, is_judged_by_the_hook_in) == 1;
}

Task<Startup> Programs::startup_of(pid_t thread, uid_t user) {
  const std::optional<int> answer =
      co_await ask(thread, user, [](int directory) { return int(startup_in(directory)); });
  co_return answer && *answer <= int(Startup::over) ? Startup(*answer) : Startup::under_way;
}

Task<std::optional<Mention>> Programs::find_mention(
    Process process, uid_t user, uint64_t inode,
    std::function<bool(std::string_view)> is_its_path) {
  constexpr int unread = int(Mention::as_a_flash) + 1;
  const std::optional<int> answer =
      co_await ask(process.id, user, [inode, is_its_path](int directory) {
        const std::optional<Mention> mention = mention_in(directory, inode, is_its_path);
        return mention ? int(*mention) : unread;
      });
  co_return answer && *answer < unread ? std::optional(Mention(*answer)) : std::nullopt;
}

Task<Program> Programs::look_at(pid_t thread, uid_t user, Evidence evidence) {
  const std::optional<int> answer = co_await ask(thread, user, [evidence](int directory) {
    return int(evidence == Evidence::executable ? program_in(directory) : guest_in(directory));
  });
  // Any other number says that the child was killed.
  co_return answer && *answer <= int(Program::tpm) ? Program(*answer) : Program::unknown;
}

Task<std::optional<int>> Programs::ask(pid_t thread, uid_t user, std::function<int(int)> question) {
  const Instant deadline = runtime_.now() + patience;
  while (!has_room_for(user)) {
    if (runtime_.now() >= deadline) co_return std::nullopt;
    co_await runtime_.sleep(5ms);
  }
  const std::shared_ptr<Look> look = looks_.emplace_back(std::make_shared<Look>(user));
  std::thread([look, question, path = fmt::format("/proc/{}", thread)] {
    isolate_this_thread();
    look->answer = call_in_a_child([&] { return question(open(path.c_str(), O_PATH)); });
  }).detach();
  for (Duration rest = 200us; !look->has_ended(); rest = std::min<Duration>(2 * rest, 5ms)) {
    if (runtime_.now() >= deadline) co_return std::nullopt;
    co_await runtime_.sleep(rest);
  }
  co_return look->answer.load();
}

}  // namespace atsfs
