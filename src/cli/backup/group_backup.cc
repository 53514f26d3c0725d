#include "cli/backup/group_backup.h"

#include <fmt/chrono.h>

#include "cli/named_bases.h"
#include "cli/snapshot_calls.h"
#include "cli/sparse_copy.h"

namespace atsfs::cli::backup {
namespace {

constexpr size_t most_at_one_instant = 32;
constexpr int most_readings = 20;

using Snapshots = std::vector<ListedSnapshot>;

struct Member {
  const OpenDisk& disk;
  bool is_small = false, is_new = false, has_arrived = false;
  Snapshots before{};
  std::optional<ListedSnapshot> base{}, taken{};
  std::string content{};  // of a small file
  Backup backup{};
};

// Twice alike, since nothing holds its writer still.
Result<std::string> read_steadily(const SourceFile& file) {
  std::optional<std::string> last;
  for (int reading = 0; reading < most_readings; ++reading) {
    TRY(file.open());
    ASSIGN(std::string content, read_whole_file(file.path()));
    if (content.size() >= least_image_bytes) return fail(Code::stale, "it has grown meanwhile");
    if (content == last) return content;
    last = std::move(content);
  }
  return fail(Code::busy, "{} keeps changing", file.path().string());
}

class GroupBackup {
 public:
  GroupBackup(const GroupOrder& order, Destination& destination)
      : order_(order), destination_(destination) {}

  Result<GroupResult> run() {
    for (const OpenDisk& disk : order_.disks) TRY(prepare(members_.emplace_back(disk)));
    Status status = take_snapshots();
    std::map<std::string, uint64_t> arrived;
    for (const bool is_taken = status.has_value(); Member & member : members_) {
      const Status sent = is_taken ? send(member) : status;
      if (status) status = sent;
      member.has_arrived = sent.has_value();
      if (sent) arrived[member.disk.identity] = member.backup.identity;
    }
    if (!arrived.empty()) {
      const auto problems = destination_.commit(arrived, order_.rules);
      if (problems) std::ranges::copy(*problems, std::back_inserter(result_.warnings));
      if (status && !problems) status = fail(problems.error());
    }
    for (const Member& member : members_) leave_one_base(member);
    TRY(status);
    return result_;
  }

 private:
  bool is_ours(const ListedSnapshot& snapshot) const {
    return snapshot.name.starts_with(order_.job.snapshot_prefix());
  }

  void remove(const ListedSnapshot& snapshot) {
    const Status status = delete_snapshot({snapshot.image, snapshot.name});
    if (!status) result_.warnings.push_back("an old snapshot stays: " + status.error().message);
  }

  void leave_one_base(const Member& member) {
    if (member.has_arrived && member.base) remove(*member.base);
    if (!member.has_arrived && member.taken) remove(*member.taken);
  }

  // The base is the newest snapshot that both sides have.
  Status prepare(Member& member) {
    const OpenDisk& disk = member.disk;
    ASSIGN(DiskRecord record, destination_.describe(disk.identity));
    // A new rule may be what makes room for this backup.
    DiskRecord pruned = record;
    ASSIGN(const bool has_too_many, drop_expired(pruned, order_.rules));
    if (has_too_many) {
      TRY(destination_.commit({{disk.identity, record.newest()}}, order_.rules));
      ASSIGN(record, destination_.describe(disk.identity));
    }
    member.backup.follows = record.newest();
    ASSIGN(member.before, disk.source.snapshots());
    member.is_small = is_of_a_small_file(disk.identity);
    if (!member.is_small && record.backups.empty())
      TRY(keep_disk_identity(*disk.source.volume, disk.file.number(), disk.identity));
    member.is_new = record.backups.empty();
    for (const ListedSnapshot& snapshot : member.before) {
      const Backup* const copy = record.find(snapshot.id.identity.value);
      if (is_ours(snapshot) && copy && copy->is_sound()) member.base = snapshot;
    }
    std::erase_if(member.before, [&](const ListedSnapshot& snapshot) {
      const bool is_left_over =
          is_ours(snapshot) && (!member.base || snapshot.id != member.base->id);
      if (is_left_over) remove(snapshot);
      return is_left_over;
    });
    return describe(member);
  }

