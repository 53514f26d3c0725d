#include "check/views/record_json.h"
#include "layout/bucket.h"
#include "layout/file.h"
#include "layout/former_hosts.h"
#include "layout/journal.h"
#include "layout/locks.h"
#include "layout/region.h"
#include "layout/slot.h"
#include "layout/superblock.h"
#include "locks/file_locks.h"
#include "tests/fuzz/sample_volume.h"

namespace atsfs::fuzz {
namespace {

constexpr int max_depth = 2;
// Every wait in the filesystem is bounded, and far shorter than this.
constexpr Duration hang = 2h;

Magic magic_of_table(const Geometry& geometry, Sector sector) {
  if (sector >= former_host_table && sector < former_host_table + former_hosts)
    return SlotRecord::magic;
  if (sector >= geometry.xattr_table) return XattrRecord::magic;
  if (sector >= geometry.directory_table) return BucketRecord::magic;
  if (sector >= geometry.root_table) return RootPage::magic;
  if (sector >= geometry.file_table) {
    return (sector - geometry.file_table) % 2 == 0 ? LeaseRecord::magic : InodeRecord::magic;
  }
  if (sector >= geometry.region_table) return RegionRecord::magic;
  if (sector >= geometry.journal_area) return JournalPage::magic;
  if (sector >= geometry.event_table) return EventRecord::magic;
  ATSFS_ASSERT(sector >= geometry.slot_table);
  return SlotRecord::magic;
}

void require_right_place(const Geometry& geometry, Extent extent, std::span<const uint8_t> bytes) {
  ATSFS_ASSERT(extent.first + extent.sectors <= geometry.end());
  if (extent.first >= first_sector(geometry.first_data_block)) return;
  ATSFS_ASSERT(!bytes.empty());
  for (Sector sector = extent.first; !bytes.empty();) {
    const Magic magic = magic_of_table(geometry, sector);
    const size_t size = *check::record_bytes(magic);
    const std::optional<Envelope> envelope = open_envelope(bytes.first(size));
    const bool may_be_locks = sector - geometry.directory_table < geometry.files;
    ATSFS_ASSERT(envelope && (envelope->magic == magic ||
                              (may_be_locks && envelope->magic == LockRecord::magic)));
    const uint64_t to_copy = magic == RootPage::magic      ? geometry.files * page_sectors
                             : magic == JournalPage::magic ? geometry.between_journal_copies()
                                                           : 0;
    ATSFS_ASSERT(sector == envelope->address || sector == envelope->address + to_copy);
    sector = sector + size / sector_bytes;
    bytes = bytes.subspan(size);
  }
}

Bytes fields_of(const Superblock& superblock) {
  Bytes bytes(sector_bytes);
  Encoder{bytes}(superblock);
  return bytes;
}

// A joiner stops a retiming, and strikes out a proposal that it does not know. Nothing else of the
// superblock is a mount's to change.
void require_only_an_objection(const Lun& lun, std::span<const uint8_t> bytes) {
  ATSFS_ASSERT(bytes.size() == sector_bytes);
  SectorBytes old;
  lun.read(superblock_address, old);
  const auto before = decode_superblock(old, superblock_address);
  const auto after = decode_superblock(bytes, superblock_address);
  ATSFS_ASSERT(before && after && before->geometry.volume_id == after->geometry.volume_id);
  Superblock expected = before->superblock;
  expected.is_retiming = false;
  if (expected.proposed - Features::of_this_program()) expected.proposed = {};
  ATSFS_ASSERT(fields_of(expected) != fields_of(before->superblock));
  ATSFS_ASSERT(fields_of(expected) == fields_of(after->superblock));
}

Task<> use_handle(Handle& handle) {
  Bytes data(sector_bytes + 1, 0xF0);
  const iovec buffer = as_iovec(data);
  for (uint64_t at : {0, 1, 2, 3, 300, 301, 300'000}) {
    (void)co_await handle.read(at * MiB, {&buffer, 1});
  }
  (void)co_await handle.seek_hole(0);
  (void)co_await handle.seek_data(4 * MiB);
  for (uint64_t at : {0, 1, 3, 300, 302}) {
    if (!co_await handle.write(at * MiB, {&buffer, 1})) break;
  }
  (void)co_await handle.truncate(MiB + 1);
  (void)co_await handle.sync();
  (void)co_await handle.close();
}

Task<> use_locks(Volume& volume, Handle& handle) {
  const auto table = std::make_shared<ByteLocks>();
  const std::shared_ptr<FileLocks> locks = volume.locks(handle, table);
  (void)co_await locks->find_remote_holder({every_byte, true});
  (void)co_await locks->try_lock(handle, {.range = {0, 9}, .exclusive = true});
  table->drop_opening({});
  (void)co_await locks->settle();
}

Task<> use_directory(Volume& volume, FileId directory, int depth) {
  if (auto fresh = co_await volume.create(directory, "fresh", {0644})) {
    co_await use_handle(*fresh->handle);
  }
  auto entries = co_await volume.list(directory);
  for (const DirectoryEntry& entry : entries.value_or(std::vector<DirectoryEntry>())) {
    (void)co_await volume.lookup(directory, entry.name);
    (void)co_await volume.list_xattrs(entry.id);
    (void)co_await volume.set_xattr(entry.id, "user.guest", "other", XattrMode::any);
    if (entry.kind == FileKind::directory) {
      if (depth < max_depth) co_await use_directory(volume, entry.id, depth + 1);
      (void)co_await volume.remove_directory(directory, entry.name);
    } else if (entry.name != "fresh") {
      if (auto handle = co_await volume.open(entry.id)) {
        co_await use_locks(volume, **handle);
        co_await use_handle(**handle);
      }
      (void)co_await volume.rename(directory, entry.name, directory, "fresh", RenameMode::replace);
    }
  }
  (void)co_await volume.unlink(directory, "fresh");
}

Task<> live(Runtime& runtime, Device& device) {
  auto volume = co_await Volume::mount(runtime, device, SampleVolume::get().mount_options);
  if (!volume) co_return;
  co_await use_directory(**volume, root_directory, 0);
  co_await runtime.sleep(2s);
  (void)co_await (*volume)->unmount();
}

}  // namespace

void mount_and_use(Lun& lun) {
  VirtualTime world;
  MemoryDevice device(world, lun);
  SectorBytes bytes;
  lun.read(superblock_address, bytes);
  auto volume = decode_superblock(bytes, superblock_address);
  lun.read(superblock_copy_address, bytes);
  if (!volume) volume = decode_superblock(bytes, superblock_copy_address);
  // These settings make waits long, rightly, and a fuzzer would only watch the heartbeats.
  if (volume &&
      (volume->superblock.stale_window > 1min || volume->superblock.max_io_delay > 1min)) {
    return;
  }
  device.on_change = [&](Extent extent, std::span<const uint8_t> data) {
    ATSFS_ASSERT(volume);
    if (extent.first == superblock_address) return require_only_an_objection(lun, data);
    require_right_place(volume->geometry, extent, data);
  };
  world.run(live(world, device), hang);
}

}  // namespace atsfs::fuzz
