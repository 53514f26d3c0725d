#include "device/scsi/lun_traits.h"

#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <set>

#include "base/hooks.h"
#include "device/scsi/scsi.h"

namespace atsfs {
namespace {

using scsi::get_number;

constexpr uint8_t serial_page = 0x80, designators_page = 0x83, limits_page = 0xB0,
                  provisioning_page = 0xB2;

// No bytes if the array does not have the page, or keeps it from a path without a key.
Task<Result<Bytes>> read_optional(Runtime& runtime, Path& path, const scsi::OwnedCommand& command) {
  Reply reply = co_await execute_patiently(runtime, path, command);
  if (scsi::is_rejected(reply) || reply.outcome == Outcome::reservation_conflict) co_return Bytes();
  CO_TRY(scsi::to_status(reply, "identify the LUN"));
  auto data = command.received(reply);
  co_return Bytes(data.begin(), data.end());
}

// Only a page that needs it is asked for at a length that some targets cannot take.
Task<Result<Bytes>> read_whole_page(Runtime& runtime, Path& path, uint8_t code) {
  CO_ASSIGN(Bytes page, co_await read_optional(runtime, path, scsi::inquiry_page(code)));
  const auto length = uint16_t(std::min<uint64_t>(4 + get_number(page, 2, 2), UINT16_MAX));
  const bool is_cut_off = !page.empty() && page.size() < length && guard("long_page_is_read_whole");
  if (is_cut_off) {
    CO_ASSIGN(page, co_await read_optional(runtime, path, scsi::inquiry_page(code, length)));
  }
  // A target may fill the rest of the room with whatever its buffer last held.
  const bool is_padded = page.size() > length && guard("page_ends_where_it_says");
  if (is_padded) page.resize(length);
  co_return page;
}

std::string text_at(std::span<const uint8_t> data, size_t offset, size_t length) {
  std::string text;
  for (size_t i = offset; i < std::min(data.size(), offset + length); ++i) {
    if (data[i] > ' ' ? data[i] < 0x7F : data[i] == ' ' && !text.empty()) text += char(data[i]);
  }
  return text.substr(0, text.find_last_not_of(' ') + 1);
}

// The page also names the port that was asked, and each port may list the names in its own order.
void note_designators(LunIdentity& lun, std::span<const uint8_t> page) {
  constexpr uint8_t naa = 3;
  std::set<Bytes> names;
  for (size_t at = 4; at + 4 <= page.size(); at += 4 + page[at + 3]) {
    const bool names_unit = (page[at + 1] & 0x30) == 0;
    if (!names_unit) continue;
    auto name = page.subspan(at + 4, std::min<size_t>(page[at + 3], page.size() - at - 4));
    names.emplace(name.begin(), name.end());
    if ((page[at + 1] & 0x0F) == naa && name.size() >= 8)
      lun.naa_names.emplace(name.begin(), name.end());
  }
  for (const Bytes& name : names)
    lun.designators.insert(lun.designators.end(), name.begin(), name.end());
}

// Dell's Unity and VNX call their placeholder a disk.
bool is_no_unit(std::span<const uint8_t> standard) {
  constexpr uint8_t no_device = 0x1F;
  return (get_number(standard, 0, 1) & no_device) == no_device ||
         (text_at(standard, 8, 8) == "DGC" && text_at(standard, 16, 16) == "LUNZ");
}

void lower_to(uint64_t& ours, uint64_t theirs) {
  if (theirs != 0) ours = std::min(ours, theirs);
}

// Our own bounds keep one command short enough not to look like a stall.
void apply_limits(LunTraits& traits, std::span<const uint8_t> page) {
  lower_to(traits.max_transfer_sectors, get_number(page, 8, 4));
  const uint64_t stated = get_number(page, 36, 8);
  if (stated != 0 && traits.zeroing == Zeroing::unmapping_write_same) {
    traits.max_write_same_sectors = 256 * MiB / sector_bytes;
  }
  lower_to(traits.max_write_same_sectors, stated);
  traits.max_unmap_sectors = std::min(traits.max_unmap_sectors, get_number(page, 20, 4));
  traits.max_unmap_extents = std::min<uint64_t>(get_number(page, 24, 4), 255);
}

// SBC has WRITE SAME leave zeros whatever LBPRZ says. But some targets, Linux LIO for one, take its
// unmap bit for a plain UNMAP, so the bit is set only where unmapped sectors read as zeros.
void apply_provisioning(LunTraits& traits, std::span<const uint8_t> capacity,
                        std::span<const uint8_t> page) {
  traits.is_thin = get_number(capacity, 14, 1) & 0x80;
  const bool unmapped_reads_zeros = get_number(capacity, 14, 1) & 0x40;
  const uint64_t commands = traits.is_thin ? get_number(page, 5, 1) : 0;
  if (commands & 0x80) traits.max_unmap_sectors = GiB / sector_bytes;
  const bool unmapping_zeroes = unmapped_reads_zeros || !guard("unmap_bit_needs_lbprz");
  if ((commands & 0x40) && unmapping_zeroes) traits.zeroing = Zeroing::unmapping_write_same;
}

}  // namespace

void LunTraits::apply_caching(std::span<const uint8_t> mode) {
  size_t page = 8 + get_number(mode, 6, 2);
  force_unit_access = get_number(mode, 3, 1) & 0x10;
  if (mode.size() >= page + 3 && (mode[page] & 0x3F) == 0x08) {
    write_cache = bool(mode[page + 2] & 0x04);
  }
}

void LunTraits::round_limits_to_pages() {
  constexpr uint64_t page = 4 * KiB / sector_bytes;
  if (max_write_same_sectors < page) zeroing = Zeroing::plain_writes;
  // If it takes less than a page, it rejects every write of metadata too.
  max_transfer_sectors = std::max(round_down(max_transfer_sectors, page), page);
  max_write_same_sectors = std::max(round_down(max_write_same_sectors, page), page);
  max_unmap_sectors = round_down(max_unmap_sectors, page);
}

bool LunTraits::lower_after_transfer(uint64_t rejected_sectors) {
  const bool can_be_split =
      rejected_sectors * sector_bytes > min_transfer_bytes && guard("rejected_transfer_is_split");
  if (!can_be_split) return false;
  lower_to(max_transfer_sectors, std::bit_floor(rejected_sectors - 1));
  return true;
}

bool LunTraits::lower_after_zeroing(Zeroing rejected, uint64_t rejected_sectors) {
  if (rejected == Zeroing::plain_writes) return lower_after_transfer(rejected_sectors);
  if (rejected_sectors > std::min(max_write_same_sectors, MiB / sector_bytes)) {
    lower_to(max_write_same_sectors, std::bit_floor(rejected_sectors - 1));
  } else if (rejected == Zeroing::unmapping_write_same) {
    zeroing = std::max(zeroing, Zeroing::write_same);
    lower_to(max_write_same_sectors, LunTraits{}.max_write_same_sectors);
  } else {
    zeroing = Zeroing::plain_writes;
  }
  return true;
}

Task<Reply> execute_patiently(Runtime& runtime, Path& path, const Command& command) {
  constexpr int max_attempts = 16;
  for (int attempt = 1;; ++attempt) {
    Reply reply = co_await path.execute(command);
    bool news = scsi::is_unit_attention(reply);
    bool again = news || scsi::remedy_for(reply) == scsi::Remedy::retry ||
                 scsi::is_cut_short(command, reply);
    if (!again || attempt == max_attempts) co_return reply;
    if (!news) co_await runtime.sleep(attempt * 2ms);
  }
}

Task<Result<LunIdentity>> read_identity(Runtime& runtime, Path& path) {
  CO_ASSIGN(Bytes standard, co_await read_optional(runtime, path, scsi::inquiry()));
  constexpr uint8_t disk_out_of_reach = 0x20;
  if (!standard.empty() && standard[0] == disk_out_of_reach) {
    co_return fail(Code::not_ready, "this port of the array cannot reach the LUN at present");
  }
  if (is_no_unit(standard)) {
    co_return fail(Code::not_found,
                   "this port shows no such LUN; check its number in the URL, and that the array "
                   "maps it to this host");
  }
  if (standard.empty() || standard[0] != 0) {
    co_return fail(Code::unsupported, "that LUN is not a disk; check its number in the URL");
  }
  CO_ASSIGN(Bytes serial, co_await read_optional(runtime, path, scsi::inquiry_page(serial_page)));
  CO_ASSIGN(Bytes designators, co_await read_whole_page(runtime, path, designators_page));
  const std::string product = text_at(standard, 8, 8) + ' ' + text_at(standard, 16, 16);
  LunIdentity lun{.description = product + ' ' + text_at(serial, 4, get_number(serial, 2, 2)),
                  .model = product + ' ' + text_at(standard, 32, 4),
                  .port_group = scsi::parse_port_group(standard, designators)};
  note_designators(lun, designators);
  co_return lun;
}

// New firmware may list further names, or fewer. An NAA name is unique by itself.
bool LunIdentity::is_same_lun(const LunIdentity& other) const {
  const bool shares_a_name =
      std::ranges::find_first_of(naa_names, other.naa_names) != naa_names.end();
  return description == other.description && (shares_a_name || designators == other.designators);
}

// It is the kind of one designator, a dot, and that designator in hexadecimal or as it is.
bool LunIdentity::has_wwid(std::string_view wwid) const {
  wwid = wwid.substr(0, wwid.find('\0'));
  wwid = wwid.substr(0, wwid.find_last_not_of(' ') + 1);
  wwid = wwid.substr(wwid.find('.') + 1);
  return fmt::format("{:02x}", fmt::join(designators, "")).contains(wwid) ||
         std::string(designators.begin(), designators.end()).contains(wwid);
}

// Its vendor and product can be changed, but not the company in its NAA name. tcmu-runner answers
// for the user backstore, and always under one name.
bool LunIdentity::has_lios_own_backstore() const {
  const bool has_lios_name = std::ranges::any_of(
      naa_names, [](const Bytes& name) { return get_number(name, 0, 4) >> 4 == 0x6'001405; });
  return (is_linux_lio() || has_lios_name) && !model.contains("TCMU device");
}

uint64_t LunIdentity::fingerprint() const {
  if (designators.empty()) return 0;
  const std::string names = description + '\n' + model;
  return XXH3_64bits_withSeed(designators.data(), designators.size(),
                              XXH3_64bits(names.data(), names.size()));
}

Result<uint64_t> parse_capacity(std::span<const uint8_t> data) {
  uint64_t sector_size = get_number(data, 8, 4);
  if (sector_size != sector_bytes) {
    return fail(Code::unsupported,
                "the LUN has {}-byte sectors, and atsfs needs 512-byte ones; create it with "
                "512-byte emulation (512e)",
                sector_size);
  }
  // Pages start at multiples of eight sectors, and must not share a physical sector.
  const uint64_t sectors_per_physical = uint64_t(1) << (get_number(data, 13, 1) & 0x0F);
  const uint64_t lowest_aligned = get_number(data, 14, 2) & 0x3FFF;
  if (lowest_aligned % std::min<uint64_t>(sectors_per_physical, 8) != 0) {
    return fail(Code::unsupported,
                "the LUN's physical sectors start at sector {}, so a write that is cut off could "
                "ruin its neighbours; use a LUN with no alignment offset",
                lowest_aligned);
  }
  return get_number(data, 0, 8) + 1;
}

Task<Result<Bytes>> read_caching(Runtime& runtime, Path& path) {
  co_return co_await read_optional(runtime, path, scsi::read_caching_mode());
}

Task<Result<LunTraits>> read_traits(Runtime& runtime, Path& path) {
  CO_ASSIGN(Bytes capacity, co_await read_optional(runtime, path, scsi::read_capacity()));
  CO_ASSIGN(Bytes limits, co_await read_whole_page(runtime, path, limits_page));
  CO_ASSIGN(Bytes provisioning, co_await read_whole_page(runtime, path, provisioning_page));
  CO_ASSIGN(Bytes caching, co_await read_caching(runtime, path));

  LunTraits traits;
  if (!capacity.empty()) {
    CO_ASSIGN(traits.sectors, parse_capacity(capacity));
  }
  apply_provisioning(traits, capacity, provisioning);
  apply_limits(traits, limits);
  traits.apply_caching(caching);
  co_return traits;
}

}  // namespace atsfs
