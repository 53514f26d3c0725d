#include "check/bucket_editor.h"
#include "check/repair/planners.h"
#include "layout/set_aside.h"

namespace atsfs::check {
namespace {

constexpr int max_pluses = 3;

// In any other directory a user could read what is set aside, or put another file in its place.
bool is_roots_alone(const InodeRecord& inode) {
  return inode.kind == FileKind::directory && inode.ownership.user == 0 &&
         (inode.ownership.mode & 0077) == 0;
}

class NamePlanner {
 public:
  NamePlanner(const Wreck& wreck, Fates& fates, Plan& plan)
      : wreck_(wreck), geometry_(wreck.geometry()), fates_(fates), plan_(plan) {}

  Status run() {
    restore_root();
    find_homeless();
    if (!homeless_.empty()) {
      const FileId shelter = find_or_make_shelter();
      for (const auto& [index, reason] : homeless_) move_to(shelter, fates_.at(index), reason);
    }
    return rebuild_buckets();
  }

 private:
  using Name = std::pair<FileId, std::string>;

  void write_inode(FileFate& file, InodeRecord inode) {
    inode.generation = file.id.generation;
    file.inode = inode;
    plan_.put(Stage::names, inode, geometry_.inode(file.id.index),
              wreck_.catalog.at(file.id.index).inode);
  }

  void restore_root() {
    FileFate& root = fates_.at(root_directory.index);
    if (root.inode && root.inode->linked && root.inode->kind == FileKind::directory) return;
    plan_.say(
        "make the root directory again, closed to all but root; give it its owner and mode after "
        "the next mount");
    write_inode(root, {.kind = FileKind::directory, .linked = true, .ownership = {0700}});
  }

  // A file that has lost its inode is a directory if others call it their parent.
  bool can_be_parent(FileId id) const {
    auto found = fates_.find(id.index);
    return found != fates_.end() && found->second.id == id && !found->second.is_deleted &&
           (!found->second.inode || found->second.inode->kind == FileKind::directory);
  }

  bool is_in_cycle(FileIndex start) const {
    std::set<FileIndex> passed;
    FileIndex step = start;
    while (step != root_directory.index && !homeless_.contains(step)) {
      if (!passed.insert(step).second) return step == start;
      step = fates_.at(step).inode->parent.index;
    }
    return false;
  }

  const char* reason_to_move(const FileFate& file) {
    if (!file.inode) return "its name, owner and mode are lost";
    const InodeRecord& inode = *file.inode;
    if (!can_be_parent(inode.parent)) return "its directory is gone";
    parents_.insert(inode.parent.index);
    if (inode.name.empty() || inode.name == "." || inode.name == "..") return "its name is invalid";
    if (file.lost_data && inode.kind == FileKind::regular) {
      return "part of it may be lost, and then reads as zeros";
    }
    if (!names_.emplace(Name{inode.parent, inode.name}, file.id.index).second) {
      return "another file has its name";
    }
    return nullptr;
  }

  bool is_nothing_left_of(const FileFate& file) const {
    return !file.inode && !file.has_content && !parents_.contains(file.id.index);
  }

  void find_homeless() {
    for (const auto& [index, file] : fates_) {
      if (!file.needs_a_name() || index == root_directory.index) continue;
      if (const char* reason = reason_to_move(file)) homeless_[index] = reason;
    }
    for (auto& [index, file] : fates_) {
      if (!is_nothing_left_of(file)) continue;
      file.is_deleted = true;  // if it ever existed
      homeless_.erase(index);
    }
    for (const auto& [index, file] : fates_) {
      if (!file.needs_a_name() || !is_in_cycle(index)) continue;
      homeless_[index] = "it is inside itself";
      names_.erase({file.inode->parent, file.inode->name});
    }
  }

  // The root directory, if there is no index left. It may take this repair to delete a file.
  FileId find_or_make_shelter() {
    std::string name(shelter_name);
    for (int taken = 1; names_.contains({root_directory, name}); ++taken) {
      const FileFate& holder = fates_.at(names_.at({root_directory, name}));
      if (is_roots_alone(*holder.inode)) return holder.id;
      name = taken <= max_pluses ? name + '+' : fmt::format("{}+{}", shelter_name, taken);
    }
    FileIndex index{1};
    while (fates_.contains(index) && !is_nothing_left_of(fates_.at(index))) ++index;
    if (index.value >= geometry_.files) return root_directory;
    const Found<LeaseRecord>& lease = wreck_.catalog.at(index).lease;
    const FileFate last = fates_.contains(index) ? fates_.at(index)
                                                 : FileFate{.id = wreck_.catalog.id_of(index),
                                                            .tenure = lease->record.tenure};
    const FileId id{index, last.id.generation + 1};
    FileFate& shelter = fates_[index] = {.id = id, .path = "/" + name, .tenure = last.tenure};
    plan_.say("make the directory {}", shelter.path);
    write_inode(shelter,
                {.kind = FileKind::directory, .linked = true, .ownership = {0700}, .name = name});
    // Whatever the last file of that index left in its root pages was nobody's concern until now.
    plan_.put(MapPage<RootPage>{.page = {.file = id}, .address = root_address(geometry_, index)});
    names_[{root_directory, name}] = index;
    return id;
  }

