#include "cli/backup/repository.h"

#include <unistd.h>

#include "cli/backup/claim.h"
#include "cli/backup/keep_rule.h"
#include "cli/backup/store.h"
#include "cli/backup/wire.h"
#include "cli/pipeline.h"
#include "machine/mount_table.h"

namespace atsfs::cli::backup {
namespace {

constexpr int layout_version = 1;
constexpr const char* marker_name = "atsfs-backups.json";
// A sender whose machine has died would keep its disk's claim until TCP gives up.
constexpr Duration wait_for_a_sender = 20min;

Result<std::string> disk_in(const Json& json) {
  ASSIGN(auto disk, convert<std::string>(json));
  if (!disk.empty() && disk.find_first_not_of("0123456789abcdefghijklmnopqrstuvwxyz-") == disk.npos)
    return disk;
  return fail(Code::invalid, "{:?} is not the identity of a disk", disk);
}

class Repository {
 public:
  explicit Repository(Wire& wire) : wire_(wire) {}

  Result<Json> answer(const Json& request) {
    ASSIGN(const auto command, field<std::string>(request, "command"));
    if (command == "open") return open(request);
    if (!store_) return fail(Code::invalid, "no destination is open");
    if (command == "list") return list();
    if (command == "commit") return commit(request);
    ASSIGN(const std::string disk, disk_in(request.value("disk", Json())));
    if (command == "describe") return describe(disk);
    if (command == "put") return put(disk, request);
    if (command == "get") return get(disk, request);
    if (command == "digest") return digest(disk, request);
    if (command == "judge") return judge(disk, request);
    if (command == "forget") return forget(disk);
    return fail(Code::unsupported, "this atsfs has no request {:?}; upgrade it", command);
  }

  // Then the wire is out of step.
  bool is_in_a_stream() const { return is_in_a_stream_; }

 private:
  fs::path record_path(const std::string& disk) const {
    return spread(directory_ / "records", disk, ".json");
  }
  Result<Claim> claim(const std::string& disk) const {
    return Claim::wait_for(spread(directory_ / "locks", disk));
  }
  Status save(const DiskRecord& record) const {
    return write_document(record_path(record.disk), record);
  }

  Status create(bool is_on_a_volume) const {
    for (const char* part : {"records", "data", "locks"}) TRY(make_directory(directory_ / part));
    const Json marker{{"version", layout_version},
                      {"id", in_hex(random_number())},
                      {"is_on_a_volume", is_on_a_volume}};
    const Status written = write_document(directory_ / marker_name, marker, false);
    return access((directory_ / marker_name).c_str(), F_OK) == 0 ? ok() : written;
  }

  // An empty directory where a filesystem should be mounted must not become a destination, so the
  // caller asks for a new one only the first time.
  Result<Json> open(const Json& request) {
    if (field<int>(request, "protocol") != protocol_version)
      return fail(Code::unsupported, "the two ends run versions of atsfs that cannot talk");
    ASSIGN(const auto directory, field<std::string>(request, "directory"));
    std::error_code error;
    directory_ = fs::absolute(directory, error);
    const bool may_create = request.value("may_create", false);
    if (may_create) TRY(make_directory(directory_));
    const bool is_on_a_volume = find_mount(directory_).has_value();
    if (may_create && access((directory_ / marker_name).c_str(), F_OK) != 0)
      TRY(create(is_on_a_volume));
    const Result<Json> marker = read_document(directory_ / marker_name);
    if (failed_with(marker, Code::not_found))
      return fail(Code::not_found, "{} holds no backups; is it mounted?", directory_.string());
    TRY(marker);
    if (field<int>(*marker, "version") != layout_version)
      return fail(Code::unsupported, "{} is of a newer atsfs", directory_.string());
    ASSIGN(const bool keeps_snapshots, field<bool>(*marker, "is_on_a_volume"));
    if (keeps_snapshots && !is_on_a_volume) {
      return fail(Code::invalid, "{} was copied from a volume, without its snapshots",
                  directory_.string());
    }
    store_ = (keeps_snapshots ? make_volume_store : make_plain_store)(directory_ / "data");
    return *marker;
  }

