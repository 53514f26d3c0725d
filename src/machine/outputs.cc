#include "machine/outputs.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <climits>

#include "machine/child_call.h"

namespace atsfs {
namespace {

constexpr Duration patience = 20s;  // a save that is missed cannot be restored without a word
constexpr int most_filters = 3;     // in a row

void for_each_entry(int directory, auto visit) {
  alignas(dirent64) std::array<char, 4096> entries;
  lseek(directory, 0, SEEK_SET);
  for (ssize_t length; (length = getdents64(directory, &entries, entries.size())) > 0;) {
    for (ssize_t offset = 0; offset < length;) {
      const auto* entry = reinterpret_cast<const dirent64*>(&entries[offset]);
      offset += entry->d_reclen;
      if (isdigit(entry->d_name[0])) visit(entry->d_name);
    }
  }
}

// It runs in a child, so it allocates nothing.
struct Look {
  using Link = std::array<char, PATH_MAX>;

  static std::string_view read_link(int directory, const char* name, Link& link) {
    const ssize_t length = readlinkat(directory, name, link.data(), link.size());
    return {link.data(), size_t(std::max<ssize_t>(length, 0))};
  }

  static uint64_t number_of_pipe(std::string_view link) {
    constexpr std::string_view prefix = "pipe:[";
    uint64_t number = 0;
    if (link.starts_with(prefix))
      std::from_chars(link.data() + prefix.size(), link.data() + link.size(), number);
    return number;
  }

  void note_output(int directory, const char* name) {
    struct stat status;  // a link's mode shows how its file is open
    if (fstatat(directory, name, &status, AT_SYMLINK_NOFOLLOW) != 0 || status.st_mode & S_IRUSR)
      return;
    Link buffer;
    const std::string_view link = read_link(directory, name, buffer);
    const uint64_t pipe = number_of_pipe(link);
    if (pipe != 0 && pipe_count < pipes.size()) pipes[pipe_count++] = pipe;
    if (link.starts_with('/') && link != "/dev/null" && length + link.size() < paths.size())
      length += link.copy(&paths[length], link.size()) + 1;
  }

  void follow(int all, const char* process, std::span<const uint64_t> feeding) {
    const FileDescriptor own(openat(all, process, O_PATH | O_DIRECTORY));
    Link buffer;
    const uint64_t input = number_of_pipe(read_link(own.number(), "fd/0", buffer));
    if (input != 0 && std::ranges::count(feeding, input) > 0) note_output(own.number(), "fd/1");
  }

  int run() {
    const FileDescriptor own(open(descriptors.c_str(), O_RDONLY | O_DIRECTORY));
    const FileDescriptor all(open("/proc", O_RDONLY | O_DIRECTORY));
    for_each_entry(own.number(), [&](const char* name) {
      // Those go to its log. With no other pipe, as in most migrations, no process is looked at.
      if (std::atoi(name) > STDERR_FILENO) note_output(own.number(), name);
    });
    size_t followed = 0;
    for (int filter = 0; filter < most_filters && followed < pipe_count; ++filter) {
      const auto feeding = std::span(pipes).subspan(followed, pipe_count - followed);
      followed = pipe_count;
      for_each_entry(all.number(), [&](const char* name) { follow(all.number(), name, feeding); });
    }
    return 0;
  }

  std::string descriptors;
  std::array<uint64_t, 64> pipes{};
  std::array<char, 4 * PATH_MAX> paths{};
  size_t pipe_count = 0, length = 0;
};

}  // namespace

Task<std::string> find_outputs(Runtime& runtime, Process process) {
  const auto look = std::make_shared<Look>(fmt::format("/proc/{}/fd", process.id));
  const std::function<int()> run = [look] { return look->run(); };
  const int answer = co_await ask_a_child(runtime, patience, run);
  co_return answer == 0 ? std::string(look->paths.data(), look->length) : std::string();
}

}  // namespace atsfs
