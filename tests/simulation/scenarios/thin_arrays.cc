// Arrays that allocate their space on demand, and take it back or do not.
#include "image/image.h"
#include "tests/simulation/scenarios.h"
#include "tests/simulation/stage.h"

namespace atsfs::sim {
namespace {

using enum san::WriteSame;

uint64_t sectors_in_use(Stage& stage) {
  const san::SectorRange data{first_sector(stage.cluster.geometry().first_data_block).value,
                              stage.cluster.geometry().data_blocks() * block_sectors};
  uint64_t sectors = 0;
  for (san::SectorRange range : stage.cluster.array().written_ranges(data)) sectors += range.count;
  return sectors;
}

// Fills every block but the map's, and frees them all.
CheckedFile& fill_and_free(Stage& stage) {
  CheckedFile& image = stage.create(0, "image");
  stage.populate(image, 0, stage.cluster.geometry().data_blocks());
  stage.must(image.truncate(0));
  stage.cluster.run_for(2 * stage.window());
  return image;
}

SCENARIO(an_ignored_unmap_shows_nothing_of_a_freed_block) {
  for (san::WriteSame offer : {unmapping, no_unmap_bit}) {
    ClusterOptions options = small_cluster(seed, 2);
    options.array.advisory_unmap = true;
    options.array.write_same = offer;
    Stage stage(options);
    stage.referee.note_scarcity();
    fill_and_free(stage);
    CheckedFile& next = stage.create(1, "next");
    for (uint64_t block = 0; block < stage.cluster.geometry().data_blocks(); ++block) {
      stage.must(next.write((block + 1) * block_bytes - page_bytes, page_bytes));
    }
    stage.must(next.verify());
    stage.finish({});
  }
}

SCENARIO(a_thin_array_gets_its_space_back) {
  for (san::WriteSame offer : {unmapping, no_unmap_bit, none}) {
    ClusterOptions options = small_cluster(seed, 2);
    options.array.write_same = offer;
    Stage stage(options);
    stage.referee.note_scarcity();
    fill_and_free(stage);
    // Where zeros have to be written, those of the pools take space.
    const uint64_t pools = offer == none ? stage.cluster.geometry().data_blocks() / 4 : 0;
    require(sectors_in_use(stage) <= pools * block_sectors, "progress",
            "the array still holds {} sectors", sectors_in_use(stage));
    stage.finish({});
  }
}

void refuse_journals(Stage& stage, Duration full_for) {
  const Geometry& geometry = stage.cluster.geometry();
  const san::SectorRange journals{geometry.journal_area.value,
                                  geometry.region_table - geometry.journal_area};
  stage.faults.fail_commands({san::Effect::no_space, {.sectors = journals}, full_for});
}

// A peer finds the size in the journal, and so sees what a crash at that moment would leave.
SCENARIO(a_refused_truncate_cuts_nothing) {
  for (uint64_t size : {uint64_t(0), block_bytes + 100, 9 * block_bytes}) {
    Stage stage(small_cluster(seed, 2));
    CheckedFile& image = stage.create(0, "image");
    stage.populate(image, 0, 3);
    stage.cluster.run_for(stage.window());
    const uint64_t before = image.handle().size();
    refuse_journals(stage, 300ms);
    require(failed_with(stage.cluster.run(image.handle().truncate(size)), Code::no_space),
            "progress", "the fault missed the truncate");
    for (Duration waited{}; waited < 1500ms; waited += 1ms) {
      for (size_t host : {0, 1}) {
        const uint64_t seen = stage.must(stage.life(host).volume().attributes(image.id())).size;
        require(seen == before, "P1", "host {} sees {} bytes of {}", host, seen, before);
      }
      stage.cluster.run_for(1ms);
    }
    stage.must(image.verify());
    stage.finish();
  }
}

// The journal tries a refused write again at longer and longer intervals, up to a second.
SCENARIO(an_array_with_room_again_refuses_nothing) {
  for (Duration full_for : {100ms, 700ms, 2500ms}) {
    ClusterOptions options = small_cluster(seed, 2);
    options.paths = 2;
    Stage stage(options);
    CheckedFile &image = stage.create(0, "image"), &other = stage.create(0, "other");
    stage.populate(image, 0, 1);
    refuse_journals(stage, full_for);
    const Duration room_at = stage.cluster.world().elapsed() + full_for;
    require(failed_with(stage.cluster.run(image.write(block_bytes, page_bytes)), Code::no_space),
            "P7", "a full array did not give ENOSPC");
    stage.cluster.run_for(room_at + 1ms - stage.cluster.world().elapsed());

    const auto& overwrite = stage.begin(image.write(0, 100));
    const auto& first_write = stage.begin(other.write(0, 100));
    stage.wait_until([&] { return overwrite && first_write; }, "both writes end");
    require(*overwrite && *first_write, "P7", "a write was refused after the array had room again");
    stage.finish();
  }
}

// The array refuses the compare-and-write that would give the lease back, or lower it.
SCENARIO(a_read_needs_no_space_after_a_failed_release) {
  enum Release { writer_closes, reader_closes, writer_becomes_a_reader };
  for (Release release : {writer_closes, reader_closes, writer_becomes_a_reader}) {
    Stage stage(small_cluster(seed, 2));
    CheckedFile &holder = stage.create(0, "image"), &bystander = stage.open(0, "image");
    stage.must(holder.set_access(Access::exclusive));
    stage.populate(holder, 0, 2);
    if (release == reader_closes) stage.must(holder.set_access(Access::shared));
    const Sector lease = stage.cluster.geometry().lease(holder.id().index);
    stage.faults.fail_commands({san::Effect::no_space, {.sectors = {{lease.value, 1}}}, 1s});
    const Status released = stage.cluster.run(
        holder.set_access(release == writer_becomes_a_reader ? Access::shared : Access::none));
    require(failed_with(released, Code::no_space), "progress", "the fault missed the release");

    stage.must(bystander.verify(), "P7");
    stage.must(holder.verify(), "P7");
    stage.must(stage.open(0, "image").verify(), "P7");
    stage.cluster.run_for(3s);
    const LeaseRecord record =
        stage.must(read_file(holder.handle().image().context().session, holder.id())).lease;
    require(!record.writer && record.has_root, "progress", "the release was never finished");
    stage.must(holder.verify());
    stage.finish();
  }
}

}  // namespace
}  // namespace atsfs::sim
