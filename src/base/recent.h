// A map that keeps the `kept` keys that were put last, and at most as many again.
#pragma once

#include <cstddef>
#include <map>
#include <utility>

namespace atsfs {

template <typename Key, typename Value>
class Recent {
 public:
  explicit Recent(size_t kept) : kept_(kept) {}

  // Valid until the next change.
  const Value* find(const Key& key) const {
    for (const auto* half : {&newer_, &older_}) {
      if (const auto found = half->find(key); found != half->end()) return &found->second;
    }
    return nullptr;
  }

  void put(const Key& key, Value value) {
    older_.erase(key);
    newer_.insert_or_assign(key, std::move(value));
    if (newer_.size() >= kept_) older_ = std::exchange(newer_, {});
  }

  void erase(const Key& key) {
    newer_.erase(key);
    older_.erase(key);
  }

 private:
  size_t kept_;
  std::map<Key, Value> newer_, older_;
};

}  // namespace atsfs
