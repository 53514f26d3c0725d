#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "cli/command.h"
#include "cli/sparse_copy.h"
#include "cli/staged_file.h"
#include "serve/byte_locks.h"

namespace atsfs::cli {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;

struct Options {
  std::string from, to;
  bool force = false, progress = false;
};

// On atsfs this sees only the guests of this host. The lease stands for the others.
bool has_writing_guest(int file) {
  flock writer{.l_type = F_WRLCK, .l_start = qemu_writes.first, .l_len = 1};
  return fcntl(file, F_OFD_GETLK, &writer) == 0 && writer.l_type != F_UNLCK;
}

Error being_written(const std::string& path) {
  return {Code::busy,
          path + " is being written. Stop its guest first; `atsfs ls` names the holder"};
}

// Takes the lock that QEMU takes on a backing file. On atsfs it keeps every host from writing.
Status keep_writers_out(int file, const std::string& path) {
  flock forbid{.l_type = F_RDLCK, .l_start = qemu_forbids_writers.first, .l_len = 1};
  if (fcntl(file, F_OFD_SETLK, &forbid) != 0) {
    if (errno == EAGAIN || errno == EACCES) return fail(being_written(path));
    const bool has_no_locks = errno == ENOLCK || errno == EINVAL || errno == EOPNOTSUPP;
    if (!has_no_locks) return fail_with_errno(Code::io, "cannot lock {}", path);
  }
  return has_writing_guest(file) ? fail(being_written(path)) : ok();
}

// Its guest would go on, and lose all that it wrote to a file that no longer has a name.
Status check_replaceable(const fs::path& path) {
  const int file = open(path.c_str(), O_RDONLY);
  if (file < 0) return ok();
  const bool in_use = has_writing_guest(file);
  close(file);
  return in_use ? fail(being_written(path)) : ok();
}

void show_progress(CopyProgress progress, Duration elapsed) {
  double seconds = in_seconds(elapsed);
  say(stderr, "\r{:3.0f}%  {} of {}, {} written, {}/s    ",
      100.0 * double(progress.position) / double(std::max<uint64_t>(progress.size, 1)),
      format_size(progress.position), format_size(progress.size),
      format_size(progress.written_bytes),
      format_size(uint64_t(double(progress.written_bytes) / seconds)));
}

Result<fs::path> choose_destination(const Options& options) {
  std::error_code ignored;
  fs::path to = options.to;
  if (fs::is_directory(to, ignored)) to /= fs::path(options.from).filename();
  if (!fs::exists(to, ignored)) return to;
  if (!fs::is_regular_file(to, ignored))
    return fail(Code::invalid, "{} is not a file", to.string());
  if (!options.force) return fail(Code::exists, "{} exists. --force replaces it", to.string());
  TRY(check_replaceable(to));
  return to;
}

Result<int> run(const Options& options) {
  int from = open(options.from.c_str(), O_RDONLY);
  struct stat status;
  if (from < 0 || fstat(from, &status) != 0) {
    return fail_with_errno(Code::not_found, "cannot open {}", options.from);
  }
  if (!S_ISREG(status.st_mode) && !S_ISBLK(status.st_mode)) {
    return fail(Code::invalid, "{} is neither a file nor a block device", options.from);
  }
  TRY(keep_writers_out(from, options.from));
  off_t size = lseek(from, 0, SEEK_END);
  if (size < 0) return fail_with_errno(Code::io, "cannot seek in {}", options.from);

  ASSIGN(fs::path to, choose_destination(options));
  ASSIGN(auto copy, StagedFile::create(to, status.st_mode & 0777));
  bool verbose = options.progress || isatty(STDERR_FILENO);
  Clock::time_point started = Clock::now();
  auto report = [&](CopyProgress progress) {
    if (verbose) show_progress(progress, Clock::now() - started);
  };
  Result<CopyProgress> copied = copy_sparsely(from, copy->descriptor(), size, report);
  if (copied) report(*copied);
  if (verbose) say(stderr, "\n");
  TRY(copied);
  if (options.force) TRY(check_replaceable(to));  // a guest may have started meanwhile
  TRY(copy->commit(options.force));
  return 0;
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("SOURCE", options->from, "A file or a block device, on any filesystem")
      ->required();
  app.add_option("DESTINATION", options->to, "A new file, or a directory for it")->required();
  app.add_flag("--force", options->force, "Replace the destination, once the copy is whole");
  app.add_flag("--progress", options->progress, "Show progress even without a terminal");
  add_examples(app,
               {"atsfs cp /dev/vg0/web /srv/vms/web.raw", "atsfs cp /srv/vms/web.raw /backup"});
  return [options] { return run(*options); };
}

const Command command("cp", "Import, export or copy an image, sparsely and all or nothing", define);

}  // namespace
}  // namespace atsfs::cli
