#include "vhost/guest_memory.h"

#include <sys/sysinfo.h>

#include <algorithm>
#include <atomic>

#include "base/hooks.h"

namespace atsfs::vhost {
namespace {

constexpr uint64_t max_log_bytes = 8 * GiB;

// It bounds the page tables of a ring proxy. Twice what the host has, since a guest may have room
// for memory that is plugged in later.
uint64_t most_shared_bytes() {
  constexpr uint64_t on_any_host = 8 * TiB;
  struct sysinfo host{};
  if (sysinfo(&host) != 0) return on_any_host;
  return std::min(2 * (host.totalram + host.totalswap) * host.mem_unit, on_any_host);
}

}  // namespace

Status GuestMemory::set_table(const MemoryTable& table, std::span<const Descriptor> files) {
  if (table.count > max_regions || table.count != files.size()) {
    return fail(Code::invalid, "a memory table has {} regions and {} files", table.count,
                files.size());
  }
  std::vector<Region> regions;
  const uint64_t most = most_shared_bytes();
  uint64_t room = most;
  for (const RegionDescription& region : std::span(table.regions).first(table.count)) {
    if (region.bytes > room || region.file_offset > room - region.bytes) {
      return fail(Code::too_large,
                  "a guest may share {} of memory on this host; give a larger one a file",
                  format_size(most));
    }
    room -= region.file_offset + region.bytes;
    ASSIGN(auto mapping, Mapping::map(files[regions.size()], {region.bytes, region.file_offset}));
    regions.push_back({region, std::move(mapping)});
  }
  regions_ = std::move(regions);
  return ok();
}

bool GuestMemory::is_lost() const {
  return std::ranges::any_of(regions_, [](auto& region) { return region.mapping->is_lost(); });
}

std::span<uint8_t> GuestMemory::rest_of_region(uint64_t RegionDescription::* start,
                                               uint64_t address) const {
  for (const Region& region : regions_) {
    uint64_t offset = address - region.description.*start;
    if (offset < region.description.bytes) return region.mapping->bytes().subspan(offset);
  }
  return {};
}

bool GuestMemory::translate(GuestRange range, std::vector<iovec>& pieces) const {
  for (size_t crossed = 0; range.bytes > 0; ++crossed) {
    std::span rest = rest_of_region(&RegionDescription::guest_address, range.address);
    if (rest.empty() || crossed == max_regions) return false;
    uint64_t bytes = std::min<uint64_t>(range.bytes, rest.size());
    pieces.push_back({rest.data(), bytes});
    range = {range.address + bytes, range.bytes - bytes};
  }
  return true;
}

uint8_t* GuestMemory::at_guest_address(GuestRange range) const {
  std::span rest = rest_of_region(&RegionDescription::guest_address, range.address);
  return range.bytes <= rest.size() ? rest.data() : nullptr;
}

uint8_t* GuestMemory::at_front_end_address(uint64_t address, uint64_t bytes) const {
  std::span rest = rest_of_region(&RegionDescription::front_end_address, address);
  return bytes <= rest.size() ? rest.data() : nullptr;
}

Status GuestMemory::set_log(const Descriptor& file, FileWindow window) {
  if (window.bytes > max_log_bytes || window.offset > max_log_bytes) {
    return fail(Code::too_large, "the dirty log is too large");
  }
  ASSIGN(log_, Mapping::map(file, window));
  return ok();
}

void GuestMemory::log_write_at(const void* place, uint64_t bytes) const {
  for (const Region& region : regions_) {
    const uint64_t start = region.description.guest_address;
    const std::span whole = rest_of_region(&RegionDescription::guest_address, start);
    const uint64_t offset = uintptr_t(place) - uintptr_t(whole.data());
    if (offset < whole.size()) log_write({start + offset, bytes});
  }
}

void GuestMemory::mark(GuestRange range) const {
  const bool must_be_logged = range.bytes > 0 && guard("guest_writes_are_logged");
  if (!must_be_logged) return;
  std::span log = log_->bytes();
  uint64_t last = (range.address + range.bytes - 1) / log_page_bytes;
  for (uint64_t page = range.address / log_page_bytes;
       page <= last && page / 8 < log.size() && !log_->is_lost(); ++page) {
    std::atomic_ref(log[page / 8]).fetch_or(1 << page % 8);
  }
}

}  // namespace atsfs::vhost
