#include "image/flattener.h"

#include <spdlog/spdlog.h>

#include "base/hooks.h"
#include "image/heirs.h"
#include "map/fill.h"
#include "map/flatten.h"
#include "map/headroom.h"
#include "map/origin.h"
#include "map/snapshots.h"

namespace atsfs {
namespace {

constexpr uint32_t blocks_between_yields = 256;
constexpr uint64_t bytes_of_a_step = 2 * pages_per_piece * page_bytes;  // each is read twice

// Outside any turn, which may be all that can free a block.
Task<> ask_for_space(ImageContext& context, Freeing& freeing, FileId file) {
  if (!freeing.asking_for_space.insert(file).second) co_return;
  Status allowed;
  if (context.growth_gate) {
    const GrowthGate::Watch watch = co_await context.growth_gate->watch(file);
    allowed = co_await context.growth_gate->wait_for_room(file, 1);
  }
  if (allowed && !context.pool.source())
    (void)co_await context.pool.wait_for_block(context.deadline(context.session.patience()));
  freeing.asking_for_space.erase(file);
}

struct Flattener {
  ImageContext& context;
  const std::shared_ptr<Content> content;
  TidyTurn& turn;
  Freeing& freeing;
  TidyQueue::Job& job;
  const bool is_brief;
  JournalledMap& map = *content->map();
  Runtime& runtime = context.session.runtime();
  Status trouble{};                   // of the first copy that has failed
  std::set<LogicalBlock> uncopied{};  // those that have failed, or are under way

