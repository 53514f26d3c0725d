#include "cli/file_report.h"
#include "cli/lost_files.h"
#include "lease/ticket_stamp.h"

namespace atsfs::cli {
namespace {

using check::FileView;

struct Options : ReportOptions {
  std::string holder, lost_by;
  bool only_sizes = false;
};

bool is_held_by(const FileView& file, const std::string& host) {
  return file.writer == host || std::ranges::count(file.readers, host) > 0;
}

bool is_listed(const Options& options, const FileView& file) {
  return !file.path.empty() && (options.holder.empty() || is_held_by(file, options.holder));
}

std::string note_of_snapshots(const FileView& file) {
  if (file.snapshots.empty()) return "";
  return fmt::format("  ({})", counted(file.snapshots.size(), "snapshot", "snapshots"));
}

std::string note_of_origin(const FileView& file) {
  return file.origin ? fmt::format("  (clone of {})", describe_origin(file)) : "";
}

std::vector<std::string> to_row(const FileView& file) {
  const char* note = file.is_damaged ? "  (damaged; run 'atsfs check')" : "";
  const char* slash = file.path == "/" ? "" : "/";
  if (file.kind == FileKind::directory) return {"", "", "", file.path + slash + note};
  if (file.is_damaged) return {"?", "?", describe_holder(file), file.path + note};
  return {format_size(file.size), format_blocks(file.live_blocks), describe_holder(file),
          file.path + note_of_origin(file) + note_of_snapshots(file) + note_of_caps(file.caps)};
}

// A mistyped name must not look like a host that holds nothing, and may be switched off.
Task<Status> require_known_host(const check::Reader& reader, const std::string& host) {
  CO_ASSIGN(const auto registry, co_await check::Registry::read(reader));
  auto has_the_name = [&](const auto& slot) { return slot && slot->record.name == host; };
  if (std::ranges::any_of(registry.slots, has_the_name)) co_return ok();
  co_return fail(Code::not_found, "the volume knows no host '{}'; 'atsfs hosts' lists them",
                 printable(host));
}

void show_sizes(const Options& options, const std::vector<FileView>& files) {
  OrderedJson list = OrderedJson::array();
  Table table{{"SIZE", "ALLOCATED", "PATH"}};
  for (const FileView& file : files) {
    if (!is_listed(options, file) || file.kind == FileKind::directory) continue;
    if (options.json) {
      list.push_back(sizes_json(file));
    } else if (file.is_damaged) {
      table.push_back({"?", "?", file.path});
    } else {
      table.push_back({format_size(file.size), format_blocks(file.live_blocks), file.path});
    }
  }
  options.json ? print_json({{"files", std::move(list)}}) : print_table(table);
}

void show_all(const Options& options, std::vector<FileView>& files,
              const std::map<FileIndex, Ticket>& lost) {
  OrderedJson list = OrderedJson::array();
  Table table{{"SIZE", "ALLOCATED", "HOLDER", "PATH"}};
  for (const FileView& file : files) {
    if (!is_listed(options, file)) continue;
    list.push_back(file_json(file));
    if (const auto hold = lost.find(file.id.index); hold != lost.end() && hold->second != Ticket{})
      list.back()["guest"] = stamp_of(hold->second);
    table.push_back(to_row(file));
  }
  OrderedJson kept = OrderedJson::array();
  for (FileView& file : files) {
    if (!file.is_kept_for_clones || !options.holder.empty()) continue;
    kept.push_back(
        {{"number", file.id.index.value}, {"allocated_bytes", file.live_blocks * block_bytes}});
    file.path = fmt::format("(deleted image #{}, kept for its clones)", file.id.index);
    table.push_back(to_row(file));
  }
  if (options.json) {
    print_json({{"files", list}, {"kept_origins", kept}});
  } else {
    print_table(table);
  }
}

Task<Result<int>> list_files(const Options& options, const check::FileQuery& query,
                             const check::Reader& reader) {
  if (!options.holder.empty()) CO_TRY(co_await require_known_host(reader, options.holder));
  CO_ASSIGN(auto files, co_await check::survey_files(reader, query));
  if (std::ranges::any_of(files, &FileView::is_damaged)) {  // one bad read is not damage
    CO_ASSIGN(files, co_await check::survey_files(reader, query));
  }
  std::map<FileIndex, Ticket> lost;
  if (!options.lost_by.empty()) {
    CO_TRY(co_await require_known_host(reader, options.lost_by));
    CO_ASSIGN(lost, co_await find_lost_files(reader, options.lost_by));
    std::erase_if(files, [&](const FileView& file) { return !lost.contains(file.id.index); });
  } else if (!options.holder.empty() && options.json) {
    CO_ASSIGN(lost, co_await find_last_tickets(reader));
  }
  options.only_sizes ? show_sizes(options, files) : show_all(options, files, lost);
  co_return std::ranges::any_of(files, &FileView::is_damaged) ? 1 : 0;
}

Result<int> run(const Options& options) {
  ASSIGN(const std::string scope, scope_of(options.target));
  ASSIGN(const Target target, resolve_target(options.target));
  const check::FileQuery query{.scope = scope,
                               .reads_small_records = !options.only_sizes,
                               .reads_snapshots = !options.only_sizes,
                               .suspects = damage_met_by(target)};
  return report_on(target, std::bind_front(list_files, options, query));
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  add_scope_options(app, *options);
  app.add_option("--holder", options->holder, "Only the files that this host holds")
      ->type_name("HOST");
  app.add_option("--lost-by", options->lost_by,
                 "Only those that this host was writing when it died, and nobody has taken since")
      ->type_name("HOST");
  app.add_flag("--sizes", options->only_sizes, "Only each file's size and space, which is quicker");
  add_examples(app, {"atsfs ls /srv/vms", "atsfs ls /srv/vms/templates",
                     "atsfs ls /srv/vms --holder kvm17 --json"});
  return [options] { return run(*options); };
}

const Command command("ls", "List files with their size, their space and the host that uses them",
                      define);

}  // namespace
}  // namespace atsfs::cli
