#include "cli/backup/restorer.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <xxhash.h>

#include "cli/backup/claim.h"
#include "cli/backup/survey.h"
#include "cli/file_holds.h"
#include "cli/snapshot_calls.h"
#include "cli/staged_file.h"

namespace atsfs::cli::backup {
namespace {

constexpr const char* restored_xattr = "user.atsfs.restored";  // "DISK BACKUP"
// `atsfs receive` makes a snapshot, which would keep the file from being deleted.
constexpr const char* passing_snapshot = "being-restored";

std::string mark_of(const Match& match) {
  return match.record->disk + " " + in_hex(match.backup->identity);
}

bool is_as_in(const fs::path& path, const FileFacts& facts) {
  struct stat status{};
  return stat(path.c_str(), &status) == 0 && uint64_t(status.st_size) == facts.size &&
         time_of_change(status) == facts.modified;
}

Status check_is_that_disk(const Restoration& one, int file, const std::string& mark) {
  const std::string& disk = one.match.record->disk;
  if (mark.starts_with(disk + " ")) return ok();
  ASSIGN(const auto volume, SourceVolume::holding(one.target));
  ASSIGN(const std::string there, disk_identity(*volume, volume->place_of(one.target), file));
  if (there == disk) return ok();
  return fail(Code::exists, "{} is now another disk. Move it aside, or name it with --as",
              one.target.string());
}

Status check_target(Restoration& one, RestoreRules rules) {
  const std::string path = one.target;
  if (rules.has_own_names && !find_mount(nearest_that_exists(one.target)))
    return fail(Code::not_found, "{} is on no mounted volume; give another place with --as", path);
  std::error_code ignored;
  if (!is_taken(one.target)) {
    if (is_directory(nearest_that_exists(one.target), ignored))
      return check_hides_no_snapshot(path);
    return fail(Code::not_directory, "a file is in the way of {}", path);
  }
  if (!is_regular_file(one.target, ignored)) return fail(Code::exists, "{} is not a file", path);
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return fail_with_errno(Code::io, "cannot open {}", path);
  ASSIGN(const auto mark, read_xattr(file.number(), restored_xattr));
  if (!rules.may_overwrite) {
    one.is_done = mark == mark_of(one.match) && is_as_in(one.target, one.match.backup->file) &&
                  hold_for_replacement(one.target);
    if (one.is_done) return ok();
    return fail(Code::exists, "{} exists. --force overwrites it, and --as restores beside it",
                path);
  }
  if (rules.has_own_names) TRY(check_is_that_disk(one, file.number(), mark.value_or("")));
  TRY(hold_alone(one.target));
  return ok();
}

// An overlay on any other content is a ruined disk.
Status check_backing_files(const Restoration& one, const std::vector<Restoration>& all) {
  fs::path named = one.target;
  for (const FileFacts& base : one.match.backup->backing_files) {
    std::error_code ignored;
    named = named.parent_path() / base.path;
    const fs::path path = weakly_canonical(named, ignored);
    const auto restored = std::ranges::find_if(all, [&](const Restoration& other) {
      return other.target.filename() == path.filename() &&
             weakly_canonical(other.target, ignored) == path;
    });
    const FileFacts* const coming = restored == all.end() ? nullptr : &restored->match.backup->file;
    if (coming ? coming->modified == base.modified && coming->size == base.size
               : is_as_in(path, base))
      continue;
    return fail(Code::invalid,
                "{} needs its backing file {} as it was then. Restore that first, or give "
                "--ignore-backing-files",
                one.target.string(), path.string());
  }
  return ok();
}

Status drop_passing_snapshot(const fs::path& image) {
  if (!find_mount(image) || !find_snapshot(image, passing_snapshot)) return ok();
  return delete_snapshot({image, passing_snapshot});
}

bool is_a_template(const Match& match) { return match.record->origin.is_its_own; }

class Restorer {
 public:
  Restorer(const Restoration& one, Destination& destination, Meter& meter)
      : match_(one.match), target_(one.target), destination_(destination), meter_(meter) {}

  // The image keeps its identity, its owner and its snapshots.
  Status overwrite() {
    TRY(drop_passing_snapshot(target_));
    if (const auto own = snapshot_in(target_, match_.backup->identity)) {
      TRY(roll_back_to({target_, own->name}));
    } else {
      TRY(receive(target_, false, {"--force"}));
      TRY(drop_passing_snapshot(target_));
    }
    struct stat status{};
    if (stat(target_.c_str(), &status) != 0)
      return fail_with_errno(Code::io, "cannot stat {}", target_.string());
    return apply_facts(target_, {.modified = match_.backup->file.modified,
                                 .owner = {status.st_uid, status.st_gid, status.st_mode & 07777}});
  }

  // `templates` are the images that may have its origin.
  Status create(const std::vector<fs::path>& templates) {
    FileFacts facts = match_.backup->file;
    TRY(make_directories_for(target_, facts));
    const std::string name = target_.filename();
    const fs::path draft =
        target_.parent_path() / fmt::format("{}restoring-{}", unfinished_prefix,
                                            in_hex(XXH3_64bits(name.data(), name.size())));
    // Two commands must not share the draft.
    ASSIGN(const auto held, Claim::try_to_take(draft.native() + "-lock"));
    if (!held) return fail(Code::busy, "another command is restoring it");
    TRY(discard(draft));
    Status status = fill(draft, templates);
    if (status) status = drop_passing_snapshot(draft);
    facts.xattrs.emplace_back(restored_xattr, mark_of(match_));
    if (status) removexattr(draft.c_str(), "user.atsfs.received");
    if (status) status = apply_facts(draft, facts);
    if (status) status = give_its_name(draft);
    if (!status) std::ignore = discard(draft);
    return status;
  }

