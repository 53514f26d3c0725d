#include "upgrade/superblocks.h"

#include <algorithm>

#include "volume/attach.h"

namespace atsfs {
namespace {

Task<Status> read_sector(Device& device, Sector address, SectorBytes& into) {
  const iovec piece = as_iovec(into);
  co_return co_await device.read(address, {&piece, 1}, Lane::control);
}

SectorBytes encode_format_two(const VolumeDescription& volume, Sector address, Stamp stamp) {
  SectorBytes bytes;
  encode(volume.superblock, volume.geometry, address, stamp, bytes);
  return bytes;
}

}  // namespace

Error overtaken_by_another_upgrade() {
  return {Code::busy,
          "another command has changed the superblock; let it end, and run 'atsfs upgrade' again"};
}

Task<Result<Superblocks>> Superblocks::read(Device& device) {
  if (device.info().sectors <= superblock_copy_address.value) {
    co_return fail(Code::invalid, "this LUN is too small to hold an atsfs volume");
  }
  Superblocks both(device);
  for (Copy* copy : {&both.copy_, &both.original_}) {
    CO_TRY(co_await read_sector(device, copy->address, copy->bytes));
    const auto old = format_one::decode_superblock(copy->bytes, copy->address);
    const auto volume = old ? *old : decode_superblock(copy->bytes, copy->address);
    if (failed_with(volume, Code::unsupported)) co_return fail(volume.error());
    if (!volume) continue;
    copy->volume = both.volume_ = *volume;
    both.was_format_one_ = old.has_value();
  }
  if (!both.original_.volume && !both.copy_.volume) {  // this says what is wrong
    CO_ASSIGN(both.volume_, co_await read_description(device));
  }
  co_return both;
}

Task<Status> Superblocks::write(uint8_t stage, Key converter) {
  volume_.superblock.conversion_stage = stage;
  volume_.superblock.converter = converter.value;
  return write_both(encode_format_two);
}

Task<Status> Superblocks::restore_format_one() { return write_both(format_one::encode_superblock); }

Task<Status> Superblocks::finish(Session& session) {
  volume_.superblock.conversion_stage = 0;
  volume_.superblock.converter = 0;
  Bytes page(page_bytes);
  std::ranges::copy(encode_format_two(volume_, superblock_copy_address, {1}), page.begin());
  CO_TRY(co_await session.write(superblock_copy_address, page, Lane::metadata));
  CO_TRY(co_await session.flush(Lane::metadata));
  const SectorBytes retired{},
      finished = encode_format_two(volume_, superblock_address, original_.next_stamp());
  CO_TRY(co_await replace(copy_, retired));
  co_return co_await replace(original_, finished);
}

Task<Status> Superblocks::write_both(Encode encode) {
  std::array order{&copy_, &original_};
  if (!original_.volume) std::ranges::reverse(order);
  for (Copy* copy : order) {
    const SectorBytes desired = encode(volume_, copy->address, copy->next_stamp());
    CO_TRY(co_await replace(*copy, desired));
  }
  co_return ok();
}

Task<Status> Superblocks::replace(Copy& copy, const SectorBytes& desired) {
  CO_ASSIGN(const bool won,
            co_await device_->compare_and_write(copy.address, copy.bytes, desired, Lane::control));
  if (!won) {  // unless it won unseen
    CO_TRY(co_await read_sector(*device_, copy.address, copy.bytes));
    if (copy.bytes != desired) co_return fail(overtaken_by_another_upgrade());
  }
  copy.bytes = desired;
  copy.volume = volume_;
  co_return ok();
}

}  // namespace atsfs
