// Healthy hosts on a link that is slow, or on connections that stick.
#include "tests/simulation/scenarios.h"
#include "tests/simulation/scenarios/silence.h"

namespace atsfs::sim {
namespace {

// In the last so long, the longest that any host's slot stood still.
Duration longest_silence(Silence& stage, size_t hosts, Duration time) {
  Duration longest{};
  for (const Duration end = stage.now() + time; stage.now() < end; stage.cluster.run_for(100ms)) {
    for (size_t host = 0; host < hosts; ++host) {
      longest = std::max(longest, stage.now() - stage.life(host).fate.last_beat);
    }
  }
  return longest;
}

SCENARIO(a_backup_over_a_slow_link_silences_nobody) {
  constexpr size_t hosts = 3, blocks = 8;
  ClusterOptions options = with_defaults(seed, hosts);
  options.array.link_bytes_per_second = 2 * MiB;
  options.array.task_set_size = 16;
  Silence stage(options);
  std::vector<CheckedFile*> images;
  for (size_t host = 0; host < hosts; ++host) {
    images.push_back(&stage.create(host, fmt::format("image{}", host)));
    stage.populate(*images.back(), 0, blocks + 1);
  }
  stage.cluster.run_for(2s);
  for (size_t host = 0; host < hosts; ++host) stage.referee.note_delayed(stage.life(host), 20s);
  for (CheckedFile* image : images) {
    for (size_t block = 0; block < blocks; ++block) {
      stage.begin(image->read(block * block_bytes, block_bytes));
    }
  }
  require(longest_silence(stage, hosts, 20s) < default_grace / 3, "P12",
          "guests' reads held up a heartbeat");
  stage.finish({});
}

SCENARIO(a_host_replaces_its_stuck_connections_within_the_grace) {
  Silence stage(seed, 2);
  CheckedFile& image = stage.create(0, "image");
  stage.populate(image, 0, 1);
  stage.shift_phase();
  stage.faults.hinder(stage.victim,
                      {.effect = san::Effect::hold_connection,
                       .scope = {.newest_session = stage.cluster.array().newest_session()},
                       .duration = 40s});
  const auto& written = stage.begin(image.write(block_bytes, page_bytes));
  require(longest_silence(stage, 1, 20s) < default_grace * 2 / 3 && written && *written, "progress",
          "a stuck connection was kept");
  stage.finish();
}

}  // namespace
}  // namespace atsfs::sim
