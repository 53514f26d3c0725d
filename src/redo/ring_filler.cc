#include "redo/ring_filler.h"

namespace atsfs {
namespace {

constexpr uint32_t pages_per_step = 64;
// It hurries to stay so far ahead of the journal's end. The rest of the largest usual ring then
// takes nine minutes, so that many hosts can mount at once.
constexpr uint32_t least_lead = 2 * pages_per_step;
constexpr Duration look_interval = 100ms, pause_between_steps = 4s;

struct RingFiller {
  Task<Status> run() {
    for (Instant due = session.runtime().now(); next() < lap_end;) {
      if (next() >= journal.first_unsent() + least_lead && session.runtime().now() < due) {
        CO_TRY(co_await session.sleep(look_interval));
        continue;
      }
      const Status stepped = co_await step();
      if (!stepped) CO_TRY(co_await session.sleep(pause_between_steps));
      due = session.runtime().now() + pause_between_steps;
    }
    heartbeat.bulletin().filled_end = {UINT64_MAX};
    co_return ok();
  }

  Sequence next() const {
    return std::max(heartbeat.bulletin().filled_end, journal.first_unsent());
  }

  Task<Status> step() {
    const Sequence first = next();
    const Sequence end =
        first + geometry.journal_run(first, std::min<uint64_t>(lap_end - first, pages_per_step));
    // One after the other, so that no tear ruins both.
    for (const int copy : {0, 1}) CO_TRY(co_await fill_copy(first, end, copy));
    heartbeat.bulletin().filled_end = end;
    co_return ok();
  }

  Task<Status> fill_copy(Sequence first, Sequence end, int copy) {
    CO_ASSIGN(const Bytes found,
              co_await session.read_table(geometry.journal(slot, first, copy),
                                          (end - first) * page_sectors, Lane::background));
    auto is_intact = [&](Sequence place) {
      const auto page = sector_at(found, (place - first) * page_sectors, page_sectors);
      return is_intact_journal_page(page, geometry, slot, place);
    };
    for (Sequence from = first; (from = std::max(from, journal.first_unsent())) < end;) {
      Sequence to = from;
      while (to < end && !is_intact(to)) ++to;
      if (from < to) CO_TRY(co_await write_empty_pages(from, to, copy));
      from = to + 1;
    }
    co_return ok();
  }

  Task<Status> write_empty_pages(Sequence first, Sequence end, int copy) {
    Bytes bytes((end - first) * page_bytes);
    for (Sequence place = first; place < end; ++place) {
      encode(JournalPage{}, geometry, geometry.journal(slot, place), {},
             std::span(bytes).subspan((place - first) * page_bytes, page_bytes));
    }
    journal.keep_off(first);
    const Status status =
        co_await session.write(geometry.journal(slot, first, copy), bytes, Lane::metadata);
    journal.let_go();
    co_return status;
  }

  HostSession& session;
  Heartbeat& heartbeat;
  Journal& journal;
  const Geometry& geometry = session.geometry();
  const SlotIndex slot = session.self().slot;
  const Sequence lap_end = journal.first_unsent() + geometry.journal_capacity;
};

}  // namespace

Task<> fill_ring(HostSession& session, Heartbeat& heartbeat, Journal& journal) {
  ATSFS_ASSERT(journal.writes() == 0);
  RingFiller filler{session, heartbeat, journal};
  (void)co_await filler.run();
}

}  // namespace atsfs