  void move_to(FileId shelter, FileFate& file, const char* reason) {
    const bool is_directory = parents_.contains(file.id.index);
    InodeRecord inode = file.inode.value_or(
        InodeRecord{.kind = is_directory ? FileKind::directory : FileKind::regular,
                    .linked = true,
                    .ownership = {is_directory ? 0700u : 0600u}});
    const bool is_sheltered = shelter != root_directory;
    const std::string prefix =
        (is_sheltered ? set_aside_prefix : unsheltered_prefix)(file.id.index);
    std::string name = inode.name.starts_with(prefix) ? inode.name
                       : inode.name.empty()           ? prefix + "unnamed"
                                                      : prefix + inode.name.substr(0, 200);
    for (int copy = 2; !names_.emplace(Name{shelter, name}, file.id.index).second; ++copy) {
      name = fmt::format("{}{}", prefix, copy);
    }
    if (is_sheltered) {
      plan_.say("move {} to {}/{}: {}", file.path, fates_.at(shelter.index).path, name, reason);
    } else {
      plan_.say("move {} to /{}, and close it to all but root: {}", file.path, name, reason);
      inode.ownership = {inode.kind == FileKind::directory ? 0700u : 0600u};
    }
    inode.parent = shelter;
    inode.name = name;
    write_inode(file, inode);
  }

  // A repair ends every host, and so voids every lock but those of lives and files yet to come.
  bool holds_bad_locks(Sector address) const {
    auto found = wreck_.names.locks.find(address);
    if (found == wreck_.names.locks.end()) return false;
    const FileIndex file{uint32_t(address - geometry_.directory_table)};
    auto may_come = [&](Incarnation host) {
      return !wreck_.registry.slot(host.slot) || wreck_.registry.has_yet_to_exist(host);
    };
    return !found->second ||
           found->second->record.generation > wreck_.catalog.id_of(file).generation ||
           std::ranges::any_of(found->second->record.hosts, may_come);
  }

  // Every entry that is right stays where it is, so that an intact bucket is not rewritten.
  Status rebuild_buckets() {
    std::map<std::pair<uint16_t, NameHash>, std::pair<Name, FileIndex>> missing;
    for (const auto& [name, file] : names_) {
      missing[{name.first.index.value, hash_name(geometry_, name.first, name.second)}] = {name,
                                                                                          file};
    }
    BucketEditor editor{geometry_};
    for (const auto& [address, found] : wreck_.names.buckets) {
      BucketRecord& bucket = editor.buckets[address];
      if (!found || holds_bad_locks(address)) continue;
      if (address < geometry_.name_table) {
        bucket = {found->record.generation, found->record.overflowed};
      }
      for (const NameEntry& entry : found->record.entries) {
        auto wanted = missing.find({entry.directory, entry.hash});
        if (wanted == missing.end()) continue;
        const auto [name, file] = wanted->second;
        if (!editor.is_searched(address, name.first, entry.hash)) continue;
        bucket.entries.push_back({entry.hash, entry.directory, uint16_t(file.value)});
        missing.erase(wanted);
      }
    }
    for (const auto& [key, wanted] : missing) {
      TRY(editor.add(wanted.first.first, wanted.first.second, wanted.second));
    }
    write_buckets(editor.buckets);
    return ok();
  }

  void write_buckets(const std::map<Sector, BucketRecord>& buckets) {
    size_t rewritten = 0;
    for (const auto& [address, bucket] : buckets) {
      auto found = wreck_.names.buckets.find(address);
      const Found<BucketRecord> old =
          found == wreck_.names.buckets.end() ? Found<BucketRecord>() : found->second;
      if (old && !holds_bad_locks(address) && old->record.entries == bucket.entries &&
          old->record.generation == bucket.generation &&
          old->record.overflowed == bucket.overflowed) {
        continue;
      }
      plan_.put(Stage::names, bucket, address, old);
      ++rewritten;
    }
    if (rewritten > 0) plan_.say("rebuild {} name buckets from the inodes", rewritten);
  }

  const Wreck& wreck_;
  const Geometry& geometry_;
  Fates& fates_;
  Plan& plan_;
  std::map<Name, FileIndex> names_;
  std::map<FileIndex, const char*> homeless_;
  std::set<FileIndex> parents_;
};

}  // namespace

Status plan_names(const Wreck& wreck, Fates& fates, Plan& plan) {
  return NamePlanner(wreck, fates, plan).run();
}

}  // namespace atsfs::check
