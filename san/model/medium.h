// The LUN's sectors behind a volatile write cache.
//
// A write goes to the Store at once, and the cache remembers what it replaced. A flush forgets
// that, and a power cut puts some of it back. So reads never consult the cache, and a flush costs
// nothing here however much is dirty.
//
// Invariant: after a power cut each sector holds what it held at its last flush or FUA write, or
// what some later write put there (or garbage, if the cut asks for it).
#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <memory>
#include <mutex>
#include <set>
#include <shared_mutex>

#include "san/model/store.h"

namespace atsfs::san {

class Medium {
 public:
  // Holds a range of at most max_transfer_bytes. Only readers share.
  class [[nodiscard]] RangeLock {
   public:
    RangeLock(Medium& medium, SectorRange range, bool shared);
    RangeLock(const RangeLock&) = delete;
    ~RangeLock();

   private:
    template <typename Action>
    void for_each_stripe(Action action);

    Medium& medium_;
    uint64_t first_stripe_, stripes_;
    bool shared_;
  };

  enum class Write {
    plain,
    atomic,   // may be lost, but never garbled
    durable,  // FUA
  };

  Medium(std::unique_ptr<Store> store, const Options& options);

  Store& store() { return *store_; }

  // The caller holds the range.
  Status write(uint64_t first, std::span<const uint8_t> from, Write kind);
  void flush(SectorRange range);
  // These lock a piece at a time, so that a huge range holds nobody up.
  Status zero(SectorRange range);
  Status fill(SectorRange range, std::span<const uint8_t> sector);

  // Loses the physical sectors under `range`. Each is bad until one write covers all of it.
  Status spoil(SectorRange range, Runtime& runtime);
  bool is_bad(SectorRange range) const;  // any of it

  void flush();
  // These two only while nothing else runs.
  void lose_power(const PowerCut& cut, Runtime& runtime);
  void set_volatile_cache(bool is_volatile);

 private:
  static constexpr uint64_t stripe_sectors = MiB / sector_bytes;
  // A prime, because callers' strides are powers of two.
  static constexpr uint64_t stripe_count = 1021;

  struct Change {
    SectorRange range;
    Write kind;
    Bytes replaced;  // empty for zeros
    uint64_t footprint() const { return sizeof(Change) + replaced.size(); }
  };

  template <typename Action>
  Status change(SectorRange range, Write kind, Action action);
  template <typename Action>
  Status for_each_piece(SectorRange range, Action action);
  void undo(const Change& change, uint64_t sector);
  // Fails if a bad sector is covered only in part, since the rest of it would have to be read.
  Status heal(SectorRange range);

  std::unique_ptr<Store> store_;
  bool volatile_cache_;
  const uint64_t cache_limit_bytes_;
  std::array<std::shared_mutex, stripe_count> stripes_;

  mutable std::mutex bad_mutex_;
  std::set<uint64_t> bad_;  // by their first logical sector
  std::atomic<bool> has_had_bad_sectors_ = false;

  std::mutex cache_mutex_;
  std::deque<Change> unflushed_;  // oldest first
  uint64_t cached_bytes_ = 0;
};

// A write that is cut off can ruin any physical sector that it touches, with its neighbours' data.
// Chooses all of those under `writes`, or else just one.
std::vector<SectorRange> choose_ruins(std::span<const SectorRange> writes, Runtime& runtime);
Bytes noise_for(SectorRange range, Runtime& runtime);

}  // namespace atsfs::san
