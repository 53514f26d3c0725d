// A change to part of a physical sector harms nothing beside it. In every run of any kind, the
// cluster also requires that each plain write covers whole pages.
#include "tests/simulation/scenarios.h"
#include "tests/simulation/stage.h"

namespace atsfs::sim {
namespace {

using enum san::Effect;
using san::Operation;

constexpr uint64_t synced_bytes = 160 * KiB;
constexpr san::PowerCut ruinous_cut{.loss = san::PowerCut::Loss::everything, .garbage = true};

// Host 0 has an image whose start is synced.
class Story : public Stage {
 public:
  explicit Story(ClusterOptions options) : Stage(std::move(options)), image(create(0, "image")) {
    tripwire.arm(
        [](Life&, const san::CommandView& command) {
          return command.operation == Operation::write && !writes_metadata(command) &&
                 command.request.data.front() != 0;
        },
        0,
        [this](Life&, const san::CommandView& command) {
          data = {round_down(command.ranges.front().first, block_sectors), block_sectors};
          return san::Treatment{};
        });
    must(image.write(0, synced_bytes));
    must(image.sync());
  }

  // Each of the next so many such commands to the image's data.
  void treat(Operation operation, san::Treatment how, uint64_t count = 1) {
    cluster.intercept = [=, this](Life&, const san::CommandView& command) mutable {
      const bool is_hit =
          count > 0 && command.operation == operation && command.ranges.front().overlaps(data);
      count -= is_hit;
      return is_hit ? how : san::Treatment{};
    };
  }
  void cut_the_power() {
    referee.note_outage(1s);
    cluster.power_cut(ruinous_cut);
  }
  void read_back() {
    must(image.sync());
    must(image.read(0, synced_bytes), "P1");
  }

