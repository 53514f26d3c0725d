#include <gmock/gmock.h>
#include <malloc.h>

#include "base/hooks.h"
#include "tests/upgrade/old_cluster.h"
#include "upgrade/format_one.h"

namespace atsfs {
namespace {

using check::must;
using testing::HasSubstr;
using testing::IsEmpty;
using enum san::Effect;

constexpr std::array both_fencings{Fencing::reservations, Fencing::timed};

void expect_converted(OldCluster& cluster) {
  EXPECT_FALSE(cluster.is_format_one());
  EXPECT_THAT(cluster.findings(), IsEmpty());
  EXPECT_TRUE(cluster.has_all_data());
  EXPECT_TRUE(cluster.new_blocks_are_zeros());
  EXPECT_TRUE(cluster.has_all_data());
}

bool is_a_change(const san::CommandView& command) {
  using enum san::Operation;
  return command.operation != read && command.operation != reserve_in && command.operation != other;
}

// Hundreds of unused places get their record by the same one command. A few stand for all.
bool is_a_distinct_change(const san::CommandView& command) {
  if (command.operation != san::Operation::compare_and_write) return is_a_change(command);
  const bool fills_a_place = is_all_zeros(std::span(command.request.data).first(sector_bytes));
  return !fills_a_place || command.ranges.front().first % 61 == 0;
}

// Begins a conversion, and runs it until it has sent the command that `counts` after `skip` others.
// Null if it ends first.
OldCluster::Run* convert_until(OldCluster& cluster, uint64_t skip, san::Treatment treatment,
                               std::function<bool(const san::CommandView&)> counts = is_a_change) {
  uint64_t seen = 0;
  OldCluster::Run& run = cluster.begin_conversion("first");
  cluster.array().intercept([&](const san::CommandView& command) {
    return counts(command) && seen++ == skip ? treatment : san::Treatment{};
  });
  cluster.world().run_until([&] { return seen > skip || run.outcome; }, 1h);
  cluster.array().intercept(nullptr);
  return seen > skip ? &run : nullptr;
}

TEST(Conversion, KeepsTheData) {
  for (Fencing fencing : both_fencings) {
    OldCluster cluster(1, fencing);
    EXPECT_THAT(cluster.mount(0).error().message, HasSubstr("run 'atsfs upgrade'"));
    EXPECT_TRUE(must(cluster.convert()));
    EXPECT_FALSE(must(cluster.convert("again")));
    expect_converted(cluster);
    EXPECT_EQ(must(cluster.run(cluster.volume(0).switch_on({}))), Features::all());
  }
}

enum class Cut { whole, torn, held_in_fabric, held_inside, power_cut, cache_emptied };

// False if the conversion ended before that step.
bool cut_off_and_resume(Fencing fencing, Cut cut, uint64_t step) {
  SCOPED_TRACE(fmt::format("fencing {} cut {} step {}", int(fencing), int(cut), step));
  OldCluster cluster(step, fencing, step % 2 == int(cut) % 2);
  const san::Treatment treatments[] = {{}, {tear, true}, {hold_in_fabric}, {hold_inside}, {}, {}};
  OldCluster::Run* first = convert_until(cluster, step, treatments[int(cut)], is_a_distinct_change);
  if (!first) return false;
  first->device->abandon("killed");
  cluster.run_for(1ms);
  if (cut == Cut::power_cut) cluster.power_cut({.garbage = true});
  if (cut == Cut::cache_emptied) cluster.power_cut({san::PowerCut::Loss::everything, true});

  // The old program takes the volume only as it was, and the new one only as it should be.
  EXPECT_TRUE(!cluster.is_format_one() || cluster.is_as_it_was());
  if (Status mounted = cluster.mount(0); mounted) {
    EXPECT_TRUE(cluster.has_all_data());
    must(cluster.unmount(0));
  } else {
    EXPECT_THAT(mounted.error().message, HasSubstr("run 'atsfs upgrade'"));
  }

  // Timed fencing assumes that no command is held for long.
  if (fencing == Fencing::timed) {
    cluster.world().schedule(step % 2 ? 1s : 0s, [&] { cluster.array().clear_faults(); });
  }
  Result<bool> resumed = cluster.convert("second");
  if (failed_with(resumed, Code::busy)) resumed = cluster.convert("third");  // as it advises
  must(resumed);
  EXPECT_TRUE(cluster.new_blocks_are_zeros());
  cluster.array().clear_faults();
  cluster.run_for(5s);  // for the filling file to be freed
  expect_converted(cluster);
  return true;
}

class ConversionCutOff : public testing::TestWithParam<std::tuple<Fencing, int>> {};
INSTANTIATE_TEST_SUITE_P(, ConversionCutOff,
                         testing::Combine(testing::ValuesIn(both_fencings),
                                          testing::Range(0, int(Cut::cache_emptied) + 1)));

TEST_P(ConversionCutOff, AnywhereIsResumed) {
  // Or most of the time goes into faulting in each trial's memory afresh.
  mallopt(M_MMAP_THRESHOLD, 16 * MiB);
  mallopt(M_TRIM_THRESHOLD, GiB);
  const auto [fencing, cut] = GetParam();
  uint64_t step = 0;
  while (!HasFailure() && cut_off_and_resume(fencing, Cut(cut), step)) ++step;
  EXPECT_GE(step, 40u);
}

// A run of bad reads, from each read of the region table on. Such a region used to pass for
// damaged, and kept its `zeroed`, or had its new map blocks marked free.
TEST(Conversion, TakesNoMisreadRegionForDamaged) {
  for (san::Effect fault : {flip_bit, medium_error}) {
    for (uint64_t skip = 0, hits = 1; hits > 0 && !HasFailure(); ++skip) {
      SCOPED_TRACE(fmt::format("fault {} after {} reads", int(fault), skip));
      OldCluster cluster(skip, Fencing::reservations);
      const Geometry& geometry = cluster.geometry();
      const san::SectorRange regions{geometry.region_table.value, geometry.regions};
      uint64_t seen = hits = 0;
      cluster.array().intercept([&](const san::CommandView& command) {
        const bool strikes = command.operation == san::Operation::read &&
                             command.ranges.front().overlaps(regions) && seen++ >= skip &&
                             hits < 12;
        hits += strikes;
        return strikes ? san::Treatment{fault} : san::Treatment{};
      });
      // It may refuse, and is then run again.
      for (int run = 0; !cluster.convert(fmt::format("run{}", run)); ++run) ASSERT_LT(run, 12);
      cluster.array().intercept(nullptr);
      for (RegionIndex index; index.value < geometry.regions; ++index) {
        EXPECT_FALSE(cluster.region(index).zeroed);
      }
      EXPECT_THAT(cluster.findings(), IsEmpty());
    }
  }
}

// An old daemon that has registered and read the superblock, and has yet to take a slot.
class OldJoiner {
 public:
  explicit OldJoiner(OldCluster& cluster) : cluster_(cluster), device_(cluster.open_device("old")) {
    if (!cluster.old().superblock.timed_fencing) {
      must(cluster.run(device_.register_key(make_key(KeyKind::host, 0x100))));
    }
  }

