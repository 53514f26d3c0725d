#include <sys/stat.h>

#include "check/views/disk_size.h"
#include "cli/file_report.h"
#include "cli/snapshot_calls.h"

namespace atsfs::cli {
namespace {

using check::FileView;

OrderedJson to_json(const FileView& file, uint64_t disk_bytes) {
  OrderedJson json = file_json(file);
  json["disk_bytes"] = file.is_damaged ? OrderedJson() : OrderedJson(disk_bytes);
  json["map_bytes"] = file.map_blocks * block_bytes;
  json["being_freed_bytes"] = file.discarded_blocks * block_bytes;
  json["domain"] = text_or_null(file.domain);
  json["snapshots"] = OrderedJson::array();
  for (const SnapshotRow& row : file.snapshots) {
    json["snapshots"].push_back(
        {{"name", row.name}, {"time", check::format_time(row.time)}, {"size_bytes", row.size}});
  }
  return json;
}

void print(const FileView& file, uint64_t disk_bytes) {
  auto line = [](std::string_view heading, const std::string& text) {
    say("{:11}{}\n", heading, text.empty() ? "none" : printable(text));
  };
  line("image:", file.path);
  if (file.is_damaged) {
    line("health:", "damaged; run 'atsfs check'");
  } else {
    line("size:", disk_bytes == file.size
                      ? format_size(file.size)
                      : fmt::format("{}, in a qcow2 file of {}", format_size(disk_bytes),
                                    format_size(file.size)));
    line(
        "space:",
        fmt::format("{}{}; {} for its map; {} waiting to be freed", format_blocks(file.live_blocks),
                    file.snapshots.empty() ? "" : " with its snapshots",
                    format_blocks(file.map_blocks), format_blocks(file.discarded_blocks)));
  }
  if (file.origin) line("clone of:", describe_origin(file));
  line("holder:", describe_holder(file));
  line("protected:", file.is_protected ? "yes" : "no");
  const bool is_in_use = !file.writer.empty() || !file.readers.empty();
  line("domain:",
       is_in_use || file.domain.empty() ? file.domain : file.domain + ", when it last ran");
  line("limit:", file.caps ? describe_caps(file.caps) : "");
  if (file.snapshots.empty()) line("snapshots:", "");
  for (const char* heading = "snapshots:"; const SnapshotRow& row : file.snapshots) {
    line(std::exchange(heading, ""),
         fmt::format("{}  {}  {}", local_time(row.time), format_size(row.size), row.name));
  }
}

Task<Result<int>> show(const ReportOptions& options, FileId id, const check::Reader& reader) {
  CO_ASSIGN(auto files, co_await check::examine_files(reader, {id.index}));
  if (files.empty() || files[0].id != id)
    co_return fail(Code::not_found, "{} has been deleted", options.target);
  FileView& file = files[0];
  CO_ASSIGN(file.caps, co_await check::caps_of(reader, file.id, file.path));
  CO_ASSIGN(const uint64_t disk_bytes, co_await check::disk_size_of(reader, file));
  if (options.json) {
    print_json(to_json(file, disk_bytes));
  } else {
    print(file, disk_bytes);
  }
  co_return file.is_damaged ? 1 : 0;
}

Result<int> run(const ReportOptions& options) {
  if (is_device_url(options.target))
    return fail(Code::invalid, "give the path of an image on a mounted volume, and not a URL");
  struct stat found{};
  if (stat(options.target.c_str(), &found) != 0)
    return fail(Code::not_found, "{}: {}", options.target, strerror(errno));
  if (!S_ISREG(found.st_mode))
    return fail(Code::invalid, "{} is no image; 'atsfs du' sums up a directory", options.target);
  ASSIGN(const uint64_t inode, image_at(options.target));
  return report_on(options.target,
                   std::bind_front(show, options, FileId::from_inode_number(inode)));
}

Action define(CLI::App& app) {
  auto options = std::make_shared<ReportOptions>();
  app.add_option("IMAGE", options->target, "A file on a mounted volume")->required();
  app.add_flag("--json", options->json, "Print JSON, with sizes in bytes");
  add_examples(app, {"atsfs info /srv/vms/web.raw", "atsfs info /srv/vms/web.raw --json"});
  return [options] { return run(*options); };
}

const Command command("info", "Show one image's size, space, snapshots, holder and limit", define);

}  // namespace
}  // namespace atsfs::cli
