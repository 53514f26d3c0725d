#include "volume/sweeper.h"

#include <set>

#include "base/hooks.h"
#include "claim/damage_watch.h"

namespace atsfs {
namespace {

constexpr uint32_t files_per_read = 256;
// For what an I/O error, and not a crash, has left behind.
constexpr Duration routine_period = 10min;

}  // namespace

Sweeper::Sweeper(ImageContext& context, Images& images, Directories& directories)
    : context_(context), session_(context.session), images_(images), directories_(directories) {}

void Sweeper::start() { session_.background().spawn(run(context_.heartbeat.inherited_sweep())); }

Task<> Sweeper::run(bool inherited) {
  // Our flag stays up from the moment that a sweep is ours until it has succeeded.
  bool begun = false;
  Duration routine = context_.deadline(routine_period);
  // What one sweep missed may be damaged for good, so the retries thin out and keep no flag up.
  Duration retry_delay{};
  do {
    const bool asked = std::ranges::any_of(context_.registry.peers(),
                                           [](const Peer& peer) { return peer.record.sweep_due; });
    const bool due = context_.registry.is_janitor()
                         ? asked || context_.has_passed(routine)
                         : retry_delay > 0s && context_.has_passed(routine);
    if (!begun && (std::exchange(inherited, false) || due)) {
      context_.tidy_queue.begin_sweep();
      begun = true;
    }
    if (!begun || context_.closing) continue;
    Result<bool> complete = co_await sweep();
    if (!complete) continue;
    context_.tidy_queue.end_sweep();
    begun = false;
    unfinished_ = !*complete;
    retry_delay =
        *complete ? 0s : std::clamp(2 * retry_delay, 2 * session_.beat_interval(), routine_period);
    routine = context_.deadline(*complete ? routine_period : retry_delay);
  } while (co_await context_.heartbeat.next_tick());
}

Task<Result<bool>> Sweeper::sweep() {
  std::vector<Incarnation> ended;
  for (const Peer& peer : context_.registry.peers()) {
    if (peer.record.sweep_due) ended.push_back(peer.incarnation());
  }
  bool complete = true;
  if (guard("sweep_finds_orphans")) {
    CO_ASSIGN(complete, co_await find_work());
  }
  // If we die now, our own slot will ask for a sweep.
  CO_TRY(co_await context_.tidy_queue.announced());
  for (Incarnation incarnation : ended) CO_TRY(co_await clear_flag(incarnation));
  co_return complete;
}

Task<Result<bool>> Sweeper::find_work() {
  const Geometry& geometry = context_.geometry();
  std::set<NameHash> names;
  bool complete = true;
  for (FileIndex first; first.value < geometry.files; first = first + files_per_read) {
    const uint32_t count = std::min(files_per_read, geometry.files - first.value);
    CO_ASSIGN(Bytes table,
              co_await session_.read_table(geometry.lease(first), 2 * count, Lane::background));
    if (DamageWatch* watch = session_.damage_watch())
      watch->note_files(geometry.lease(first), table);
    for (uint32_t step = 0; step < count; ++step) {
      auto file = decode_file(sector_at(table, 2 * step, 2), geometry, first + step);
      complete &= file.has_value();
      if (!file || !file->lease.in_use || first + step == root_directory.index) continue;
      const auto& [lease, inode] = *file;
      if (inode.linked && !names.insert(hash_name(geometry, inode.parent, inode.name)).second) {
        reached("sweep_found_replaced_file");
        Status settled = co_await directories_.settle(inode.parent, inode.name);
        complete &= settled.has_value();
      }
      const Status dropped = co_await drop_stray_mark({first + step, lease.generation}, lease);
      complete &= dropped.has_value();
      if (!context_.registry.has_ended(lease.writer)) continue;
      if (!inode.linked || lease.tidy_due || lease.writer) {
        context_.tidy_queue.add({first + step, lease.generation});
      }
    }
  }
  CO_TRY(session_.alive());
  co_return complete;
}

// A life that has its predecessor's mark also has it on files that it never adopted.
Task<Status> Sweeper::drop_stray_mark(FileId file, const LeaseRecord& lease) {
  const Incarnation self = session_.self();
  const bool has_our_mark = lease.readers[self.slot.value] == reader_mark(self.number) &&
                            guard("sweep_drops_stray_marks");
  if (!has_our_mark) co_return ok();
  const std::shared_ptr<Image> image = images_.get(file);
  co_return co_await image->lease_holder().drop_stray_mark();
}

Task<Status> Sweeper::clear_flag(Incarnation ended) {
  Claim<SlotRecord> slot(session_, context_.geometry().slot(ended.slot));
  CO_TRY(co_await slot.load_and_update([&](SlotRecord& next) {
    if (next.number != ended.number || !next.sweep_due) return Decision::leave;
    next.sweep_due = false;
    return Decision::write;
  }));
  co_return co_await context_.registry.learn_from(slot);
}

}  // namespace atsfs
