#include "machine/open_inodes.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <filesystem>

#include "machine/child_call.h"

namespace atsfs {
namespace {

constexpr Duration patience = 2s;

struct Look {
  std::string descriptors;
  dev_t device;
  DescriptorCounts counts;
  bool is_denied = false;

  // In a child. A process that has ended shows nothing.
  int run() {
    const FileDescriptor directory(open(descriptors.c_str(), O_RDONLY | O_DIRECTORY));
    is_denied = !directory && errno != ENOENT && errno != ESRCH;
    alignas(dirent64) std::array<char, 4096> entries;
    for (ssize_t length; (length = getdents64(directory.number(), &entries, entries.size())) > 0;) {
      for (ssize_t offset = 0; offset < length;) {
        const auto* entry = reinterpret_cast<const dirent64*>(&entries[offset]);
        offset += entry->d_reclen;
        note(directory.number(), entry->d_name);
      }
    }
    return 0;
  }

  void note(int directory, const char* name) {
    struct statx status;
    if (statx(directory, name, AT_STATX_DONT_SYNC, STATX_INO, &status) != 0) {
      char letter = 0;  // a stranger's FUSE mount denies us too, but shows the link
      is_denied |= readlinkat(directory, name, &letter, 1) < 0 && errno != ENOENT && errno != ESRCH;
      return;
    }
    if (makedev(status.stx_dev_major, status.stx_dev_minor) != device) return;
    if (const auto found = counts.find(status.stx_ino); found != counts.end()) ++found->second;
  }
};

}  // namespace

bool sees_every_process() {
  constexpr ino_t first_of_processes = 0xEFFFFFFC, first_of_users = 0xEFFFFFFD;
  const auto is_in = [](const char* link, ino_t number) {
    struct stat status;
    return stat(link, &status) == 0 && status.st_ino == number;
  };
  return geteuid() == 0 && is_in("/proc/self/ns/pid", first_of_processes) &&
         is_in("/proc/self/ns/user", first_of_users) && access("/proc/1", F_OK) == 0;
}

Task<std::vector<FoundProcess>> find_processes(Runtime& runtime) {
  std::vector<FoundProcess> found;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc", error), end; !error && entry != end;
       entry.increment(error)) {
    const pid_t id = std::atoi(entry->path().filename().c_str());
    struct stat status;
    if (id <= 1 || stat(entry->path().c_str(), &status) != 0) continue;
    std::future<Process> answer = ask_about(id);
    auto is_owed = [&] { return answer.wait_for(0s) != std::future_status::ready; };
    for (const Instant deadline = runtime.now() + patience; is_owed() && runtime.now() < deadline;)
      co_await runtime.sleep(1ms);
    const Process process = is_owed() ? Process{.id = id} : answer.get();
    if (process.id != 0) found.push_back({process, status.st_uid});
  }
  co_return found;
}

Task<std::optional<DescriptorCounts>> count_descriptors(Runtime& runtime, FoundProcess& found,
                                                        dev_t device,
                                                        std::vector<uint64_t> inodes) {
  if (!found.last_look.expired()) co_return std::nullopt;
  const auto look = std::make_shared<Look>(fmt::format("/proc/{}/fd", found.process.id), device);
  found.last_look = look;
  for (const uint64_t inode : inodes) look->counts[inode] = 0;
  const std::function<int()> run = [look] { return look->run(); };
  if (co_await ask_a_child(runtime, patience, run) != 0) co_return std::nullopt;
  found.has_answered |= !look->is_denied;
  found.denials = look->is_denied ? found.denials + 1 : 0;
  co_return look->counts;
}

}  // namespace atsfs