  CheckedFile& image;
  san::SectorRange data;
};

using Change = Task<Status> (*)(CheckedFile&);

// None covers a whole page, so none may leave garbage anywhere.
constexpr Change small_changes[] = {
    [](CheckedFile& image) { return image.write(3000, 80); },
    [](CheckedFile& image) { return image.write(sector_bytes, sector_bytes); },
    [](CheckedFile& image) { return image.write(63 * sector_bytes, page_bytes); },
    [](CheckedFile& image) { return image.zero(KiB, page_bytes, ZeroMode::punch, true); },
    [](CheckedFile& image) { return image.zero(100, 1000, ZeroMode::reserve, true); },
    [](CheckedFile& image) { return image.truncate(synced_bytes - 700); },
};

SCENARIO(a_small_change_that_is_cut_off_spoils_no_neighbour) {
  for (Change change : small_changes) {
    for (bool has_fua : {true, false}) {
      for (uint64_t step = 0; step < 6; ++step) {
        ClusterOptions options = small_cluster(seed, 2);
        options.array.force_unit_access = has_fua;
        Story story(options);
        const bool host_dies = step % 2;
        bool is_cut_off = false;
        story.tripwire.arm_for_step(story.life(0), step / 2, [&](Life&, const san::CommandView&) {
          is_cut_off = true;
          return san::Treatment{hold_reply};
        });
        const auto& changed = story.begin(change(story.image));
        story.wait_until([&] { return changed || is_cut_off; }, "the change is under way");
        story.cluster.intercept = nullptr;
        story.cluster.run_for(1ms);
        if (host_dies) story.faults.crash(story.life(0));
        story.cut_the_power();
        if (host_dies) {
          story.wait_for_recovery(story.life(0));
          story.must(story.open(1, "image").read(0, synced_bytes), "P1");
        } else {
          story.wait_until([&] { return changed.has_value(); }, "the change has returned");
          story.read_back();
        }
        story.finish({});
      }
    }
  }
}

SCENARIO(the_ends_of_a_large_write_are_not_torn) {
  ClusterOptions options = with_workers(seed);
  options.array.transfer_limit = 64 * KiB + sector_bytes;
  Story story(options);
  story.must(story.image.set_access(Access::exclusive));
  constexpr ThreadId worker{1};
  story.wait_until([&] { return story.life(0).volume().can_use(worker); }, "it has a session");
  story.image.use_thread(worker);
  for (uint64_t length : {sector_bytes, 32 * KiB, 140 * KiB}) {
    story.must(story.image.read(0, KiB));  // which brings a Shortcut
    story.treat(Operation::write, {.effect = tear, .garbage = true}, 2);
    story.must(story.image.write(sector_bytes, length));
    story.read_back();
  }
  story.finish({});
}

constexpr Duration round_trip = 1ms;

ClusterOptions with_a_steady_array(uint64_t seed) {
  ClusterOptions options = small_cluster(seed, 2);
  options.array.volatile_cache = false;
  options.array.service_delay = {round_trip / 2, round_trip / 2};
  options.array.fabric_delay = options.array.reply_delay = {round_trip / 4, round_trip / 4};
  return options;
}

// One read, and then all eight comparisons.
SCENARIO(a_misaligned_page_takes_two_round_trips) {
  constexpr int writes = 20;
  Story story(with_a_steady_array(seed));
  const Duration began = story.cluster.world().elapsed();
  for (int write = 0; write < writes; ++write)
    story.must(story.image.write(63 * sector_bytes, page_bytes));
  const Duration each = (story.cluster.world().elapsed() - began) / writes;
  require(each < round_trip * 5 / 2, "progress", "a write took {}", format_duration(each));
  story.read_back();
  story.finish({});
}

// A log, a text file, a partition at sector 63, and tar. Each runs over old data, and over zeros.
SCENARIO(a_series_of_small_writes_takes_one_round_trip_each) {
  constexpr int writes = 60;
  const std::pair<uint64_t, uint64_t> series[] = {
      {0, sector_bytes}, {0, 700}, {63 * sector_bytes, page_bytes}, {0, 10 * KiB}};
  for (const auto& [start, length] : series) {
    Story story(with_a_steady_array(seed));
    story.must(story.image.write(0, MiB));
    story.must(story.image.write(2 * MiB - page_bytes, page_bytes));
    for (const uint64_t first : {start, MiB + start}) {
      const Duration began = story.cluster.world().elapsed();
      for (int write = 0; write < writes; ++write)
        story.must(story.image.write(first + write * length, length));
      const Duration each = (story.cluster.world().elapsed() - began) / writes;
      require(each < round_trip * 11 / 10, "progress", "a write of {} from {} took {}", length,
              first, format_duration(each));
    }
    story.must(story.image.verify());
    story.finish({});
  }
}

// As savevm does: qcow2 pads each piece to the end of its cluster, and the next goes over that.
// With no cache QEMU widens both to whole sectors. The second round trip records the size.
SCENARIO(appends_over_their_own_padding_take_two_round_trips_each) {
  constexpr uint64_t piece = 128 * KiB + 266, qcow2_cluster = 64 * KiB, pieces = 60;
  for (const uint64_t unit : {uint64_t(1), sector_bytes}) {
    Story story(with_a_steady_array(seed));
    auto write = [&](uint64_t begin, uint64_t end) {
      begin = round_down(begin, unit);
      story.must(story.image.write(begin, round_up(end, unit) - begin));
    };
    const Duration began = story.cluster.world().elapsed();
    for (uint64_t end = MiB + piece; end <= MiB + pieces * piece; end += piece) {
      write(end - piece, end);
      write(end, round_up(end, qcow2_cluster));
    }
    const Duration each = (story.cluster.world().elapsed() - began) / int64_t(2 * pieces);
    require(each < round_trip * 22 / 10, "progress", "an append took {}", format_duration(each));
    story.must(story.image.verify());
    story.finish({});
  }
}

SCENARIO(a_wrong_guess_brings_back_no_old_bytes) {
  Story story(with_workers(seed));
  story.must(story.image.set_access(Access::exclusive));
  constexpr ThreadId worker{1};
  story.wait_until([&] { return story.life(0).volume().can_use(worker); }, "it has a session");
  story.image.use_thread(worker);
  for (uint64_t offset = 0; offset < 2 * page_bytes; offset += 300) {
    story.must(story.image.write(offset, 300));
    story.must(story.image.read(0, 3 * page_bytes));
    story.cluster.run_for(1s);
    story.must(story.image.read(0, KiB));  // which brings a Shortcut
    story.must(story.image.write(0, 3 * page_bytes));
  }
  story.finish({});
}

SCENARIO(small_writes_leave_heartbeats_room_at_the_arrays_one_lock) {
  constexpr size_t hosts = 6;
  constexpr uint64_t writes = 64;
  ClusterOptions options = small_cluster(seed, hosts);
  options.array.compare_lock_time = 1ms;
  fit_array(options, 32);
  Stage stage(options);
  std::vector<CheckedFile*> images;
  for (size_t host = 0; host < hosts; ++host) {
    images.push_back(&stage.create(host, fmt::format("image{}", host)));
    for (uint64_t block = 0; block < 4; ++block) stage.must(images.back()->write(block * MiB, MiB));
  }
  for (int burst = 0; burst < 10; ++burst) {
    std::vector<const std::optional<Status>*> outcomes;
    for (uint64_t write = 0; write < hosts * writes; ++write)
      outcomes.push_back(
          &stage.begin(images[write % hosts]->write(write / hosts * page_bytes, 2 * KiB)));
    // All at once, they would be 1.5 s of work in front of a heartbeat.
    while (!std::ranges::all_of(outcomes, &std::optional<Status>::has_value)) {
      stage.cluster.run_for(20ms);
      for (size_t host = 0; host < hosts; ++host) {
        const Duration silence = stage.cluster.world().elapsed() - stage.life(host).fate.last_beat;
        require(silence < 1300ms, "P8", "no heartbeat for {}", format_duration(silence));
      }
    }
  }
  stage.finish({});
}

SCENARIO(no_resend_undoes_a_small_write) {
  Story story(small_cluster(seed, 2));
  story.must(story.image.write(0, 2 * page_bytes));
  story.must(story.image.write(page_bytes + 100, 1000));
  story.cut_the_power();
  story.read_back();
  story.finish({});
}

SCENARIO(a_misread_never_passes_for_a_small_write) {
  Story story(small_cluster(seed, 2));
  story.treat(Operation::read, {flip_bit}, 2);
  story.must(story.image.write(100, 80));
  story.read_back();
  story.finish({});
}

SCENARIO(no_write_lands_within_the_comparison_of_a_small_one) {
  ClusterOptions options = small_cluster(seed, 2);
  options.array.loose_compare_and_write = true;
  Story story(options);
  story.faults.hinder(story.life(0),
                      {hold_inside,
                       {.operations = {Operation::compare_and_write}, .sectors = {story.data}},
                       100ms});
  story.begin(story.image.write(100, 80));
  story.cluster.run_for(10ms);
  story.must(story.image.write(0, page_bytes));
  story.cluster.run_for(200ms);
  story.read_back();
  story.finish({});
}

SCENARIO(a_handoff_waits_for_a_small_write) {
  ClusterOptions options = small_cluster(seed, 2);
  options.array.loose_compare_and_write = true;
  Story story(options);
  CheckedFile& target = story.open(1, "image");
  story.faults.hinder(
      story.life(0),
      {hold_inside, {.operations = {Operation::compare_and_write}, .sectors = {story.data}}, 1s});
  story.begin(story.image.write(100, 80));
  story.cluster.run_for(10ms);
  story.must(story.client(0).handoff(target.id(), "h1", HandoffMode::release));
  story.must(target.write(0, page_bytes));
  story.cluster.run_for(2s);
  story.close(target);
  CheckedFile& next = story.open(0, "image");
  story.must(next.set_access(Access::exclusive));
  story.must(next.read(0, page_bytes));
  story.finish({});
}

// What landed of the failed write is in the array's cache, and in no log.
SCENARIO(a_failed_write_takes_no_later_small_one_with_it) {
  Story story(small_cluster(seed, 2));
  story.referee.note_failing_commands();
  story.treat(Operation::write, {tear}, UINT64_MAX);
  require(!story.cluster.run(story.image.write(0, page_bytes)), "progress", "it did not fail");
  story.cluster.intercept = nullptr;
  story.must(story.image.write(100, 80));
  story.cut_the_power();
  story.read_back();
  story.finish({});
}

// The next holder knows of no failure. The file's time is published while the write is still being
// tried, so the second publish has nothing else to flush for.
SCENARIO(a_failed_write_takes_no_small_one_of_the_next_holder_with_it) {
  Story story(small_cluster(seed, 2));
  story.referee.note_failing_commands();
  story.treat(Operation::write, {tear}, UINT64_MAX);
  const std::optional<Status>& written = story.begin(story.image.write(0, page_bytes));
  story.cluster.run_for(10ms);
  story.must(story.image.handle().publish());
  require(!written, "progress", "it failed too soon");
  story.wait_until([&] { return written.has_value(); }, "the write has ended");
  require(!*written, "progress", "it did not fail");

  bool is_flushed = false;
  story.cluster.intercept = [&](Life& life, const san::CommandView& command) {
    is_flushed |= &life == &story.life(0) && command.operation == Operation::flush;
    return san::Treatment{};
  };
  story.must(story.image.handle().publish());
  story.cluster.intercept = nullptr;
  require(is_flushed, "progress", "a failed write was left in the cache");

  story.close(story.image);
  CheckedFile& next = story.open(1, "image");
  story.must(next.write(100, 80));
  story.cut_the_power();
  story.must(next.read(0, synced_bytes), "P1");
  story.finish({});
}

}  // namespace
}  // namespace atsfs::sim
