// No byte of an image changes before all of the stream has been verified. A new image has no name
// until it is whole. For one that exists, the stream is first kept in a file beside it.
#include <fcntl.h>
#include <unistd.h>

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

struct Options {
  std::string image;
  bool progress = false;
};

Status take_snapshot(const fs::path& path, int file, const StreamHeader& header) {
  return create_snapshot_of(file, path.parent_path(), header.name, header.identity);
}

Status receive_new_image(const fs::path& path, IncomingStream& stream) {
  const StreamHeader& header = stream.header();
  if (header.has_base()) {
    return fail(Code::not_found, "there is no {}, and the stream has only what changed since '{}'",
                path.string(), header.base_name);
  }
  ASSIGN(const auto staged, StagedFile::create(path, header.mode | 0600));
  const int file = staged->descriptor();
  const bool is_on_a_volume = find_mount(path.parent_path()).has_value();
  if (is_on_a_volume) TRY(require_snapshots(path.parent_path()));
  TRY(stream.apply_to(file));
  TRY(is_on_a_volume ? take_snapshot(path, file, header) : mark_plain_backup(file, header));
  return staged->commit(false, [] { return ok(); });
}

// Returns the stream's base, if it has one.
Result<std::optional<ListedSnapshot>> check_fits(const std::string& image,
                                                 const StreamHeader& header) {
  ASSIGN(const std::vector<ListedSnapshot> snapshots, list_snapshots(image));
  if (std::ranges::count(snapshots, header.name, &ListedSnapshot::name) > 0)
    return fail(Code::exists, "{}@{} exists already", image, header.name);
  if (snapshots.size() >= max_snapshots)
    return fail(Code::too_large, "{} has too many snapshots; delete one", image);
  if (!header.has_base()) return std::nullopt;
  const auto base = std::ranges::find(snapshots, header.base_identity,
                                      [](const ListedSnapshot& one) { return one.id.identity; });
  if (base == snapshots.end()) {
    return fail(Code::invalid,
                "the stream's base is a snapshot '{}' of which {} has no copy; compare `atsfs "
                "snapshot list --json` on both sides, or send a full stream",
                header.base_name, image);
  }
  ASSIGN(const bool has_changed, has_image_changed_since(*base));
  if (!has_changed) return *base;
  return fail(Code::invalid,
              "{} has changed since the stream's base. `atsfs snapshot rollback {}` undoes that",
              image, base->path());
}

Status update_on_a_volume(const fs::path& path, LockedFile file, IncomingStream& stream) {
  TRY(require_snapshots(path));
  TRY(check_fits(path, stream.header()));
  ASSIGN(const auto spool, StagedFile::create(path, 0600, O_RDWR));
  ASSIGN(IncomingStream spooled, stream.spool_to(spool->descriptor()));
  // A program that takes no lock may have come meanwhile.
  TRY(check_still_named(file.number(), path));
  ASSIGN(const std::optional<ListedSnapshot> base, check_fits(path, stream.header()));
  Status status = spooled.apply_to(file.number());
  if (status) status = take_snapshot(path, file.number(), stream.header());
  if (status) return ok();
  file = {};
  const bool is_undone = base && roll_back_to({path, base->name});
  return fail(status.error().code, "{}. {} is {}", status.error().message, path.string(),
              is_undone ? "as it was" : "left half done, but its snapshots are whole");
}

Result<int> run(const Options& options) {
  if (isatty(STDIN_FILENO)) return fail(Code::invalid, "pipe a stream from `atsfs send` to this");
  std::error_code error;
  const fs::path path = fs::weakly_canonical(fs::absolute(options.image, error), error);
  if (error) return fail(Code::io, "cannot follow {}: {}", options.image, error.message());
  fcntl(STDIN_FILENO, F_SETPIPE_SZ, int(block_bytes));
  ASSIGN(const std::optional<StreamHeader> finished, finish_plain_backup(path, options.progress));
  ASSIGN(IncomingStream stream, IncomingStream::open(STDIN_FILENO, options.progress));
  if (finished == stream.header()) {
    TRY(stream.skip());  // or its sender would fail
    return 0;
  }
  if (!fs::exists(fs::symlink_status(path, error))) {
    TRY(receive_new_image(path, stream));
    return 0;
  }
  if (!fs::is_regular_file(path, error))
    return fail(Code::invalid, "{} is not a file", path.string());
  ASSIGN(LockedFile file, hold_for_writing(path));
  TRY(is_on_atsfs(file.number()) ? update_on_a_volume(path, std::move(file), stream)
                                 : update_plain_backup(path, file.number(), stream));
  return 0;
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("IMAGE", options->image,
                 "The file that is to have the snapshot's content, on any filesystem")
      ->required();
  app.add_flag("--progress", options->progress, "Show progress even without a terminal");
  add_examples(app, {"atsfs receive /backup/web.raw < /backup/web-tuesday.stream"});
  return [options] { return run(*options); };
}

const Command command("receive", "Make or update a copy of an image from a stream of `atsfs send`",
                      define);

}  // namespace
}  // namespace atsfs::cli
