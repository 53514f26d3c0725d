#include "tests/simulation/users/checked_snapshots.h"

#include "image/image.h"
#include "map/snapshots.h"

namespace atsfs::sim {
namespace {

constexpr uint64_t read_bytes = 2 * page_bytes;

// An empty change takes the lease, in a way that the referee knows of.
Task<Result<Pass>> begin_a_change(CheckedFile& file) {
  CO_TRY(co_await file.reserve(0, 0, true));
  std::optional<Pass> pass = file.handle().image().try_change(file.handle().user());
  if (!pass) co_return fail(lease_is_changing());
  co_return std::move(*pass);
}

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

Task<Status> CheckedSnapshots::take(Life& life, CheckedFile& file, std::string name) {
  Reader& taker = taken_[file.id()][name].taker;
  CO_ASSIGN(const Pass pass, co_await begin_a_change(file));
  const Moment began = referee_.now();
  taker = referee_.reader(life, {began}, began, true);
  const Asking asking = referee_.asking(life);  // for space
  const Status status = co_await take_snapshots({&*pass}, name, {});
  taker.when.ended = referee_.now();
  co_return judge(life, file, "snapshot " + name, status);
}

Task<Status> CheckedSnapshots::remove(Life& life, CheckedFile& file, std::string name) {
  CO_ASSIGN(const Pass pass, co_await begin_a_change(file));
  const Status status = co_await remove_snapshot(*pass, name);
  co_return judge(life, file, "remove snapshot " + name, status);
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

Task<> CheckedSnapshots::use(Life& life, CheckedFile& file, Dice& dice, uint64_t offset) {
  co_await life.runtime().sleep(dice.spread(1us, 10ms));  // so that a cut falls inside a request
  const size_t count = taken_[file.id()].size();
  if (count == 0 || dice.one_in(4)) {
    if (!co_await take(life, file, std::to_string(count))) co_return;
    (void)co_await read(life, file, std::to_string(count), offset);
    co_return;
  }
  const std::string name = std::to_string(count - dice.spread(1, count));
  if (dice.one_in(4)) {
    (void)co_await remove(life, file, name);
    co_return;
  }
  (void)co_await read(life, file, name, offset);
  const auto& seen = taken_[file.id()][name].seen;
  if (seen.empty()) co_return;
  offset = std::next(seen.begin(), ptrdiff_t(dice.below(seen.size())))->first;
  (void)co_await read(life, file, name, offset);
}

}  // namespace atsfs::sim
