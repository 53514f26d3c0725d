#include "volume/snapshot_group.h"

#include <set>

namespace atsfs {
namespace {

// libvirt's hook must be able to replace and remove what it keeps there, which a snapshot forbids.
bool is_the_hooks(FileId directory, const DirectoryEntry& entry) {
  return directory == root_directory && entry.name == ".domains";
}

struct Search {
  HostSession& session;
  Directories& directories;
  std::vector<Member> members;
  std::vector<FileId> found_in_directories;

  // A file that was only listed may have gone since.
  Task<Status> visit(FileId file, bool was_named) {
    const Result<FileRecords> records = co_await read_file(session, file);
    // A file that is being made here has no name yet.
    const bool is_ours =
        records && records->lease.writer == session.self() && !records->lease.background;
    const bool is_gone =
        records ? !records->is_linked() && !is_ours : records.error().code == Code::stale;
    if (is_gone) co_return was_named ? fail(file_is_gone()) : ok();
    CO_TRY(records);
    if (records->inode.kind == FileKind::regular) {
      const bool has_lost_its_name = !records->is_linked() && !records->inode.name.empty();
      if (was_named || !has_lost_its_name)
        members.push_back({file, records->inode.name, records->lease, has_lost_its_name});
      co_return ok();
    }
    CO_ASSIGN(const std::vector<DirectoryEntry> entries, co_await directories.list(file));
    for (const DirectoryEntry& entry : entries) {
      if (!is_the_hooks(file, entry)) found_in_directories.push_back(entry.id);
    }
    co_return ok();
  }
};

}  // namespace

Task<Result<std::vector<Member>>> find_members(HostSession& session, Directories& directories,
                                               std::vector<FileId> targets) {
  Search search{session, directories};
  std::set<FileId> seen;
  TaskGroup group(session.runtime());
  for (bool are_named = true; !targets.empty(); are_named = false) {
    for (const FileId file : targets) {
      co_await group.wait_until_fewer_than(members_at_once);
      if (seen.insert(file).second) group.spawn(search.visit(file, are_named));
    }
    CO_TRY(co_await group.join());
    targets = std::exchange(search.found_in_directories, {});
  }
  std::ranges::sort(search.members, {}, &Member::file);
  co_return std::move(search.members);
}

}  // namespace atsfs
