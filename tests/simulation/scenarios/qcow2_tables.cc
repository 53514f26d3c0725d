// No plain write or zeroing ever reaches a qcow2 image's table, for only those can be torn.
// tests/filesystem/test_qcow2_tables.py tears them under a real QEMU.
#include "image/image.h"
#include "layout/qcow2.h"
#include "map/snapshots.h"
#include "tests/simulation/cluster/plane_driver.h"
#include "tests/simulation/dice.h"
#include "tests/simulation/scenarios.h"
#include "tests/simulation/stage.h"

namespace atsfs::sim {
namespace {

using san::Operation;

// The places in the image, which is one block long.
constexpr uint64_t cluster_bytes = 64 * KiB;
constexpr uint64_t refcount_table = 1 * cluster_bytes, refcounts = 2 * cluster_bytes;
constexpr uint64_t l1_table = 3 * cluster_bytes, l2_table = 4 * cluster_bytes;
constexpr uint64_t data = 5 * cluster_bytes, spare = 6 * cluster_bytes;
constexpr uint64_t snapshot_table = 7 * cluster_bytes, snapshots_l1 = 8 * cluster_bytes;
constexpr uint64_t snapshots_l2 = 9 * cluster_bytes;
constexpr uint64_t header_field_for_snapshots = 60;
constexpr ThreadId worker{1};

struct Sent {
  uint64_t reads = 0, comparisons = 0, plain = 0;

  bool operator==(const Sent&) const = default;
};

// The referee knows nothing of the image's bytes, and finds it empty at the end.
class Story : public Stage {
 public:
  explicit Story(ClusterOptions options) : Stage(std::move(options)) {
    take_up(create(0, "image"));
    must(file->truncate(block_bytes));
    std::ranges::copy(qcow2::magic, bytes.begin());
    set(4, 3, 4), set(20, 16, 4);
    set(36, cluster_bytes / qcow2::entry_bytes, 4), set(40, l1_table);
    set(48, refcount_table), set(56, 1, 4);
    set(header_field_for_snapshots, 2, 4), set(64, snapshot_table);
    set(refcount_table, refcounts), set(l1_table, l2_table | uint64_t(1) << 63);
    set(snapshot_table + 14, 5, 2);  // the first has a name and no table, so it takes 48 bytes
    set(snapshot_table + 48, snapshots_l1), set(snapshot_table + 56, 1, 4);
    set(snapshots_l1, snapshots_l2);
    write(0, block_bytes);
    write(data, page_bytes);
  }

  void take_up(CheckedFile& next) {
    file = &next;
    must(file->set_access(Access::exclusive));
  }
  void move_to(size_t next) {
    front_end.reset();
    close(*file);
    host = next;
    take_up(open(host, "image"));
  }
  void set(uint64_t offset, uint64_t number, uint64_t width = 8) {
    for (; width-- > 0; number >>= 8) bytes[offset + width] = uint8_t(number);
  }