  bool goes_on() { return turn.goes_on(TidyTurn::Release::goes_first); }
  Task<Result<Tidied>> run();
  Task<Status> walk(TaskGroup& copies);
  Task<Result<ChorePace::Step>> next_step(TaskGroup& copies);
  Task<> copy(LogicalBlock logical, ChorePace::Step step);
  Task<Result<bool>> leave_the_origin();
  Task<Result<Tidied>> let_the_origin_go();
};

Task<Result<Tidied>> Flattener::run() {
  {
    CO_ASSIGN(const Pass pass, turn.step());
    CO_TRY(co_await map.settle_table());
    // Or a death could leave copies in a file that nobody goes on flattening.
    if (job.flattened_to == LogicalBlock{}) CO_TRY(co_await pass->publish());
  }
  if (map.root().has_origin()) {
    GrowthGate::Watch watch;
    if (context.growth_gate) watch = co_await context.growth_gate->watch(map.root().file);
    const LogicalBlock first = job.flattened_to;
    TaskGroup copies(runtime);
    const Status walked = co_await walk(copies);
    (void)co_await copies.join();
    if (!uncopied.empty() && guard("failed_copy_is_made_again"))
      job.flattened_to = *uncopied.begin();
    CO_TRY(walked);
    CO_ASSIGN(const Pass pass, turn.step());
    CO_TRY(co_await pass->publish());
    if (met_a_dry_pool(trouble)) {
      context.session.background().spawn(ask_for_space(context, freeing, map.root().file));
      co_return job.flattened_to == first ? Tidied::blocked : Tidied::more;
    }
    if (failed_with(trouble, Code::io) || failed_with(trouble, Code::no_space)) {
      spdlog::warn("cannot flatten MiB {} of file {} now: {}", job.flattened_to,
                   map.root().file.index, trouble.error().message);
      co_return job.flattened_to == first ? Tidied::later : Tidied::more;
    }
    CO_TRY(trouble);
    if (job.flattened_to < logical_end) co_return Tidied::more;
  }
  CO_ASSIGN(const bool has_left, co_await leave_the_origin());
  co_return has_left ? co_await let_the_origin_go() : Tidied::later;
}

// Every turn does something, however slow the array is.
Task<Status> Flattener::walk(TaskGroup& copies) {
  const Instant end = runtime.now() + (is_brief ? brief_turn : 2 * context.session.beat_interval());
  LogicalBlock& cursor = job.flattened_to;
  for (uint32_t seen = 1; trouble && (seen == 1 || runtime.now() < end); ++seen, ++cursor) {
    cursor = map.origin()->skip_holes(cursor);
    if (cursor >= logical_end) break;
    if (seen % blocks_between_yields == 0) co_await runtime.yield();  // guests share this thread
    while (goes_on() && !map.is_loaded(cursor)) CO_TRY(co_await map.load(cursor, Lane::background));
    if (!goes_on()) co_return fail(lease_is_changing());
    if (!depends_on_its_origin(map, cursor)) continue;
    CO_ASSIGN(ChorePace::Step step, co_await next_step(copies));
    if (trouble) trouble = check_headroom(context, 1 + copies.running());
    if (!trouble) break;
    uncopied.insert(cursor);
    copies.spawn(copy(cursor, std::move(step)));
  }
  co_return ok();
}

// A brief turn has the caller's step, and takes only those that are to be had at once.
Task<Result<ChorePace::Step>> Flattener::next_step(TaskGroup& copies) {
  if (!is_brief) co_return co_await freeing.pace.begin_step(bytes_of_a_step);
  ChorePace::Step step = freeing.pace.try_step(bytes_of_a_step);
  if (!step) co_await copies.wait_until_fewer_than(std::max<size_t>(copies.running(), 1));
  co_return std::move(step);
}

Task<> Flattener::copy(LogicalBlock logical, [[maybe_unused]] ChorePace::Step step) {
  const Result<Pass> pass = turn.step();
  Status copied = pass ? ok() : fail(pass.error());
  if (copied)
    copied = co_await copy_from_origin(context, map, logical, [this] { return goes_on(); });
  if (copied) uncopied.erase(logical);
  if (trouble) trouble = copied;
}

// False if clones of this file may still be reading through it.
Task<Result<bool>> Flattener::leave_the_origin() {
  CO_ASSIGN(const Pass pass, turn.step());
  CO_ASSIGN(const Semaphore::Permit tables_turn, co_await take_turn_at(*pass));
  const bool has_clones = map.root().has_origin() && map.epochs().table().may_have_clones();
  if (has_clones && guard("no_flattening_under_a_clone")) co_return false;
  RootPage& root = map.amend_root();  // even if it is clear already, since one copy may not be
  root.origin = {};
  CO_TRY(co_await pass->publish());
  if (guard("flattening_outdates_views"))
    CO_TRY(co_await outdate_views(context.session, root.file));
  map.heed_origin();
  co_return true;
}

Task<Result<Tidied>> Flattener::let_the_origin_go() {
  if (guard("flattening_waits_for_older_requests")) co_await content->outwait_earlier_requests();
  CO_ASSIGN(const bool is_being_read, co_await turn.has_other_readers());
  if (is_being_read && guard("flattening_waits_for_reader_leases")) co_return Tidied::later;

  CO_ASSIGN(const Pass pass, turn.step());
  CO_ASSIGN(const FileRecords records, co_await read_file(context.session, map.root().file));
  CO_TRY(co_await record_origin(context.session, map.root().file, {}));
  note_heir_is_gone(context, records.lease.origin);
  // Its copies and the versions above them can now be merged.
  if (map.root().planes > 0) map.note_collection_due();
  map.amend_root().is_flattening = false;
  CO_TRY(co_await pass->publish());
  reached("clone_was_flattened");
  co_return Tidied::done;
}

}  // namespace

Task<Result<Tidied>> flatten(Image& image, TidyTurn& turn, Freeing& freeing, TidyQueue::Job& job,
                             ChorePace::Step step, bool is_brief) {
  if (!is_brief) step.reset();
  Flattener flattener{image.context(), image.content(), turn, freeing, job, is_brief};
  co_return co_await flattener.run();
}

}  // namespace atsfs
