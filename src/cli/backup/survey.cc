#include "cli/backup/survey.h"

#include <fcntl.h>
#include <linux/limits.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <xxhash.h>

#include <mutex>
#include <numeric>

#include "check/reading/catalog.h"
#include "check/reading/registry.h"
#include "check/views/survey.h"
#include "cli/report.h"
#include "cli/snapshot_calls.h"
#include "layout/policy.h"

namespace atsfs::cli::backup {
namespace {

// "OWN DISK". The first shows that the attribute has not been copied to another file.
constexpr const char* identity_xattr = "trusted.atsfs.backed_up_as";

std::string writer_of(const LeaseRecord& lease, const check::Registry& registry) {
  return registry.is_active(lease.writer) && !lease.background ? registry.name_of(lease.writer)
                                                               : "";
}

Task<Result<int>> read_id(std::string* id, const check::Reader& reader) {
  *id = in_hex(reader.geometry().volume_id);
  co_return 0;
}

Task<Result<int>> read_holder(FileId file, std::string* holder, const check::Reader& reader) {
  const Extent sector{reader.geometry().lease(file.index), 1};
  CO_ASSIGN(const auto leases, co_await reader.table<LeaseRecord>(sector));
  CO_TRY(leases[0]);
  holder->clear();
  if (!leases[0]->record.writer) co_return 0;
  CO_ASSIGN(const check::Registry registry, co_await check::Registry::read(reader));
  *holder = writer_of(leases[0]->record, registry);
  co_return 0;
}

Task<Status> read_one_xattr(const check::Reader& reader, FileId file, const std::string& name,
                            std::string& value) {
  CO_ASSIGN(check::Xattrs xattrs, co_await check::read_xattrs(reader, file));
  value = std::move(xattrs[name]);
  co_return ok();
}

Task<Result<int>> read_xattr_of_each(const std::vector<FileId>* files, const std::string* name,
                                     std::vector<std::string>* values,
                                     const check::Reader& reader) {
  constexpr size_t files_in_hand = 256;
  const check::Reader gathering = reader.gathering();
  std::vector<size_t> order(files->size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](size_t place) { return (*files)[place].index; });
  const check::IndexedWork work = [&](uint64_t turn) {
    return read_one_xattr(gathering, (*files)[order[turn]], *name, (*values)[order[turn]]);
  };
  CO_TRY(co_await check::for_each_index(reader.runtime(), order.size(), work, files_in_hand));
  co_return 0;
}

bool is_unfinished(const std::string& place) {
  return fs::path(place).filename().native().starts_with(unfinished_prefix);
}

bool is_ours(const std::string& place) {
  return is_within(place, "/.domains") || is_within(place, "/.backups") || is_unfinished(place);
}

Task<Result<int>> read_files(std::shared_ptr<const SourceVolume> volume, Survey* survey,
                             const check::Reader& reader) {
  CO_ASSIGN(const auto catalog, co_await check::Catalog::read(reader));
  CO_ASSIGN(const check::Registry registry, co_await check::Registry::read(reader));
  *survey = {.places = {{root_directory, ""}}};
  for (const auto& [index, entry] : catalog.files()) {
    if (index == root_directory.index || (!entry.is_linked() && !entry.is_damaged())) continue;
    const std::string place = catalog.path_of(index);
    if (is_unfinished(place)) survey->unfinished.push_back(place);
    if (is_ours(place)) continue;
    if (entry.is_damaged() || !place.starts_with('/')) {
      survey->unreadable.push_back(place);
      continue;
    }
    survey->places[catalog.id_of(index)] = place;
    if (entry.is_directory()) {
      survey->directories.push_back(place);
      continue;
    }
    const LeaseRecord& lease = entry.lease->record;
    survey->files[place] = {volume,       catalog.id_of(index), place, writer_of(lease, registry),
                            lease.origin, lease.is_protected};
  }
  co_return 0;
}

std::string own_identity(const SourceVolume& volume, const struct stat& status) {
  return fmt::format("{}-{:x}", volume.id, status.st_ino);
}

Owner owner_in(const struct stat& status) {
  return {status.st_uid, status.st_gid, status.st_mode & 07777};
}

// Others are about where the file is now, and would be wrong on a copy.
bool is_worth_keeping(std::string_view xattr) {
  if (xattr.starts_with("trusted."))
    return xattr == caps_xattr || xattr == weight_xattr || xattr == total_limit_xattr;
  return xattr.starts_with("user.") && xattr != "user.atsfs.received" &&
         xattr != "user.atsfs.restored";
}

// Whoever is not root keeps the file.
Status give_to(const fs::path& path, Owner owner) {
  if ((geteuid() != 0 || chown(path.c_str(), owner.user, owner.group) == 0) &&
      chmod(path.c_str(), owner.mode) == 0)
    return ok();
  return fail_with_errno(Code::io, "cannot set the owner of {}", path.string());
}

}  // namespace

