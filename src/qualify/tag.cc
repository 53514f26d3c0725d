#include "qualify/tag.h"

#include <algorithm>

#include "layout/marks.h"

namespace atsfs::qualify {
namespace {

// Then come the window that it uses, and a random number.
constexpr std::string_view words = trial_tag_words;
constexpr Duration watch = 10s, watch_interval = 100ms;

std::unexpected<Error> another_is_running() {
  return fail(Code::busy, "another qualification or format is testing the LUN; wait for its end");
}

Task<Result<SectorBytes>> read_sector(Initiator& initiator, Sector address) {
  CO_ASSIGN(const Bytes bytes, co_await initiator.read({address, 1}));
  SectorBytes sector;
  std::ranges::copy(bytes, sector.begin());
  co_return sector;
}

// Under its reservation only the keys can be seen.
struct Signs {
  std::vector<uint64_t> keys;
  std::vector<SectorBytes> sectors;

  bool operator==(const Signs&) const = default;
};

Task<Signs> look_for_signs(Trial& trial) {
  Signs signs;
  if (auto keys = co_await trial.judge->keys()) signs.keys = std::move(*keys);
  std::ranges::sort(signs.keys);
  if (trial.traits.sectors == 0) co_return signs;  // not read yet, since there are keys
  for (Sector address : {Tag::address(trial), Tag::window(trial, false).first}) {
    const auto sector = co_await read_sector(*trial.judge, address);
    if (sector) signs.sectors.push_back(*sector);
  }
  co_return signs;
}

}  // namespace

Sector Tag::address(const Trial& trial) { return trial_tag_address(trial.traits.sectors); }

Extent Tag::window(const Trial& trial, bool is_the_other) {
  constexpr uint64_t mebibyte = MiB / sector_bytes;
  const uint64_t most = (trial.options.essentials_only ? 2 : 32) * mebibyte;
  const uint64_t sectors = std::min(most, round_down(trial.traits.sectors / 4, mebibyte));
  const uint64_t middle = round_down(trial.traits.sectors / 2, mebibyte);
  return {{is_the_other ? middle - mebibyte - sectors : middle}, sectors};
}

Task<Result<Tag>> Tag::read(Trial& trial) {
  Tag tag;
  CO_ASSIGN(tag.found_, co_await read_sector(*trial.judge, address(trial)));
  co_return tag;
}

bool Tag::was_taken() const { return std::equal(words.begin(), words.end(), found_.begin()); }

bool Tag::has_the_other_window() const { return was_taken() && found_[words.size()] == 0; }

Task<Status> Tag::set(Trial& trial) {
  std::ranges::copy(words, ours_.begin());
  ours_[words.size()] = has_the_other_window();
  scsi::put_number(ours_, words.size() + 1, 8, trial.runtime.random());
  // Neither answer is believed, since the array has yet to be tested.
  Initiator& judge = *trial.judge;
  const auto swapped = co_await judge.compare_and_write(address(trial), found_, ours_, false);
  was_set_ = swapped.value_or(false);
  CO_ASSIGN(SectorBytes now, co_await read_sector(judge, address(trial)));
  if (now == found_) {
    const Bytes bytes(ours_.begin(), ours_.end());
    const Status written = co_await judge.write(address(trial), bytes);
    was_set_ = written.has_value();
    CO_ASSIGN(now, co_await read_sector(judge, address(trial)));
  }
  if (now == found_) ours_ = found_;
  if (now != ours_) co_return another_is_running();
  was_set_ = true;
  co_return ok();
}

Task<std::optional<bool>> Tag::is_seen_by(Trial& trial, Initiator& initiator) const {
  const auto now = co_await read_sector(initiator, address(trial));
  if (!now) co_return std::nullopt;
  co_return *now == ours_;
}

Task<> Tag::withdraw(Trial& trial) {
  (void)co_await trial.judge->compare_and_write(address(trial), ours_, found_, false);
  (void)co_await trial.judge->send(scsi::synchronize_cache());
  was_set_ = false;
}

// Only the first trial knows what the sector held, and it may put that back at any moment.
Task<Status> Tag::take_off(Trial& trial) const {
  if (was_taken()) {
    const SectorBytes zeros{};
    const auto swapped =
        co_await trial.judge->compare_and_write(address(trial), ours_, zeros, false);
    CO_ASSIGN(const SectorBytes left, co_await read_sector(*trial.judge, address(trial)));
    if (swapped.value_or(false) && left != ours_) co_return ok();
  }
  CO_ASSIGN(const SectorBytes now, co_await read_sector(*trial.judge, address(trial)));
  if (now == ours_ || !was_taken()) {
    const Bytes old = was_taken() ? Bytes(sector_bytes) : Bytes(found_.begin(), found_.end());
    if (!std::ranges::equal(now, old)) CO_TRY(co_await trial.judge->write(address(trial), old));
  }
  if (now != ours_) co_return another_is_running();
  co_return ok();
}

Task<Status> require_no_running_trial(Trial& trial) {
  const Signs first = co_await look_for_signs(trial);
  for (const Instant end = trial.runtime.now() + watch; trial.runtime.now() < end;) {
    co_await trial.runtime.sleep(watch_interval);
    const Signs now = co_await look_for_signs(trial);
    if (now != first) co_return another_is_running();
  }
  co_return ok();
}

}  // namespace atsfs::qualify
