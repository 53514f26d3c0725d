// No byte of an image changes before all of the stream has been verified. A new image has no name
// until it is whole. For one that exists, the stream is first kept in a file beside it. On a volume
// the daemon applies that: see volume/receiving.h.
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <thread>

#include "cli/command.h"
#include "cli/file_holds.h"
#include "cli/listed_snapshots.h"
#include "cli/plain_backup.h"
#include "cli/snapshot_calls.h"
#include "cli/source_watch.h"
#include "cli/staged_file.h"
#include "machine/mount_table.h"

namespace atsfs::cli {
namespace {

namespace fs = std::filesystem;

constexpr int most_attempts = 100, most_links = 40;
constexpr Duration gap_between_attempts = 200ms;

struct Options {
  std::string image;
  std::optional<std::string> origin;
  bool force = false, progress = false;
};

Status take_snapshot(const fs::path& path, int file, const StreamHeader& header) {
  return create_snapshot_of(file, path.parent_path(), header.name, header.identity, header.time);
}

Result<ListedSnapshot> find_base(const std::string& image,
                                 const std::vector<ListedSnapshot>& snapshots,
                                 const StreamHeader& header) {
  const auto base = std::ranges::find(snapshots, header.base_identity,
                                      [](const ListedSnapshot& one) { return one.id.identity; });
  if (base != snapshots.end()) return *base;
  return fail(Code::invalid,
              "the stream's base is a snapshot '{}' of which {} has no copy; compare `atsfs "
              "snapshot list --json` on both sides, or send a full stream",
              header.base_name, image);
}

// Gives the empty `file`, which is to have the name `path`, the content of the stream's base.
Status begin_as_a_clone(const fs::path& path, int file, const std::string& origin,
                        const StreamHeader& header) {
  if (!find_mount(origin)) return copy_plain_backup(origin, file, header);
  ASSIGN(const std::vector<ListedSnapshot> snapshots, list_snapshots(origin));
  ASSIGN(const ListedSnapshot base, find_base(origin, snapshots, header));
  if (!are_under_one_mount(origin, path.parent_path()))
    return fail(Code::invalid, "a clone must be under the mount of its origin, {}", origin);
  ASSIGN(const uint64_t directory, directory_at(path.parent_path()));
  struct stat status;
  if (fstat(file, &status) != 0) return fail_with_errno(Code::io, "cannot stat the new image");
  const Json order{{"command", "clone-into"},
                   {"inode", base.id.file.inode_number()},
                   {"snapshot", base.name},
                   {"epoch", base.id.epoch.value},
                   {"identity", base.id.identity.value},
                   {"directory", directory},
                   {"into", status.st_ino}};
  const Result<Json> answer = call_through_fences(path.parent_path(), order);
  return answer ? ok() : fail(answer.error().code, "{}: {}", base.path(), answer.error().message);
}

Status check_origin_fits(const Options& options, const StreamHeader& header) {
  if (header.is_of_a_clone == options.origin.has_value()) return ok();
  if (options.origin)
    return fail(Code::invalid, "this is no stream of a clone from its origin; leave out --origin");
  return fail(Code::invalid,
              "the stream has only a clone's changes from its origin '{}'; give --origin the image "
              "that has received that snapshot",
              header.base_name);
}

Status receive_new_image(const fs::path& path, IncomingStream& stream,
                         const std::optional<std::string>& origin) {
  const StreamHeader& header = stream.header();
  if (header.has_base() && !origin) {
    return fail(Code::not_found, "there is no {}, and the stream has only what changed since '{}'",
                path.string(), header.base_name);
  }
  TRY(check_nobody_is_changing(path));
  TRY(check_hides_no_snapshot(path));
  ASSIGN(const auto staged, StagedFile::create(path, header.mode | 0600));
  const int file = staged->descriptor();
  const bool is_on_a_volume = find_mount(path.parent_path()).has_value();
  if (origin) TRY(begin_as_a_clone(path, file, *origin, header));
  TRY(stream.apply_to(file));
  TRY(is_on_a_volume ? take_snapshot(path, file, header) : mark_plain_backup(file, header));
  return staged->commit(false, [&] { return check_nobody_is_changing(path); });
}

// Only to fail early, and to say more than the daemon can.
Status check_fits(const std::string& image, const StreamHeader& header) {
  ASSIGN(const std::vector<ListedSnapshot> snapshots, list_snapshots(image));
  if (std::ranges::count(snapshots, header.name, &ListedSnapshot::name) > 0)
    return fail(Code::exists, "{}@{} exists already", image, header.name);
  if (snapshots.size() >= max_snapshots)
    return fail(Code::too_large, "{} has too many snapshots; delete one", image);
  if (!header.has_base()) return ok();
  ASSIGN(const ListedSnapshot base, find_base(image, snapshots, header));
  ASSIGN(const bool has_changed, has_image_changed_since(base));
  if (!has_changed) return ok();
  return fail(Code::invalid,
              "{} has changed since the stream's base. `atsfs snapshot rollback {}` undoes that",
              image, base.path());
}

Status update_on_a_volume(const fs::path& path, const LockedFile& file, IncomingStream& stream) {
  TRY(check_fits(path, stream.header()));
  ASSIGN(const auto spool, StagedFile::create(path, 0600, O_RDWR));
  TRY(stream.spool_to(spool->descriptor()));
  ASSIGN(const LockedFile turn, hold_for_resizing(path));  // a resize goes by what it has read
  TRY(check_still_named(file.number(), path));
  // The first sync shows that no fence lies between the two openings.
  struct stat image, kept;
  if (fsync(file.number()) != 0 || fsync(spool->descriptor()) != 0 ||
      fstat(file.number(), &image) != 0 || fstat(spool->descriptor(), &kept) != 0) {
    return fail_with_errno(Code::io, "cannot hold {}, so nothing was received", path.string());
  }
  const Json order{{"command", "receive"},
                   {"inode", image.st_ino},
                   {"size", image.st_size},
                   {"spool", kept.st_ino}};
  for (int attempt = 1;; ++attempt) {
    const Result<Json> answer = call_through_fences(path.parent_path(), order);
    if (answer) return ok();
    if (answer.error().code != Code::interrupted || attempt == most_attempts)
      return fail(answer.error().code, "{}: {}", path.string(), answer.error().message);
    std::this_thread::sleep_for(gap_between_attempts);
  }
}

// A link dangles while its file has the name IMAGE.receiving.
fs::path follow_links(const fs::path& given, std::error_code& error) {
  fs::path target = given;
  std::error_code ignored;
  for (int links = 0; links < most_links && fs::is_symlink(target, ignored); ++links)
    target = target.parent_path() / fs::read_symlink(target, ignored);
  return fs::weakly_canonical(check_nobody_is_changing(target) ? given : target, error);
}

Result<int> run(const Options& options) {
  if (isatty(STDIN_FILENO)) return fail(Code::invalid, "pipe a stream from `atsfs send` to this");
  if (options.image.empty()) return fail(Code::invalid, "the image's name is empty");
  std::error_code error;
  const fs::path path = follow_links(fs::absolute(options.image, error), error);
  if (error) return fail(Code::io, "cannot follow {}: {}", options.image, error.message());
  fcntl(STDIN_FILENO, F_SETPIPE_SZ, int(block_bytes));
  ASSIGN(const std::optional<StreamHeader> finished, finish_plain_backup(path, options.progress));
  ASSIGN(IncomingStream stream, IncomingStream::open(STDIN_FILENO, options.progress));
  TRY(check_origin_fits(options, stream.header()));
  if (finished == stream.header()) {
    TRY(stream.skip());  // or its sender would fail
    return 0;
  }
  if (!fs::exists(fs::symlink_status(path, error))) {
    TRY(receive_new_image(path, stream, options.origin));
    return 0;
  }
  if (options.origin)
    return fail(Code::exists, "{} exists, and a clone's stream makes a new image", path.string());
  if (!fs::is_regular_file(path, error))
    return fail(Code::invalid, "{} is not a file", path.string());
  // Nothing in a full stream says whose image it is, so the name may be a slip.
  if (!stream.header().has_base() && !options.force)
    return fail(Code::exists, "{} exists, and this is a full stream. --force replaces it",
                path.string());
  ASSIGN(const LockedFile file, hold_alone(path));
  TRY(is_on_atsfs(file.number()) ? update_on_a_volume(path, file, stream)
                                 : update_plain_backup(path, file, stream));
  return 0;
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("IMAGE", options->image,
                 "The file that is to have the snapshot's content, on any filesystem")
      ->required();
  app.add_option("--origin", options->origin,
                 "For the stream of a clone: the image that has received its origin")
      ->type_name("IMAGE");
  app.add_flag("--force", options->force, "Let a full stream replace what an existing file holds");
  app.add_flag("--progress", options->progress, "Show progress even without a terminal");
  add_examples(app, {"atsfs receive /backup/web.raw < /backup/web-tuesday.stream",
                     "atsfs receive --origin /backup/debian.raw /backup/web.raw < web.stream"});
  return [options] { return run(*options); };
}

const Command command("receive", "Make or update a copy of an image from a stream of `atsfs send`",
                      define);

}  // namespace
}  // namespace atsfs::cli
