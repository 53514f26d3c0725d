// The early answer: a story for each row of the table in journal/early-answer.md.
#include "layout/promises.h"

#include "tests/simulation/scenarios.h"
#include "tests/simulation/scenarios/snapshot_stage.h"

namespace atsfs::sim {
namespace {

using enum san::Effect;
using Twist = std::function<san::Treatment(Life&, const san::CommandView&)>;

constexpr std::array both_threads{the_core, ThreadId{1}};

ClusterOptions poisoned(uint64_t seed) {
  ClusterOptions options = with_workers(seed);
  options.is_poisoned = true;
  options.format.journal_bytes = 256 * journal_bytes_per_page;
  fit_array(options, 64);
  return options;
}

// The first MiB has a private version, which lacks the two pages that a snapshot has there.
class PromiseStage : public SnapshotStage {
 public:
  explicit PromiseStage(ClusterOptions options, ThreadId thread = the_core)
      : SnapshotStage(std::move(options)) {
    must(take("s"));
    image.use_thread(thread);
    for (int twice = 0; twice < 2; ++twice) must(image.write(255 * page_bytes, page_bytes));
    block = content().map()->loaded_versions({}).front().entry.block();
    wait_for_a_checkpoint();
    cluster.intercept = std::bind_front(&PromiseStage::meet, this);
  }

  Content& content() { return *image.handle().image().content(); }
  void wait_for_a_checkpoint() {
    Journal& journal = image.handle().image().context().journal;
    wait_until([&] { return journal.used_pages() == 0; }, "the journal is empty");
  }
  bool reads_the_block(const san::CommandView& command) const {
    return command.operation == san::Operation::read &&
           command.ranges.front().first == first_sector(block).value;
  }
  void write_with_no_own(uint64_t offset = 0, uint64_t length = 2 * page_bytes) {
    holds_owns = true;
    const auto& answer = begin(image.write(offset, length));
    cluster.run_for(50ms);
    require(answer && *answer, "progress", "a first write was not answered on its promise");
  }
  void write_with_no_data() {
    hold_next_data_write(1h);
    begin(image.write(0, 2 * page_bytes));
    cluster.run_for(50ms);
    require(promised_bytes > 0, "progress", "nothing was promised");
  }
  void let_owns_go() {
    holds_owns = false;
    for (const san::CommandId command : std::exchange(held_, {})) cluster.array().release(command);
  }
  void crash_and_verify() {
    holds_owns = false;
    CheckedFile& next = crash_and_move_to(1);
    twist = nullptr;
    must(next.read(0, block_bytes), "P1");
    require(verify(1, next, "s"), "P1", "the snapshot is lost");
    finish({});
  }

  Block block;
  bool holds_owns = false;
  uint64_t promised_bytes = 0;  // counted in both copies of the journal
  Twist twist;

 private:
  san::Treatment meet(Life& sender, const san::CommandView& command) {
    bool has_an_own = false;
    for (size_t at = 0; writes_a(JournalPage::magic, command) && at < command.request.data.size();
         at += page_bytes) {
      JournalPage page;
      Decoder{std::span(command.request.data).subspan(at + envelope_bytes)}(page);
      for (const JournalRecord& record : page.records) {
        has_an_own |= record.change == Change::own;
        if (record.change == Change::promise) promised_bytes += atsfs::promised_bytes(record);
      }
    }
    if (!has_an_own || !holds_owns) return (twist ? twist : tripwires_)(sender, command);
    held_.push_back(command.id);
    return faults.hold(sender, command.id, hold_in_fabric, 1h);
  }

