#include "tests/simulation/checkers/content_history.h"

#include <algorithm>

namespace atsfs::sim {
namespace {

// From here on it cannot take effect, or at least not after a change that begins later.
Moment settled(const Edit& edit) { return std::min(edit.when.ended, edit.author->recovered); }

bool is_visible(const Edit& edit, const Reader& reader) {
  return !edit.refused && edit.when.began < reader.when.ended;
}

bool is_owed(const Edit& edit, const Reader& reader) {
  Moment start = reader.when.began;
  if (!edit.succeeded || edit.when.ended > start) return false;
  if (edit.author == reader.life) return true;
  if (reader.is_open_for_writing && edit.synced < start) return true;
  if (edit.published < reader.opened) return true;
  if (edit.published.time + reader.lag < start.time) return true;
  if (reader.waits && edit.synced < start && edit.synced.time + reader.lag < start.time)
    return true;
  if (reader.leased || edit.author->recovered < reader.opened) return true;
  return reader.writers_well && edit.when.ended.time + reader.lag < start.time;
}

std::string_view promise_that_owes(const Edit& edit, const Reader& reader) {
  if (edit.author == reader.life) return "P1";
  if (edit.author->deposed.has_come()) {
    const bool only_closed = edit.published.has_come() && edit.synced == edit.published;
    return only_closed ? "P10" : "P1";
  }
  return reader.leased || reader.is_open_for_writing ? "P4" : "P10";
}

}  // namespace

uint8_t Edit::byte_at(uint64_t offset) const {
  if (stamp == 0) return 0;
  uint64_t position = kind == Kind::append ? 0 : offset;
  uint64_t mixed = (stamp * 0xD6E8'FEB8'6659'FD93 ^ position) * 0x9E37'79B9'7F4A'7C15;
  return uint8_t(mixed >> 57) | 0x80;
}

void ContentHistory::inherit(const ContentHistory& origin, const Reader& taker) {
  static const Fate ancestor{.name = "its origin"};
  constexpr Moment long_ago{0, 0s};
  for (Edit edit : origin.edits_) {
    if (!is_visible(edit, taker)) continue;
    edit.succeeded = is_owed(edit, taker);
    edit.when.ended = std::min(settled(edit), taker.when.ended);
    edit.synced = edit.published = long_ago;
    edit.author = &ancestor;
    edits_.push_back(edit);
  }
  inherited_ = edits_.size();
}

void ContentHistory::note_synced(const Fate& life, Interval sync) {
  for (Edit& edit : edits_) {
    if (edit.author != &life || edit.when.ended > sync.began) continue;
    edit.synced = std::min(edit.synced, sync.ended);
  }
}

void ContentHistory::note_published(const Fate& life, Interval publish) {
  note_synced(life, publish);
  for (Edit& edit : edits_) {
    if (edit.author != &life || edit.when.ended > publish.began) continue;
    edit.published = std::min(edit.published, publish.ended);
  }
}

std::vector<ContentHistory::Stretch> ContentHistory::stretches(const Reader& reader, uint64_t first,
                                                               uint64_t last) const {
  std::vector<const Edit*> touching;
  std::vector<uint64_t> edges{first, last};
  for (const Edit& edit : edits_) {
    if (edit.first >= last || edit.last <= first || !is_visible(edit, reader)) continue;
    touching.push_back(&edit);
    edges.push_back(std::max(edit.first, first));
    edges.push_back(std::min(edit.last, last));
  }
  std::ranges::sort(edges);

  std::vector<Stretch> result;
  for (size_t index = 1; index < edges.size(); ++index) {
    Stretch stretch{edges[index - 1], edges[index]};
    if (stretch.first == stretch.last) continue;
    for (const Edit* edit : touching) {
      if (edit->first > stretch.first || edit->last < stretch.last) continue;
      stretch.possible.push_back(edit);
      if (is_owed(*edit, reader)) stretch.owed = edit;
    }
    std::erase_if(stretch.possible, [&](const Edit* edit) {
      return stretch.owed && settled(*edit) < stretch.owed->when.began;
    });
    result.push_back(std::move(stretch));
  }
  return result;
}

void ContentHistory::check_read(const Reader& reader, uint64_t offset, uint64_t asked,
                                std::span<const uint8_t> got) const {
  uint64_t end = offset + got.size();
  if (asked > 0) {
    check_size(reader, got.empty() ? 0 : end, got.size() < asked ? end : end_of_everything);
  }
  for (const Stretch& stretch : stretches(reader, offset, end)) {
    for (uint64_t at = stretch.first; at < stretch.last; ++at) {
      uint8_t byte = got[at - offset];
      if (byte == 0 && !stretch.owed) continue;
      auto explains = [&](const Edit* edit) { return edit->byte_at(at) == byte; };
      if (std::none_of(stretch.possible.rbegin(), stretch.possible.rend(), explains)) {
        report(reader, stretch, at, got.subspan(at - offset, stretch.last - at));
      }
    }
  }
}

void ContentHistory::check_failed_read(const Fate& life, uint64_t offset,
                                       std::span<const uint8_t> buffer, uint8_t untouched) const {
  for (uint64_t at = offset; at < offset + buffer.size(); ++at) {
    const uint8_t byte = buffer[at - offset];
    auto explains = [&](const Edit& edit) {
      return edit.first <= at && at < edit.last && edit.byte_at(at) == byte;
    };
    require(byte == 0 || byte == untouched || std::any_of(edits_.rbegin(), edits_.rend(), explains),
            "P6", "a failed read of {} left {} foreign bytes at {}", name_, life.name, at);
  }
}

void ContentHistory::check_hole(const Reader& reader, uint64_t first, uint64_t last) const {
  for (const Stretch& stretch : stretches(reader, first, last)) {
    auto is_zero = [](const Edit* edit) { return edit->stamp == 0; };
    if (stretch.owed && std::ranges::none_of(stretch.possible, is_zero)) {
      report(reader, stretch, stretch.first, std::array<uint8_t, 1>{});
    }
  }
}

std::pair<uint64_t, uint64_t> ContentHistory::size_bounds(const Reader& reader) const {
  std::vector<const Edit*> truncations;
  for (const Edit& edit : edits_) {
    bool counts = edit.kind == Edit::Kind::truncate && is_visible(edit, reader);
    if (counts) truncations.push_back(&edit);
  }
  uint64_t lowest = 0, highest = 0, appended = 0;
  for (const Edit& edit : edits_) {
    if (!is_visible(edit, reader)) continue;
    uint64_t low = is_owed(edit, reader) ? edit.size : 0, high = edit.size;
    for (const Edit* cut : truncations) {
      if (settled(*cut) > edit.when.began) low = std::min(low, cut->size);
      if (settled(edit) < cut->when.began && is_owed(*cut, reader)) high = 0;
    }
    lowest = std::max(lowest, low);
    highest = std::max(highest, high);
    appended += edit.appended_bytes;
  }
  return {lowest, highest + appended};
}

void ContentHistory::check_size(const Reader& reader, uint64_t at_least, uint64_t at_most) const {
  auto [lowest, highest] = size_bounds(reader);
  require(at_most >= lowest && at_least <= highest, reader.leased ? "P1" : "P10",
          "{} found the size of {} in [{}, {}], but it must be in [{}, {}]", reader.life->name,
          name_, at_least, at_most, lowest, highest);
}

void ContentHistory::report(const Reader& reader, const Stretch& stretch, uint64_t offset,
                            std::span<const uint8_t> got) const {
  got = got.first(std::min<size_t>(got.size(), 16));
  std::string found = got[0] == 0 ? "zeros" : "";
  for (const Edit& edit : edits_) {
    bool matches = got[0] != 0 && edit.first <= offset && offset < edit.last;
    for (size_t index = 0; matches && index < got.size(); ++index) {
      matches = edit.byte_at(offset + index) == got[index];
    }
    if (matches) found = fmt::format("the older write #{}", edit.stamp);
  }
  bool owes_data = stretch.owed && stretch.owed->stamp != 0;
  std::string owed = "zeros";
  if (owes_data) {
    owed = fmt::format("write #{} of {}", stretch.owed->stamp, stretch.owed->author->name);
  }
  report_broken(owes_data && !found.empty() ? promise_that_owes(*stretch.owed, reader) : "P6",
                fmt::format("{} read {} at {} of {} in place of {}", reader.life->name,
                            found.empty() ? "foreign bytes" : found, offset, name_, owed));
}

}  // namespace atsfs::sim
