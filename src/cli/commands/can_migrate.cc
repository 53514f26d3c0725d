#include <climits>

#include "cli/command.h"
#include "cli/drained.h"
#include "cli/report.h"
#include "machine/control.h"
#include "machine/mount_table.h"

namespace atsfs::cli {
namespace {

namespace fs = std::filesystem;

struct Options {
  std::string image, source;
  bool is_from_any = false, json = false;
};

Status ask_daemon(const Options& options) {
  Json request = {{"command", "can-migrate"}};
  ASSIGN(request["inode"], file_at(options.image));
  if (options.is_from_any || !options.source.empty()) request["from"] = options.source;
  TRY(call_through_restarts(options.image, request));
  if (options.source.empty()) return ok();
  ASSIGN(const Json state, call_through_restarts(options.image, {{"command", "state"}}));
  ASSIGN(const MountEntry mount, find_mount(options.image));
  const std::string host = state.value("host", "");
  if (host == options.source) return ok();
  ASSIGN(const bool is_refused, is_drained(mount.mountpoint, host));
  return is_refused ? fail(host_is_drained(host)) : ok();
}

// What a manager needs besides the verdict. A daemon that is fenced, or older, tells only some.
Result<Json> describe(const std::string& image) {
  ASSIGN(const Json state, call_through_restarts(image, {{"command", "state"}}));
  ASSIGN(const MountEntry mount, find_mount(image));
  ASSIGN(const uint64_t inode, file_at(image));
  const Json request = {{"command", "ticket"}, {"inode", inode}, {"with_path", true}};
  Json facts = call_through_restarts(image, request).value_or(Json::object());
  const Result<bool> drained = is_drained(mount.mountpoint, state.value("host", ""));
  facts.update({{"volume", state.value("volume", "")},
                {"host", state.value("host", "")},
                {"mountpoint", mount.mountpoint.string()},
                {"is_drained", drained ? Json(*drained) : Json()},
                {"control_socket", mount.control_socket().string()},
                {"inode", inode}});
  return facts;
}

// Whether it is in a volume that following `path` comes to a stop. It asks no volume anything,
// since a host that is rejoining keeps each question waiting.
bool stops_in_a_volume(fs::path path) {
  constexpr int max_links = 40;
  char resolved[PATH_MAX];
  for (int links = 0; mount_holding(path).kind != MountRow::Kind::volume;) {
    std::error_code no_link;
    const fs::path target = fs::read_symlink(path, no_link);
    if (!no_link && ++links <= max_links) {
      path = (path.parent_path() / target).lexically_normal();
    } else if (realpath(path.c_str(), resolved)) {
      return mount_holding(resolved).kind == MountRow::Kind::volume;
    } else {
      path = path.parent_path();
    }
  }
  return true;
}

// A path that stops in a volume is no answer: on a fenced host, every one does. An export's path
// becomes its image's.
Result<bool> is_on_a_volume(std::string& image) {
  char path[PATH_MAX];
  if (!realpath(image.c_str(), path)) {
    const auto failure = fail_with_errno(Code::io, "cannot look at it");
    return stops_in_a_volume(fs::absolute(image)) ? Result<bool>(failure) : false;
  }
  const MountRow row = mount_holding(path);
  if (row.kind != MountRow::Kind::file) return row.kind == MountRow::Kind::volume;
  ASSIGN(const uint64_t exported, file_at(path));
  image = row.entry.source.substr(file_mount_prefix.size());
  if (file_at(image) != exported)
    return fail(Code::invalid, "it has been renamed since it was exported; give its new path");
  TRY(find_mount(image));
  return true;
}

Result<int> run(Options options) {
  const Result<bool> found = is_on_a_volume(options.image);
  const bool is_ours = found == true;
  Json facts = Json::object();
  if (is_ours && options.json) {
    ASSIGN(facts, describe(options.image));
  }
  const Status verdict = is_ours ? ask_daemon(options) : found ? ok() : fail(found.error());
  if (options.json) {
    OrderedJson json{{"can_migrate", verdict.has_value()},
                     {"problem", text_or_null(verdict ? "" : verdict.error().message)}};
    for (const char* key : {"volume", "host", "mountpoint", "control_socket", "inode", "path",
                            "guests", "vouched_for", "is_drained"})
      json[key] = facts[key];
    print_json(json);
    return verdict ? 0 : 1;
  }
  if (!verdict) return fail(verdict.error().code, "{}: {}", options.image, verdict.error().message);
  say("{}: {}.\n", options.image, is_ours ? "its guest can be migrated" : "it is not on atsfs");
  return 0;
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("IMAGE", options->image, "An image that the guest writes")->required();
  CLI::Option* from =
      app.add_option("--from", options->source,
                     "The guest's host, if that is not this one. It must be holding the image")
          ->type_name("HOST");
  app.add_flag("--from-any", options->is_from_any, "Likewise, if you cannot tell which it is")
      ->excludes(from);
  app.add_flag("--json", options->json, "Print JSON");
  add_examples(app, {"atsfs can-migrate /srv/vms/web.raw",
                     "atsfs can-migrate /srv/vms/web.raw --from host1"});
  app.footer("Exits with 0 if it can, or if the image is not on atsfs.\n\n" + app.get_footer());
  return [options] { return run(*options); };
}

const Command command("can-migrate", "Check that a VM needs no `atsfs resume` before it migrates",
                      define);

}  // namespace
}  // namespace atsfs::cli