  bool join() {
    const Sector address = cluster_.geometry().slot({3});
    SectorBytes live;
    cluster_.array().peek(address, before_);
    if (!decode<OldSlot>(before_, cluster_.geometry(), address)) return false;
    encode(OldSlot{{.state = SlotState::live, .number = 1, .name = "old"}}, cluster_.geometry(),
           address, {2}, live);
    return cluster_.run(device_.compare_and_write(address, before_, live, Lane::control))
        .value_or(false);
  }
  void vanish() { cluster_.array().poke(cluster_.geometry().slot({3}), before_); }

 private:
  struct OldSlot : SlotRecord {
    static constexpr Magic magic{'S', 'L', 'O', 'T'};
  };

  OldCluster& cluster_;
  Device& device_;
  SectorBytes before_{};
};

TEST(Conversion, RefusesWhileAHostIsMountedOrUnrecovered) {
  OldCluster cluster(1, Fencing::reservations);
  OldJoiner host(cluster);
  ASSERT_TRUE(host.join());
  const size_t keys = cluster.array().reservations().registrations.size();
  const Error refusal = cluster.convert().error();
  EXPECT_EQ(refusal.code, Code::busy);
  EXPECT_THAT(refusal.message, HasSubstr("'atsfs evict URL old'"));
  EXPECT_EQ(cluster.array().reservations().registrations.size(), keys);
  host.vanish();
  EXPECT_TRUE(cluster.is_as_it_was());
}

struct Race {
  uint64_t joins = 0, conversions = 0, both = 0;
};

// The joiner takes its slot before each command of the conversion in turn.
Race race_an_old_joiner(Fencing fencing) {
  Race race;
  for (uint64_t step = 0; race.conversions + race.both < 8; ++step) {
    OldCluster cluster(step, fencing);
    OldJoiner host(cluster);
    OldCluster::Run* run = convert_until(cluster, step, {hold_in_fabric},
                                         [](const san::CommandView&) { return true; });
    if (!run) break;
    const bool joined = host.join();
    cluster.array().clear_faults();
    const bool converted = cluster.wait_for(*run).has_value();
    ++(joined && converted ? race.both : joined ? race.joins : race.conversions);
    EXPECT_TRUE(joined || converted);
    host.vanish();
    EXPECT_TRUE(converted || (cluster.is_format_one() && cluster.is_as_it_was()));
  }
  return race;
}

TEST(Conversion, AndAnOldJoinerNeverBothWin) {
  for (Fencing fencing : both_fencings) {
    const Race race = race_an_old_joiner(fencing);
    EXPECT_EQ(race.both, 0u);
    EXPECT_GT(race.joins, 5u);
    EXPECT_GT(race.conversions, 5u);
  }
}

// No pause is needed for this: its paths may have been down since it read the superblock.
TEST(Conversion, LeavesNoSlotForAnOldJoinerThatComesAfterwards) {
  OldCluster cluster(1, Fencing::timed);
  OldJoiner host(cluster);
  must(cluster.convert());
  EXPECT_FALSE(host.join());
}

TEST(Conversion, WithTimedFencingWaitsForAnOldJoiner) {
  OldCluster cluster(1, Fencing::timed);
  OldJoiner host(cluster);
  OldCluster::Run& run = cluster.begin_conversion("upgrade");
  cluster.run_for(cluster.old().superblock.max_io_delay);
  ASSERT_FALSE(cluster.is_format_one());
  ASSERT_TRUE(host.join());
  EXPECT_TRUE(failed_with(cluster.wait_for(run), Code::busy));
  host.vanish();
  EXPECT_TRUE(cluster.is_format_one() && cluster.is_as_it_was());
}

// It wakes up, in its first step, when another has finished and hosts are at work.
bool stalled_conversion_writes_again(Fencing fencing) {
  OldCluster cluster(1, fencing);
  const Sector regions = cluster.geometry().region_table;
  auto is_first_steps_read = [&](const san::CommandView& command) {
    SectorBytes bytes;
    cluster.array().peek(superblock_address, bytes);
    const auto volume = decode_superblock(bytes, superblock_address);
    return volume && volume->superblock.conversion_stage == 2 &&
           command.operation == san::Operation::read &&
           command.ranges.front().first == regions.value;
  };
  OldCluster::Run* stalled = convert_until(cluster, 0, {hold_reply}, is_first_steps_read);
  EXPECT_TRUE(must(cluster.convert("second")));
  EXPECT_TRUE(cluster.has_all_data());
  bool has_written = false;
  cluster.array().audit([&](const san::AuditEvent& event) {
    has_written |= event.kind == san::EventKind::executed && event.nexus->host() == "first" &&
                   is_a_change(*event.command) && !event.command->ranges.empty() &&
                   event.command->ranges.front().first >= regions.value;
  });
  cluster.array().clear_faults();
  EXPECT_FALSE(cluster.wait_for(*stalled));
  cluster.array().audit(nullptr);
  return has_written;
}

TEST(Conversion, ThatWasOvertakenWritesNoMore) {
  for (Fencing fencing : both_fencings) EXPECT_FALSE(stalled_conversion_writes_again(fencing));
}

TEST(Conversion, FitsPagedJournalsIntoTheOldSpaceOrRefuses) {
  for (uint32_t hosts = 1; hosts <= max_host_slots; ++hosts) {
    for (uint32_t old_capacity : {16, 17, 64, 100, 8192}) {
      SCOPED_TRACE(fmt::format("{} hosts, {} sectors", hosts, old_capacity));
      SectorBytes bytes = format_one::encode_superblock(OldCluster::saved(), {}, {1});
      Encoder{std::span(bytes).subspan(envelope_bytes + 4)}(hosts, old_capacity);
      seal(bytes);
      const auto volume = format_one::decode_superblock(bytes, {}).value();
      if (!volume) {
        ASSERT_TRUE(hosts * old_capacity * KiB < 3 * MiB || old_capacity < 32);
        continue;
      }
      ASSERT_EQ(format_one::encode_superblock(*volume, {}, {1}), bytes);
      const Geometry& geometry = volume->geometry;
      const uint64_t old_journals = 128 + round_up(hosts + 4, 128) + round_up(4 * (hosts + 4), 128);
      ASSERT_EQ(geometry.region_table.value,
                old_journals + round_up(2 * hosts * old_capacity, 128));
      const Sector last =
          geometry.journal({uint16_t(hosts - 1)}, {geometry.journal_capacity - 1}, 1);
      ASSERT_GE(geometry.between_journal_copies(), block_sectors);
      ASSERT_TRUE(last.value % page_sectors == 0 && last + page_sectors <= geometry.region_table);
    }
  }
}

#ifdef ATSFS_TEST_HOOKS
TEST(Conversion, NeedsEachOfItsGuards) {
  remove_guard("conversion_looks_again");
  for (Fencing fencing : both_fencings) EXPECT_GT(race_an_old_joiner(fencing).both, 0u);
  remove_guard("conversion_fences_hosts");
  EXPECT_TRUE(stalled_conversion_writes_again(Fencing::reservations));
  remove_guard("overtaken_conversion_stops");
  EXPECT_TRUE(stalled_conversion_writes_again(Fencing::timed));
  remove_guard("conversion_distrusts_zeros");
  OldCluster cluster(1, Fencing::reservations);
  must(cluster.convert());
  EXPECT_FALSE(cluster.new_blocks_are_zeros());
  remove_guard("");
}
#endif

}  // namespace
}  // namespace atsfs
