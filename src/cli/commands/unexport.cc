#include "cli/command.h"
#include "machine/control.h"
#include "machine/file_mount.h"
#include "machine/mount_table.h"

namespace atsfs::cli {
namespace {

namespace fs = std::filesystem;

struct Options {
  std::string path, socket, file;
  bool force = false;
};

// The image may be out of reach, or deleted, while its daemon can still be asked.
fs::path part_that_resolves(const fs::path& image) {
  for (fs::path part = fs::absolute(image); part.has_relative_path(); part = part.parent_path()) {
    if (find_mount(part)) return part;
  }
  return image;
}

Result<int> run(const Options& options) {
  Json request = {{"command", "unexport"}, {"force", options.force}};
  if (!options.socket.empty()) request["socket"] = fs::absolute(options.socket).lexically_normal();
  if (!options.file.empty()) request["file"] = place_of_file(options.file);
  // The mount of a fenced host cannot say what a path is, but that of the export is enough.
  std::error_code ignored;
  if ((options.socket.empty() && options.file.empty()) ||
      fs::is_regular_file(options.path, ignored)) {
    ASSIGN(request["inode"], file_at(options.path));
  }
  ASSIGN(Json paths, call_daemon(part_that_resolves(options.path), request));
  for (const Json& path : paths) say("{} is closed.\n", path.get<std::string>());
  return 0;
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("IMAGE", options->path,
                 "An exported image; with --file or --socket, the mountpoint will do")
      ->required();
  CLI::Option* file =
      app.add_option("--file", options->file, "Only the export as this file")->type_name("PATH");
  app.add_option("--socket", options->socket, "Only the export on this socket")
      ->type_name("PATH")
      ->excludes(file);
  app.add_flag("--force", options->force, "Even under a guest, whose disk then hangs or fails");
  add_examples(
      app, {"atsfs unexport /srv/vms/web.raw", "atsfs unexport /srv/vms --socket /run/web.sock"});
  return [options] { return run(*options); };
}

const Command command("unexport", "End this host's exports of an image", define);

}  // namespace
}  // namespace atsfs::cli
