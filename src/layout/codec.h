// Fields to bytes and back: little-endian, in order, with no padding. A record lists its fields
// once, in `fields`, and that list serves both directions.
#pragma once

#include <bit>
#include <cstring>
#include <span>
#include <string>
#include <type_traits>
#include <vector>

#include "base/files.h"

namespace atsfs {

static_assert(std::endian::native == std::endian::little);

// Walks over `bytes`, storing fields if Byte is mutable and loading them if it is const.
template <typename Byte>
class Codec {
 public:
  explicit Codec(std::span<Byte> bytes) : rest_(bytes) {}

  // False once a field has run past the end.
  bool fits() const { return fits_; }
  std::span<Byte> rest() const { return rest_; }

  template <typename... Fields>
  void operator()(Fields&... fields) {
    (field(fields), ...);
  }

 private:
  static constexpr bool loading = std::is_const_v<Byte>;

  template <typename T>
  void field(T& value) {
    using Plain = std::remove_const_t<T>;
    if constexpr (requires { Plain::fields(*this, value); }) {
      Plain::fields(*this, value);
    } else if constexpr (std::is_same_v<Plain, Incarnation>) {
      (*this)(value.slot, value.number);
    } else if constexpr (std::is_same_v<Plain, bool>) {
      uint8_t byte = value;
      raw(&byte, 1);
      if constexpr (loading) value = byte != 0;
    } else if constexpr (requires { value.capacity(); }) {  // a 16-bit count, then the elements
      auto count = uint16_t(value.size());
      fits_ = fits_ && count == value.size();
      raw(&count, sizeof count);
      fits_ = fits_ && count <= rest_.size();
      if constexpr (loading) value.resize(fits_ ? count : 0);
      for (auto& element : value) field(element);
    } else {
      static_assert(std::has_unique_object_representations_v<Plain>);
      raw(&value, sizeof value);
    }
  }

  void raw(auto* value, size_t size) {
    fits_ = fits_ && size <= rest_.size();
    if (!fits_) return;
    if constexpr (loading) {
      std::memcpy(static_cast<void*>(value), rest_.data(), size);
    } else {
      std::memcpy(rest_.data(), value, size);
    }
    rest_ = rest_.subspan(size);
  }

  std::span<Byte> rest_;
  bool fits_ = true;
};

using Encoder = Codec<uint8_t>;
using Decoder = Codec<const uint8_t>;

}  // namespace atsfs