  Twist tripwires_ = cluster.intercept;
  std::vector<san::CommandId> held_;
};

SCENARIO(a_write_that_was_answered_on_its_promise_outlives_its_host) {
  for (const ThreadId thread : both_threads) {
    for (const int kind_of_array : {0, 1, 2}) {
      ClusterOptions options = poisoned(seed);
      options.array.volatile_cache = kind_of_array > 0;
      options.array.force_unit_access = kind_of_array < 2;
      PromiseStage stage(options, thread);
      stage.write_with_no_own();
      stage.faults.power_cut({.loss = san::PowerCut::Loss::everything});
      stage.crash_and_verify();
    }
  }
}

SCENARIO(a_promise_is_kept_by_a_restart) {
  PromiseStage stage(poisoned(seed));
  stage.write_with_no_own();
  stage.holds_owns = false;
  stage.faults.crash(stage.life(0));
  stage.cluster.machine(0).mount.inherited_files = {{stage.image.id(), {}}};
  stage.mount(0);
  stage.cluster.machine(0).mount.inherited_files.clear();
  stage.cluster.run(stage.cluster.volume(0).end_adoption());
  stage.must(stage.move_to(0).read(0, block_bytes), "P1");
  stage.finish({});
}

SCENARIO(a_promise_whose_data_never_landed_shows_nothing) {
  for (const ThreadId thread : both_threads) {
    PromiseStage stage(poisoned(seed), thread);
    stage.write_with_no_data();
    stage.must(stage.open(1, "image").open_for_writing().read(0, block_bytes));
    stage.crash_and_verify();
  }
}

SCENARIO(no_misread_in_a_replay_breaks_a_promise) {
  for (const unsigned misreads : {0b1, 0b10, 0b111}) {
    PromiseStage stage(poisoned(seed));
    stage.write_with_no_own();
    stage.twist = [&, due = misreads](Life&, const san::CommandView& command) mutable {
      const bool is_misread = stage.reads_the_block(command) && std::exchange(due, due / 2) % 2;
      return is_misread ? san::Treatment{flip_bit} : san::Treatment{};
    };
    stage.crash_and_verify();
  }
}

// The array gives the promised bytes once, although they are not there.
SCENARIO(no_misread_in_a_replay_keeps_a_promise) {
  PromiseStage stage(poisoned(seed));
  Bytes promised(2 * page_bytes), found(promised.size());
  const Sector first = first_sector(stage.block);
  san::Array& array = stage.cluster.array();
  stage.twist = [&](Life& sender, const san::CommandView& command) {
    if (!writes_data(command)) return san::Treatment{};
    promised = command.request.data;
    return stage.faults.hold(sender, command.id, hold_in_fabric, 1h);
  };
  stage.write_with_no_data();
  stage.twist = nullptr;
  array.peek(first, found);
  array.poke(first, promised);
  bool was_read = false;
  stage.cluster.audit = [&, faults = stage.cluster.audit](Life& life,
                                                          const san::AuditEvent& event) {
    faults(life, event);
    if (event.command && stage.reads_the_block(*event.command) && !std::exchange(was_read, true))
      stage.faults.later(1us, [&] { array.poke(first, found); });
  };
  stage.crash_and_verify();
}

SCENARIO(a_promised_page_that_cannot_be_read_delays_the_takeover) {
  PromiseStage stage(poisoned(seed));
  stage.write_with_no_own();
  stage.referee.note_failing_commands();
  stage.twist = [&](Life&, const san::CommandView& command) {
    return stage.reads_the_block(command) ? refusal : san::Treatment{};
  };
  stage.faults.crash(stage.life(0));
  stage.cluster.run_for(4 * stage.window());
  require(!stage.life(0).fate.recovered.has_come(), "P1", "a promise was passed over");
  stage.twist = nullptr;
  stage.crash_and_verify();
}

SCENARIO(no_change_reaches_promised_pages_before_their_own) {
  using Request = Task<Status> (*)(CheckedFile&);
  const Request changes[] = {
      [](CheckedFile& file) { return file.write(0, page_bytes); },
      [](CheckedFile& file) { return file.write(page_bytes, 2 * page_bytes); },
      [](CheckedFile& file) { return file.write(100, 100); },
      [](CheckedFile& file) { return file.zero(0, page_bytes, ZeroMode::punch, true); },
      [](CheckedFile& file) { return file.zero(0, block_bytes, ZeroMode::reserve, true); },
      [](CheckedFile& file) { return file.zero(0, block_bytes, ZeroMode::punch, true); },
      [](CheckedFile& file) { return file.truncate(100); },
  };
  for (const ThreadId thread : both_threads) {
    for (const Request change : changes) {
      PromiseStage stage(poisoned(seed), thread);
      stage.write_with_no_own();
      stage.begin(change(stage.image));
      stage.cluster.run_for(50ms);
      stage.begin(stage.image.write(9 * page_bytes, page_bytes));  // which may revive the block
      stage.cluster.run_for(50ms);
      stage.crash_and_verify();
    }
  }
}

SCENARIO(a_promise_leaves_out_the_pages_that_an_overwrite_may_be_changing) {
  PromiseStage stage(poisoned(seed));
  stage.must(stage.image.write(0, page_bytes));
  stage.wait_for_a_checkpoint();
  stage.hold_next_data_write(100ms);
  stage.begin(stage.image.write(0, page_bytes));
  stage.cluster.run_for(10ms);
  stage.write_with_no_own();
  stage.cluster.run_for(100ms);
  stage.crash_and_verify();
}

SCENARIO(a_promise_that_the_tail_has_passed_answers_nobody) {
  for (const ThreadId thread : both_threads) {
    PromiseStage stage(poisoned(seed), thread);
    stage.holds_owns = true;
    stage.hold_next_data_write(1500ms);
    stage.begin(stage.image.write(0, page_bytes));
    stage.cluster.run_for(1600ms);
    stage.crash_and_verify();
  }
}

SCENARIO(a_seal_and_a_release_wait_for_every_own) {
  for (const bool seals : {false, true}) {
    PromiseStage stage(poisoned(seed));
    stage.write_with_no_own();
    const auto& done = stage.begin(seals ? stage.take("t") : stage.image.set_access(Access::none));
    stage.cluster.run_for(200ms);
    require(!done, "P1", "a promise was left open");
    stage.let_owns_go();
    stage.wait_until([&] { return done.has_value(); }, "it has ended");
    require(!seals || stage.verify(0, stage.image, "t"), "P11", "there is no snapshot");
    stage.crash_and_verify();
  }
}

SCENARIO(a_write_that_failed_but_landed_joins_no_snapshot) {
  PromiseStage stage(poisoned(seed));
  stage.referee.note_failing_commands();
  stage.twist = [](Life&, const san::CommandView& command) {
    return writes_data(command) ? san::Treatment{fail_late} : san::Treatment{};
  };
  require(!stage.cluster.run(stage.image.write(0, page_bytes)), "progress", "it did not fail");
  stage.twist = nullptr;
  stage.must(stage.take("t"));
  const PageMask sealed = stage.content().map()->loaded_versions({}).front().mask;
  CheckedFile& next = stage.crash_and_move_to(1);
  stage.must(next.read(0, page_bytes));
  require(next.handle().image().content()->map()->loaded_versions({}).front().mask == sealed, "P11",
          "a replay has changed a snapshot");
  stage.finish({});
}

// While the reader's command is on its way, nothing happens; or the `own` and an overwrite land; or
// a checkpoint passes them too.
SCENARIO(a_reader_on_another_host_sees_what_was_answered_on_a_promise) {
  for (const Duration delay : {0ms, 100ms, 2000ms}) {
    PromiseStage stage(poisoned(seed));
    CheckedFile& reader = stage.open(1, "image").open_for_writing();
    stage.write_with_no_own();
    stage.must(stage.image.sync());
    stage.tripwire.arm([&](Life&, const auto& command) { return stage.reads_the_block(command); },
                       0,
                       [&](Life& sender, const san::CommandView& command) {
                         return stage.faults.hold(sender, command.id, hold_in_fabric, delay + 1ms);
                       });
    const auto& read = stage.begin(reader.read(page_bytes + 100, page_bytes));
    stage.cluster.run_for(20ms);
    stage.let_owns_go();
    stage.must(stage.image.write(0, page_bytes));
    // So many records that the journal overwrites the place at which the reader would go on.
    for (uint64_t size = 1; delay > 1s && size < 300; ++size)
      stage.must(stage.image.truncate(4 * block_bytes + size));
    stage.wait_until([&] { return read.has_value(); }, "the read has ended");
    require(read->has_value(), "P10", "the read failed");
    stage.finish({});
  }
}

SCENARIO(a_host_keeps_its_open_promises_few) {
  constexpr uint64_t length = max_promised_pages * page_bytes;
  PromiseStage stage(poisoned(seed));
  stage.populate(stage.image, 2, 2);
  stage.must(stage.take("t"));
  stage.holds_owns = true;
  for (uint64_t offset = 0; offset < 4 * block_bytes; offset += length)
    stage.begin(stage.image.write(offset, length));
  stage.cluster.run_for(200ms);
  require(stage.promised_bytes / 2 == Promises::max_open_bytes, "P5", "it has promised {} bytes",
          stage.promised_bytes / 2);
  stage.crash_and_verify();
}

SCENARIO(nothing_is_promised_where_unmapped_sectors_read_as_anything) {
  ClusterOptions options = poisoned(seed);
  options.array.unmap_zeroes = false;
  PromiseStage stage(options);
  stage.must(stage.image.write(0, page_bytes));
  require(stage.promised_bytes == 0, "P5", "no replay could judge this promise");
  stage.finish({});
}

// The referee cannot know which bytes were written, so this file is its own judge.
SCENARIO(a_guest_that_changes_its_buffer_breaks_no_promise) {
  PromiseStage stage(poisoned(seed));
  Volume& volume = stage.cluster.volume(0);
  const auto file = stage.must(volume.create(root_directory, "own", {0644})).handle;
  Bytes data(8 * page_bytes, 0x81);
  const iovec buffer = as_iovec(data);
  stage.must(file->write(0, {&buffer, 1}));
  stage.must(take_snapshots({file->image().content().get()}, "s", {}));
  stage.wait_for_a_checkpoint();
  std::ranges::fill(data, 0x82);
  stage.holds_owns = true;
  stage.tripwire.arm([](Life&, const auto& command) { return writes_data(command); }, 0,
                     [&](Life&, const san::CommandView&) {
                       data.back() = 0x83;
                       return san::Treatment{busy};
                     });
  stage.must(file->write(0, {&buffer, 1}));
  stage.holds_owns = false;
  stage.crash_and_move_to(1);
  const auto heir = stage.must(stage.cluster.volume(1).open(file->image().id()));
  stage.must(heir->read(0, {&buffer, 1}));
  require(data.front() == 0x82, "P1", "an answered write is lost");
  stage.must(heir->close());
  std::ignore = stage.cluster.run(file->close());
  delete_snapshots_of(stage, 1, "own");
  stage.must(stage.cluster.volume(1).unlink(root_directory, "own"));
  stage.finish({});
}

}  // namespace
}  // namespace atsfs::sim
