// Offsets are those of the tables in SPC-4 and SBC-3, so pages are built with their headers.
#include "san/model/describe.h"
#include "san/model/sense.h"
#include "san/model/wire.h"

namespace atsfs::san {
namespace {

enum Page : uint8_t {
  supported_pages = 0x00,
  serial_number = 0x80,
  identification = 0x83,
  block_limits = 0xB0,
  characteristics = 0xB1,
  provisioning = 0xB2,
};

Bytes standard_data(const Options& options, bool has_new_firmware) {
  const std::string names =
      fmt::format("{:8.8}{:16.16}{:04}", options.vendor, options.product, 1 + has_new_firmware);
  constexpr uint16_t sam5 = 0x00A0, iscsi = 0x0960, spc4 = 0x0460, sbc3 = 0x04C0;
  Bytes bytes(96);
  bytes[2] = 0x06;  // SPC-4
  bytes[3] = 0x12;  // HISUP, response format 2
  bytes[4] = uint8_t(bytes.size() - 5);
  bytes[5] = options.alua == Alua::none ? 0 : 0x10;  // TPGS: implicit
  bytes[6] = 0x10;                                   // MULTIP
  bytes[7] = 0x02;                                   // CMDQUE
  std::ranges::copy(names, bytes.begin() + 8);
  size_t at = 58;
  for (uint16_t standard : {sam5, iscsi, spc4, sbc3}) {
    put(bytes, std::exchange(at, at + 2), 2, standard);
  }
  return bytes;
}

Bytes identification_page(const Options& options, uint16_t portal) {
  Bytes bytes(32);
  put(bytes, 4, 4, 0x01'03'00'10);  // binary, the logical unit's NAA name, 16 bytes
  put(bytes, 8, 8, (0x6'000000ULL | options.company) << 36);
  put(bytes, 16, 8, options.serial);
  put(bytes, 24, 4, 0x51'94'00'04);  // iSCSI, the relative target port, 4 bytes
  put(bytes, 30, 2, portal);
  if (options.alua != Alua::none) {
    bytes.resize(40);
    put(bytes, 32, 4, 0x51'95'00'04);  // iSCSI, the target port group, 4 bytes
    put(bytes, 38, 2, portal);
  }
  if (options.long_pages) {
    // iSCSI, the port's name as text. Its length differs from portal to portal.
    Bytes name{0x53, 0x98, 0, uint8_t(244 - 8 * (portal % 3))};
    name.resize(name.size() + name.back(), 'p');
    name.back() = 0;
    bytes.insert(bytes.begin() + 4, name.begin(), name.end());
  }
  if (options.shifting_designators) {
    Bytes second(12);
    put(second, 0, 4, 0x01'02'00'08);  // binary, the logical unit's EUI-64 name, 8 bytes
    put(second, 4, 8, options.serial);
    bytes.insert(portal % 2 ? bytes.end() : bytes.begin() + 4, second.begin(), second.end());
  }
  return bytes;
}

Bytes block_limits_page(const Options& options) {
  Bytes bytes(64);
  bytes[5] = 1;  // sectors in a COMPARE AND WRITE
  put(bytes, 6, 2, unmap_granularity_bytes / sector_bytes);
  put(bytes, 8, 4, options.transfer_limit / sector_bytes);
  put(bytes, 12, 4, std::min(options.transfer_limit, MiB) / sector_bytes);
  put(bytes, 20, 4, 0xFFFF'FFFF);  // UNMAP may cover any number of sectors
  put(bytes, 24, 4, max_unmap_descriptors);
  put(bytes, 28, 4, unmap_granularity_bytes / sector_bytes);
  bytes[32] = 0x80;  // granules are aligned to sector 0
  put(bytes, 36, 8, options.write_same_limit / sector_bytes);
  return bytes;
}

Bytes provisioning_page(const Options& options) {
  constexpr uint8_t unmap = 0x80, both_write_sames = 0x60, reads_zeros = 0x04, thin = 0x02;
  Bytes bytes(8);
  bytes[5] = unmap | (options.write_same == WriteSame::unmapping ? both_write_sames : 0) |
             (options.unmap_zeroes ? reads_zeros : 0);
  bytes[6] = thin;
  return bytes;
}

// Empty if there is no such page.
Bytes vital_product_page(uint8_t page, const Options& options, uint16_t portal) {
  if (options.terse && page >= block_limits) return {};
  Bytes bytes(4);
  switch (page) {
    case supported_pages:
      bytes.insert(bytes.end(), {supported_pages, serial_number, identification});
      if (!options.terse) bytes.insert(bytes.end(), {block_limits, characteristics, provisioning});
      return bytes;
    case serial_number:
      fmt::format_to(std::back_inserter(bytes), "{:016x}", options.serial);
      return bytes;
    case identification:
      return identification_page(options, portal);
    case block_limits:
      return block_limits_page(options);
    case characteristics:
      bytes.resize(64);
      bytes[5] = 1;  // it does not rotate
      return bytes;
    case provisioning:
      return provisioning_page(options);
    default:
      return {};
  }
}

}  // namespace

Reply inquiry(const Request& request, const Options& options, uint16_t portal,
              bool has_new_firmware) {
  bool vital = request.cdb[1] & 0x01;
  uint8_t page = request.cdb[2];
  Bytes bytes =
      vital ? vital_product_page(page, options, portal) : standard_data(options, has_new_firmware);
  if (bytes.empty() || (!vital && page != 0)) return refusal(sense::invalid_field_in_cdb);
  if (vital && page == identification && has_new_firmware) {
    const std::string name =
        fmt::format("\x02\x01{}\x18{:8.8}{:016x}", '\0', options.vendor, options.serial);
    bytes.insert(bytes.end(), name.begin(), name.end());  // as text, by the vendor's own scheme
  }
  if (request.lun != 0 && options.placeholder) {
    bytes = vital ? Bytes(4) : standard_data({.vendor = options.vendor, .product = "LUNZ"}, false);
  } else if (request.lun != 0) {
    bytes[0] = 0x7F;  // nothing is there
  }
  if (vital) {
    bytes[1] = page;
    put(bytes, 2, 2, bytes.size() - 4);
  }
  return answer(std::move(bytes), get(request.cdb, 3, 2));
}

}  // namespace atsfs::san