 private:
  static std::optional<ListedSnapshot> snapshot_in(const fs::path& image, uint64_t identity) {
    if (!find_mount(image)) return std::nullopt;
    for (const auto& snapshot : list_snapshots(image).value_or(std::vector<ListedSnapshot>())) {
      if (snapshot.id.identity.value == identity) return snapshot;
    }
    return std::nullopt;
  }

  Status pass_on(Stream& stream, const fs::path& image, const std::vector<std::string>& options) {
    stream.header.mode = 0600;
    return receive_into(image, stream, options, std::bind_front(&Meter::add_bytes, &meter_));
  }

  Status receive(const fs::path& image, bool from_origin, const std::vector<std::string>& options) {
    return destination_.get(
        match_.record->disk, match_.backup->identity, from_origin, [&](Stream& stream) {
          stream.header.name = passing_snapshot;
          stream.header.identity = {random_number()};
          stream.header.is_of_a_clone = std::ranges::count(options, "--origin") > 0;
          return pass_on(stream, image, options);
        });
  }

  // It gets back the snapshot that its clones began as.
  Status fill_a_template(const fs::path& draft) {
    const OriginFacts& origin = match_.record->origin;
    TRY(destination_.get(origin.disk(), origin.identity, false,
                         [&](Stream& stream) { return pass_on(stream, draft, {}); }));
    return receive(draft, true, {});
  }

  // A disk that has had a full backup since no longer builds on its origin.
  Status fill(const fs::path& draft, const std::vector<fs::path>& templates) {
    const uint64_t origin = match_.record->origin.identity;
    if (origin != 0 && find_mount(draft.parent_path())) {
      const auto shared = std::ranges::find_if(templates, [&](const fs::path& image) {
        return are_under_one_mount(image, draft.parent_path()) && snapshot_in(image, origin);
      });
      if (shared != templates.end() ? receive(draft, true, {"--origin", *shared}).has_value()
                                    : is_a_template(match_) && fill_a_template(draft))
        return ok();
      TRY(discard(draft));
    }
    return receive(draft, false, {});
  }

  // NFS has no RENAME_NOREPLACE.
  Status give_its_name(const fs::path& draft) const {
    const bool has_it =
        renameat2(AT_FDCWD, draft.c_str(), AT_FDCWD, target_.c_str(), RENAME_NOREPLACE) == 0 ||
        (errno == EINVAL && link(draft.c_str(), target_.c_str()) == 0 &&
         unlink(draft.c_str()) == 0);
    if (has_it && sync_directory(target_.parent_path())) return ok();
    return fail_with_errno(Code::io, "cannot create {}", target_.string());
  }

  const Match& match_;
  const fs::path& target_;
  Destination& destination_;
  Meter& meter_;
};

std::vector<fs::path> templates_for(const Restoration& one, const std::vector<Restoration>& all) {
  const OriginFacts& origin = one.match.record->origin;
  std::vector<fs::path> images;
  for (const Restoration& other : all) {
    if (is_a_template(other.match) && other.match.record->origin.identity == origin.identity)
      images.push_back(other.target);
  }
  if (const auto mount = find_mount(nearest_that_exists(one.target)))
    images.emplace_back(mount->mountpoint.native() + origin.place);
  return images;
}

}  // namespace

void add_backing_files(std::vector<Restoration>& all, const Listing& listing) {
  std::vector<Restoration> more;
  for (const Restoration& one : all) {
    fs::path named = one.target, original = one.match.backup->file.path;
    for (const FileFacts& base : one.match.backup->backing_files) {
      named = (named.parent_path() / base.path).lexically_normal();
      original = (original.parent_path() / base.path).lexically_normal();
      auto has_it = [&](const Restoration& other) { return other.target == named; };
      // An absolute name may lead out of where the operator has asked for the files.
      const bool is_asked_for = one.target == one.match.path || !base.path.starts_with('/');
      if (!is_asked_for || is_taken(named) || std::ranges::any_of(all, has_it)) continue;
      for (const DiskRecord& record : listing.records) {
        for (const Backup& backup : record.backups) {
          if (backup.is_sound() && backup.file.path == original && backup.file.size == base.size &&
              backup.file.modified == base.modified && std::ranges::none_of(more, has_it))
            more.push_back({{&record, &backup, named}, named});
        }
      }
    }
  }
  all.insert(all.end(), more.begin(), more.end());
}

Status check_restorations(std::vector<Restoration>& all, RestoreRules rules) {
  std::set<fs::path> targets;
  for (Restoration& one : all) {
    if (!targets.insert(one.target).second)
      return fail(Code::exists, "two of its files would be {}; restore them apart",
                  one.target.string());
    TRY(check_target(one, rules));
    if (!rules.ignores_backing_files) one.readiness = check_backing_files(one, all);
    if (!rules.may_skip_overlays) TRY(one.readiness);
  }
  return ok();
}

std::vector<Status> restore_all(const std::vector<Restoration>& all, RestoreRules rules,
                                std::vector<Destination>& destinations, Meter& meter) {
  std::vector<Status> outcomes(all.size());
  meter.expect(all.size());
  for (const bool are_templates : {true, false}) {
    in_parallel(all.size(), destinations.size(), [&](size_t worker, size_t index) {
      const Restoration& one = all[index];
      if (is_a_template(one.match) != are_templates) return;
      Restorer restorer(one, destinations[worker], meter);
      if (!one.readiness) {
        outcomes[index] = one.readiness;
      } else if (rules.may_overwrite && is_taken(one.target)) {
        outcomes[index] = restorer.overwrite();
      } else if (!one.is_done) {
        outcomes[index] = restorer.create(templates_for(one, all));
      }
      meter.add_files(1);
    });
  }
  return outcomes;
}

}  // namespace atsfs::cli::backup