  // What reaches those bytes meanwhile.
  Sent watch(uint64_t offset, uint64_t length, const std::function<void()>& action) {
    Content& content = *file->handle().image().content();
    const Location place = content.map()->locate(the_core, Intent::write, {}, 0, PageRun::whole());
    const san::SectorRange range{sector_of(place.block, offset).value, length / sector_bytes};
    Sent sent;
    cluster.intercept = [&](Life&, const san::CommandView& command) {
      if (command.ranges.empty() || !command.ranges.front().overlaps(range))
        return san::Treatment{};
      sent.reads += command.operation == Operation::read;
      sent.comparisons += command.operation == Operation::compare_and_write;
      sent.plain +=
          command.operation == Operation::write || command.operation == Operation::write_same;
      const bool is_refused = refused_reads > 0 && command.operation == Operation::read;
      refused_reads -= is_refused;
      return is_refused ? san::Treatment{san::Effect::medium_error} : san::Treatment{};
    };
    action();
    cluster.intercept = nullptr;
    return sent;
  }
  Task<Status> write_from_thread(uint64_t offset, uint64_t length) {
    if (!front_end) front_end.emplace(life(host), file->handle());
    const iovec from{&bytes[offset], length};
    co_await life(host).thread(thread).enter();
    const Status status = co_await front_end->write(thread, offset, {&from, 1});
    co_await life(host).runtime().enter();
    co_return status;
  }
  void write(uint64_t offset, uint64_t length) { must(write_from_thread(offset, length)); }
  // As QEMU does: one entry changes, and the whole cluster is written.
  Sent update(uint64_t cluster_at) {
    ++bytes[cluster_at + 9 * KiB + 7];
    return watch(cluster_at, cluster_bytes, [&] { write(cluster_at, cluster_bytes); });
  }
  void require_table(uint64_t offset) {
    write(data, page_bytes);  // which brings a Shortcut
    const Sent sent = update(offset);
    require(sent.plain == 0, "P1", "the table at {} could have been torn", offset);
    require(sent.comparisons == 1, "progress", "{} sectors were sent for one", sent.comparisons);
  }
  void require_data(uint64_t offset) {
    require(update(offset) == Sent{.plain = 1}, "progress", "data at {} was compared", offset);
  }
  void end() {
    Bytes found(bytes.size());
    const iovec into = as_iovec(found);
    must(file->handle().read(0, {&into, 1}));
    require(found == bytes, "P1", "the image is not as it was written");
    must(file->truncate(0));
    front_end.reset();
    finish({});
  }