bool is_within(std::string_view place, std::string_view directory) {
  return place.starts_with(directory) &&
         (place.size() == directory.size() || place[directory.size()] == '/');
}

Result<std::shared_ptr<const SourceVolume>> SourceVolume::holding(const fs::path& path) {
  static std::mutex mutex;  // resolve_target() sets options of the whole program
  const std::scoped_lock lock(mutex);
  ASSIGN(const MountEntry mount, find_mount(path));
  ASSIGN(const Json state, call_through_restarts(mount.mountpoint, {{"command", "state"}}));
  SourceVolume volume{.mountpoint = mount.mountpoint};
  ASSIGN(volume.host, field<std::string>(state, "host"));
  ASSIGN(volume.target, resolve_target(mount.mountpoint));
  TRY(report_on(volume.target, std::bind_front(read_id, &volume.id)));
  return std::make_shared<const SourceVolume>(std::move(volume));
}

Result<std::string> SourceVolume::holder_of(FileId file) const {
  std::string holder;
  TRY(report_on(target, std::bind_front(read_holder, file, &holder)));
  return holder;
}

Result<std::vector<std::string>> SourceVolume::xattr_of_each(const std::vector<FileId>& files,
                                                             const std::string& name) const {
  std::vector<std::string> values(files.size());
  TRY(report_on(target, std::bind_front(read_xattr_of_each, &files, &name, &values)));
  return values;
}

std::string SourceVolume::place_of(const fs::path& path) const {
  std::error_code ignored;
  std::string whole = weakly_canonical(absolute(path, ignored), ignored);
  if (whole.ends_with('/')) whole.pop_back();
  return is_within(whole, mountpoint.native()) ? whole.substr(mountpoint.native().size()) : whole;
}

Result<FileDescriptor> SourceFile::open() const {
  FileDescriptor file(::open(path().c_str(), O_RDONLY | O_CLOEXEC));
  struct stat status{};
  const bool is_open = file && fstat(file.number(), &status) == 0;
  if (is_open && status.st_ino == id.inode_number()) return file;
  if (is_open || errno == ENOENT || errno == ESTALE || errno == ENOTDIR)
    return fail(Code::stale, "{} has been moved or deleted", path().string());
  return fail_with_errno(Code::io, "cannot open {}", path().string());
}

Result<std::vector<ListedSnapshot>> SourceFile::snapshots() const {
  const Result<std::vector<ListedSnapshot>> listed = list_snapshots(path());
  if (!listed || (!listed->empty() && listed->front().id.file != id)) {
    TRY(open());
    TRY(listed);
    return fail(Code::stale, "{} has been moved", path().string());
  }
  return listed;
}

Result<std::string> disk_identity(const SourceVolume& volume, const std::string& place, int file) {
  struct stat status{};
  if (fstat(file, &status) != 0) return fail_with_errno(Code::io, "cannot stat {}", place);
  std::string own = own_identity(volume, status);
  ASSIGN(const auto kept, read_xattr(file, identity_xattr));
  if (kept && kept->starts_with(own + ' ')) return kept->substr(own.size() + 1);
  if (uint64_t(status.st_size) >= least_image_bytes) return own;
  return fmt::format("{}-at-{}", volume.id, in_hex(XXH3_64bits(place.data(), place.size())));
}

Status keep_disk_identity(const SourceVolume& volume, int file, const std::string& disk) {
  struct stat status{};
  if (fstat(file, &status) != 0) return fail_with_errno(Code::io, "cannot stat the image");
  return write_xattr(file, identity_xattr, own_identity(volume, status) + ' ' + disk);
}

Result<std::shared_ptr<const Survey>> Survey::of(std::shared_ptr<const SourceVolume> volume) {
  auto survey = std::make_shared<Survey>();
  TRY(report_on(volume->target, std::bind_front(read_files, volume, survey.get())));
  return survey;
}

const SourceFile* Survey::find(FileId id) const {
  const auto place = places.find(id);
  const auto file = place == places.end() ? files.end() : files.find(place->second);
  return file == files.end() ? nullptr : &file->second;
}

