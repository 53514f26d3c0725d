#include <sys/stat.h>
#include <unistd.h>

#include "cli/command.h"
#include "cli/snapshot_calls.h"

namespace atsfs::cli {
namespace {

namespace fs = std::filesystem;

struct Options {
  std::string snapshot, clone;
};

// As for a copy, but a template is often read-only, and its clone is there to be written.
Status add_ownership(const fs::path& image, const fs::path& directory, Json& request) {
  struct stat source, parent;
  if (stat(image.c_str(), &source) != 0 || stat(directory.c_str(), &parent) != 0)
    return fail_with_errno(Code::not_found, "{}", image.string());
  const mode_t mask = umask(0);
  umask(mask);
  request["mode"] = ((source.st_mode & 0777) | S_IWUSR) & ~mask;
  request["user"] = geteuid();
  request["group"] = parent.st_mode & S_ISGID ? parent.st_gid : getegid();
  return ok();
}

Status check_is_one_volume(const fs::path& image, const fs::path& directory) {
  if (are_under_one_mount(image, directory)) return ok();
  return fail(Code::invalid,
              "a clone must be under its image's mount; 'atsfs cp' copies elsewhere");
}

Result<int> run(const Options& options) {
  ASSIGN(const SnapshotPath snapshot, parse_snapshot_path(options.snapshot));
  ASSIGN(const uint64_t image, image_at(snapshot.image));
  std::error_code ignored;
  const fs::path clone = fs::absolute(options.clone, ignored), parent = clone.parent_path();
  if (fs::exists(fs::symlink_status(clone, ignored)))
    return fail(Code::exists, "{} exists; give the clone a new name", options.clone);
  if (!fs::is_directory(parent, ignored))
    return fail(Code::not_found, "there is no directory for \"{}\"", options.clone);
  TRY(check_is_one_volume(snapshot.image, parent));
  TRY(check_hides_no_snapshot(clone));
  ASSIGN(const uint64_t directory, directory_at(parent));
  const std::string name = clone.filename();
  Json request{{"command", "clone"},
               {"inode", image},
               {"snapshot", snapshot.name},
               {"directory", directory},
               {"name", std::vector<uint8_t>(name.begin(), name.end())},
               {"time", std::chrono::system_clock::now().time_since_epoch() / 1ns}};
  TRY(add_ownership(snapshot.image, parent, request));
  if (const Result<Json> answer = call_with_an_aim(parent, request); !answer)
    return fail(answer.error().code, "{}: {}", options.snapshot, answer.error().message);
  say("Cloned {} to {}.\n", options.snapshot, options.clone);
  return 0;
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("SNAPSHOT", options->snapshot, "IMAGE@NAME")->required();
  app.add_option("NEW", options->clone, "A new file on the same volume")->required();
  add_examples(app, {"atsfs clone /srv/vms/debian.raw@ready /srv/vms/web.raw"});
  return [options] { return run(*options); };
}

const Command command("clone", "Make a new image from a snapshot, at once and with no copying",
                      define);

}  // namespace
}  // namespace atsfs::cli
