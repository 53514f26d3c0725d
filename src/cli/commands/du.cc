#include <charconv>
#include <map>

#include "check/reading/maps.h"
#include "check/views/disk_size.h"
#include "cli/file_report.h"
#include "layout/policy.h"

namespace atsfs::cli {
namespace {

using check::FileView;

struct Options : ReportOptions {
  uint32_t depth = 1;
};

struct Usage {
  uint64_t files = 0, damaged_files = 0, snapshots = 0;
  uint64_t provisioned_bytes = 0, used_bytes = 0, map_bytes = 0;
  uint64_t quota_bytes = 0;  // none
};
using Usages = std::map<std::string, Usage>;  // by path

// The scope, and the directories below it that lead to the file, as far down as is asked.
std::vector<std::string> counted_in(const FileView& file, const std::string& scope,
                                    uint32_t depth) {
  std::vector<std::string> paths{scope};
  const std::string path = file.kind == FileKind::directory ? file.path + "/" : file.path;
  for (size_t end = scope.size(); paths.size() <= depth && file.path != scope;) {
    end = path.find('/', end + 1);
    if (end == std::string::npos) break;
    paths.push_back(path.substr(0, end));
  }
  return paths;
}

Task<Status> add_quota(const check::Reader& reader, FileId directory, Usage& usage) {
  CO_ASSIGN(check::Xattrs xattrs, co_await check::read_xattrs(reader, directory));
  const std::string& text = xattrs[quota_xattr];
  std::from_chars(text.data(), text.data() + text.size(), usage.quota_bytes);
  co_return ok();
}

struct Maps {
  uint64_t blocks = 0;
  bool is_any_lost = false;
};

// A quota counts these too. A survey has those of the further versions only for a damaged file.
Task<Result<Maps>> count_maps(const check::Reader& reader, const FileView& file) {
  if (!file.has_versions) co_return Maps{file.map_blocks};
  CO_ASSIGN(const auto root, co_await check::read_root(reader, file.id, false, {}));
  CO_ASSIGN(const auto headers, co_await check::read_headers(reader, root, {}));
  uint64_t blocks = root.page.map_block_count() + root.page.index_block_count();
  for (const check::Header& header : headers) blocks += header.page.map_block_count();
  co_return Maps{std::max(blocks, file.map_blocks),
                 std::ranges::count(headers, check::Mirror::lost, &check::Header::mirror) > 0};
}

Task<Status> add_file(const check::Reader& reader, const FileView& file,
                      std::vector<std::string> paths, Usages& usages) {
  CO_ASSIGN(const Maps maps, co_await count_maps(reader, file));
  if (file.is_kept_for_clones) {
    usages["/"].used_bytes += file.live_blocks * block_bytes;
    usages["/"].map_bytes += maps.blocks * block_bytes;
  }
  if (file.path.empty()) co_return ok();
  if (file.kind == FileKind::directory && paths.back() == file.path)
    CO_TRY(co_await add_quota(reader, file.id, usages[file.path]));
  CO_ASSIGN(const uint64_t provisioned, co_await check::disk_size_of(reader, file));
  for (const std::string& path : paths) {
    Usage& usage = usages[path];
    usage.files += file.kind == FileKind::regular;
    usage.damaged_files += file.is_damaged || maps.is_any_lost;
    usage.snapshots += file.snapshots.size();
    usage.provisioned_bytes += provisioned;
    usage.used_bytes += file.live_blocks * block_bytes;
    usage.map_bytes += maps.blocks * block_bytes;
  }
  co_return ok();
}

struct DeletedOrigin {
  uint64_t used_bytes = 0, map_bytes = 0;
  std::string directory;  // from which it was deleted; empty if that is gone too
  std::optional<check::OriginView> origin;
};

Task<Result<DeletedOrigin>> read_deleted_origin(const check::Reader& reader, FileId id) {
  const Geometry& geometry = reader.geometry();
  CO_ASSIGN(const auto files, co_await check::examine_files(reader, {id.index}));
  CO_ASSIGN(const auto inode, co_await reader.table<InodeRecord>({geometry.inode(id.index), 1}));
  if (files.empty() || files[0].id != id || !inode[0] || inode[0]->record.linked)
    co_return DeletedOrigin{};
  CO_ASSIGN(const Maps maps, co_await count_maps(reader, files[0]));
  DeletedOrigin found{files[0].live_blocks * block_bytes, maps.blocks * block_bytes, "",
                      files[0].origin};
  const FileId parent = inode[0]->record.parent;
  CO_ASSIGN(const auto above,
            co_await reader.table<InodeRecord>({geometry.inode(parent.index), 1}));
  if (!above[0] || (above[0]->record.linked && above[0]->record.generation == parent.generation)) {
    CO_ASSIGN(found.directory, co_await check::path_of(reader, parent.index));
  }
  co_return found;
}

// By the rule of a quota: see guest/quotas.cc. The root has them all already.
Task<Status> add_deleted_origins(const check::Reader& reader, const std::vector<FileView>& files,
                                 const std::string& scope, uint32_t depth, Usages& usages) {
  std::map<FileId, DeletedOrigin> known;
  std::set<std::pair<std::string, FileId>> counted;
  for (const FileView& clone : files) {
    if (clone.path.empty()) continue;
    std::set<FileId> chain;
    for (auto link = clone.origin;
         link && link->path.empty() && chain.insert(link->id.file).second;) {
      const FileId id = link->id.file;
      if (!known.contains(id)) {
        CO_ASSIGN(known[id], co_await read_deleted_origin(reader, id));
      }
      const DeletedOrigin& origin = known[id];
      for (const std::string& path : counted_in(clone, scope, depth)) {
        const bool is_ours =
            origin.directory.empty() || (origin.directory + "/").starts_with(path + "/");
        if (path == "/" || !is_ours || !counted.emplace(path, id).second) continue;
        usages[path].used_bytes += origin.used_bytes;
        usages[path].map_bytes += origin.map_bytes;
      }
      link = origin.origin;
    }
  }
  co_return ok();
}

Task<Result<int>> show(const Options& options, const std::string& scope,
                       const check::Reader& reader) {
  const check::FileQuery query{.scope = scope, .reads_small_records = false};
  CO_ASSIGN(const auto files, co_await check::survey_files(reader, query));
  Usages usages{{scope, {}}};
  if (scope == "/") CO_TRY(co_await add_quota(reader, root_directory, usages[scope]));
  const check::IndexedWork work = [&](uint64_t position) {
    const FileView& file = files[position];
    return add_file(reader, file, counted_in(file, scope, options.depth), usages);
  };
  CO_TRY(co_await check::for_each_index(reader.runtime(), files.size(), work));
  CO_TRY(co_await add_deleted_origins(reader, files, scope, options.depth, usages));

  OrderedJson list = OrderedJson::array();
  Table table{{"PROVISIONED", "USED", "MAPS", "QUOTA", "FILES", "SNAPSHOTS", "PATH"}};
  for (const auto& [path, usage] : usages) {
    list.push_back(
        {{"path", path},
         {"provisioned_bytes", usage.provisioned_bytes},
         {"used_bytes", usage.used_bytes},
         {"quota_bytes", usage.quota_bytes ? OrderedJson(usage.quota_bytes) : OrderedJson()},
         {"files", usage.files},
         {"snapshots", usage.snapshots},
         {"damaged_files", usage.damaged_files},
         {"map_bytes", usage.map_bytes}});
    table.push_back(
        {format_size(usage.provisioned_bytes), format_size(usage.used_bytes),
         format_size(usage.map_bytes), usage.quota_bytes ? format_size(usage.quota_bytes) : "",
         fmt::to_string(usage.files), fmt::to_string(usage.snapshots),
         path + (usage.damaged_files ? "  (some are damaged; run 'atsfs check')" : "")});
  }
  if (options.json) {
    print_json({{"directories", list}});
  } else {
    print_table(table);
  }
  co_return usages[scope].damaged_files > 0 ? 1 : 0;
}

Result<int> run(const Options& options) {
  ASSIGN(const std::string scope, scope_of(options.target));
  return report_on(options.target, std::bind_front(show, options, scope));
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  add_scope_options(app, *options);
  app.add_option("-d,--depth", options->depth, "How many levels of directories to show (1)");
  add_examples(app, {"atsfs du /srv/vms", "atsfs du /srv/vms/acme --depth 0 --json"});
  return [options] { return run(*options); };
}

const Command command("du", "Sum up provisioned and used space by directory", define);

}  // namespace
}  // namespace atsfs::cli
