// P7: space that was trimmed comes back, however its file goes on being used.
#include "tests/simulation/scenarios.h"
#include "tests/simulation/stage.h"

namespace atsfs::sim {
namespace {

constexpr uint64_t trimmed_blocks = 48, needed_blocks = 40;  // of the volume's 64

struct Churn {
  Client& client;
  FileId file;
  Duration rest;
  bool reopens;  // so that every round takes the lease and releases it
  bool is_over = false;

  // Trims most of the file once, and then rewrites and trims its first block until it is over.
  Task<Status> run() {
    SharedFile open;
    for (bool is_first = true; !is_over; is_first = false) {
      if (!open) {
        CO_ASSIGN(open, co_await client.open(file));
      }
      CO_TRY(co_await open->write(0, page_bytes));
      const uint64_t blocks = is_first ? 1 + trimmed_blocks : 1;
      CO_TRY(co_await open->zero(0, blocks * block_bytes, ZeroMode::punch, true));
      if (reopens) {
        CO_TRY(co_await open->close());
        open = nullptr;
      }
      co_await client.life().runtime().sleep(rest);
    }
    co_return open ? co_await open->close() : ok();
  }
};

void grow_a_peer_beside(uint64_t seed, Duration rest, bool reopens) {
  Stage stage(small_cluster(seed, 2));
  stage.referee.note_scarcity();
  CheckedFile& image = stage.create(0, "image");
  stage.populate(image, 0, 1 + trimmed_blocks);
  Churn churn{stage.client(0), image.id(), rest, reopens};
  stage.close(image);
  const auto& churned = stage.begin(churn.run());
  stage.cluster.run_for(100ms);

  CheckedFile& other = stage.create(1, "other");
  const auto& grown = stage.begin(other.reserve(0, needed_blocks * block_bytes, false));
  stage.cluster.world().run_until([&] { return grown.has_value(); }, 3 * stage.window());
  require(!churned, "progress", "the trims stopped early");
  require(grown && *grown, "P7", "with a trim every {}, a peer never got what was trimmed",
          format_duration(rest));
  churn.is_over = true;
  stage.finish();
}

SCENARIO(steady_trims_do_not_put_off_the_frees) {
  for (Duration rest : {2ms, 20ms, 50ms}) grow_a_peer_beside(seed, rest, false);
}

SCENARIO(steady_closes_do_not_put_off_the_frees) {
  for (Duration rest : {0ms, 1ms, 20ms, 35ms, 50ms, 65ms}) grow_a_peer_beside(seed, rest, true);
}

// Each turn of the tidier costs a checkpoint and a compare-and-write.
SCENARIO(steady_trims_share_their_frees) {
  Stage stage(small_cluster(seed, 1));
  CheckedFile& image = stage.create(0, "image");
  Churn churn{stage.client(0), image.id(), 10ms, false};
  stage.begin(churn.run());
  stage.cluster.run_for(stage.window());  // 8 heartbeats, and some 250 trims
  const uint64_t freed = stage.cluster.volume(0).counters().blocks_freed;
  require(freed <= 8, "progress", "one block was freed {} times in 8 heartbeats", freed);
  churn.is_over = true;
  stage.finish();
}

}  // namespace
}  // namespace atsfs::sim
