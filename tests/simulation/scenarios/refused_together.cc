// Requests that wait in line for a lease each wait for as long as one would alone.
#include "image/tickets.h"
#include "tests/simulation/scenarios.h"
#include "tests/simulation/stage.h"

namespace atsfs::sim {
namespace {

SCENARIO(writes_that_wait_for_a_handoff_are_refused_together) {
  Stage stage(small_cluster(seed, 2));
  CheckedFile& source = stage.create(0, "image").open_for_writing();
  tickets::show(source.handle(), Credential::needless());
  stage.populate(source, 0, 3);
  // Nobody lets go of a disk that two guests share.
  CheckedFile& neighbour = stage.open(0, "image").open_for_writing(Program::guest);
  neighbour.handle().set_process({.id = 2});
  tickets::show(neighbour.handle(), Credential::needless());
  stage.populate(neighbour, 3, 1);
  stage.must(stage.client(1).handoff(source.id(), "h1", HandoffMode::name_only));
  CheckedFile& target = stage.open(1, "image").open_for_writing(Program::incoming_guest);
  const Voucher word{.kind = Voucher::Kind::from_host, .host = "h0"};
  tickets::show(target.handle(), stage.must(tickets::redeem(target.handle(), word)));

  const auto& first = stage.begin(target.write(0, page_bytes));
  const auto& second = stage.begin(target.write(block_bytes, page_bytes));
  stage.cluster.run_for(30s);
  const auto& late = stage.begin(target.write(2 * block_bytes, page_bytes));
  stage.cluster.run_for(29s);
  require(!first && !second, "P4", "a successor did not wait for its source");
  stage.cluster.run_for(stage.window() + 6s);
  require(first && second, "P5", "a write waited for its own minute after another's");
  require(failed_with(*first, Code::busy) && failed_with(*second, Code::busy), "P4",
          "a write was not refused");
  require(!late, "P4", "a later write did not get its minute");
  stage.cluster.run_for(30s);
  require(late && failed_with(*late, Code::busy), "P5", "a later write waited for too long");
  stage.close(target);
  stage.finish();
}

}  // namespace
}  // namespace atsfs::sim
