// A worker's request meets each thing that the core may do meanwhile.
#include "tests/simulation/scenarios.h"
#include "tests/simulation/stage.h"

namespace atsfs::sim {
namespace {

using enum san::Effect;
using san::Operation;

constexpr ThreadId worker{1};
constexpr uint64_t hole = block_bytes;
constexpr san::PowerCut lose_everything{san::PowerCut::Loss::everything};

ClusterOptions with_a_cache(uint64_t seed) {
  ClusterOptions options = with_workers(seed);
  options.array.volatile_cache = true;
  return options;
}

ClusterOptions with_one_session(ClusterOptions options) {
  options.workers = options.shared_sessions = 1;
  return options;
}

// Host 0 has an image of two blocks with a hole between them.
class Story : public Stage {
 public:
  explicit Story(ClusterOptions options)
      : Stage(std::move(options)), host(life(0)), image(create(0, "image")) {
    must(image.set_access(Access::exclusive));
    populate(image, 0, 1);
    populate(image, 2, 1);
  }

  void wait_for_session(ThreadId thread) {
    wait_until([&] { return host.volume().can_use(thread); }, "the worker has a session");
  }
  // The first request there goes to the core, and brings a Shortcut back.
  void move_to(ThreadId thread, CheckedFile& file) {
    wait_for_session(thread);
    file.use_thread(thread);
    must(file.read(0, KiB));
  }

  // Begins a write, and holds it in the session of `thread`.
  const std::optional<Status>& hold_write(san::Effect place, Duration duration,
                                          ThreadId thread = worker) {
    tripwire.arm(
        [&](Life& sender, const san::CommandView& command) {
          return &sender == &host && command.operation == Operation::write &&
                 command.nexus.portal == host.portal_of(thread);
        },
        0,
        [&](Life&, const san::CommandView& command) {
          held_at = {command.ranges.front().first};
          return faults.hold(host, command.id, place, duration);
        });
    const std::optional<Status>& written = begin(image.write(0, page_bytes));
    wait_until([&] { return !tripwire.is_armed(); }, "the worker has sent its write");
    cluster.run_for(1ms);
    return written;
  }

  void wait_for(const std::optional<Status>& outcome) {
    wait_until([&] { return outcome.has_value(); }, "a request has returned");
  }
  void cut_off_worker() {
    faults.hinder(host, {cut_off, {.portal = host.portal_of(worker)}, 1min});
  }
  void switch_the_cache_on() { faults.reconfigure({true, MiB, MiB, /*notice=*/false}); }

  uint64_t resets() {
    uint64_t count = 0;
    for (const auto& [name, counters] : cluster.array().counters()) {
      count += counters[size_t(Operation::management)].commands;
    }
    return count;
  }

