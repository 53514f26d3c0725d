#include <fcntl.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <unistd.h>
#include <set>

#include "base/hooks.h"
#include "cli/command.h"
#include "cli/file_holds.h"
#include "cli/listed_snapshots.h"
#include "cli/progress_line.h"
#include "cli/replacement.h"
#include "cli/snapshot_calls.h"
#include "cli/source_watch.h"
#include "cli/sparse_copy.h"
#include "cli/staged_file.h"
#include "layout/caps.h"
#include "machine/chore_mark.h"
#include "machine/mount_table.h"

namespace atsfs::cli {
namespace {

namespace fs = std::filesystem;

struct Options {
  std::string from, to;
  bool force = false, progress = false;
};

// Only root sees them.
Status inherit_caps(const fs::path& replaced, int copy) {
  std::array<char, 512> text;
  const ssize_t length = getxattr(replaced.c_str(), caps_xattr, text.data(), text.size());
  if (length < 0 && (errno == ENODATA || errno == ENOENT || errno == EOPNOTSUPP)) return ok();
  if (length >= 0 && fsetxattr(copy, caps_xattr, text.data(), length, 0) == 0) return ok();
  return fail_with_errno(Code::io, "cannot keep the limit of {}", replaced.string());
}

bool is_a_snapshot(const fs::path& path) {
  struct stat status;
  return stat(path.c_str(), &status) == 0 && SnapshotId::is_inode_number(status.st_ino) &&
         find_mount(path);
}

Result<fs::path> choose_destination(const Options& options) {
  std::error_code ignored;
  fs::path to = options.to;
  if (to == "-")
    return fail(Code::invalid, "it writes no stream; take a snapshot, and use `atsfs send`");
  if (fs::is_directory(to, ignored)) to /= fs::path(options.from).filename();
  if (!fs::exists(to, ignored)) {
    TRY(check_hides_no_snapshot(to));
    if (!fs::is_symlink(to, ignored)) return to;
    // Its image may have been deleted, or its volume may not be mounted.
    return fail(Code::invalid, "{} is a link to {}, which is not there; copy to that name instead",
                to.string(), fs::read_symlink(to, ignored).string());
  }
  if (!fs::is_regular_file(to, ignored))
    return fail(Code::invalid, "{} is not a file", to.string());
  if (is_a_snapshot(to))
    return fail(Code::invalid, "{} is a snapshot, and cannot change; copy to another name",
                to.string());
  if (!options.force) return fail(Code::exists, "{} exists. --force replaces it", to.string());
  TRY(hold_for_replacement(to));  // these two only to fail early
  if (const auto snapshots = list_snapshots(to); snapshots && !snapshots->empty()) {
    return fail(Code::not_permitted,
                "{} has snapshots, which would be lost. Copy to another name, or delete them first",
                to.string());
  }
  std::error_code error;
  const fs::path image = fs::canonical(to, error);  // and not a link to it
  if (error) return fail(Code::io, "cannot follow {}: {}", to.string(), error.message());
  return image;
}

Error changed_meanwhile(const std::string& path) {
  return {Code::busy, path + " changed while it was being copied. Stop what writes it, and retry"};
}

// Succeeds only if the copy is what the source held at one moment.
Status copy_consistently(int from, int to, const Options& options) {
  const std::optional<LocalWriters> writers = find_local_writers(from);
  if (writers == LocalWriters::guest) return fail(being_written(options.from));
  ASSIGN(SourceWatch watch, SourceWatch::begin(from, writers));
  const off_t size = lseek(from, 0, SEEK_END);
  if (size < 0) return fail_with_errno(Code::io, "cannot seek in {}", options.from);

  ProgressLine line(options.progress);
  auto observe = [&](CopyProgress progress) -> Status {
    line.update(progress);
    ASSIGN(const bool looks_the_same, watch.look());
    return looks_the_same ? ok() : fail(changed_meanwhile(options.from));
  };
  // Another machine may have written a shared device or a network file behind this kernel's cache.
  auto drop_cache = [&] { (void)posix_fadvise(from, 0, 0, POSIX_FADV_DONTNEED); };

  if (!watch.is_certain()) drop_cache();
  const Result<CopyProgress> copied = copy_sparsely(from, to, size, observe);
  line.end();
  TRY(copied);
  const bool may_have_changed = !watch.end() && guard("uncertain_source_is_read_again");
  if (!may_have_changed) return ok();
  ASSIGN(const bool looks_the_same, watch.look());
  if (!looks_the_same) return fail(changed_meanwhile(options.from));

  // What two readings in a row agree on was all there in between.
  if (line.is_shown()) say(stderr, "Reading it again, since something could have written to it\n");
  drop_cache();
  const Result<CopyProgress> again = read_sparsely(from, size, observe);
  line.end();
  TRY(again);
  return again->digest == copied->digest ? ok() : fail(changed_meanwhile(options.from));
}

// IMAGE@NAME has its image's format, and NAME may have dots of its own.
fs::path without_a_snapshots_name(const fs::path& path, const std::set<fs::path>& formats) {
  const std::string name = path.filename();
  if (formats.contains(path.extension()) && !is_a_snapshot(path)) return name;
  return name.substr(0, name.rfind('@'));
}

// A guest that is told to expect a raw disk would find garbage, and so would one given a VMDK's
// description alone.
Status refuse_a_conversion(const fs::path& from, const fs::path& to) {
  const std::set<fs::path> formats{".qcow2", ".vmdk", ".vhdx", ".vdi", ".raw"};
  const fs::path image = without_a_snapshots_name(from, formats);
  const fs::path source = image.extension(), target = to.extension();
  const bool is_flat = image.stem().string().ends_with("-flat") && target == ".raw";
  if (source == target || is_flat || !formats.contains(source) || !formats.contains(target))
    return ok();
  return fail(Code::invalid, "it does not convert; use: qemu-img convert -O {} {} {}",
              target.string().substr(1), from.string(), to.string());
}

Result<int> run(const Options& options) {
  TRY(refuse_a_conversion(options.from, options.to));
  const LockedFile source(open(options.from.c_str(), O_RDONLY));
  const int from = source.number();
  struct stat status;
  if (from < 0 || fstat(from, &status) != 0) {
    return fail_with_errno(Code::not_found, "cannot open {}", options.from);
  }
  if (!S_ISREG(status.st_mode) && !S_ISBLK(status.st_mode)) {
    return fail(Code::invalid, "{} is neither a file nor a block device", options.from);
  }
  if (is_on_atsfs(from)) mark_as_chore(from);
  TRY(keep_writers_out(from, options.from));
  ASSIGN(fs::path to, choose_destination(options));
  ASSIGN(auto copy, StagedFile::create(to, status.st_mode & 0777));
  std::error_code ignored;
  if (fs::exists(to, ignored) && !is_on_atsfs(copy->descriptor()) &&
      !copy->can_keep_what_it_replaces()) {
    return fail(Code::unsupported,
                "remove {} first: to replace it safely takes a hard link or an exchange of names, "
                "and its filesystem allows neither",
                to.string());
  }
  TRY(copy_consistently(from, copy->descriptor(), options));
  LockedFile replaced;
  if (options.force) {
    ASSIGN(replaced, hold_for_replacement(to));
    TRY(inherit_caps(to, copy->descriptor()));
    if (replaced) TRY(inherit_ownership(replaced.number(), copy->descriptor(), to));
  }
  TRY(replaced ? replace(replaced, *copy, to) : copy->commit(false, [] { return ok(); }));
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

const Command command("cp", "Copy an image into, out of or within a volume, and keep it thin",
                      define);

}  // namespace
}  // namespace atsfs::cli
