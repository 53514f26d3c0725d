#include "burn_in/trials.h"
#include "cluster/registry.h"

namespace atsfs::burn_in {
namespace {

// One page for each lane, so that all of them are being written at any moment.
constexpr Shape contested{.pages = StampedImage::lanes, .in_each_block = 8};
constexpr Duration time_for_late_writes = 300ms, length_of_a_watch = 5min;
// A login ends what the old sessions have on its way, so the victim is in no hurry.
constexpr Duration shortest_absence = 1s, longest_absence = 1min;
constexpr Duration allowance_for_a_reclaim = 1min, gap_between_looks = 50ms;

Task<Status> keep_writing(StampedImage* image, Handle* handle, uint64_t page) {
  for (;;) CO_TRY(co_await image->write(*handle, page, image->pages[page].sent + 1));
}

Task<Status> read_canary(Rig* rig, Life life) {
  Bytes page(page_bytes);
  const iovec into = as_iovec(page);
  CO_TRY(co_await life.device->read(rig->canary(), {&into, 1}, Lane::data));
  if (!is_all_zeros(page))
    rig->log.violate(Check::fenced_write, "a write that a fenced host sent has reached the disk");
  co_return rig->log.check_goes_on();
}

// With timed fencing, a takeover waits so long.
Duration time_to_drain(const Volume& volume) {
  const Superblock& superblock = volume.superblock();
  return superblock.timed_fencing ? volume.deadlines().grace + superblock.max_io_delay : 0s;
}

// An outage may rightly delay it beyond the limit, and then it shows nothing.
// Only time in which this host's heartbeats were punctual counts, as for the takeover itself.
Task<> time_the_reclaim(Rig& rig, Life life, Incarnation victim, bool had_space) {
  const Volume& volume = *life.volume;
  const Duration began = volume.healthy_time();
  const Duration limit =
      volume.deadlines().stale_window + time_to_drain(volume) + allowance_for_a_reclaim;
  const uint64_t takeovers = volume.counters().takeovers, outages = rig.log.tally.outage_count;
  while (!volume.registry().has_ended(victim)) {
    if (volume.is_fenced() || rig.log.is_halted()) co_return;
    if (volume.healthy_time() - began > limit) {
      if (rig.log.tally.outage_count != outages) co_return;
      rig.log.violate(Check::dead_host, fmt::format("a dead host still had its space after {}",
                                                    format_duration(limit)));
    }
    co_await rig.loop.sleep(gap_between_looks);
  }
  const double seconds = in_seconds(volume.healthy_time() - began);
  co_await rig.loop.sleep(10 * gap_between_looks);  // its recoverer counts it last
  if (!had_space || volume.counters().takeovers == takeovers) co_return;
  Tally& tally = rig.log.tally;
  tally.count(Check::dead_host);
  tally.longest_reclaim_seconds = std::max(tally.longest_reclaim_seconds, seconds);
}

}  // namespace

Task<Status> await_own_return(Rig& rig) {
  while (rig.member.expects_a_takeover()) {
    CO_TRY(rig.log.check_goes_on());
    co_await rig.loop.sleep(gap_between_looks);
  }
  co_return co_await rig.member.persist(std::bind_front(read_canary, &rig));
}

Task<Status> Eviction::write_until_fenced(StampedImage* image, Handle& handle) {
  TaskGroup lanes(rig_.loop);
  for (uint64_t page = 0; page < contested.pages; ++page)
    lanes.spawn(keep_writing(image, &handle, page));
  co_return co_await lanes.join();
}

// It writes in one life only. If that ends before its eviction, the next is evicted too.
Task<Status> Eviction::suffer() {
  CO_ASSIGN(StampedImage image, co_await rig_.create(contested));
  CO_TRY(co_await rig_.write_all(image, 1));
  const Life life = rig_.member.life();
  // Or it would register again, to ask whether it was only suspended, and so have a key for long.
  life.device->outlive_the_keys({});
  rig_.member.expect_a_takeover({shortest_absence, longest_absence, rig_.canary()});
  TaskGroup writing(rig_.loop);
  const FileWork work = std::bind_front(&Eviction::write_until_fenced, this, &image);
  writing.spawn(with_file(image.file(), work, life));
  const Result<std::vector<Json>> announced =
      co_await rig_.board.exchange(image.file().inode_number());
  const Status ended = co_await writing.join();
  CO_TRY(announced);
  CO_TRY(co_await await_own_return(rig_));
  CO_TRY(co_await rig_.board.exchange(
      {{"pages", image.pages}, {"was_writing", failed_with(ended, Code::fenced)}}));
  co_return ok();
}

Task<Status> Eviction::evict(std::string host, Life life) {
  const Status status = co_await life.volume->evict(host);
  co_return failed_with(status, Code::not_found) ? ok() : status;
}

Task<Status> Eviction::inflict(size_t victim) {
  Logbook& log = rig_.log;
  CO_ASSIGN(const std::vector<Json> files, co_await rig_.board.exchange());
  StampedImage image = rig_.image_of(files[victim], contested);
  co_await rig_.loop.sleep(100ms + Duration(rig_.loop.random() % Duration(200ms).count()));
  CO_TRY(co_await rig_.member.persist(
      std::bind_front(&Eviction::evict, this, rig_.board.name_of(victim))));
  std::array<std::vector<Sighting>, 2> sightings;
  for (std::vector<Sighting>& each : sightings) {
    CO_TRY(co_await rig_.member.persist(image.file(),
                                        std::bind_front(&StampedImage::sight_all, &image, &each)));
    if (&each == sightings.data()) co_await rig_.loop.sleep(time_for_late_writes);
  }
  if (sightings[0] != sightings[1])
    log.violate(Check::writes_in_flight, "an evicted host's write landed after its takeover");
  StampedImage taken = image;
  CO_TRY(co_await rig_.write_all(taken, rig_.fresh_generation()));

  CO_ASSIGN(const std::vector<Json> accounts, co_await rig_.board.exchange());
  image.pages = accounts[victim].at("pages").get<std::vector<PageState>>();
  for (uint64_t page = 0; page < contested.pages; ++page)
    CO_TRY(image.judge(Check::after_a_takeover, page, sightings[0][page]));
  log.tally.count(Check::after_a_takeover, contested.pages);
  CO_TRY(co_await rig_.verify_all(taken, Check::writes_in_flight));
  if (accounts[victim].at("was_writing") == true) log.tally.count(Check::writes_in_flight);
  watched_.push_back({taken, rig_.loop.now()});
  co_return ok();
}

Task<Status> Eviction::end_watches(Duration age) {
  for (; !watched_.empty() && watched_.front().since + age <= rig_.loop.now();
       watched_.pop_front()) {
    CO_TRY(co_await rig_.verify_all(watched_.front().image, Check::writes_in_flight));
    CO_TRY(co_await rig_.board.remove(watched_.front().image.file()));
  }
  co_return ok();
}

Task<Status> Eviction::run(size_t victim) {
  CO_TRY(co_await end_watches(length_of_a_watch));
  if (rig_.board.own() == victim) co_return co_await suffer();
  if (rig_.board.own() == (victim + 1) % rig_.board.size()) co_return co_await inflict(victim);
  for (int step = 0; step < 2; ++step) CO_TRY(co_await rig_.board.exchange());
  co_return ok();
}

Task<Status> play_dead(Rig& rig, size_t victim) {
  const Life life = rig.member.life();
  const Incarnation own = life.volume->incarnation();
  const Json note{own.slot.value, own.number, life.volume->counters().owned_regions > 0};
  CO_ASSIGN(const std::vector<Json> notes, co_await rig.board.exchange(note));
  if (rig.board.own() != victim) {
    const Json& its = notes[victim];
    const Incarnation dead{{its[0].get<uint16_t>()}, its[1].get<uint32_t>()};
    co_await time_the_reclaim(rig, life, dead, its[2].get<bool>());
  } else if (!life.volume->is_fenced()) {
    // If it came back in time, it would recover itself.
    const Deadlines deadlines = life.volume->deadlines();
    const Duration least =
        deadlines.stale_window + 5 * deadlines.beat_interval() + 2s + time_to_drain(*life.volume);
    rig.member.expect_a_takeover({least, least + 2 * allowance_for_a_reclaim, rig.canary()});
    rig.member.crash();
    CO_TRY(co_await await_own_return(rig));
  }
  CO_TRY(co_await rig.board.exchange());
  co_return ok();
}

}  // namespace atsfs::burn_in
