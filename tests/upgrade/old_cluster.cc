#include "tests/upgrade/old_cluster.h"

#include <fstream>
#include <ranges>

#include "upgrade/format_one.h"

namespace atsfs {
namespace {

using check::must;

constexpr uint64_t lun_bytes = 96 * MiB;

sim::ClusterOptions options_for(uint64_t seed, Fencing fencing, bool force_unit_access) {
  sim::ClusterOptions options{.seed = seed, .mount_all = false};
  options.array.bytes = lun_bytes;
  options.array.force_unit_access = force_unit_access;
  if (fencing == Fencing::timed) {
    options.format.timed_fencing = true;
    options.format.max_io_delay = 2s;
    options.array.reservations = san::Reservations::none;
  }
  return options;
}

const std::map<uint64_t, SectorBytes>& saved_sectors() {
  static const auto sectors = [] {
    std::map<uint64_t, SectorBytes> all;
    std::ifstream file(ATSFS_OLD_VOLUME);
    uint64_t number = 0;
    for (std::string hex; file >> number >> hex;) {
      for (size_t at = 0; at < hex.size(); at += 2) {
        all[number].at(at / 2) = uint8_t(std::stoi(hex.substr(at, 2), nullptr, 16));
      }
    }
    return all;
  }();
  return sectors;
}

Task<> convert_into(Runtime& runtime, OldCluster::Run& run) {
  ConversionProgress quiet = [](std::string_view) {};
  run.outcome = co_await convert_volume(runtime, *run.device, quiet);
}

}  // namespace

VolumeDescription OldCluster::saved() {
  return must(format_one::decode_superblock(saved_sectors().at(0), superblock_address).value());
}

// The cluster's own format has made the reservation. Its volume is replaced.
OldCluster::OldCluster(uint64_t seed, Fencing fencing, bool force_unit_access)
    : SimulatedCluster(options_for(seed, fencing, force_unit_access)) {
  for (const auto& [number, bytes] : snapshot()) array().poke({number}, SectorBytes{});
  for (const auto& [number, bytes] : saved_sectors()) array().poke({number}, bytes);
  old_ = saved();
  ATSFS_ASSERT(format_one::encode_superblock(old_, superblock_address, {1}) ==
               saved_sectors().at(0));
  if (fencing == Fencing::reservations) {
    old_.superblock.timed_fencing = false;
    old_.superblock.max_io_delay = 0s;
  }
  for (Sector address : {superblock_address, format_one::superblock_copy_address}) {
    array().poke(address, format_one::encode_superblock(old_, address, {1}));
  }
  expect_geometry(old_.geometry);

  // As on an array that ignored the UNMAPs.
  for (RegionIndex index; index.value < geometry().regions; ++index) {
    const Sector address = geometry().region(index);
    const auto region =
        must(decode<RegionRecord>(saved_sectors().at(address.value), geometry(), address));
    for (uint32_t offset = 0; offset < geometry().region_blocks; ++offset) {
      if (region.record.used.test(offset)) continue;
      array().poke(first_sector(geometry().first_block(index) + offset), Bytes(sector_bytes, 0xEE));
    }
  }
  at_first_ = snapshot();
}

OldCluster::~OldCluster() {
  array().intercept(nullptr);
  for (Run& conversion : runs_) {
    conversion.device->abandon("the test is over");
    (void)wait_for(conversion);
  }
}

OldCluster::Run& OldCluster::begin_conversion(std::string_view machine) {
  Run& conversion = runs_.emplace_back(world());
  conversion.device = &open_device(machine);
  conversion.task.spawn(convert_into(world(), conversion));
  return conversion;
}

Result<bool> OldCluster::wait_for(Run& conversion) {
  must(run(conversion.task.join()));
  return *conversion.outcome;
}

std::map<uint64_t, SectorBytes> OldCluster::snapshot() {
  std::map<uint64_t, SectorBytes> sectors;
  for (san::SectorRange range : array().written_ranges({0, lun_bytes / sector_bytes})) {
    for (uint64_t number = range.first; number < range.end(); ++number) {
      SectorBytes bytes;
      array().peek({number}, bytes);
      if (!is_all_zeros(bytes)) sectors[number] = bytes;
    }
  }
  return sectors;
}

RegionRecord OldCluster::region(RegionIndex index) {
  SectorBytes bytes;
  array().peek(geometry().region(index), bytes);
  return must(decode<RegionRecord>(bytes, geometry(), geometry().region(index))).record;
}

bool OldCluster::is_format_one() {
  SectorBytes bytes;
  array().peek(superblock_address, bytes);
  return format_one::decode_superblock(bytes, superblock_address).has_value();
}

bool OldCluster::is_as_it_was() {
  auto without_what_may_change = [](std::map<uint64_t, SectorBytes> sectors) {
    sectors.erase(format_one::superblock_copy_address.value);
    std::fill_n(sectors[superblock_address.value].begin(), envelope_bytes, 0);  // its version
    return sectors;
  };
  return without_what_may_change(snapshot()) == without_what_may_change(at_first_);
}

Volume& OldCluster::mounted() {
  if (!has_started(0) || !life(0).is_serving()) must(mount(0));
  return volume(0);
}

Result<std::unique_ptr<Handle>> OldCluster::open(std::string_view path) {
  FileId file = root_directory;
  for (auto name : std::views::split(path, '/')) {
    ASSIGN(const Attributes found, run(mounted().lookup(file, {name.begin(), name.end()})));
    file = found.id;
  }
  return run(mounted().open(file));
}

bool OldCluster::has_all_data() {
  bool is_right = true;
  for (std::string_view path : {"a.raw", "dir/b.raw"}) {
    const auto image = must(open(path));
    for (uint64_t mebibyte : {0, 1, 2, 3, 300, 1300, 200'000, 300'000}) {
      std::string expected = mebibyte / 2 == 1 ? "" : fmt::format("{}@{}", path, mebibyte);
      expected.resize(sector_bytes);
      Bytes bytes(sector_bytes);
      const iovec buffer = as_iovec(bytes);
      must(run(image->read(mebibyte * MiB, {&buffer, 1})));
      is_right &= std::ranges::equal(bytes, expected);
    }
    if (path == "a.raw")
      is_right &= run(mounted().get_xattr(image->id(), "user.guest")).value_or("") == "web";
    must(run(image->close()));
  }
  const FileId directory = must(run(mounted().lookup(root_directory, "dir"))).id;
  return is_right && must(run(mounted().list(directory))).size() == 31;
}

bool OldCluster::new_blocks_are_zeros() {
  const auto image = must(run(mounted().create_unnamed({}))).handle;
  Bytes bytes(sector_bytes);
  const iovec buffer = as_iovec(bytes);
  uint64_t blocks = 0;
  for (; is_all_zeros(bytes) && run(image->write(blocks * MiB + KiB, {&buffer, 1})); ++blocks) {
    must(run(image->read(blocks * MiB, {&buffer, 1})));
  }
  must(run(image->close()));
  return is_all_zeros(bytes) && blocks > geometry().data_blocks() / 2;
}

std::vector<check::Finding> OldCluster::findings() {
  Device& device = open_device("check");
  if (!old_.superblock.timed_fencing) {
    must(run(device.register_key(make_key(KeyKind::observer, world().random()))));
  }
  const check::Report report = must(run(check::check_volume(world(), device)));
  close_device(device);
  return report.findings;
}

}  // namespace atsfs
