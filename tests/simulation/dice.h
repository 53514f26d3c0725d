// Choices drawn from a seed. Unlike <random>'s distributions, they are the same with any library.
#pragma once

#include <cmath>
#include <initializer_list>
#include <random>
#include <span>

#include "base/units.h"

namespace atsfs::sim {

class Dice {
 public:
  explicit Dice(uint64_t seed) : random_(seed) {}

  uint64_t below(uint64_t limit) { return random_() % limit; }
  uint64_t between(uint64_t least, uint64_t most) { return least + below(most - least + 1); }
  bool one_in(uint64_t count) { return below(count) == 0; }

  // Each order of magnitude is as likely as any other.
  uint64_t spread(uint64_t least, uint64_t most) {
    double fraction = double(random_() >> 11) * 0x1p-53;
    double value = double(least) * std::pow(double(most + 1) / double(least), fraction);
    return std::min(uint64_t(value), most);
  }
  Duration spread(Duration least, Duration most) {
    return Duration(spread(uint64_t(least.count()), uint64_t(most.count())));
  }

  template <typename T>
  T pick(std::initializer_list<T> choices) {
    return choices.begin()[below(choices.size())];
  }
  auto& pick_from(auto& choices) { return choices[below(std::size(choices))]; }

  // An index, by weight. They must not all be 0.
  size_t weighted(std::span<const uint32_t> weights) {
    uint64_t total = 0;
    for (uint32_t weight : weights) total += weight;
    size_t index = 0;
    for (uint64_t rest = below(total); rest >= weights[index]; ++index) rest -= weights[index];
    return index;
  }

 private:
  std::mt19937_64 random_;
};

}  // namespace atsfs::sim