  Status describe(Member& member) const {
    const SourceFile& source = member.disk.source;
    Backup& backup = member.backup;
    backup.volume = source.volume->id;
    backup.job = order_.job.id;
    backup.keep = order_.job.keep;
    backup.hour = order_.job.round.hour;
    ASSIGN(backup.file, facts_of(*source.volume, source.place, member.disk.file.number()));
    for (const OpenDisk& fellow : order_.disks) backup.together.push_back(fellow.identity);
    if (const auto& vm = order_.group.vm)
      backup.vm = {vm->uuid, vm->name, vm->xml, order_.group.left_out};
    return ok();
  }

  // Where a file has changed meanwhile, no time of its own stands for the snapshot's content.
  Status describe_again(Member& member) {
    const SourceFile& source = member.disk.source;
    ASSIGN(const FileFacts now, facts_of(*source.volume, source.place, member.disk.file.number()));
    if (now.modified != member.backup.file.modified) member.backup.file.modified = result_.time;
    return describe_backing_files(member);
  }

  // Each is backed up by itself, if it is in the job's directory.
  Status describe_backing_files(Member& member) {
    const SourceFile& source = member.disk.source;
    ASSIGN(const std::vector<NamedBase> bases, named_bases(source.path(), true));
    for (const NamedBase& base : bases) {
      struct stat status{};
      if (stat(base.path.c_str(), &status) == 0) {
        member.backup.backing_files.push_back({.path = base.name,
                                               .size = uint64_t(status.st_size),
                                               .modified = time_of_change(status)});
      }
      const bool is_backed_up = base.inode != 0 && !SnapshotId::is_inode_number(base.inode) &&
                                source.volume->id == order_.volume.id &&
                                is_within(source.volume->place_of(base.path), order_.job.place);
      if (!is_backed_up)
        result_.warnings.push_back(
            fmt::format("its backing file {} is not in this job's backups", base.path.string()));
    }
    return ok();
  }

  Status capture(const std::string& name) {
    std::map<std::string, std::vector<fs::path>> by_volume;
    for (const Member& member : members_) {
      if (!member.is_small) by_volume[member.backup.volume].push_back(member.disk.source.path());
    }
    for (const auto& [volume, paths] : by_volume) {
      for (auto first = paths.begin(); first != paths.end();) {
        const auto end = first + std::min<ptrdiff_t>(most_at_one_instant, paths.end() - first);
        TRY(create_snapshots({std::exchange(first, end), end}, name));
      }
    }
    for (Member& member : members_) {
      if (member.is_small) {
        ASSIGN(member.content, read_steadily(member.disk.source));
      }
    }
    return ok();
  }

  Status capture_while_still(const std::string& name) {
    const Group& group = order_.group;
    const bool must_be_still = order_.is_written && needs_to_be_still(group);
    result_.consistency = order_.is_written ? "crash" : "idle";
    if (!group.runs || group.vm->host != order_.volume.host) {
      if (!must_be_still) return capture(name);
      return fail(Code::busy, "its disks cannot have one instant unless its own host takes part");
    }
    Result<Hold> begun = Hold::begin(order_.volume, *group.vm, must_be_still, order_.can_wait);
    if (failed_with(begun, Code::io)) TRY(release_leftovers(order_.volume));
    ASSIGN(Hold hold, std::move(begun));
    const Status captured = capture(name);
    const Result<std::string> was = hold.end();
    if (!was) TRY(release_leftovers(order_.volume));
    TRY(captured);
    TRY(was);
    if (must_be_still && was == "running")
      return fail(Code::busy, "it could not be held still, which its disks need for one instant");
    result_.consistency = was == "frozen" ? "frozen" : "crash";
    for (Member& member : members_) {
      if (!hold.xml().empty()) member.backup.vm.xml = hold.xml();
    }
    return ok();
  }

  Status take_snapshots() {
    result_.time = time_now();
    const std::string name = fmt::format("{}{:%Y%m%dT%H%M%S}-{}", order_.job.snapshot_prefix(),
                                         fmt::gmtime(time_t(result_.time / (1s / 1ns))),
                                         in_hex(random_number()).substr(12));
    const Status captured = capture_while_still(name);
    for (Member& member : members_) {
      ASSIGN(const Snapshots now, member.disk.source.snapshots());
      const auto found = std::ranges::find(now, name, &ListedSnapshot::name);
      if (found != now.end()) member.taken = *found;
    }
    TRY(captured);
    for (Member& member : members_) {
      if (!member.is_small && !member.taken) return fail(Code::stale, "a disk has been renamed");
      TRY(describe_again(member));
      Backup& backup = member.backup;
      backup.identity = member.taken ? member.taken->id.identity.value : random_number();
      backup.name = name;
      backup.time = result_.time;
      backup.consistency = result_.consistency;
      backup.file.size = member.taken ? member.taken->size : member.content.size();
    }
    return ok();
  }