  Bytes bytes = Bytes(block_bytes);
  size_t host = 0;
  ThreadId thread = the_core;
  CheckedFile* file = nullptr;
  std::optional<FrontEnd> front_end;
  uint64_t refused_reads = 0;
};

SCENARIO(only_the_changed_sectors_of_a_qcow2_table_are_sent) {
  Story story(with_workers(seed));
  for (const size_t host : {1, 0}) {
    story.wait_until([&] { return story.life(story.host).volume().can_use(worker); }, "it can");
    for (const ThreadId thread : {the_core, worker}) {
      story.thread = thread;
      for (const uint64_t table : {l2_table, refcounts, l1_table, refcount_table, snapshots_l2})
        story.require_table(table);
      story.require_table(0);
      story.require_data(data);
    }
    story.move_to(host);
  }
  story.end();
}

SCENARIO(qcow2_tables_come_and_go) {
  Story story(small_cluster(seed, 2));
  story.require_data(spare);
  story.set(l1_table + 8, spare);
  story.write(l1_table, sector_bytes);
  const Sent learning = story.watch(0, l1_table, [&] { story.write(data, page_bytes); });
  require(learning == Sent{}, "progress", "one more table had all of them read again");
  story.require_table(spare);

  story.set(l1_table + 8, 0);
  story.write(l1_table, sector_bytes);
  story.require_data(spare);
  story.set(header_field_for_snapshots, 0, 4);
  story.write(0, sector_bytes);
  story.require_data(snapshots_l2);

  story.bytes[0] = 0;
  story.write(0, page_bytes);
  story.require_data(l2_table);
  story.require_data(0);
  story.bytes[0] = qcow2::magic[0];
  story.write(0, page_bytes);
  story.require_table(l2_table);
  story.end();
}

SCENARIO(a_qcow2_table_is_zeroed_by_comparison) {
  Story story(small_cluster(seed, 2));
  story.require_table(l2_table);
  const Sent sent = story.watch(l2_table, cluster_bytes, [&] {
    story.must(story.file->handle().zero(l2_table, 2 * cluster_bytes, ZeroMode::reserve, true));
  });
  require(sent == Sent{.reads = 1, .comparisons = 1}, "P1", "the table could have been torn");
  std::fill_n(&story.bytes[l2_table], 2 * cluster_bytes, 0);
  story.end();
}

SCENARIO(a_qcow2_table_under_a_snapshot_is_copied_once_and_then_compared) {
  Story story(small_cluster(seed, 2));
  Content& content = *story.file->handle().image().content();
  story.must(take_snapshots({&content}, "before", {}));
  story.write(l2_table + 8 * KiB, page_bytes);
  ++story.bytes[l2_table + 9 * KiB];
  const Sent mixed =
      story.watch(l2_table + 8 * KiB, page_bytes, [&] { story.write(l2_table, cluster_bytes); });
  require(mixed == Sent{.reads = 1, .comparisons = 1}, "P1", "a copied page could have been torn");
  story.require_table(l2_table);
  require(story.update(refcounts) == Sent{.plain = 1}, "progress", "a first copy was compared");

  story.must(take_snapshots({&content}, "qcow2", {}));
  story.bytes[0] = 0;
  story.write(0, page_bytes);
  story.write(data, page_bytes);
  story.must(roll_back(content, "qcow2"));
  story.bytes[0] = qcow2::magic[0];
  story.write(l2_table, cluster_bytes);
  story.require_table(l2_table);
  for (const char* name : {"before", "qcow2"}) story.must(remove_snapshot(content, name));
  story.end();
}

// However long that lasts. Once it can be read, data is no longer compared.
SCENARIO(an_unreadable_qcow2_header_leaves_no_table_exposed) {
  Story story(small_cluster(seed, 2));
  story.referee.note_failing_commands();
  story.move_to(1);
  story.refused_reads = UINT64_MAX;
  auto update_table = [&] {
    ++story.bytes[l2_table];
    uint64_t plain = 0;
    story.watch(0, sector_bytes, [&] {
      story.cluster.intercept = [&, inner = story.cluster.intercept](Life& life, auto& command) {
        plain += command.operation == Operation::write && command.ranges.front().count == 128;
        return inner(life, command);
      };
      story.write(l2_table, cluster_bytes);
    });
    return plain;
  };
  require(update_table() == 0, "P1", "the table could have been torn");
  story.cluster.run_for(1min);
  require(update_table() == 0, "P1", "the table could have been torn after a minute");
  require(update_table() == 0, "P1", "the table could have been torn between two attempts");
  story.refused_reads = 0;
  story.cluster.run_for(1min);
  story.require_data(data);
  story.end();
}

SCENARIO(the_table_of_a_parallels_image_is_not_torn) {
  Story story(small_cluster(seed, 2));
  std::fill_n(story.bytes.begin(), sector_bytes, 0);
  story.write(0, page_bytes);
  story.require_data(refcount_table);
  std::ranges::copy(std::string_view("WithouFreSpacExt"), story.bytes.begin());
  story.bytes[33] = 0x80;  // so many entries end just within the third cluster
  story.write(0, page_bytes);
  story.require_table(refcount_table);
  story.move_to(1);
  story.require_table(refcount_table);
  story.require_data(l2_table);
  story.end();
}

SCENARIO(a_write_heals_an_unreadable_qcow2_table) {
  Story story(small_cluster(seed, 2));
  story.referee.note_failing_commands();
  story.refused_reads = UINT64_MAX;
  story.bytes[l2_table + 9 * KiB] = story.bytes[l2_table] = 1;
  const Sent sent =
      story.watch(l2_table, page_bytes, [&] { story.write(l2_table, cluster_bytes); });
  require(sent.plain == 1, "progress", "the unreadable page was not written");
  story.end();
}

// Each field in turn is all ones, or points at the header, or at a table of wild entries.
SCENARIO(a_forged_qcow2_header_changes_no_byte) {
  Story story(small_cluster(seed, 2));
  Dice dice(seed);
  for (uint64_t offset = spare; offset < spare + cluster_bytes; offset += 8)
    story.set(offset, dice.below(2) ? dice.below(block_bytes) : dice.below(UINT64_MAX));
  story.write(spare, cluster_bytes);
  const Bytes honest = story.bytes;
  for (uint64_t field = 4; field < 72; field += 4) {
    for (const uint64_t value : {uint64_t(UINT32_MAX), uint64_t(9), uint64_t(70'000), spare}) {
      std::copy_n(honest.begin(), sector_bytes, story.bytes.begin());
      story.set(field, value, 4);
      story.write(0, page_bytes);
      story.update(data);
    }
  }
  story.end();
}

}  // namespace
}  // namespace atsfs::sim