  // Without the backups that never arrived.
  Result<DiskRecord> load(const std::string& disk) const {
    Result<DiskRecord> record = read_document_as<DiskRecord>(record_path(disk));
    ASSIGN(const std::set<uint64_t> contents, store_->contents(disk));
    if (failed_with(record, Code::not_found) && !contents.empty())  // another may have begun
      record = read_document_as<DiskRecord>(record_path(disk));
    if (failed_with(record, Code::not_found) && contents.empty()) return DiskRecord{disk};
    if (record && record->disk != disk) record = fail(Code::damaged, "it has another's record");
    if (!record) {
      return fail(Code::damaged, "{}. If it is lost, `atsfs backup forget {}` begins anew",
                  record.error().message, disk);
    }
    for (Backup& backup : record->backups) backup.is_missing = !contents.contains(backup.identity);
    std::erase_if(record->backups,
                  [](const Backup& one) { return one.is_missing && !one.is_whole; });
    return record;
  }

  Result<Json> describe(const std::string& disk) const {
    ASSIGN(const DiskRecord record, load(disk));
    return Json(record);
  }

  // Also those that have lost their record.
  Result<std::set<std::string>> all_disks() const {
    std::set<std::string> disks;
    for (const fs::path& top : {directory_ / "records", directory_ / "data"}) {
      ASSIGN(const std::vector<std::string> parts, names_in(top));
      for (const std::string& part : parts) {
        ASSIGN(const std::vector<std::string> names, names_in(top / part));
        for (const fs::path name : names) {
          if (disk_in(name.stem().string())) disks.insert(name.stem());
        }
      }
    }
    return disks;
  }

  Result<Json> list() const {
    ASSIGN(const std::set<std::string> disks, all_disks());
    Json records = Json::array(), problems = Json::array();
    Pipeline<Result<DiskRecord>> loads;
    auto take = [&] {
      Result<DiskRecord> record = loads.take();
      if (!record) return problems.push_back(record.error().message);
      for (Backup& backup : record->backups) backup.vm.xml.clear();
      records.push_back(*record);
    };
    for (const std::string& disk : disks) {
      while (loads.is_full()) take();
      loads.add(0, std::bind_front(&Repository::load, this, disk));
    }
    while (!loads.is_empty()) take();
    return Json{{"records", records}, {"problems", problems}};
  }

  Result<Json> put(const std::string& disk, const Json& request) {
    ASSIGN(const auto backup, field<Backup>(request, "backup"));
    ASSIGN(const auto origin, field<OriginFacts>(request, "origin"));
    ASSIGN(const Claim held, claim(disk));
    ASSIGN(DiskRecord record, load(disk));
    const Backup* const there = record.find(backup.identity);
    if (there && there->is_sound()) return Json{{"is_wanted", false}};
    // Or one that was delayed would count as the newest, and prune a later one.
    if (!record.is_of_an_origin() && record.newest() != backup.follows)
      return fail(Code::stale, "another backup of it has arrived meanwhile");
    std::erase_if(record.backups,
                  [&](const Backup& one) { return one.identity == backup.identity; });
    TRY(wire_.send({{"result", {{"is_wanted", true}}}}));
    is_in_a_stream_ = true;
    wire_.set_patience(wait_for_a_sender);
    ASSIGN(Stream stream, decode(std::bind_front(&Wire::read_framed, &wire_)));
    if (stream.header.identity.value != backup.identity ||
        (stream.header.is_of_a_clone && stream.header.base_identity.value != origin.identity))
      return fail(Code::invalid, "the stream is not the one that was announced");
    if (stream.header.is_of_a_clone) record.origin = origin;
    if (record.backups.empty()) TRY(make_parent(record_path(disk)));
    record.backups.push_back(backup);
    TRY(save(record));
    TRY(store_->add(record, stream));
    is_in_a_stream_ = false;
    wire_.set_patience(std::nullopt);
    return Json::object();
  }

  // A disk's own mark decides from then on, since its fellows may be pruned or forgotten.
  Result<bool> has_arrived_whole(const Backup& backup, const std::string& disk) const {
    for (const std::string& fellow : backup.together) {
      if (fellow == disk) continue;
      ASSIGN(const DiskRecord record, load(fellow));
      if (std::ranges::count(record.backups, backup.name, &Backup::name) == 0) return false;
    }
    return true;
  }

