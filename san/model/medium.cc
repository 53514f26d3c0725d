#include "san/model/medium.h"

#include <spdlog/spdlog.h>

#include <random>
#include <unordered_set>

#include "base/assert.h"

namespace atsfs::san {
namespace {

constexpr uint64_t physical = physical_sector_bytes / sector_bytes;

}  // namespace

Medium::RangeLock::RangeLock(Medium& medium, SectorRange range, bool shared)
    : medium_(medium),
      first_stripe_(range.first / stripe_sectors % stripe_count),
      stripes_(divide_up(range.end(), stripe_sectors) - range.first / stripe_sectors),
      shared_(shared) {
  ATSFS_ASSERT(range.count * sector_bytes <= max_transfer_bytes);
  for_each_stripe([&](std::shared_mutex& lock) { shared_ ? lock.lock_shared() : lock.lock(); });
}

Medium::RangeLock::~RangeLock() {
  for_each_stripe([&](std::shared_mutex& lock) { shared_ ? lock.unlock_shared() : lock.unlock(); });
}

// In rising order, even where the range wraps around, so that two ranges cannot deadlock.
template <typename Action>
void Medium::RangeLock::for_each_stripe(Action action) {
  uint64_t end = first_stripe_ + stripes_;
  for (uint64_t i = stripe_count; i < end; ++i) action(medium_.stripes_[i - stripe_count]);
  for (uint64_t i = first_stripe_; i < std::min(end, stripe_count); ++i) {
    action(medium_.stripes_[i]);
  }
}

Medium::Medium(std::unique_ptr<Store> store, const Options& options)
    : store_(std::move(store)),
      volatile_cache_(options.volatile_cache),
      cache_limit_bytes_(options.cache_bytes) {}

template <typename Action>
Status Medium::change(SectorRange range, Write kind, Action action) {
  if (!volatile_cache_) return action();
  Change entry{range, kind};
  if (kind != Write::durable) {
    Bytes old(range.count * sector_bytes);
    TRY(store_->read(range.first, old));
    if (!is_all_zeros(old)) entry.replaced = std::move(old);
  }
  Status outcome = action();
  if (!outcome && kind == Write::durable) return outcome;

  Bytes evicted;  // freed after the lock is
  std::lock_guard lock(cache_mutex_);
  cached_bytes_ += entry.footprint();
  unflushed_.push_back(std::move(entry));
  for (; cached_bytes_ > cache_limit_bytes_; unflushed_.pop_front()) {
    cached_bytes_ -= unflushed_.front().footprint();
    evicted = std::move(unflushed_.front().replaced);
  }
  return outcome;
}

template <typename Action>
Status Medium::for_each_piece(SectorRange range, Action action) {
  for (uint64_t at = round_down(range.first, stripe_sectors); at < range.end();
       at += stripe_sectors) {
    SectorRange piece = range.clipped_to({at, stripe_sectors});
    RangeLock lock(*this, piece, false);
    TRY(action(piece));
  }
  return ok();
}

Status Medium::spoil(SectorRange range, Runtime& runtime) {
  for (uint64_t first = round_down(range.first, physical); first < range.end(); first += physical) {
    RangeLock held(*this, {first, physical}, false);
    TRY(write(first, noise_for({first, physical}, runtime), Write::durable));
    std::lock_guard lock(bad_mutex_);
    bad_.insert(first);
    has_had_bad_sectors_ = true;
  }
  return ok();
}

bool Medium::is_bad(SectorRange range) const {
  if (!has_had_bad_sectors_ || range.count == 0) return false;
  std::lock_guard lock(bad_mutex_);
  return bad_.lower_bound(round_down(range.first, physical)) != bad_.lower_bound(range.end());
}

Status Medium::heal(SectorRange range) {
  if (!is_bad(range)) return ok();
  if ((range.first % physical != 0 && is_bad({range.first, 1})) ||
      (range.end() % physical != 0 && is_bad({range.end() - 1, 1}))) {
    return fail(Code::io, "a write covers only part of a bad sector");
  }
  std::lock_guard lock(bad_mutex_);
  bad_.erase(bad_.lower_bound(range.first), bad_.lower_bound(range.end()));
  return ok();
}

Status Medium::write(uint64_t first, std::span<const uint8_t> from, Write kind) {
  TRY(heal({first, from.size() / sector_bytes}));
  return change({first, from.size() / sector_bytes}, kind,
                [&] { return store_->write(first, from); });
}

Status Medium::zero(SectorRange range) {
  TRY(heal(range));
  for (SectorRange written : store_->written_ranges(range)) {
    TRY(for_each_piece(written, [&](SectorRange piece) {
      return change(piece, Write::atomic, [&] { return store_->erase(piece); });
    }));
  }
  return ok();
}

Status Medium::fill(SectorRange range, std::span<const uint8_t> sector) {
  Bytes pattern;
  for (uint64_t i = 0; i < std::min(range.count, stripe_sectors); ++i) {
    pattern.insert(pattern.end(), sector.begin(), sector.end());
  }
  return for_each_piece(range, [&](SectorRange piece) {
    return write(piece.first, std::span(pattern).first(piece.count * sector_bytes), Write::plain);
  });
}

void Medium::flush(SectorRange range) { ATSFS_ASSERT(change(range, Write::durable, ok)); }

void Medium::flush() {
  if (!volatile_cache_) return;
  std::deque<Change> forgotten;  // freed after the lock is
  std::lock_guard lock(cache_mutex_);
  forgotten.swap(unflushed_);
  cached_bytes_ = 0;
}

void Medium::set_volatile_cache(bool is_volatile) {
  flush();
  volatile_cache_ = is_volatile;
}

void Medium::undo(const Change& change, uint64_t sector) {
  SectorRange one{sector, 1};
  Status outcome =
      change.replaced.empty()
          ? store_->erase(one)
          : store_->write(sector, change.range.bytes_of(one, std::span(change.replaced)));
  if (!outcome) spdlog::warn("a power cut could not undo a write: {}", outcome.error().message);
}

// Newest first: once a write is found to have reached a sector, older ones no longer matter there.
void Medium::lose_power(const PowerCut& cut, Runtime& runtime) {
  enum Fate { kept, lost, torn };
  std::mt19937_64 random(runtime.random());
  std::unordered_set<uint64_t> settled;
  std::vector<SectorRange> cut_off;
  if (cut.loss == PowerCut::Loss::nothing) unflushed_.clear();

  for (; !unflushed_.empty(); unflushed_.pop_back()) {
    const Change& entry = unflushed_.back();
    Fate fate = cut.loss == PowerCut::Loss::everything ? lost : Fate(random() % 3);
    if (entry.kind == Write::durable) fate = kept;
    for (uint64_t sector = entry.range.first; sector < entry.range.end(); ++sector) {
      if (settled.contains(sector)) continue;
      if (fate == kept || (fate == torn && random() % 2)) {
        settled.insert(sector);
        continue;
      }
      undo(entry, sector);
      if (cut.garbage && entry.kind == Write::plain) append_joined(cut_off, {sector, 1});
    }
  }
  cached_bytes_ = 0;
  for (SectorRange ruin : choose_ruins(cut_off, runtime)) {
    Status outcome = store_->write(ruin.first, noise_for(ruin, runtime));
    if (!outcome) spdlog::warn("a power cut could not garble: {}", outcome.error().message);
  }
}

std::vector<SectorRange> choose_ruins(std::span<const SectorRange> writes, Runtime& runtime) {
  std::vector<SectorRange> ruins;
  for (SectorRange write : writes) {
    for (uint64_t first = round_down(write.first, physical); first < write.end();
         first += physical) {
      ruins.push_back({first, physical});
    }
  }
  if (ruins.empty() || runtime.random() % 2 == 0) return ruins;
  return {ruins[runtime.random() % ruins.size()]};
}

Bytes noise_for(SectorRange range, Runtime& runtime) {
  Bytes bytes(range.count * sector_bytes);
  std::mt19937_64 random(runtime.random());
  for (uint8_t& byte : bytes) byte = uint8_t(random());
  return bytes;
}

}  // namespace atsfs::san
