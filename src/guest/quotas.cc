#include "guest/quotas.h"

#include <algorithm>

#include "base/footprint.h"
#include "lease/file_records.h"
#include "map/context.h"
#include "map/plane_space.h"
#include "volume/clones.h"
#include "volume/snapshots.h"

namespace atsfs {
namespace {

// In blocks. The least is also what a host has before its first count.
constexpr uint64_t least_credit = 16, most_credit = 1024;
constexpr uint64_t no_limit = UINT64_MAX / block_bytes;
constexpr uint64_t credits_in_the_room = 4;
constexpr size_t parallel_files = 32;
// Refused guests ask again and again, and must not keep the array busy with counts.
constexpr int rest_per_count = 4;
constexpr Duration shortest_rest = 100ms, longest_rest = 2s;
// Only the quotas of a file that was idle get so old.
constexpr Duration oldest_assignment = 3s;

// What has gone meanwhile, or is unreadable, counts as empty, and must not stop its neighbours.
bool counts_as_empty(const Error& error) {
  return error.code == Code::stale || error.code == Code::not_found ||
         error.code == Code::damaged || error.code == Code::io;
}

// One count of what a directory uses.
struct Bill {
  std::set<FileId> directories;  // it, and those beneath it
  std::set<FileId> origins;      // that have been looked at
  uint64_t bytes = 0;
};

Task<Status> add_blocks(Volume& volume, Attributes file, Bill& bill) {
  bill.bytes += file.allocated_bytes + file.map_bytes;
  if (file.map_bytes == 0) co_return ok();  // it has no index, and so no wide plane
  CO_ASSIGN(const uint64_t blocks,
            co_await count_wide_map_blocks(volume.snapshots().context(), file.id));
  bill.bytes += blocks * block_bytes;
  co_return ok();
}

Task<Result<bool>> is_gone(Volume& volume, FileId directory) {
  const Result<Attributes> found = co_await volume.attributes(directory);
  if (failed_with(found, Code::stale)) co_return true;
  CO_TRY(found);
  co_return !found->linked;
}

// A deleted image lives on for its clones. It is theirs to pay for, unless it was deleted from a
// directory elsewhere that is still there, as a provider's template is. `atsfs du` has this rule
// too.
Task<Status> add_deleted_origins(Volume& volume, FileId clone, Bill& bill) {
  HostSession& session = volume.snapshots().context().session;
  CO_ASSIGN(FileRecords records, co_await read_file(session, clone));
  while (records.lease.origin != CloneOrigin{} &&
         bill.origins.insert(records.lease.origin.file).second) {
    const FileId origin = records.lease.origin.file;
    CO_ASSIGN(records, co_await read_file(session, origin));
    if (records.is_linked()) break;
    bool is_ours = bill.directories.contains(records.inode.parent);
    if (!is_ours) {
      CO_ASSIGN(is_ours, co_await is_gone(volume, records.inode.parent));
    }
    if (!is_ours) continue;
    CO_ASSIGN(const Attributes found, co_await volume.attributes(origin));
    CO_TRY(co_await add_blocks(volume, found, bill));
  }
  co_return ok();
}

Task<Status> add_file(Volume& volume, FileId file, bool is_listed, Bill& bill) {
  CO_ASSIGN(const Attributes found, co_await volume.attributes(file));
  // One with no name may be open here and an origin too.
  if (!is_listed && (found.linked || !bill.origins.insert(file).second)) co_return ok();
  CO_TRY(co_await add_blocks(volume, found, bill));
  if (found.allocated_bytes < blocks_of_a_new_clone * block_bytes) co_return ok();
  co_return co_await add_deleted_origins(volume, file, bill);
}

Task<Status> add_space_of(Volume& volume, FileId file, bool is_listed, Bill& bill) {
  const Status added = co_await add_file(volume, file, is_listed, bill);
  co_return added || counts_as_empty(added.error()) ? ok() : added;
}

Task<Status> add_files_beneath(Volume& volume, FileId top, std::set<FileId>& seen,
                               std::set<FileId>& files) {
  seen.insert(top);
  for (std::vector<FileId> unlisted{top}; !unlisted.empty();) {
    const FileId directory = unlisted.back();
    unlisted.pop_back();
    const auto entries = co_await volume.list(directory);
    if (!entries && counts_as_empty(entries.error())) continue;
    CO_TRY(entries);
    for (const DirectoryEntry& entry : *entries) {
      if (entry.kind == FileKind::regular) {
        files.insert(entry.id);
      } else if (seen.insert(entry.id).second) {
        unlisted.push_back(entry.id);
      }
    }
  }
  co_return ok();
}

}  // namespace

Task<Error> leaves_no_room(Volume& volume, Quota quota) {
  const Result<std::string> path = co_await volume.path_of(quota.directory);
  co_return Error{Code::no_space,
                  fmt::format("the quota of {} on {}/ leaves no room; see 'atsfs quota'",
                              format_size(quota.bytes), path.value_or("?"))};
}

void Quotas::assign(FileId file, const Inherited& inherited) {
  const auto known = files_.find(file);
  if (inherited.doubt && (known == files_.end() || !known->second.directories))
    return note_failure(file, *inherited.doubt);
  Assignment& assignment = files_[file];
  assignment.asked_at = runtime_.now();
  if (inherited.is_whole || !assignment.directories) assignment.directories = std::set<FileId>{};
  for (const Quota& quota : inherited.quotas) {
    assignment.directories->insert(quota.directory);
    const uint64_t limit = quota.bytes / block_bytes;
    const auto [found, is_new] = accounts_.try_emplace(quota.directory);
    Account& account = found->second;
    if (!is_new && account.limit == limit) continue;
    account.limit = limit;
    account.credit = std::min({is_new ? limit : account.credit, limit, least_credit});
    account.low = least_credit;
  }
}

void Quotas::note_failure(FileId file, Error error) {
  const auto [found, is_new] = files_.try_emplace(file);
  if (is_new || !found->second.directories) found->second.directories = fail(std::move(error));
}

// The caller is to have its quotas read again.
bool Quotas::is_due(Assignment& assignment) {
  if (runtime_.now() < assignment.asked_at + oldest_assignment) return false;
  assignment.asked_at = runtime_.now();
  return !stopping_;
}

Task<> Quotas::learn_again(FileId file) {
  co_await runtime_.yield();  // take() is called in the middle of a step
  co_await learn_(file);
}

void Quotas::keep_only(const std::function<bool(FileId)>& is_open) {
  std::erase_if(files_, [&](const auto& each) {
    return !is_open(each.first) && !watched_.contains(each.first);
  });
}

Task<> Quotas::stop() {
  stopping_ = true;
  counted_.notify_all();
  (void)co_await counting_.join();
}

Task<GrowthGate::Watch> Quotas::watch(FileId file) {
  const Watch watch(nullptr,
                    [this, place = watched_.insert(file)](const void*) { watched_.erase(place); });
  const auto found = files_.find(file);
  if (found == files_.end() || !found->second.directories || is_due(found->second))
    co_await learn_(file);
  co_return watch;
}

bool Quotas::take(FileId file) {
  note_virtual_use(this);
  const auto found = files_.find(file);
  if (found == files_.end()) return true;
  note_use(&*found);
  if (!found->second.directories) return false;
  if (is_due(found->second)) counting_.spawn(learn_again(file));
  auto has_credit = [this](FileId directory) { return accounts_.at(directory).credit > 0; };
  if (!std::ranges::all_of(*found->second.directories, has_credit)) return false;
  for (const FileId directory : *found->second.directories) {
    Account& account = accounts_.at(directory);
    --account.credit;
    ++account.taken;
    account.grown.insert(file);
    if (account.credit <= account.low) begin_count(directory, account);
  }
  return true;
}

Task<Status> Quotas::wait_for_room(FileId file, uint64_t blocks) {
  auto found = files_.find(file);
  if (found != files_.end() && (!found->second.directories || is_due(found->second))) {
    co_await learn_(file);
    found = files_.find(file);
  }
  if (found == files_.end()) co_return ok();
  const Result<std::set<FileId>> directories = found->second.directories;
  CO_TRY(directories);
  if (!directories->empty()) waiters_.insert(file);
  for (const FileId directory : *directories) CO_TRY(co_await wait_for_room_in(directory, blocks));
  co_return ok();
}

Task<Status> Quotas::wait_for_room_in(FileId directory, uint64_t blocks) {
  Account& account = accounts_.at(directory);
  for (const uint64_t earlier = account.begun - account.is_resting; account.ended <= earlier;) {
    if (account.credit >= blocks) co_return ok();
    if (stopping_) co_return fail(Code::not_ready, "the daemon is stopping");
    begin_count(directory, account);
    co_await counted_.wait();
  }
  CO_ASSIGN(const uint64_t room, Result<uint64_t>(account.room));
  if (room >= blocks) co_return ok();
  const std::shared_ptr<Volume> volume = volume_();
  co_return fail(co_await leaves_no_room(*volume, {directory, account.limit * block_bytes}));
}

void Quotas::begin_count(FileId directory, Account& account) {
  if (stopping_ || account.begun != account.ended) return;
  ++account.begun;
  counting_.spawn(count(directory, account));
}

Task<> Quotas::count(FileId directory, Account& account) {
  co_await runtime_.yield();  // take() is called in the middle of a step
  account.is_resting = true;
  while (!stopping_ && runtime_.now() < account.rests_until)
    co_await counted_.wait_for(account.rests_until - runtime_.now());
  account.is_resting = false;
  const Instant began = runtime_.now();
  const uint64_t taken_before = account.taken;
  const std::shared_ptr<Volume> volume = volume_();
  const std::set<FileId> grown = std::exchange(account.grown, {});
  for (const FileId file : grown) (void)co_await volume->publish(file);
  const Result<uint64_t> used = co_await usage(directory);
  if (const Result<uint64_t> quota = co_await read_quota(*volume, directory))
    account.limit = *quota != 0 ? *quota / block_bytes : no_limit;

  if (used) account.used_bytes = *used;
  account.room = used ? account.limit - std::min(account.limit, *used / block_bytes) : used;
  if (const uint64_t room = account.room.value_or(0); room > 0) {
    const uint64_t credit =
        std::min(room, std::clamp(room / credits_in_the_room, least_credit, most_credit));
    account.credit = credit - std::min(credit, account.taken - taken_before);
    account.low = credit / 2;
  } else {
    if (used) account.credit = 0;
    const Duration rest = rest_per_count * (runtime_.now() - began);
    account.rests_until = runtime_.now() + std::clamp(rest, shortest_rest, longest_rest);
  }
  ++account.ended;
  counted_.notify_all();
}

std::vector<Quotas::Reading> Quotas::readings() const {
  std::set<FileId> in_use;
  for (const auto& [file, assignment] : files_) {
    if (assignment.directories)
      in_use.insert(assignment.directories->begin(), assignment.directories->end());
  }
  std::vector<Reading> readings;
  for (const auto& [directory, account] : accounts_) {
    if (!in_use.contains(directory) || !account.used_bytes || account.limit == no_limit) continue;
    readings.push_back({directory, account.limit * block_bytes, *account.used_bytes});
  }
  return readings;
}

Task<Result<uint64_t>> Quotas::usage(FileId directory) {
  const std::shared_ptr<Volume> volume = volume_();
  std::set<FileId> listed;
  Bill bill;
  CO_TRY(co_await add_files_beneath(*volume, directory, bill.directories, listed));
  std::set<FileId> files = listed;
  for (const auto& [file, assignment] : files_) {
    if (assignment.directories && assignment.directories->contains(directory)) files.insert(file);
  }
  TaskGroup reads(runtime_);
  for (const FileId file : files) {
    co_await reads.wait_until_fewer_than(parallel_files);
    reads.spawn(add_space_of(*volume, file, listed.contains(file), bill));
  }
  CO_TRY(co_await reads.join());
  co_return bill.bytes;
}

}  // namespace atsfs
