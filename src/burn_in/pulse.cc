#include "burn_in/pulse.h"

namespace atsfs::burn_in {
namespace {

constexpr uint64_t lanes = 8;
constexpr Duration gap_between_writes = 2ms, gap_between_looks = 50ms;

}  // namespace

Pulse::Pulse(EventLoop& loop, Logbook& log, Member& member, StampedImage image)
    : loop_(loop), log_(log), member_(member), image_(std::move(image)) {}

Task<Status> Pulse::start() {
  CO_TRY(co_await member_.persist(image_.file(),
                                  std::bind_front(&StampedImage::write_all, &image_, 1)));
  last_answer_ = loop_.now();
  tasks_.spawn(member_.persist(image_.file(), std::bind_front(&Pulse::beat, this)));
  tasks_.spawn(watch_paths());
  co_return ok();
}

Task<Status> Pulse::stop() {
  is_stopping_ = true;
  const bool has_run = tasks_.running() > 0 || !paths_.empty();
  const Status status = co_await tasks_.join();
  if (has_run && !is_excused_) note_outage(0, last_answer_, false);
  CO_TRY(status);
  co_return co_await member_.persist(
      image_.file(), std::bind_front(&StampedImage::verify_all, &image_, Check::read_back));
}

Task<Status> Pulse::beat(Handle& handle) {
  has_a_lane_failed_ = false;
  TaskGroup group(loop_);
  for (uint64_t lane = 0; lane < lanes; ++lane) group.spawn(beat_in_lane(handle, lane));
  co_return co_await group.join();
}

Task<Status> Pulse::beat_in_lane(Handle& handle, uint64_t lane) {
  for (uint64_t page = lane; !is_stopping_ && !has_a_lane_failed_;
       page = (page + lanes) % shape.pages) {
    const PageState before = image_.pages[page];
    Status status = co_await image_.verify(handle, Check::read_back, page);
    if (status) log_.tally.count(Check::read_back, before.sent == before.synced);
    if (status) status = co_await image_.write(handle, page, before.sent + 1);
    has_a_lane_failed_ |= !status;
    CO_TRY(status);
    note_an_answer();
    co_await loop_.sleep(gap_between_writes);
  }
  co_return ok();
}

void Pulse::note_an_answer() {
  if (!is_excused_) note_outage(0, last_answer_, true);
  is_excused_ = false;
  last_answer_ = loop_.now();
}

Task<> Pulse::watch_paths() {
  for (; !is_stopping_; co_await loop_.sleep(gap_between_looks)) {
    const Life life = member_.life();
    if (life.volume->is_fenced()) is_excused_ |= member_.expects_a_takeover();
    // Its paths go down just before it learns of its eviction.
    for (PathHistory& history : paths_) {
      if (is_excused_ && !history.was_told) history = {.was_in_use = history.was_in_use};
    }
    if (life.volume->is_fenced() || is_excused_) continue;
    const std::vector<PathState> states = life.device->paths();
    paths_.resize(std::max(paths_.size(), states.size()));
    for (size_t path = 0; path < states.size(); ++path) {
      PathHistory& history = paths_[path];
      const bool is_usable = states[path].usable;
      if (states[path].state == "spare") continue;  // it has given up its key for another host
      if (!is_usable && history.was_usable) history.down_since = loop_.now();
      if (is_usable && history.down_since) note_outage(path + 1, *history.down_since, true);
      if (is_usable) history = {.was_in_use = history.was_in_use || states[path].is_in_use};
      if (history.down_since && loop_.now() >= *history.down_since + shortest_outage &&
          !std::exchange(history.was_told, true))
        log_.tell(
            fmt::format("path {} is {}: {}", path + 1, states[path].state, states[path].name));
      history.was_usable = is_usable;
    }
  }
  for (size_t path = 0; path < paths_.size(); ++path) {
    log_.tally.unused_paths += !paths_[path].was_in_use;
    if (paths_[path].down_since) note_outage(path + 1, *paths_[path].down_since, false);
  }
}

void Pulse::note_outage(size_t path, Instant began, bool has_ended) {
  const Duration length = loop_.now() - began;
  if (length < shortest_outage) return;
  log_.tally.add({log_.host(), path, log_.seconds_at(began), in_seconds(length), has_ended});
  if (!has_ended) return;
  log_.tell(path == 0 ? fmt::format("requests waited for {}", format_duration(length))
                      : fmt::format("path {} is back after {}", path, format_duration(length)));
}

}  // namespace atsfs::burn_in
