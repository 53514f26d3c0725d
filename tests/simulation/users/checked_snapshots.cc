#include "tests/simulation/users/checked_snapshots.h"

#include "image/image.h"
#include "map/snapshots.h"

namespace atsfs::sim {

Status CheckedSnapshots::judge(Life& life, const CheckedFile& file, const std::string& what,
                               Status status) {
  trace("{} file {}.{}: {} -> {}", life.fate.name, file.id().index, file.id().generation, what,
        status ? "ok" : status.error().message);
  if (!failed_with(status, Code::not_ready)) referee_.check_outcome(life, error_of(status));
  return status;
}

Status CheckedSnapshots::judge_command(Life& life, const std::string& what, Status status) {
  trace("{}: {} -> {}", life.fate.name, what, status ? "ok" : status.error().message);
  referee_.check_outcome(life, error_of(status));
  const bool has_no_excuse = failed_with(status, Code::busy) && !referee_.is_disturbed() &&
                             !status.error().message.contains("two hosts");
  require(!has_no_excuse, "P11", "{} could not reach a file's holder", life.fate.name);
  return status;
}

Task<Status> CheckedSnapshots::take(Life& life, CheckedFile& file, std::string name) {
  return take_group(life, {file.id()}, {file.id()}, std::move(name));
}

Task<Status> CheckedSnapshots::take_group(Life& life, std::vector<FileId> targets,
                                          std::vector<FileId> files, std::string name,
                                          SnapshotCall call) {
  const Moment began = referee_.now();
  const auto command = call.is_repeated ? taken_.at(files[0]).at(name).command
                                        : std::make_shared<SnapshotHistory>(name, Interval{began});
  auto set_end = [&](Moment ended) {
    command->when.ended = ended;
    for (const FileId file : files) taken_[file][name].taker.when.ended = ended;
  };
  for (const FileId file : call.is_repeated ? std::vector<FileId>{} : files) {
    taken_[file][name] = {
        .taker = referee_.reader(life, {began}, began, true), .command = command, .group = files};
  }
  trace("{}: snapshot {} of file {} and {} more ...", life.fate.name, name, files[0].index,
        files.size() - 1);
  const Asking asking = referee_.asking(life);
  const Status status = co_await life.volume().snapshots().create(targets, name, call);
  auto says = [&](std::string_view words) {
    return !status && status.error().message.contains(words);
  };
  const bool is_unknown =
      life.has_crashed() || failed_with(status, Code::fenced) || says(snapshot_may_yet_come);
  if (!is_unknown) {
    using enum SnapshotHistory::Outcome;
    if (!says(snapshot_may_be_left)) command->outcome = status ? made : not_made;
    set_end(referee_.now());
  }
  co_return judge_command(life, "snapshot " + name, status);
}

Task<Status> CheckedSnapshots::remove(Life& life, CheckedFile& file, std::string name) {
  return remove(life, file.id(), std::move(name));
}

Task<Status> CheckedSnapshots::remove_all(Life& life, FileId file) {
  HostSession& session = life.volume().snapshots().context().session;
  CO_ASSIGN(const SnapshotTable table, co_await read_snapshot_table(session, file));
  for (const SnapshotRow& row : table.snapshots) {
    if (!row.name.empty()) CO_TRY(co_await remove(life, file, row.name));
  }
  co_return ok();
}

Task<Status> CheckedSnapshots::remove(Life& life, FileId file, std::string name) {
  const auto taken = taken_[file].find(name);
  const auto command =
      taken != taken_[file].end() ? taken->second.command : std::make_shared<SnapshotHistory>();
  Interval& removal = command->removals[file];
  removal.began = std::min(removal.began, referee_.now());
  const Asking asking = referee_.asking(life);
  const Status status = co_await life.volume().snapshots().remove(file, name);
  if (status && !life.has_crashed()) removal.ended = std::min(removal.ended, referee_.now());
  co_return judge_command(life, fmt::format("remove {} of file {}", name, file.index), status);
}

Task<Result<bool>> CheckedSnapshots::is_listed(Life& life, FileId file, std::string name) {
  HostSession& session = life.volume().snapshots().context().session;
  const Moment began = referee_.now();
  CO_ASSIGN(const SnapshotTable table, co_await read_snapshot_table(session, file));
  CO_ASSIGN(const FileRecords records, co_await read_file(session, file));
  if (!records.is_linked() || life.has_crashed()) co_return fail(file_is_gone());
  const bool is_there = table.find(name) != nullptr;
  taken_.at(file).at(name).command->check_listing(file, {began, referee_.now()}, is_there);
  co_return is_there;
}

Task<> CheckedSnapshots::check_presence(Life& life, FileId file, std::string name, Interval read,
                                        bool was_found) {
  if (!taken_[file].contains(name)) co_return;
  const Taken& taken = taken_[file][name];
  if (!was_found) {
    // A reader may have opened a part of a group that was then replaced.
    if (taken.group.size() > 1) co_return;
    const auto records = co_await read_file(life.volume().snapshots().context().session, file);
    if (!records || !records->is_linked()) co_return;
  }
  if (!life.has_crashed()) taken.command->check_listing(file, read, was_found);
}

void CheckedSnapshots::check_instant(FileId file, const std::string& name) {
  Reader taker = taken_.at(file).at(name).taker;
  // Until then an attempt's part of a group may be replaced.
  if (taken_.at(file).at(name).command->outcome != SnapshotHistory::Outcome::made) return;
  const std::vector<FileId>& group = taken_.at(file).at(name).group;
  for (const FileId member : group) {
    for (const auto& [offset, bytes] : taken_.at(member).at(name).seen)
      taker.when.began =
          earliest_cut(referee_.file(member).content, offset, bytes, taker.when.began,
                       taken_.at(file).at(name).command->when.ended);
  }
  for (const FileId member : group) {
    for (const auto& [offset, bytes] : taken_.at(member).at(name).seen)
      referee_.file(member).content.check_read(taker, offset, bytes.size(), bytes);
  }
}

Task<Status> CheckedSnapshots::read(Life& life, CheckedFile& file, std::string name,
                                    uint64_t offset) {
  offset = round_down(offset, page_bytes);
  const Moment began = referee_.now();
  const auto found = co_await readers_.read(life, file.id(), name, offset);
  const Interval when{began, referee_.now()};
  if (failed_with(found, Code::not_found))
    co_await check_presence(life, file.id(), name, when, false);
  CO_TRY(judge(life, file, fmt::format("read snapshot {} at {}", name, offset),
               found ? ok() : fail(found.error())));
  if (life.has_crashed()) co_return ok();
  reached("snapshot_was_read");
  Taken& taken = taken_.at(file.id()).at(name);
  file.history().content.check_read(taken.taker, offset, SnapshotReaders::read_bytes, found->bytes);
  file.history().content.check_hole(taken.taker, offset, found->next_data);
  require(taken.seen.try_emplace(offset, found->bytes).first->second == found->bytes, "P1",
          "snapshot {} of file {} has changed at {}", name, file.id().index, offset);
  co_await check_presence(life, file.id(), name, when, true);
  // Any other snapshot will do as a base, earlier or later, and so will none.
  const auto& all = taken_.at(file.id());
  const size_t choice = ++comparisons_ % (all.size() + 1);
  std::optional<std::string> base;
  if (choice < all.size()) base = std::next(all.begin(), ptrdiff_t(choice))->first;
  const Status compared = co_await readers_.check_changes(life, file.id(), base, name, offset);
  std::ignore = judge(life, file, "compare snapshot " + name, compared);
  co_return ok();
}

Task<> CheckedSnapshots::look_at(Life& life, Spot spot, std::string name) {
  (void)co_await is_listed(life, spot.file->id(), name);
  // A command that has not returned may yet replace a part of a group, under the same name.
  const Taken& taken = taken_.at(spot.file->id()).at(name);
  if (taken.group.size() > 1 && taken.command->outcome != SnapshotHistory::Outcome::made) co_return;
  (void)co_await read(life, *spot.file, name, spot.offset);
  check_instant(spot.file->id(), name);
}

Task<> CheckedSnapshots::use(Life& life, std::vector<Spot> spots, Dice& dice) {
  co_await life.runtime().sleep(dice.spread(1us, 10ms));  // so that a cut falls inside a request
  CheckedFile& file = *spots[0].file;
  const std::map<std::string, Taken>& known = taken_[file.id()];
  if (known.empty() || dice.one_in(spots.size() > 1 ? 2 : 4)) {
    const std::string name = fmt::format("{:05}", names_++);
    std::vector<FileId> files;
    files.reserve(spots.size());
    for (const Spot& spot : spots) files.push_back(spot.file->id());
    if (co_await take_group(life, files, files, name) && files.size() > 1)
      reached("group_was_snapshotted");
    for (const Spot& spot : spots) co_await look_at(life, spot, name);
    co_return;
  }
  const auto& [name, taken] = *std::prev(known.end(), ptrdiff_t(dice.spread(1, known.size())));
  if (dice.one_in(4)) (void)co_await remove(life, file, name);
  co_await look_at(life, spots[0], name);
  if (taken.seen.empty()) co_return;
  const auto earlier = std::next(taken.seen.begin(), ptrdiff_t(dice.below(taken.seen.size())));
  co_await look_at(life, {&file, earlier->first}, name);
}

}  // namespace atsfs::sim
