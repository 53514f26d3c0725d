#include "burn_in/trials.h"
#include "check/check.h"

namespace atsfs::burn_in {
namespace {

constexpr uint64_t blocks_of_a_round = 32;

Task<Status> fill(StampedImage* image, bool* was_refused, Handle& handle) {
  const Status status = co_await image->write_all(1, handle);
  *was_refused = failed_with(status, Code::no_space);
  co_return *was_refused ? ok() : status;
}

Task<Status> check_metadata(Rig* rig, check::BlockTotals* blocks, Life life) {
  CO_ASSIGN(const check::Report report, co_await check::check_volume(rig->loop, *life.device));
  for (const check::Finding& finding : report.findings) {
    if (is_warning(finding.problem)) continue;
    rig->log.tell(finding.message);
    rig->log.violate(Check::metadata,
                     fmt::format("the volume's check found: {}", name_of(finding.problem)));
  }
  *blocks = report.blocks;
  rig->log.tally.count(Check::metadata);
  co_return rig->log.check_goes_on();
}

// The next host's. Its note has its file, and how many pages from the first on it has synced.
Task<Status> verify_a_peers(Rig& rig, const StampedImage& own, Shape shape) {
  const auto unsynced = std::ranges::find(own.pages, 0, &PageState::synced);
  const Json note{own.file().inode_number(), unsynced - own.pages.begin()};
  CO_ASSIGN(const std::vector<Json> notes, co_await rig.board.exchange(note));
  const Json& its = notes[rig.host_after(1)];
  shape.pages = its[1].get<uint64_t>();
  StampedImage written = rig.image_of(its[0], shape);
  written.expect(1);
  CO_TRY(co_await rig.verify_all(written, Check::read_back));
  shape.first_in_its_block ^= 1;
  StampedImage unwritten = rig.image_of(its[0], shape);
  CO_TRY(co_await rig.verify_all(unwritten, Check::new_blocks));
  rig.log.tally.count(Check::new_blocks, shape.pages);
  co_return ok();
}

}  // namespace

// What one round writes, the next must find zeroed.
Task<Status> grow_together(Rig& rig, uint64_t round) {
  const Shape shape{.pages = blocks_of_a_round, .first_in_its_block = round % 2};
  CO_ASSIGN(StampedImage image, co_await rig.create(shape));
  CO_TRY(co_await rig.board.exchange());
  CO_TRY(co_await rig.write_all(image, 1));
  CO_TRY(co_await verify_a_peers(rig, image, shape));
  CO_TRY(co_await rig.board.exchange());
  co_return co_await rig.board.remove(image.file());
}

Task<Status> check_the_volume(Rig& rig) {
  check::BlockTotals blocks;
  if (rig.board.own() > 0) co_return ok();
  co_return co_await rig.member.persist(std::bind_front(check_metadata, &rig, &blocks));
}

Task<Status> fill_and_check(Rig& rig) {
  const uint64_t bytes = rig.member.life().volume->space_usage().total_bytes;
  const Shape shape{.pages = bytes > most_bytes_to_fill ? 0 : bytes / block_bytes};
  CO_ASSIGN(StampedImage image, co_await rig.create(shape));
  CO_TRY(co_await rig.board.exchange());
  bool was_refused = false;
  CO_TRY(co_await rig.member.persist(image.file(), std::bind_front(fill, &image, &was_refused)));
  CO_TRY(co_await verify_a_peers(rig, image, shape));
  CO_ASSIGN(const std::vector<Json> refusals, co_await rig.board.exchange(was_refused));
  if (rig.board.own() == 0) {
    check::BlockTotals blocks;
    CO_TRY(co_await rig.member.persist(std::bind_front(check_metadata, &rig, &blocks)));
    // Otherwise it was the array that had no room. A dead host's regions have been filled too.
    const bool is_full = blocks.free <= blocks.data / 100;
    if (is_full && std::ranges::count(refusals, Json(true)) == std::ssize(refusals))
      rig.log.tally.count(Check::full_volume);
  }
  CO_TRY(co_await rig.board.exchange());
  co_return co_await rig.board.remove(image.file());
}

}  // namespace atsfs::burn_in
