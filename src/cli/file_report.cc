#include "cli/file_report.h"

#include "cli/snapshot_calls.h"
#include "machine/mount_table.h"

namespace atsfs::cli {

using check::FileView;

static OrderedJson if_known(const FileView& file, uint64_t bytes) {
  return file.is_damaged ? OrderedJson() : OrderedJson(bytes);
}

Result<std::string> scope_of(const std::string& target) {
  if (is_device_url(target)) return "/";
  ASSIGN(const MountEntry mount, find_mount(target));
  ASSIGN(const std::filesystem::path path, resolve(target));
  if (path == mount.mountpoint) return "/";
  if (std::error_code ignored; std::filesystem::is_regular_file(path, ignored))
    TRY(image_at(target));
  return "/" + path.lexically_relative(mount.mountpoint).string();
}

void add_scope_options(CLI::App& app, ReportOptions& options) {
  add_report_options(app, options);
  app.get_option("VOLUME")->description(
      "The LUN's URL, or where it is mounted, or a directory or file there");
}

std::set<FileIndex> damage_met_by(const Target& target) {
  std::set<FileIndex> files;
  if (!target.daemon) return files;
  const Json answer =
      call_daemon(target.mountpoint, {{"command", "damage"}}, 5s).value_or(Json::object());
  for (const uint32_t number : answer.value("files", std::vector<uint32_t>()))
    files.insert({number});
  return files;
}

std::string describe_holder(const FileView& file) {
  std::string text = file.writer;
  if (file.readers.size() > 3) {
    text = fmt::format("{} readers", file.readers.size());
  } else if (text.empty() && !file.readers.empty()) {
    text = fmt::format("{} (reading)", fmt::join(file.readers, ","));
  }
  if (!file.successor.empty()) text += (text.empty() ? "-> " : " -> ") + file.successor;
  return text;
}

std::string describe_origin(const FileView& file) {
  if (!file.origin) return "";
  const auto& [id, path, snapshot] = *file.origin;
  const std::string name = path.empty()       ? fmt::format("deleted image #{}", id.file.index)
                           : snapshot.empty() ? "a deleted snapshot of " + path
                                              : path + "@" + snapshot;
  return file.is_flattening ? name + ", being flattened" : name;
}

OrderedJson sizes_json(const FileView& file) {
  return {{"path", file.path},
          {"size_bytes", if_known(file, file.size)},
          {"allocated_bytes", if_known(file, file.live_blocks * block_bytes)}};
}

OrderedJson file_json(const FileView& file) {
  OrderedJson origin;
  if (file.origin) {
    origin = {{"path", text_or_null(file.origin->path)},
              {"snapshot", text_or_null(file.origin->snapshot)},
              {"number", file.origin->id.file.index.value}};
  }
  return {{"path", file.path},
          {"type", file.kind == FileKind::directory ? "directory" : "file"},
          {"number", file.id.index.value},
          {"size_bytes", if_known(file, file.size)},
          {"allocated_bytes", if_known(file, file.live_blocks * block_bytes)},
          {"snapshot_count", file.snapshots.size()},
          {"origin", origin},
          {"flattening", file.is_flattening},
          {"holder", text_or_null(file.writer)},
          {"readers", file.readers},
          {"successor", text_or_null(file.successor)},
          {"limit", caps_to_json(file.caps)},
          {"protected", file.is_protected},
          {"damaged", file.is_damaged}};
}

}  // namespace atsfs::cli
