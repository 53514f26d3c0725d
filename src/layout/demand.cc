#include "layout/demand.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "base/assert.h"

namespace atsfs {

Fixed Fixed::of(double number) {
  ATSFS_ASSERT(number >= 0);
  return {uint32_t(std::min(std::ceil(number * 4096), double(UINT32_MAX)))};
}

std::vector<uint8_t> encode_demand(const Demand& demand) {
  ATSFS_ASSERT(std::max(demand.tenants.size(), demand.limits.size()) <= max_tenants_in_a_demand);
  std::vector<uint8_t> advice(max_advice_bytes);
  Encoder encoder(advice);
  encoder(demand);
  ATSFS_ASSERT(encoder.fits());
  while (!advice.empty() && advice.back() == 0) advice.pop_back();
  return advice;
}

Demand decode_demand(std::span<const uint8_t> advice) {
  std::array<uint8_t, max_advice_bytes> padded{};
  std::ranges::copy(advice.first(std::min(advice.size(), padded.size())), padded.begin());
  Demand demand;
  Decoder decoder(padded);
  decoder(demand);
  return decoder.fits() ? demand : Demand{};
}

}  // namespace atsfs