  // Nothing is pruned until every disk has its marks.
  Result<Json> commit(const Json& request) {
    using Newest = std::map<std::string, uint64_t>;
    ASSIGN(const Newest disks, field<Newest>(request, "disks"));
    ASSIGN(const auto rules, field<Rules>(request, "rules"));
    std::vector<Claim> claims;
    std::vector<DiskRecord> records;
    for (const auto& [disk, newest] : disks) {
      TRY(disk_in(disk));
      ASSIGN(Claim held, claim(disk));
      claims.push_back(std::move(held));
      ASSIGN(records.emplace_back(), load(disk));
      if (records.back().newest() != newest)
        return fail(Code::stale, "another backup of it has arrived meanwhile");
    }
    for (DiskRecord& record : records) {
      bool has_changed = false;
      for (Backup& backup : record.backups) {
        if (backup.is_whole) continue;
        ASSIGN(backup.is_whole, has_arrived_whole(backup, record.disk));
        has_changed |= backup.is_whole;
      }
      if (records.size() == 1) {  // it has no fellow to wait for, so one write does for both
        ASSIGN(const bool has_fewer, drop_expired(record, rules));
        has_changed |= has_fewer;
      }
      // A full destination must be able to make room. What goes then counts as missing.
      if (has_changed && !save(record)) {
        if (records.size() == 1) TRY(store_->prune(record));
        TRY(save(record));
      }
    }
    Json problems = Json::array();
    for (DiskRecord& record : records) {
      if (const Status pruned = prune(record, rules); !pruned)
        problems.push_back("cannot prune: " + pruned.error().message);
    }
    return problems;
  }

  Status prune(DiskRecord& record, const Rules& rules) const {
    ASSIGN(const bool has_fewer, drop_expired(record, rules));
    if (has_fewer) TRY(save(record));
    return record.backups.empty() ? ok() : store_->prune(record);
  }

  Result<Stream> read(const std::string& disk, const Json& request) const {
    ASSIGN(const auto identity, field<uint64_t>(request, "identity"));
    // A destination that is full or read-only grants no claim, and must still give its backups.
    const Result<Claim> held = claim(disk);
    ASSIGN(const DiskRecord record, load(disk));
    return store_->read(record, identity, request.value("from_origin", false));
  }

  // A failure cuts the stream short, and the answer then says why.
  Result<Json> get(const std::string& disk, const Json& request) {
    ASSIGN(Stream stream, read(disk, request));
    TRY(wire_.send({{"result", Json::object()}}));
    const Status sent = encode(stream, std::bind_front(&Wire::write_frame, &wire_));
    TRY(wire_.end_frames());
    TRY(sent);
    return Json::object();
  }

  Result<Json> digest(const std::string& disk, const Json& request) const {
    ASSIGN(Stream stream, read(disk, request));
    ASSIGN(const uint64_t sum, digest_of(stream));
    return sum;
  }

  Result<Json> judge(const std::string& disk, const Json& request) const {
    ASSIGN(const auto identity, field<uint64_t>(request, "identity"));
    ASSIGN(const bool is_damaged, field<bool>(request, "is_damaged"));
    ASSIGN(const Claim held, claim(disk));
    ASSIGN(DiskRecord record, load(disk));
    for (Backup& backup : record.backups) {
      if (backup.identity == identity) backup.is_damaged = is_damaged;
    }
    TRY(save(record));
    return Json::object();
  }

  Result<Json> forget(const std::string& disk) const {
    ASSIGN(const Claim held, claim(disk));
    TRY(store_->remove(disk));
    if (unlink(record_path(disk).c_str()) == 0 || errno == ENOENT) return Json::object();
    return fail_with_errno(Code::io, "cannot remove {}", record_path(disk).string());
  }

  Wire& wire_;
  fs::path directory_;
  std::unique_ptr<Store> store_;
  bool is_in_a_stream_ = false;
};

}  // namespace

Status serve() {
  raise_descriptor_limit();
  Wire wire{FileDescriptor(dup(STDIN_FILENO)), FileDescriptor(dup(STDOUT_FILENO))};
  Repository repository(wire);
  for (;;) {
    const Result<Json> request = wire.receive();
    if (failed_with(request, Code::no_more_data)) return ok();
    TRY(request);
    const Result<Json> answer = repository.answer(*request);
    TRY(wire.send(answer ? Json{{"result", *answer}}
                         : Json{{"code", answer.error().code}, {"error", answer.error().message}}));
    if (repository.is_in_a_stream()) return ok();
  }
}

}  // namespace atsfs::cli::backup