  Life& host;
  CheckedFile& image;
  Sector held_at;  // by hold_write()
};

SCENARIO(a_workers_write_never_lands_after_its_retry) {
  Story story(with_workers(seed));
  story.move_to(worker, story.image);
  const auto& first = story.hold_write(hold_in_fabric, 900ms);
  story.cut_off_worker();
  story.wait_for(first);
  story.must(story.image.write(0, page_bytes));
  story.cluster.run_for(2s);
  story.must(story.image.read(0, KiB));
  story.finish();
}

SCENARIO(a_workers_forgotten_command_is_sent_again) {
  Story story(with_workers(seed));
  story.move_to(worker, story.image);
  story.wait_for(story.hold_write(hold_in_fabric, 1h));
  story.finish();
}

SCENARIO(a_workers_write_outlasts_the_loss_of_the_cache) {
  Story story(with_a_cache(seed));
  story.move_to(worker, story.image);
  story.must(story.image.write(0, page_bytes));
  story.faults.power_cut(lose_everything);
  story.must(story.image.sync());
  story.must(story.image.read(0, KiB));
  story.finish();
}

SCENARIO(no_worker_writes_by_itself_without_fua) {
  ClusterOptions options = with_a_cache(seed);
  options.array.force_unit_access = false;
  Story story(options);
  story.move_to(worker, story.image);
  story.must(story.image.write(0, page_bytes));
  story.faults.power_cut(lose_everything);
  story.must(story.image.read(0, KiB));
  story.finish();
}

ClusterOptions without_fua(uint64_t seed) {
  ClusterOptions options = with_workers(seed);
  options.array.force_unit_access = false;
  return options;
}

SCENARIO(a_worker_without_fua_flushes_a_cache_that_it_knows_nothing_of) {
  Story story(without_fua(seed));
  story.move_to(worker, story.image);
  story.switch_the_cache_on();
  story.must(story.image.write(0, page_bytes));
  story.faults.power_cut(lose_everything);
  story.must(story.image.read(0, KiB));
  story.finish();
}

SCENARIO(a_workers_flush_behind_a_failed_one_covers_nothing) {
  Story story(without_fua(seed));
  story.move_to(worker, story.image);
  story.switch_the_cache_on();
  const san::Scope flushes{.portal = story.host.portal_of(worker),
                           .operations = {Operation::flush}};
  story.tripwire.arm(
      [&](Life&, const san::CommandView& command) {
        return command.operation == Operation::flush && command.nexus.portal == flushes.portal;
      },
      0,
      [&](Life&, const san::CommandView& command) {
        return story.faults.hold(story.host, command.id, hold_inside, 50ms);
      });
  const auto& first = story.begin(story.image.write(0, page_bytes));
  story.wait_until([&] { return !story.tripwire.is_armed(); }, "the worker has sent its flush");
  story.cluster.array().drop_cache();
  story.faults.fail_commands({medium_error, flushes, {}, 1});
  story.must(story.image.write(page_bytes, page_bytes));
  story.wait_for(first);
  story.must(story.image.read(0, 2 * page_bytes));
  story.finish();
}

SCENARIO(writes_that_come_back_together_share_a_flush) {
  constexpr uint64_t writes = 8;
  Story story(without_fua(seed));
  story.move_to(worker, story.image);
  uint64_t flushes = 0;
  story.cluster.intercept = [&](Life& sender, const san::CommandView& command) {
    flushes += &sender == &story.host && command.operation == Operation::flush &&
               command.nexus.portal == story.host.portal_of(worker);
    return san::Treatment{};
  };
  story.faults.hinder(story.host, {hold_reply, {.operations = {Operation::write}}, 200ms});
  std::vector<const std::optional<Status>*> outcomes;
  for (uint64_t page = 0; page < writes; ++page)
    outcomes.push_back(&story.begin(story.image.write((1 + page) * page_bytes, page_bytes)));
  story.cluster.run_for(150ms);
  story.faults.pause_worker(story.host, worker, 100ms);
  for (const auto* outcome : outcomes) story.wait_for(*outcome);
  require(flushes > 0 && flushes < writes, "progress", "{} writes had {} flushes", writes, flushes);
  story.cluster.intercept = nullptr;
  story.finish();
}

SCENARIO(a_workers_write_that_straddles_a_new_cache_is_kept) {
  Story story(with_workers(seed));
  story.move_to(worker, story.image);
  const auto& written = story.hold_write(hold_in_fabric, 2s);
  story.switch_the_cache_on();
  story.wait_for(written);
  story.faults.power_cut(lose_everything);
  story.must(story.image.sync());
  story.must(story.image.read(0, KiB));
  story.finish();
}

// A path that is coming up has told the core of the cache.
SCENARIO(nothing_undoes_a_workers_write_as_a_cache_is_found) {
  ClusterOptions options = with_workers(seed);
  options.paths = 2;
  Story story(options);
  story.move_to(worker, story.image);
  story.switch_the_cache_on();
  story.faults.drop_connections(story.host, 2);
  story.faults.hinder(story.host,
                      {hold_in_fabric, {.portal = 2, .operations = {Operation::read}}, 200ms});
  story.image.use_thread(the_core);
  for (int path = 0; path < 2; ++path) story.begin(story.image.read(0, KiB));
  story.cluster.run_for(20ms);
  require(!story.cluster.array().held().empty(), "progress", "no path is coming up");
  story.must(story.image.write(0, page_bytes));
  story.image.use_thread(worker);
  story.must(story.image.write(0, page_bytes));
  story.cluster.run_for(2s);
  story.must(story.image.read(0, KiB));
  story.finish();
}

SCENARIO(a_worker_reads_what_was_written_before_a_power_cut) {
  ClusterOptions options = with_a_cache(seed);
  options.format.stale_window = 15s;
  Story story(options);
  story.move_to(worker, story.image);
  story.must(story.image.write(0, page_bytes));
  story.faults.hinder(story.host, {hold_in_fabric, {.operations = {Operation::write}}, 1500ms});
  story.faults.power_cut(lose_everything);
  story.begin(story.image.read(0, KiB));  // which finds the session gone
  story.cluster.run_for(100ms);
  story.wait_until([&] { return story.host.device().paths()[0].sessions == 2; }, "it is back");
  story.wait_for_session(worker);
  story.must(story.image.read(0, KiB));
  story.finish();
}

// The core is idle, and has yet to find that its session is gone.
SCENARIO(a_workers_new_session_reads_nothing_that_was_lost) {
  ClusterOptions options = with_a_cache(seed);
  options.format.stale_window = 15s;
  Story story(options);
  story.move_to(worker, story.image);
  story.must(story.image.write(0, page_bytes));
  const san::FaultId refusal = story.cluster.array().inject(
      {.effect = cut_off, .scope = {.portal = story.host.portal_of(worker)}});
  story.must(story.image.read(0, KiB));
  story.cluster.run_for(10ms);
  story.faults.power_cut(lose_everything);
  story.cluster.array().clear(refusal);
  story.wait_until([&] { return story.host.device().paths()[0].sessions == 2; }, "it is back");
  story.wait_for_session(worker);
  story.must(story.image.read(0, KiB));
  story.finish();
}

// No array is known to drop its cache in a reset, but nothing promises that one will not.
SCENARIO(a_worker_reads_what_was_written_though_a_reset_drops_the_cache) {
  Story story(with_a_cache(seed));
  story.move_to(worker, story.image);
  story.must(story.image.write(4 * page_bytes, page_bytes));
  story.host.runtime().set_crossing_time([] { return 50ms; });
  story.cluster.array().drop_cache();
  story.faults.meddle(san::Management::reset);
  story.begin(story.image.read(0, KiB));
  story.cluster.run_for(10ms);
  story.must(story.image.read(4 * page_bytes, sector_bytes));
  story.host.runtime().set_crossing_time(nullptr);
  story.finish();
}

SCENARIO(a_stuck_worker_does_not_hold_up_the_session_that_it_shares) {
  Story story(with_one_session(with_workers(seed)));
  story.move_to(worker, story.image);
  const auto& written = story.hold_write(hold_reply, 100ms);
  story.host.worker(worker).pause();
  story.cluster.run_for(story.window());
  story.faults.drop_connections(story.host, 1);
  story.cluster.run_for(2 * story.window());
  require(story.host.is_serving(), "P12", "a worker's pause stopped its host's heartbeat");
  story.host.worker(worker).resume();
  story.wait_for(written);
  story.finish();
}

// The worker has yet to learn that its write has ended, which is no fault of the next session.
SCENARIO(a_stuck_worker_does_not_keep_ending_its_session) {
  Story story(with_one_session(with_workers(seed)));
  story.move_to(worker, story.image);
  const auto& written = story.hold_write(hold_reply, 100ms);
  story.host.worker(worker).pause();
  story.faults.meddle(san::Management::reset);
  story.cluster.run_for(4s);
  const san::SessionId newest = story.cluster.array().newest_session();
  story.cluster.run_for(10s);
  require(story.cluster.array().newest_session() == newest, "quiet", "it logs in again and again");
  story.host.worker(worker).resume();
  story.wait_for(written);
  story.finish();
}

// The worker's read uses up the notice, and the worker is stuck before it can say so.
SCENARIO(the_core_believes_no_reply_behind_a_workers_notice) {
  Story story(with_one_session(with_a_cache(seed)));
  story.move_to(worker, story.image);
  story.image.use_thread(the_core);
  story.wait_for(story.hold_write(hold_reply, 1ms));
  story.image.use_thread(worker);
  story.tripwire.arm([](Life&, auto& command) { return command.operation == Operation::read; }, 0,
                     [&](Life&, const san::CommandView&) {
                       story.host.worker(worker).pause();
                       return san::Treatment{};
                     });
  story.cluster.array().drop_cache();
  story.faults.meddle(san::Management::reset);
  story.begin(story.image.read(4 * page_bytes, KiB));
  story.cluster.run_for(10ms);
  story.image.use_thread(the_core);
  story.must(story.image.read(0, KiB));
  story.host.worker(worker).resume();
  story.finish();
}

// The same, between a write and its flush.
SCENARIO(no_flush_behind_a_workers_notice_covers_a_write) {
  ClusterOptions options = with_one_session(with_a_cache(seed));
  options.array.force_unit_access = false;
  Story story(options);
  story.move_to(worker, story.image);
  story.image.use_thread(the_core);
  story.faults.hinder(story.host, {busy, {.operations = {Operation::flush}}, 50ms});
  const auto& written = story.begin(story.image.write(0, page_bytes));
  story.cluster.run_for(30ms);
  story.image.use_thread(worker);
  story.tripwire.arm([](Life&, auto& command) { return command.operation == Operation::read; }, 0,
                     [&](Life&, const san::CommandView&) {
                       story.host.worker(worker).pause();
                       return san::Treatment{};
                     });
  story.cluster.array().drop_cache();
  story.faults.meddle(san::Management::reset);
  story.begin(story.image.read(2 * block_bytes, KiB));
  story.wait_for(written);
  story.image.use_thread(the_core);
  story.must(story.image.read(0, KiB));
  story.host.worker(worker).resume();
  story.finish();
}

SCENARIO(a_worker_of_a_lost_host_answers_nothing_from_memory) {
  Story story(with_workers(seed));
  story.move_to(worker, story.image);
  story.faults.stall(story.host, hold_in_fabric, 1h);
  story.wait_for_recovery(story.host);
  story.begin(story.image.read(hole, KiB));
  story.begin(story.image.sync());
  story.cluster.run_for(1s);
  story.finish();
}

SCENARIO(a_worker_of_an_evicted_host_whose_clock_stands_still_answers_nothing_from_memory) {
  Story story(with_workers(seed));
  story.move_to(worker, story.image);
  story.cluster.run_for(100ms);  // so that no write vouches for the sync
  story.faults.set_clock_rate(story.host, 0.001);
  story.must(story.client(1).evict(story.host));
  story.wait_for_recovery(story.host);
  story.begin(story.image.read(hole, KiB));
  story.begin(story.image.sync());
  story.cluster.run_for(1s);
  story.faults.set_clock_rate(story.host, 1);
  story.finish();
}

SCENARIO(a_write_vouches_for_one_sync_and_that_is_true) {
  for (const ThreadId thread : {the_core, worker}) {
    Story story(with_workers(seed));
    story.move_to(worker, story.image);
    story.image.use_thread(thread);
    story.cluster.run_for(100ms);
    story.must(story.image.write(hole, page_bytes));
    story.faults.hinder(story.host, {hold_in_fabric, {}, 3 * story.window()});
    story.cluster.run_for(10ms);
    story.faults.set_clock_rate(story.host, 0.001);
    story.must(story.client(1).evict(story.host));
    story.wait_for_recovery(story.host);
    story.faults.set_clock_rate(story.host, 1);
    story.must(story.image.sync());
    require(!story.cluster.run(story.image.sync()), "P3", "one write vouched for two syncs");
    story.must(story.open(1, "image").read(hole, page_bytes));
    story.finish();
  }
}

SCENARIO(a_workers_write_waits_for_the_mapping) {
  Story story(with_workers(seed));
  story.move_to(worker, story.image);
  story.faults.hinder(story.host,
                      {hold_in_fabric,
                       {.operations = {Operation::write}, .sectors = story.faults.metadata_area()},
                       1h});
  for (uint64_t offset : {hole, hole + page_bytes}) {
    story.begin(story.image.write(offset, page_bytes));
    story.cluster.run_for(50ms);
  }
  story.begin(story.image.sync());
  story.cluster.run_for(50ms);
  story.faults.crash(story.host);
  story.wait_for_recovery(story.host);
  story.finish();
}

SCENARIO(a_reader_writes_nothing_through_a_worker) {
  Story story(with_workers(seed));
  story.must(story.image.set_access(Access::shared));
  story.must(story.open(1, "image").set_access(Access::shared));
  story.move_to(worker, story.image);
  story.wait_for(story.begin(story.image.write(0, page_bytes)));
  story.finish();
}

SCENARIO(a_block_is_not_reused_under_a_workers_write) {
  Story story(with_workers(seed));
  CheckedFile& other = story.create(0, "other");
  other.use_thread(the_core);
  story.referee.note_scarcity();
  uint64_t end = 0;
  while (story.cluster.run(other.write(end, 100))) end += block_bytes;
  story.move_to(worker, story.image);
  story.hold_write(hold_in_fabric, 10s);
  const auto& discarded = story.begin(story.image.zero(0, block_bytes, ZeroMode::punch, true));
  story.wait_for(discarded);
  story.must(other.write(end, 100), "P7");
  story.must(other.truncate(end + KiB));
  story.cluster.run_for(10s);
  story.must(other.read(end, KiB));
  story.finish();
}

// Another handle keeps a Shortcut, and has no part in the release.
SCENARIO(a_lease_is_not_released_under_a_workers_write) {
  Story story(with_workers(seed));
  story.move_to(worker, story.image);
  story.move_to(worker, story.open(0, "image"));
  const auto& written = story.hold_write(hold_in_fabric, 1s);
  const auto& released = story.begin(story.image.set_access(Access::none));
  story.must(story.open(1, "image").set_access(Access::exclusive));
  require(story.cluster.array().held().empty(), "P4", "a lease moved ahead of a write under it");
  story.wait_for(written);
  story.wait_for(released);
  story.finish();
}

// The write lands and its reply is lost. After the handoff it could only be refused.
SCENARIO(a_workers_write_that_may_have_landed_is_not_refused) {
  Story story(with_workers(seed));
  story.must(story.image.set_access(Access::none));
  story.must(story.image.write(0, page_bytes));
  story.move_to(worker, story.image);
  const auto& written = story.hold_write(hold_reply, 1h);
  story.begin(story.client(0).handoff(story.image.id(), "h1", HandoffMode::release));
  story.cluster.run_for(10ms);
  story.cut_off_worker();
  story.wait_for(written);
  story.must(story.open(1, "image").read(0, KiB));
  story.finish();
}

SCENARIO(a_workers_write_that_the_core_cannot_finish_is_not_refused) {
  Story story(with_workers(seed));
  story.must(story.image.set_access(Access::none));
  story.must(story.image.write(0, page_bytes));
  story.move_to(worker, story.image);
  story.referee.note_failing_commands();
  const auto& written = story.hold_write(hold_reply, 1h);
  story.begin(story.client(0).handoff(story.image.id(), "h1", HandoffMode::release));
  story.cluster.run_for(10ms);
  const Sector data = story.held_at;
  story.cluster.intercept = [data](Life&, const san::CommandView& command) {
    const bool is_it =
        command.operation == Operation::write && command.ranges.front().first == data.value;
    return is_it ? san::Treatment{medium_error} : san::Treatment{};
  };
  story.cut_off_worker();
  story.wait_for(written);
  story.cluster.intercept = nullptr;
  require(failed_with(*written, Code::io), "P10", "a write that had landed was refused");
  story.must(story.open(1, "image").read(0, KiB));
  story.finish();
}

// The host preempts its worker's key, and dies while that abort is running. Only a slot that names
// the path tells its recoverer that a key is missing.
void die_while_burying_a_write(Story& story, Duration after) {
  story.faults.hinder(story.host, {.effect = slow_abort,
                                   .scope = {.portal = story.host.portal_of(worker)},
                                   .duration = 1min,
                                   .delay = 25s});
  story.cut_off_worker();
  story.cluster.run_for(after / 2);
  story.must(story.host.device().registered_keys());  // as a janitor would
  story.cluster.run_for(after / 2);
  story.faults.crash(story.host);
  story.wait_for_recovery(story.host);
  story.finish();
}

SCENARIO(a_worker_changes_nothing_until_the_slot_names_its_path) {
  Story story(with_workers(seed));
  story.move_to(worker, story.image);
  const auto& lost = story.hold_write(hold_in_fabric, 1h);
  const san::FaultId outage = story.cluster.array().inject(
      {.effect = cut_off, .scope = {.portal = story.host.portal_of(worker)}});
  story.wait_for(lost);
  story.cluster.run_for(2s);  // its key is gone, and the slot has ceased to name it
  story.faults.hinder(story.host,
                      {hold_in_fabric, {.operations = {Operation::compare_and_write}}, 1min});
  story.faults.hinder(story.host,
                      {hold_inside,
                       {.portal = story.host.portal_of(worker), .operations = {Operation::write}},
                       1min});
  story.cluster.array().clear(outage);
  story.wait_until([&] { return story.host.device().paths()[0].sessions == 2; }, "it is back");
  story.must(story.image.read(0, KiB));  // which brings a Shortcut back
  story.begin(story.image.write(0, page_bytes));
  story.cluster.run_for(20ms);
  die_while_burying_a_write(story, 1s);
}

SCENARIO(a_workers_path_is_named_until_its_writes_are_dead) {
  Story story(with_workers(seed));
  story.move_to(worker, story.image);
  story.hold_write(hold_inside, 1min);
  die_while_burying_a_write(story, 15s);
}

SCENARIO(a_takeover_drains_every_workers_session) {
  Story story(with_workers(seed, 3));
  for (ThreadId each{1}; each.value <= 3; ++each) story.move_to(each, story.image);
  for (ThreadId each{1}; each.value <= 3; ++each) {
    story.image.use_thread(each);
    story.hold_write(each.value == 1 ? hold_in_fabric : hold_inside, 1h, each);
  }
  story.faults.pause(story.host, 1h);
  story.wait_for_recovery(story.host);
  require(story.resets() == 0, "P9", "the takeover reset the LUN");
  story.finish();
}

// On a LUN whose preemptions are not known to drain, each would be followed by a reset.
SCENARIO(a_restart_replaces_its_workers_keys_without_a_reset) {
  ClusterOptions options = with_workers(seed, 3);
  options.qualified = false;
  Story story(options);
  story.cluster.run_for(3s);  // until every session is named, the workers share the first
  for (ThreadId each{1}; each.value <= 3; ++each) story.move_to(each, story.image);
  story.hold_write(hold_in_fabric, 1h, {3});
  story.faults.crash(story.host);
  story.mount(0);
  require(story.host.fate.recovered.has_come(), "P5", "a restart did not recover its predecessor");
  require(story.resets() == 0, "P9", "a restart reset the LUN");
  story.finish();
}

}  // namespace
}  // namespace atsfs::sim
