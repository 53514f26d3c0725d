#include "check/views/survey.h"
#include "cli/report.h"
#include "machine/mount_table.h"

namespace atsfs::cli {
namespace {

using check::FileView;

struct Options : ReportOptions {
  std::string holder;
};

bool is_held_by(const FileView& file, const std::string& host) {
  return file.writer == host || std::ranges::count(file.readers, host) > 0;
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

OrderedJson to_json(const FileView& file) {
  auto known = [&](uint64_t bytes) { return file.is_damaged ? OrderedJson() : OrderedJson(bytes); };
  return {{"path", file.path},
          {"type", file.kind == FileKind::directory ? "directory" : "file"},
          {"number", file.id.index.value},
          {"size_bytes", known(file.size)},
          {"allocated_bytes", known(file.live_blocks * block_bytes)},
          {"holder", text_or_null(file.writer)},
          {"readers", file.readers},
          {"successor", text_or_null(file.successor)},
          {"limit", caps_to_json(file.caps)},
          {"damaged", file.is_damaged}};
}

std::vector<std::string> to_row(const FileView& file) {
  const char* note = file.is_damaged ? "  (damaged; run 'atsfs check')" : "";
  const char* slash = file.path == "/" ? "" : "/";
  if (file.kind == FileKind::directory) return {"", "", "", file.path + slash + note};
  if (file.is_damaged) return {"?", "?", describe_holder(file), file.path + note};
  return {format_size(file.size), format_blocks(file.live_blocks), describe_holder(file),
          file.path + note_of_caps(file.caps)};
}

// The file or directory that the argument names, by its path within the volume.
Result<std::string> scope_of(const std::string& target) {
  if (is_device_url(target)) return "/";
  ASSIGN(const MountEntry mount, find_mount(target));
  ASSIGN(const std::filesystem::path path, resolve(target));
  if (path == mount.mountpoint) return "/";
  return "/" + path.lexically_relative(mount.mountpoint).string();
}

bool is_within(const FileView& file, const std::string& scope) {
  return scope == "/" || file.path == scope || file.path.starts_with(scope + "/");
}

// A mistyped name must not look like a host that holds nothing, and may be switched off.
Task<Status> require_known_host(const check::Reader& reader, const std::string& host) {
  CO_ASSIGN(const auto registry, co_await check::Registry::read(reader));
  auto has_the_name = [&](const auto& slot) { return slot && slot->record.name == host; };
  if (std::ranges::any_of(registry.slots, has_the_name)) co_return ok();
  co_return fail(Code::not_found, "the volume knows no host '{}'; 'atsfs hosts' lists them",
                 printable(host));
}

Task<Result<int>> list_files(const Options& options, const std::string& scope,
                             const check::Reader& reader) {
  if (!options.holder.empty()) CO_TRY(co_await require_known_host(reader, options.holder));
  CO_ASSIGN(auto files, co_await check::survey_files(reader));
  if (std::ranges::any_of(files, &FileView::is_damaged)) {  // one bad read is not damage
    CO_ASSIGN(files, co_await check::survey_files(reader));
  }
  std::erase_if(files, [&](const FileView& file) { return !is_within(file, scope); });
  CO_TRY(co_await check::survey_caps(reader, files));
  OrderedJson list = OrderedJson::array();
  Table table{{"SIZE", "ALLOCATED", "HOLDER", "PATH"}};
  for (const FileView& file : files) {
    if (file.path.empty()) continue;
    if (!options.holder.empty() && !is_held_by(file, options.holder)) continue;
    list.push_back(to_json(file));
    table.push_back(to_row(file));
  }
  if (options.json) {
    print_json({{"files", list}});
  } else {
    print_table(table);
  }
  co_return std::ranges::any_of(files, &FileView::is_damaged) ? 1 : 0;
}

Result<int> run(const Options& options) {
  ASSIGN(const std::string scope, scope_of(options.target));
  return report_on(options.target, std::bind_front(list_files, options, scope));
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  add_report_options(app, *options);
  app.get_option("VOLUME")->description(
      "The LUN's URL, or where it is mounted, or a directory or file there");
  app.add_option("--holder", options->holder, "Only the files that this host holds")
      ->type_name("HOST");
  add_examples(app, {"atsfs ls /mnt/vms", "atsfs ls /mnt/vms/templates",
                     "atsfs ls /mnt/vms --holder kvm17 --json"});
  return [options] { return run(*options); };
}

const Command command("ls", "List every file with its size, its space and its holder", define);

}  // namespace
}  // namespace atsfs::cli