  Result<std::optional<Origin>> origin_of(const SourceFile& file) const {
    return order_.grouping.surveys.at(file.volume->id)->origin_of(file);
  }

  // A template shares its content with its clones, so it is sent as if it were one of them.
  Result<std::optional<Origin>> origin_for(const Member& member) const {
    if (member.disk.source.origin != CloneOrigin{}) return origin_of(member.disk.source);
    for (auto snapshot = member.before.rbegin(); snapshot != member.before.rend(); ++snapshot) {
      if (snapshot->has_been_cloned) return Origin{member.disk.source, *snapshot};
    }
    return std::nullopt;
  }

  Status put_beginning(const std::string& disk, const Backup& backup,
                       const ListedSnapshot& snapshot, const std::optional<Origin>& origin) {
    const Status sent = origin ? send_origin(*origin) : ok();
    // It may be a backup's own snapshot, which this very round has deleted.
    if (!sent && origin && failed_with(find_snapshot(origin->snapshot.path()), Code::not_found))
      return fail(Code::stale, "its origin has been deleted meanwhile");
    TRY(sent);
    auto open = [&] {
      if (!origin) return stream_of_snapshot(snapshot, std::nullopt);
      Result<Stream> stream = stream_of_snapshot(snapshot, origin->snapshot);
      if (!stream) return stream_of_snapshot(snapshot, std::nullopt);  // it is being flattened
      stream->header.is_of_a_clone = true;
      return stream;
    };
    OriginFacts facts = origin ? origin->facts() : OriginFacts();
    facts.is_its_own = origin && origin->snapshot.id.file == snapshot.id.file;
    return destination_.put(disk, backup, facts, open, order_.count_bytes);
  }

  Status send_origin(const Origin& origin) {
    const OriginFacts facts = origin.facts();
    ASSIGN(const DiskRecord record, destination_.describe(facts.disk()));
    if (const Backup* copy = record.find(facts.identity); copy && copy->is_sound()) return ok();
    const Backup backup{.identity = facts.identity,
                        .name = origin.snapshot.name,
                        .time = origin.snapshot.time.time_since_epoch() / 1ns,
                        .volume = origin.image.volume->id,
                        .file = {.path = origin.image.path(), .place = origin.image.place}};
    ASSIGN(const std::optional<Origin> earlier, origin_of(origin.image));
    return put_beginning(facts.disk(), backup, origin.snapshot, earlier);
  }

  Status send(const Member& member) {
    const std::string& disk = member.disk.identity;
    const Backup& backup = member.backup;
    if (member.is_new && !member.is_small) {
      ASSIGN(const std::optional<Origin> origin, origin_for(member));
      return put_beginning(disk, backup, *member.taken, origin);
    }
    auto open = [&]() -> Result<Stream> {
      if (!member.is_small)
        return stream_of_snapshot(*member.taken,
                                  order_.job.round.sends_all ? std::nullopt : member.base);
      return stream_of_bytes({.mode = backup.file.owner.mode & 0777,
                              .time = wall_time(backup.time),
                              .identity = {backup.identity},
                              .name = backup.name},
                             member.content);
    };
    return destination_.put(disk, backup, {}, open, order_.count_bytes);
  }

  const GroupOrder& order_;
  Destination& destination_;
  std::vector<Member> members_;
  GroupResult result_;
};

}  // namespace

bool needs_to_be_still(const Group& group) {
  return group.files.size() > most_at_one_instant ||
         std::ranges::any_of(group.files, [&](const SourceFile& file) {
           return file.volume->id != group.files.front().volume->id;
         });
}

Result<GroupResult> back_up_group(const GroupOrder& order, Destination& destination) {
  return GroupBackup(order, destination).run();
}

}  // namespace atsfs::cli::backup
