#include "cli/backup/wire.h"

#include <endian.h>
#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <csignal>

namespace atsfs::cli::backup {
namespace {

constexpr size_t buffer_bytes = 256 * KiB, longest_complaint = 2 * KiB;

Error cut_off() { return {Code::io, "the connection has ended"}; }

Status write_fully(int file, std::span<const uint8_t> bytes) {
  while (!bytes.empty()) {
    const ssize_t count = ::write(file, bytes.data(), bytes.size());
    if (count < 0 && errno != EINTR) return fail_with_errno(Code::io, "cannot send");
    bytes = bytes.subspan(std::max<ssize_t>(count, 0));
  }
  return ok();
}

}  // namespace

Status Wire::refill() {
  pollfd waiting{input_.number(), POLLIN};
  if (patience_ && poll(&waiting, 1, int(*patience_ / 1ms)) == 0)
    return fail(Code::not_ready, "nothing has arrived for {}", format_duration(*patience_));
  received_.resize(buffer_bytes);
  const ssize_t count =
      TEMP_FAILURE_RETRY(::read(input_.number(), received_.data(), received_.size()));
  if (count < 0) return fail_with_errno(Code::io, "cannot receive");
  unread_ = std::span(received_).first(count);
  return ok();
}

Result<size_t> Wire::read(std::span<uint8_t> into) {
  size_t filled = 0;
  while (filled < into.size()) {
    if (unread_.empty()) TRY(refill());
    if (unread_.empty()) break;
    const size_t count = std::min(unread_.size(), into.size() - filled);
    std::memcpy(&into[filled], unread_.data(), count);
    unread_ = unread_.subspan(count);
    filled += count;
  }
  return filled;
}

Status Wire::flush() { return write_fully(output_.number(), std::exchange(unsent_, {})); }

Status Wire::write(std::span<const uint8_t> bytes) {
  if (unsent_.size() + bytes.size() > buffer_bytes) TRY(flush());
  if (bytes.size() > buffer_bytes) return write_fully(output_.number(), bytes);
  unsent_.insert(unsent_.end(), bytes.begin(), bytes.end());
  return ok();
}

Status Wire::end_output() {
  const Status flushed = flush();
  output_ = FileDescriptor();
  return flushed;
}

Result<Json> Wire::receive() {
  for (std::string line;;) {
    if (unread_.empty()) TRY(refill());
    if (unread_.empty()) return fail(Code::no_more_data, "{}", cut_off().message);
    const size_t length = std::ranges::find(unread_, '\n') - unread_.begin();
    line.append(reinterpret_cast<const char*>(unread_.data()), length);
    const bool is_whole = length < unread_.size();
    unread_ = unread_.subspan(length + (is_whole ? 1 : 0));
    if (is_whole) return from_text(line);
  }
}

Status Wire::send(const Json& message) {
  const std::string line = to_text(message) + '\n';
  TRY(write({reinterpret_cast<const uint8_t*>(line.data()), line.size()}));
  return flush();
}

Result<size_t> Wire::read_framed(std::span<uint8_t> into) {
  size_t filled = 0;
  while (filled < into.size()) {
    if (left_in_frame_ == 0) {
      uint32_t length = 0;
      ASSIGN(const size_t count, read({reinterpret_cast<uint8_t*>(&length), sizeof(length)}));
      if (count < sizeof(length)) return fail(cut_off());
      left_in_frame_ = le32toh(length);
      if (left_in_frame_ == 0) break;
    }
    const auto part = into.subspan(filled, std::min<size_t>(left_in_frame_, into.size() - filled));
    ASSIGN(const size_t count, read(part));
    if (count < part.size()) return fail(cut_off());
    left_in_frame_ -= count;
    filled += count;
  }
  return filled;
}

Status Wire::write_frame(std::span<const uint8_t> bytes) {
  if (bytes.empty()) return ok();
  const uint32_t length = htole32(bytes.size());
  TRY(write({reinterpret_cast<const uint8_t*>(&length), sizeof(length)}));
  return write(bytes);
}

Status Wire::end_frames() {
  TRY(write(std::array<uint8_t, sizeof(uint32_t)>{}));
  return flush();
}

Result<std::shared_ptr<Child>> Child::start(const std::vector<std::string>& words) {
  std::array<FileDescriptor, 2> reading, writing;
  for (size_t index = 0; index < reading.size(); ++index) {
    std::array<int, 2> ends{};
    if (pipe2(ends.data(), O_CLOEXEC) != 0) return fail_with_errno(Code::io, "cannot make a pipe");
    reading[index] = FileDescriptor(ends[0]);
    writing[index] = FileDescriptor(ends[1]);
    fcntl(ends[0], F_SETPIPE_SZ, int(MiB));
  }
  FileDescriptor complaints(memfd_create("complaints", MFD_CLOEXEC));
  if (!complaints) return fail_with_errno(Code::io, "cannot make a file in memory");

  std::vector<char*> arguments;
  arguments.reserve(words.size() + 1);
  for (const std::string& word : words) arguments.push_back(const_cast<char*>(word.c_str()));
  arguments.push_back(nullptr);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, reading[0].number(), STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&actions, writing[1].number(), STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, complaints.number(), STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  pid_t process = 0;
  const char* program = words.at(0) == "atsfs" ? "/proc/self/exe" : arguments[0];
  errno = posix_spawnp(&process, program, &actions, nullptr, arguments.data(), environ);
  const auto refusal = fail_with_errno(Code::not_found, "cannot run {}", words[0]);
  posix_spawn_file_actions_destroy(&actions);
  if (process == 0) return refusal;
  return std::make_shared<Child>(
      process, words[0], Wire(std::move(reading[1]), std::move(writing[0])), std::move(complaints));
}

Result<std::shared_ptr<Child>> Child::start_atsfs(std::vector<std::string> words) {
  words.insert(words.begin(), "atsfs");
  return start(words);
}

Child::~Child() {
  if (process_ == 0) return;
  kill(process_, SIGTERM);
  std::ignore = finish();
}

Status Child::finish() {
  if (process_ == 0) return fail(cut_off());
  std::ignore = wire_->end_output();
  wire_.emplace(FileDescriptor(), FileDescriptor());
  int status = 0;
  const pid_t process = std::exchange(process_, 0);
  if (TEMP_FAILURE_RETRY(waitpid(process, &status, 0)) == process && status == 0) return ok();
  std::string said(longest_complaint, '\0');
  said.resize(std::max<ssize_t>(pread(complaints_.number(), said.data(), said.size(), 0), 0));
  said.erase(said.find_last_not_of("\r\n") + 1);
  std::ranges::replace(said, '\n', ' ');
  if (!said.empty()) return fail(Code::io, "{}", said);
  if (WIFSIGNALED(status)) return fail(Code::io, "{} got signal {}", name_, WTERMSIG(status));
  return fail(Code::io, "{} exited with {}", name_, WEXITSTATUS(status));
}

Error Child::explain(Error error) {
  const Status finished = process_ == 0 ? ok() : finish();
  if (!finished) error = finished.error();
  return error;
}

Status run_atsfs(std::vector<std::string> words) {
  ASSIGN(const auto child, Child::start_atsfs(std::move(words)));
  for (Bytes ignored(4 * KiB); child->wire().read(ignored).value_or(0) > 0;) {
  }
  return child->finish();
}

}  // namespace atsfs::cli::backup
