#include "tests/fuzz/memory_device.h"

#include <algorithm>

namespace atsfs::fuzz {

void Lun::read(Sector first, std::span<uint8_t> into) const {
  std::ranges::fill(into, 0);
  const auto end = sectors.lower_bound(first + into.size() / sector_bytes);
  for (auto next = sectors.lower_bound(first); next != end; ++next) {
    std::ranges::copy(next->second, into.begin() + (next->first - first) * sector_bytes);
  }
}

void Lun::write(Sector first, std::span<const uint8_t> bytes) {
  for (; !bytes.empty(); ++first, bytes = bytes.subspan(sector_bytes)) {
    if (is_all_zeros(bytes.first(sector_bytes))) {
      sectors.erase(first);
    } else {
      std::ranges::copy(bytes.first(sector_bytes), sectors[first].begin());
    }
  }
}

Task<Status> MemoryDevice::reach(Extent extent) {
  co_await runtime_.sleep(100us);
  if (is_abandoned_) co_return fail(Code::fenced, "the device was abandoned");
  if (extent.first.value + extent.sectors > lun_.capacity) {
    co_return fail(Code::io, "sector {} is past the end of the LUN", extent.first);
  }
  co_return ok();
}

Task<Status> MemoryDevice::read(Sector first, Buffers into, Route) {
  CO_TRY(co_await reach({first, total_bytes(into) / sector_bytes}));
  if (into.size() == 1) {
    lun_.read(first, {static_cast<uint8_t*>(into[0].iov_base), into[0].iov_len});
  } else {
    Bytes bytes(total_bytes(into));
    lun_.read(first, bytes);
    scatter(bytes, into);
  }
  co_return ok();
}

Task<Status> MemoryDevice::write(Sector first, Buffers from, Route) {
  Bytes bytes(total_bytes(from));
  gather(from, bytes);
  const Extent extent{first, bytes.size() / sector_bytes};
  CO_TRY(co_await reach(extent));
  if (on_change) on_change(extent, bytes);
  lun_.write(first, bytes);
  co_return ok();
}

Task<Status> MemoryDevice::zero(std::span<const Extent> extents, Lane) {
  for (const Extent& extent : extents) {
    CO_TRY(co_await reach(extent));
    if (on_change) on_change(extent, {});
    lun_.sectors.erase(lun_.sectors.lower_bound(extent.first),
                       lun_.sectors.lower_bound(extent.first + extent.sectors));
  }
  co_return ok();
}

Task<Result<bool>> MemoryDevice::compare_and_write(Sector sector, const SectorBytes& expected,
                                                   const SectorBytes& desired, Lane) {
  CO_TRY(co_await reach({sector, 1}));
  SectorBytes now;
  lun_.read(sector, now);
  if (now != expected) co_return false;
  // A replay proves a record destroyed by writing those very bytes over themselves.
  if (on_change && desired != now) on_change({sector, 1}, desired);
  lun_.write(sector, desired);
  co_return true;
}

Task<Status> MemoryDevice::register_key(Key key) {
  lun_.keys.insert(key);
  return reach({});
}

Task<Result<std::vector<Key>>> MemoryDevice::registered_keys() {
  co_return std::vector(lun_.keys.begin(), lun_.keys.end());
}

Task<Status> MemoryDevice::release() {
  lun_.is_reserved = false;
  return reach({});
}

Task<Status> MemoryDevice::reserve() {
  lun_.is_reserved = true;
  return reach({});
}

Task<Result<Preemption>> MemoryDevice::preempt(Key victim, PathBits, IsWanted) {
  CO_TRY(co_await reach({}));
  co_return lun_.keys.erase(victim) ? Preemption::drained : Preemption::key_missing;
}

}  // namespace atsfs::fuzz
