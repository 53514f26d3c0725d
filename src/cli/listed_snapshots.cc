#include "cli/listed_snapshots.h"

#include "cli/snapshot_calls.h"
#include "machine/control.h"

namespace atsfs::cli {
namespace {

Json key_of(const ListedSnapshot& snapshot) {
  return {snapshot.id.epoch.value, snapshot.id.identity.value};
}

Json request_about(const ListedSnapshot& snapshot, const char* command) {
  return {{"command", command},
          {"inode", snapshot.id.file.inode_number()},
          {"snapshot", key_of(snapshot)}};
}

Result<ListedSnapshot> parse_row(const Json& row, const std::string& image, FileId file) {
  ListedSnapshot listed{.image = image, .id = {file}};
  ASSIGN(listed.name, field<std::string>(row, "name"));
  ASSIGN(listed.id.epoch.value, field<uint32_t>(row, "epoch"));
  ASSIGN(listed.id.identity.value, field<uint64_t>(row, "identity"));
  ASSIGN(listed.size, field<uint64_t>(row, "size"));
  ASSIGN(listed.freed_by_deleting, field<uint64_t>(row, "frees"));
  listed.has_been_cloned = field<bool>(row, "is_cloned").value_or(false);
  ASSIGN(const int64_t time, field<int64_t>(row, "time"));
  listed.time = WallTime(Duration(time));
  return listed;
}

}  // namespace

Result<std::vector<ListedSnapshot>> list_snapshots(const std::string& image, bool with_space) {
  ASSIGN(const uint64_t inode, image_at(image));
  const Json request{{"command", "snapshot-list"}, {"inode", inode}, {"with_space", with_space}};
  ASSIGN(const Json rows, call_through_restarts(image, request));
  std::vector<ListedSnapshot> listed;
  for (const Json& row : rows) {
    ASSIGN(listed.emplace_back(), parse_row(row, image, FileId::from_inode_number(inode)));
  }
  return listed;
}

Result<ListedSnapshot> find_snapshot(const std::string& image, const std::string& name) {
  ASSIGN(const std::vector<ListedSnapshot> all, list_snapshots(image));
  const auto found = std::ranges::find(all, name, &ListedSnapshot::name);
  if (found != all.end()) return *found;
  return fail(Code::not_found, "{} has no snapshot '{}'; see `atsfs snapshot list`", image, name);
}

Result<ListedSnapshot> find_snapshot(const std::string& text) {
  ASSIGN(const auto path, parse_snapshot_path(text));
  return find_snapshot(path.image, path.name);
}

Result<ListedSnapshot> find_base_of(const ListedSnapshot& snapshot, const std::string& text) {
  const size_t at = text.rfind('@');
  if (at == text.npos || at == 0) return find_snapshot(snapshot.image, text.substr(at + 1));
  ASSIGN(ListedSnapshot base, find_snapshot(text));
  if (are_under_one_mount(base.image, snapshot.image)) return base;
  return fail(Code::invalid, "{} and {} are snapshots of different images", text, snapshot.path());
}

Result<std::vector<ChangedExtent>> list_changes(const ListedSnapshot& snapshot,
                                                const std::optional<ListedSnapshot>& base) {
  using Extents = std::vector<std::tuple<uint64_t, uint64_t, bool>>;
  Json request = request_about(snapshot, "snapshot-changes");
  if (base) request["base"] = key_of(*base);
  const bool is_of_another = base && base->id.file != snapshot.id.file;
  if (is_of_another) request["base_inode"] = base->id.file.inode_number();
  Changes all;
  do {  // once even for an empty snapshot, to have its base checked
    request["offset"] = all.end;
    const Result<Json> answer = call_through_restarts(snapshot.image, request);
    if (is_of_another && failed_with(answer, Code::invalid)) {
      return fail(Code::invalid,
                  "{} and {} are snapshots of different images, and the first is not the origin",
                  base->path(), snapshot.path());
    }
    ASSIGN(const Json part, answer);
    ASSIGN(const Extents extents, field<Extents>(part, "extents"));
    for (const auto& [offset, length, is_zero] : extents) all.add({offset, length, is_zero});
    ASSIGN(all.end, field<uint64_t>(part, "end"));
  } while (all.end < snapshot.size);
  return std::move(all.extents);
}

Result<bool> has_image_changed_since(const ListedSnapshot& snapshot) {
  ASSIGN(const Json answer,
         call_through_restarts(snapshot.image, request_about(snapshot, "snapshot-compare")));
  return field<bool>(answer, "has_changed");
}

}  // namespace atsfs::cli
