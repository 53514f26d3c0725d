// How long a write at a quota waits for its refusal. See guest/quotas.h.
#include "guest/quotas.h"
#include "image/image.h"
#include "layout/policy.h"
#include "tests/simulation/scenarios.h"
#include "tests/simulation/scenarios/snapshot_stage.h"

namespace atsfs::sim {
namespace {

Task<Status> ask_again_and_again(Runtime& runtime, Quotas& quotas, FileId file, Duration pause,
                                 Duration& longest) {
  for (int round = 0; round < 4; ++round) {
    co_await runtime.sleep(pause);
    const Instant asked = runtime.now();
    const Status status = co_await quotas.wait_for_room(file, 2);
    if (!failed_with(status, Code::no_space)) co_return fail(Code::invalid, "it was not refused");
    longest = std::max(longest, runtime.now() - asked);
  }
  co_return ok();
}

SCENARIO(a_write_at_a_quota_waits_for_one_rest_at_most) {
  ClusterOptions options = small_cluster(seed, 2);
  options.format.max_files = 256;
  fit_array(options, 32);
  Stage stage(options);
  Volume& volume = stage.cluster.volume(0);
  Runtime& runtime = volume.snapshots().context().session.runtime();
  // A count goes down one level at a time, so this makes it slow.
  std::vector<FileId> directories{root_directory};
  const auto made = stage.must(volume.create(root_directory, "disk", {0644})).handle;
  const FileId file = made->id();
  stage.must(made->reserve(0, MiB, false));
  stage.must(made->close());
  stage.must(volume.set_xattr(root_directory, quota_xattr, fmt::to_string(MiB), XattrMode::any));
  Quotas quotas(
      runtime, [&] { return std::shared_ptr<Volume>(&volume, [](Volume*) {}); },
      [](FileId) -> Task<> { co_return; });
  Duration count{};
  while (count < 50ms) {
    directories.push_back(
        stage.must(volume.make_directory(directories.back(), "below", {0755})).id);
    const Instant began = runtime.now();
    stage.must(quotas.usage(root_directory));
    count = runtime.now() - began;
  }
  quotas.assign(file, {.quotas = {{root_directory, MiB}}});
  Duration longest{};
  stage.begin(ask_again_and_again(runtime, quotas, file, 1ms, longest));
  stage.must(ask_again_and_again(runtime, quotas, file, 3 * count / 2, longest));
  stage.cluster.run_for(10s);
  require(longest < 7 * count, "P7", "a refusal took as long as {} counts", longest / count);
  for (directories.pop_back(); !directories.empty(); directories.pop_back())
    stage.must(volume.remove_directory(directories.back(), "below"));
  stage.must(volume.unlink(root_directory, "disk"));
  stage.finish({});
}

}  // namespace
}  // namespace atsfs::sim
