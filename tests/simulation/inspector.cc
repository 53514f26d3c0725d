#include "tests/simulation/inspector.h"

#include "base/hooks.h"
#include "check/check.h"

namespace atsfs::sim {

Inspector::Inspector(SimulatedCluster& cluster, Duration longest_rest)
    : cluster_(cluster), device_(cluster.open_device("inspector")), task_(cluster.world()) {
  task_.spawn(run(longest_rest));
}

Inspector::~Inspector() {
  stopping_ = true;
  (void)cluster_.run(task_.join());
  (void)cluster_.run(device_.unregister_key());
  cluster_.close_device(device_);
}

Task<> Inspector::run(Duration longest_rest) {
  Runtime& world = cluster_.world();
  Status status = co_await device_.register_key(make_key(KeyKind::observer, world.random()));
  while (status && !stopping_) {
    co_await world.sleep(Duration(world.random() % longest_rest.count()));
    const Result<check::Report> report = co_await check::check_volume(world, device_);
    if (!report) continue;
    reached("checked_in_use");
    if (report->blocks.changed_hands > 0) reached("checked_while_blocks_changed_hands");
    std::string findings;
    for (const check::Finding& finding : report->findings) findings += finding.message + "; ";
    require(report->is_consistent(), "P2", "check of the volume in use says: {}", findings);
  }
}

}  // namespace atsfs::sim
