#include "tests/simulation/users/checked_snapshots.h"

#include "image/image.h"
#include "map/snapshots.h"

namespace atsfs::sim {
namespace {

constexpr uint64_t read_bytes = 2 * page_bytes;

struct Found {
  Bytes bytes = Bytes(read_bytes);
  uint64_t next_data = 0;
};

Task<Result<Found>> read_through(Content& content, std::string name, uint64_t offset) {
  CO_TRY(co_await content.map()->load_index());
  const SnapshotTable& table = content.map()->epochs().table();
  if (!table.find(name)) co_return fail(Code::not_found, "no such snapshot");
  const SnapshotRow row = *table.find(name);
  Found found;
  const iovec into = as_iovec(found.bytes);
  CO_ASSIGN(const uint64_t length, co_await content.read_snapshot(row, offset, {&into, 1}));
  found.bytes.resize(length);
  const Result<uint64_t> data = co_await content.seek_snapshot(row, offset, true);
  if (!failed_with(data, Code::no_more_data)) CO_TRY(data);
  found.next_data = data.value_or(std::max(offset, row.size));
  if (!table.find(name)) co_return fail(Code::not_found, "it has been removed meanwhile");
  co_return found;
}

Task<Result<Found>> read_on_any_host(Image& image, std::string name, uint64_t offset) {
  HostSession& session = image.context().session;
  const HostSession::Moment asked = session.moment();
  if (const std::optional<Pass> pass = image.try_read()) {
    const Result<Found> found = co_await read_through(**pass, name, offset);
    CO_TRY(co_await session.vouch_for(asked));
    co_return found;
  }
  CO_ASSIGN(const std::optional<View> view, co_await image.view());
  if (!view) co_return fail(lease_is_changing());
  const Result<Found> found = co_await read_through(*view->content, name, offset);
  CO_ASSIGN(const bool is_true,
            co_await image.views().is_still_true(*view, Views::Writers::must_be_the_same));
  co_return is_true ? found : fail(lease_is_changing());
}

}  // namespace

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
  const auto taken = taken_[file.id()].find(name);
  const auto command = taken != taken_[file.id()].end() ? taken->second.command
                                                        : std::make_shared<SnapshotHistory>();
  Interval& removal = command->removals[file.id()];
  removal.began = std::min(removal.began, referee_.now());
  const Asking asking = referee_.asking(life);
  const Status status = co_await life.volume().snapshots().remove(file.id(), name);
  if (status && !life.has_crashed()) removal.ended = std::min(removal.ended, referee_.now());
  co_return judge_command(life, fmt::format("remove {} of file {}", name, file.id().index), status);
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

void CheckedSnapshots::check_instant(FileId file, const std::string& name) {
  Reader taker = taken_.at(file).at(name).taker;
  // Until then an attempt's part of a group may be replaced.
  if (taken_.at(file).at(name).command->outcome != SnapshotHistory::Outcome::made) return;
  const std::vector<FileId>& group = taken_.at(file).at(name).group;
  for (const FileId member : group) {
    for (const auto& [offset, bytes] : taken_.at(member).at(name).seen)
      taker.when.began =
          earliest_cut(referee_.file(member).content, offset, bytes, taker.when.began);
  }
  for (const FileId member : group) {
    for (const auto& [offset, bytes] : taken_.at(member).at(name).seen)
      referee_.file(member).content.check_read(taker, offset, bytes.size(), bytes);
  }
}

Task<Status> CheckedSnapshots::read(Life& life, CheckedFile& file, std::string name,
                                    uint64_t offset) {
  offset = round_down(offset, page_bytes);
  const Result<Found> found = co_await read_on_any_host(file.handle().image(), name, offset);
  CO_TRY(judge(life, file, fmt::format("read snapshot {} at {}", name, offset),
               found ? ok() : fail(found.error())));
  if (life.has_crashed()) co_return ok();
  reached("snapshot_was_read");
  Taken& taken = taken_.at(file.id()).at(name);
  file.history().content.check_read(taken.taker, offset, read_bytes, found->bytes);
  file.history().content.check_hole(taken.taker, offset, found->next_data);
  require(taken.seen.try_emplace(offset, found->bytes).first->second == found->bytes, "P1",
          "snapshot {} of file {} has changed at {}", name, file.id().index, offset);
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
