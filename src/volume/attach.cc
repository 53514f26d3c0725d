#include "volume/attach.h"

#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <algorithm>

#include "base/hooks.h"
#include "claim/fencing.h"
#include "claim/settings_note.h"
#include "device/hosts_key.h"

namespace atsfs {
namespace {

Task<Result<VolumeDescription>> read_superblock(Device& device, Sector address) {
  SectorBytes bytes;
  const iovec piece = as_iovec(bytes);
  CO_TRY(co_await device.read(address, {&piece, 1}, Lane::control));
  co_return decode_superblock(bytes, address);
}

// Of a larger copy, neither size is safe: the grow may have given up, or its space may be in use.
bool may_stand_in(const VolumeDescription& copy, const VolumeOutline& last) {
  return last ==
         VolumeOutline{copy.geometry.volume_id, copy.superblock.features, copy.geometry.regions};
}

// The copy is rolled forward: see mend/rebuild_superblock.cc.
Task<Result<bool>> is_mended_by_hosts(Device& device, const VolumeDescription& copy) {
  if (!copy.superblock.features.has_the_format() || copy.superblock.timed_fencing) co_return false;
  CO_ASSIGN(const SettingsNote note, co_await read_settings_note(device, copy.geometry));
  co_return !note.later || note.later->deadlines() == copy.superblock.deadlines();
}

}  // namespace

Key new_key_for(std::string_view host_name, uint64_t random) {
  return make_hosts_key(XXH3_64bits(host_name.data(), host_name.size()), random);
}

Task<Result<VolumeDescription>> read_description(Device& device, VolumeOutline last, bool mends) {
  if (device.info().sectors <= superblock_copy_address.value) {
    co_return fail(Code::invalid, "this LUN is too small to hold an atsfs volume");
  }
  auto volume = co_await read_superblock(device, superblock_address);
  if (failed_with(volume, Code::damaged) || failed_with(volume, Code::io) ||
      failed_with(volume, Code::invalid)) {
    auto copy = co_await read_superblock(device, superblock_copy_address);
    bool stands_in = copy && may_stand_in(*copy, last);
    if (copy && mends && !stands_in) {
      CO_ASSIGN(stands_in, co_await is_mended_by_hosts(device, *copy));
    }
    if (stands_in) {
      volume = std::move(copy);
      volume->is_from_copy = true;
    } else if (copy) {
      co_return fail(
          Code::damaged,
          "the superblock is damaged, but its copy is intact; unless the LUN has been given to "
          "something else, unmount everywhere and run 'atsfs check --repair'");
    }
  }
  CO_TRY(volume);
  if (volume->geometry.end().value > device.info().sectors) {
    co_return fail(Code::invalid, "the volume takes {} but the LUN has only {}; restore its size",
                   format_size(volume->geometry.end().value * sector_bytes),
                   format_size(device.info().sectors * sector_bytes));
  }
  co_return volume;
}

Task<Result<bool>> register_if_reserved(Device& device, Key key) {
  auto keys = co_await device.registered_keys();
  co_return co_await register_if_reserved(device, key, std::move(keys));
}

Task<Result<bool>> register_if_reserved(Device& device, Key key, Result<std::vector<Key>> keys) {
  if (failed_with(keys, Code::unsupported)) co_return false;
  CO_TRY(keys);
  CO_ASSIGN(bool reserved, co_await device.is_reserved());
  if (!reserved) co_return false;
  if (!keys->empty() && std::ranges::none_of(*keys, [](Key other) {
        return is_kind(other, KeyKind::host) || is_kind(other, KeyKind::observer);
      })) {
    co_return fail(Code::busy, "something other than atsfs has reserved this LUN; check the URL");
  }
  CO_TRY(co_await device.register_key(key));
  co_return true;
}

Task<Result<VolumeDescription>> attach(Device& device, Key key, bool restore_reservation,
                                       VolumeOutline last, bool mends, bool converts) {
  CO_ASSIGN(bool registered, co_await register_if_reserved(device, key));
  // With no reservation, sector 0 may be that of whatever the LUN has been given to.
  CO_ASSIGN(VolumeDescription volume, co_await read_description(device, last, mends && registered));
  if (volume.is_from_copy) {
    spdlog::warn("the superblock is damaged, so this host uses its copy; see 'atsfs check'");
  }
  CO_TRY(require_no_repair(volume.superblock));
  if (!converts && !volume.superblock.features.has_the_format() &&
      guard("mount_refuses_an_older_format")) {
    CO_TRY(co_await require_latest_settings(device, volume.geometry));  // it may only seem older
    CO_TRY(require_the_format(volume.superblock.features));
  }
  device.trust_preemption_on(volume.superblock.drains_on);
  device.share_resets_at(reset_board_address);
  CO_TRY(
      co_await Fencing::of(volume.superblock).admit(device, key, registered, restore_reservation));
  co_return volume;
}

}  // namespace atsfs