Result<std::optional<Origin>> Survey::origin_of(const SourceFile& file) const {
  const SourceFile* const image = find(file.origin.file);
  if (!image) return std::nullopt;
  ASSIGN(const std::vector<ListedSnapshot> snapshots, image->snapshots());
  for (const ListedSnapshot& snapshot : snapshots) {
    if (snapshot.id.epoch == file.origin.epoch) return Origin{*image, snapshot};
  }
  return std::nullopt;
}

std::vector<const SourceFile*> Survey::within(const std::string& place) const {
  std::vector<const SourceFile*> found;
  for (const auto& [name, file] : files) {
    if (is_within(name, place)) found.push_back(&file);
  }
  return found;
}

Result<std::optional<std::string>> read_xattr(int file, const std::string& name) {
  std::string value(4 * KiB, '\0');
  const ssize_t length = fgetxattr(file, name.c_str(), value.data(), value.size());
  if (length >= 0) return value.substr(0, length);
  if (errno == ENODATA || errno == EOPNOTSUPP) return std::nullopt;
  return fail_with_errno(errno == ESTALE ? Code::stale : Code::io, "cannot read {}", name);
}

Status write_xattr(int file, const std::string& name, const std::string& value) {
  if (fsetxattr(file, name.c_str(), value.data(), value.size(), 0) == 0) return ok();
  return fail_with_errno(errno == ESTALE ? Code::stale : Code::io, "cannot set {}", name);
}

Result<FileFacts> facts_of(const SourceVolume& volume, const std::string& place, int file) {
  struct stat status{};
  std::string names(4 * KiB, '\0');
  const ssize_t listed = flistxattr(file, names.data(), names.size());
  if (listed < 0 || fstat(file, &status) != 0)
    return fail_with_errno(errno == ESTALE ? Code::stale : Code::io, "cannot stat {}", place);
  FileFacts facts{.path = volume.path_of(place),
                  .place = place,
                  .size = uint64_t(status.st_size),
                  .modified = time_of_change(status),
                  .owner = owner_in(status)};
  for (const char* name = names.data(); name < names.data() + listed; name += strlen(name) + 1) {
    if (!is_worth_keeping(name)) continue;
    ASSIGN(const auto value, read_xattr(file, name));
    if (value) facts.xattrs.emplace_back(name, *value);
  }
  for (fs::path above = fs::path(place).parent_path(); above.has_relative_path();
       above = above.parent_path()) {
    if (stat(volume.path_of(above).c_str(), &status) != 0)
      return fail_with_errno(Code::stale, "cannot stat {}", above.string());
    facts.directories.push_back(owner_in(status));
  }
  return facts;
}

Status apply_facts(const fs::path& path, const FileFacts& facts) {
  const bool is_on_a_volume = find_mount(path).has_value();
  for (const auto& [name, value] : facts.xattrs) {
    if (setxattr(path.c_str(), name.c_str(), value.data(), value.size(), 0) != 0 && is_on_a_volume)
      return fail_with_errno(Code::io, "cannot set {} of {}", name, path.string());
  }
  const auto seconds = std::chrono::floor<std::chrono::seconds>(Duration(facts.modified));
  const timespec modified{seconds.count(), facts.modified - seconds / 1ns};
  const std::array<timespec, 2> times{timespec{.tv_nsec = UTIME_OMIT}, modified};
  if (utimensat(AT_FDCWD, path.c_str(), times.data(), 0) != 0)
    return fail_with_errno(Code::io, "cannot set the time of {}", path.string());
  return give_to(path, facts.owner);
}

Status discard(const fs::path& draft) {
  if (!is_taken(draft)) return ok();
  if (find_mount(draft)) TRY(delete_snapshots(draft, std::nullopt));
  if (unlink(draft.c_str()) == 0) return ok();
  return fail_with_errno(Code::io, "cannot remove {}", draft.string());
}

Status make_directories_for(const fs::path& path, const FileFacts& facts) {
  std::vector<fs::path> missing;
  for (fs::path above = path.parent_path(); access(above.c_str(), F_OK) != 0 && errno == ENOENT;
       above = above.parent_path())
    missing.push_back(above);
  for (size_t level = missing.size(); level-- > 0;) {
    const Owner owner =
        level < facts.directories.size() ? facts.directories[level] : Owner{.mode = 0755};
    if (mkdir(missing[level].c_str(), owner.mode) == 0) {
      TRY(give_to(missing[level], owner));
    } else if (errno != EEXIST) {
      return fail_with_errno(Code::io, "cannot create {}", missing[level].string());
    }
  }
  return ok();
}

}  // namespace atsfs::cli::backup
