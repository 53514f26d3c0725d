#include "burn_in/trials.h"

namespace atsfs::burn_in {
namespace {

constexpr Duration length_of_a_race = 1s;
constexpr Shape relayed{.pages = 256, .in_each_block = 32};

using Counts = std::array<uint64_t, Race::max_hosts>;

}  // namespace

Task<Status> Race::read(SectorBytes* into, Life life) {
  const iovec buffer = as_iovec(*into);
  CO_TRY(co_await life.device->read(rig_.shared_block, {&buffer, 1}, Lane::data));
  const uint64_t count = std::bit_cast<Counts>(*into)[rig_.board.own()];
  if (count < won_) {
    rig_.log.violate(
        Check::compare_and_write,
        "a compare-and-write that had won was undone: two won at once, or it was lost");
  } else if (count > tried_) {
    rig_.log.violate(Check::compare_and_write, "a sector had what no compare-and-write had sent");
  }
  co_return rig_.log.check_goes_on();
}

// A loss proves nothing, since an earlier copy may have won.
Task<Status> Race::contend(Instant until, Life life) {
  uint64_t wins = 0, losses = 0;
  for (uint64_t attempt = 0; rig_.loop.now() < until || attempt < 32; ++attempt) {
    SectorBytes expected;
    CO_TRY(co_await read(&expected, life));
    Counts counts = std::bit_cast<Counts>(expected);
    const uint64_t next = ++counts[rig_.board.own()];
    tried_ = std::max(tried_, next);
    const auto desired = std::bit_cast<SectorBytes>(counts);
    CO_ASSIGN(const bool has_won, co_await life.device->compare_and_write(
                                      rig_.shared_block, expected, desired, Lane::metadata));
    ++(has_won ? wins : losses);
    if (!has_won) continue;
    won_ = next;
    // This one must lose, since no count gets that bit. It follows each win at once, or else the
    // Device could take a peer's win for a rollback of ours: see device/recent_changes.h.
    expected = desired;
    expected[rig_.loop.random() % max_hosts * sizeof next + 7] ^= 0x80;
    CO_ASSIGN(const bool has_won_again, co_await life.device->compare_and_write(
                                            rig_.shared_block, expected, desired, Lane::metadata));
    if (has_won_again)
      rig_.log.violate(Check::compare_and_write, "a compare-and-write won with the wrong bytes");
  }
  rig_.log.tally.count(Check::compare_and_write, std::min(wins, losses));
  co_return ok();
}

Task<Status> Race::run() {
  const Instant until = rig_.loop.now() + length_of_a_race;
  CO_TRY(co_await rig_.member.persist(std::bind_front(&Race::contend, this, until)));
  CO_TRY(co_await rig_.board.exchange());
  SectorBytes last;
  co_return co_await rig_.member.persist(std::bind_front(&Race::read, this, &last));
}

// It takes the lease, and writes nothing.
Task<Status> Relay::intrude(Json* outcome, Handle& handle) {
  const Status taken = co_await handle.prepare_change();
  if (!taken && !failed_with(taken, Code::busy)) co_return taken;
  if (outcome->is_null() || taken) *outcome = taken.has_value();
  co_return ok();
}

Task<Status> Relay::take(Handle& handle) {
  CO_TRY(co_await handle.prepare_change());
  co_return co_await image_->verify_all(Check::handoff, handle);
}

Task<Status> Relay::run() {
  Board& board = rig_.board;
  if (!image_) {
    CO_ASSIGN(image_, co_await rig_.create(relayed));
  }
  const Generation first = rig_.fresh_generation(), second = first + 1;
  const size_t before = rig_.host_after(board.size() - 1);

  const Life life = rig_.member.life();
  const Result<std::unique_ptr<Handle>> held = co_await life.volume->open(image_->file());
  Status holding = held ? ok() : fail(held.error());
  if (holding) holding = co_await image_->write_all(first, **held);
  const Result<std::vector<Json>> files = co_await board.exchange(image_->file().inode_number());
  Json has_got_in;
  Result<std::vector<Json>> attempts = files;
  if (files) {
    (void)co_await rig_.member.persist(rig_.image_of((*files)[before], relayed).file(),
                                       std::bind_front(&Relay::intrude, this, &has_got_in));
    attempts = co_await board.exchange(has_got_in);  // which fails if that has
  }
  // A writer that can still write has had its lease all along. Any other may rightly have lost it.
  if (holding) holding = co_await image_->write_all(second, **held);
  const bool has_held_it = holding.has_value();
  const std::string successor = board.name_of(rig_.host_after(1));
  if (holding)
    holding = co_await life.volume->handoff(image_->file(), successor, HandoffMode::release);
  if (held) (void)co_await (*held)->close();  // each write was synced
  CO_TRY(attempts);
  const bool was_taken = (*attempts)[rig_.host_after(1)] == true;
  if (was_taken && has_held_it)
    rig_.log.violate(Check::second_writer, "two live hosts had one image's lease");
  if (has_held_it) rig_.log.tally.count(Check::second_writer);
  if (!has_held_it) CO_TRY(co_await rig_.write_all(*image_, second));

  CO_TRY(co_await board.exchange());
  image_ = rig_.image_of((*files)[before], relayed);
  image_->expect(second);
  CO_TRY(co_await rig_.member.persist(image_->file(), std::bind_front(&Relay::take, this)));
  rig_.log.tally.count(Check::handoff);
  co_return ok();
}

}  // namespace atsfs::burn_in
