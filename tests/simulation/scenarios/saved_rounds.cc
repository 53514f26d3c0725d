// Requests that save a round trip by what was read earlier, while the volume changes in between.
#include "image/read_ahead.h"
#include "tests/simulation/scenarios.h"
#include "tests/simulation/stage.h"

namespace atsfs::sim {
namespace {

// Host 0 has read the first sector, and so has the rest of the page ahead of need.
CheckedFile& begun_reading(Stage& stage) {
  CheckedFile& first = stage.create(1, "image");
  stage.populate(first, 0, 2);
  stage.close(first);
  stage.cluster.run_for(2s);
  CheckedFile& reader = stage.open(0, "image");
  stage.must(reader.read(0, sector_bytes));
  return reader;
}

void overwrite(Stage& stage, CheckedFile& writer) {
  stage.must(writer.write(0, page_bytes));
  stage.must(writer.sync());
}

SCENARIO(what_was_read_ahead_hides_no_writer_that_came_and_went) {
  Stage stage(small_cluster(seed, 2));
  CheckedFile& reader = begun_reading(stage).open_for_writing(Program::other);
  CheckedFile& writer = stage.open(seed % 2, "image");
  overwrite(stage, writer);
  stage.close(writer);
  stage.must(reader.read(sector_bytes, sector_bytes));
  stage.finish();
}

SCENARIO(a_start_that_was_read_at_the_open_hides_no_writer) {
  for (const Duration head_start : {0ms, 100ms}) {
    Stage stage(small_cluster(seed, 2));
    stage.close(begun_reading(stage));
    CheckedFile& reader = stage.open(0, "image").open_for_writing(Program::other);
    ReadAhead::expect_a_read_of_the_start(reader.handle().image());
    stage.cluster.run_for(head_start);
    CheckedFile& writer = stage.open(seed % 2, "image");
    overwrite(stage, writer);
    stage.close(writer);
    stage.must(reader.read(0, sector_bytes));
    ReadAhead::expect_a_read_of_the_start(reader.handle().image());
    stage.close(reader);
    stage.must(stage.life(0).unmount());
    stage.finish();
  }
}

SCENARIO(small_reads_in_a_row_follow_a_writer_that_stays) {
  Stage stage(small_cluster(seed, 2));
  CheckedFile& reader = begun_reading(stage).open_for_writing(Program::other);
  CheckedFile& writer = stage.open(1, "image");
  for (uint64_t offset = sector_bytes; offset < page_bytes; offset += sector_bytes) {
    overwrite(stage, writer);
    stage.must(reader.read(offset, sector_bytes));
  }
  stage.finish();
}

SCENARIO(an_evicted_host_gives_nothing_that_it_has_read_ahead) {
  Stage stage(small_cluster(seed, 2));
  CheckedFile& reader = begun_reading(stage);
  stage.must(stage.client(1).evict(stage.life(0)));
  const auto& outcome = stage.begin(reader.read(sector_bytes, sector_bytes));
  stage.wait_until([&] { return outcome.has_value(); }, "the read has returned");
  require(!*outcome, "P3", "an evicted host has answered from memory");
  stage.finish();
}

SCENARIO(an_open_that_was_overtaken_sets_no_size_back) {
  Stage stage(small_cluster(seed, 2));
  const FileId file = begun_reading(stage).id();
  Volume& volume = stage.client(0).volume();
  const LookAhead ahead = volume.look_ahead(file, {});
  stage.must(volume.attributes(file, &ahead));
  CheckedFile& writer = stage.open(1, "image");
  stage.populate(writer, 2, 1);
  const uint64_t size = writer.handle().size();
  stage.close(writer);
  CheckedFile& later = stage.open(0, "image");
  const std::unique_ptr<Handle> earlier = stage.must(volume.open(file, &ahead));
  require(later.handle().size() == size, "P10",
          "an open has lost a size that was closed before it");
  stage.must(earlier->close());
  stage.finish();
}

// In so small a table, each host's likely file is often one that the other has just taken.
SCENARIO(creates_that_lose_their_likely_files_get_their_names) {
  ClusterOptions options = small_cluster(seed, 2);
  options.format.max_files = 32;
  Stage stage(options);
  for (size_t number = 0; number < 24; ++number) {
    CheckedFile& file = stage.create(number % 2, fmt::format("file{}", number));
    stage.populate(file, 0, 1);
    stage.close(file);
  }
  stage.finish();
}

}  // namespace
}  // namespace atsfs::sim
