// Small values by key, in memory that outlives the process. A kill at any instruction leaves each
// change done or not done, and keeps their order.
//
// It is a log in one half of the memory, which is copied to the other half when most of it is
// stale. One word says which half is in use and where its log ends, so storing that is the commit.
#pragma once

#include <cstring>
#include <map>
#include <vector>

#include "base/assert.h"
#include "restart/shared_memory.h"

namespace atsfs {

enum class Shelf : uint32_t {
  history,
  greeting,
  openings,
  locks,
  nodes,
  snapshots,
  snapshot_holds
};

class KeptRecords {
 public:
  // `memory` is all zeros, or what an earlier KeptRecords left.
  explicit KeptRecords(SharedMemory memory);
  KeptRecords(const KeptRecords&) = delete;

  // No values is the same as no record. Their size is kept too, so T may gain fields at its end.
  template <typename T>
  void put_all(Shelf shelf, uint64_t id, std::span<const T> values) {
    static_assert(std::is_trivially_copyable_v<T>);
    store_sized({shelf, id}, sizeof(T),
                {reinterpret_cast<const uint8_t*>(values.data()), values.size_bytes()});
  }
  template <typename T>
  void put(Shelf shelf, uint64_t id, const T& value) {
    put_all<T>(shelf, id, {&value, 1});
  }
  void erase(Shelf shelf, uint64_t id) { store({shelf, id}, {}); }

  std::vector<uint8_t> bytes_of(Shelf shelf, uint64_t id) const {
    const auto found = index_.find({shelf, id});
    if (found == index_.end()) return {};
    return {found->second.begin() + sizeof(ValueSize), found->second.end()};
  }

  // Every value on a shelf, with its id.
  template <typename T>
  std::vector<std::pair<uint64_t, T>> all(Shelf shelf) const {
    std::vector<std::pair<uint64_t, T>> values;
    for (auto at = index_.lower_bound({shelf, 0}); at != index_.end(); ++at) {
      const auto& [key, bytes] = *at;
      if (key.shelf != shelf) break;
      ValueSize size = 0;
      std::memcpy(&size, bytes.data(), sizeof size);
      ATSFS_ASSERT((bytes.size() - sizeof size) % size == 0);
      for (size_t done = sizeof size; done < bytes.size(); done += size) {
        std::memcpy(&values.emplace_back(key.id, T{}).second, &bytes[done],
                    std::min<size_t>(size, sizeof(T)));
      }
    }
    return values;
  }

 private:
  struct Key {
    Shelf shelf;
    uint64_t id;
    auto operator<=>(const Key&) const = default;
  };
  using Value = std::span<const uint8_t>;
  using ValueSize = uint32_t;  // of each element, ahead of them all

  void store_sized(Key key, ValueSize size, Value elements);
  void store(Key key, Value value);
  void append(Key key, Value value);
  void index(Key key, Value value);
  void compact();
  void commit();
  SharedMemory half(bool which) const;

  SharedMemory memory_;
  bool half_ = false;
  uint64_t end_ = 0;
  uint64_t live_bytes_ = 0;
  std::map<Key, Value> index_;  // into the log
  std::vector<uint8_t> sized_;
};

}  // namespace atsfs
