#include "vhost/block_request.h"

#include <algorithm>
#include <cstring>

#include "base/assert.h"
#include "base/hooks.h"

namespace atsfs::vhost {
namespace {

using Kind = BlockRequest::Kind;

// With its header and status, a request fits QEMU's default ring even without an indirect table.
constexpr uint32_t max_segments = 126;
constexpr uint32_t max_segment_bytes = 256 * KiB;
// Those two bind only a driver that accepts them. UEFI's does not, and sends this much at once.
constexpr uint64_t max_data_bytes = GiB;
// As much as Linux puts in one request: a trim of a whole disk costs a round trip for each.
constexpr uint64_t max_discard_bytes = 4 * GiB - block_bytes;
constexpr uint64_t max_zeroes_bytes = 64 * MiB;

// Moves the first bytes of `pieces` into `value`.
template <typename T>
bool consume(std::vector<iovec>& pieces, T& value) {
  std::span rest(reinterpret_cast<uint8_t*>(&value), sizeof value);
  auto piece = pieces.begin();
  while (!rest.empty() && piece != pieces.end()) {
    size_t bytes = std::min(rest.size(), piece->iov_len);
    std::memcpy(rest.data(), piece->iov_base, bytes);
    rest = rest.subspan(bytes);
    *piece = {static_cast<uint8_t*>(piece->iov_base) + bytes, piece->iov_len - bytes};
    if (piece->iov_len == 0) ++piece;
  }
  pieces.erase(pieces.begin(), piece);
  std::atomic_signal_fence(std::memory_order_seq_cst);  // or the compiler may read it again
  return rest.empty();
}

uint8_t* consume_last_byte(std::vector<iovec>& pieces) {
  if (pieces.empty()) return nullptr;
  iovec& last = pieces.back();
  ATSFS_ASSERT(last.iov_len > 0);
  uint8_t* byte = static_cast<uint8_t*>(last.iov_base) + --last.iov_len;
  if (last.iov_len == 0) pieces.pop_back();
  return byte;
}

bool place(BlockRequest& request, uint64_t sector, uint64_t bytes, uint64_t limit,
           const DiskShape& disk) {
  uint64_t disk_sectors = disk.size / sector_bytes;
  bool inside = sector <= disk_sectors && bytes / sector_bytes <= disk_sectors - sector;
  const bool leaves_the_disk = !inside && guard("request_is_within_disk");
  if (leaves_the_disk) return false;
  if (bytes % sector_bytes != 0 || bytes > limit) return false;
  request.offset = sector * sector_bytes;
  request.bytes = bytes;
  return true;
}

Kind parse_zeroing(BlockRequest& request, Chain& chain, bool discard, const DiskShape& disk) {
  virtio_blk_discard_write_zeroes range;
  if (!consume(chain.readable, range)) return Kind::malformed;
  uint32_t known_flags = discard ? 0 : VIRTIO_BLK_WRITE_ZEROES_FLAG_UNMAP;
  if (!chain.readable.empty() || range.flags & ~known_flags) return Kind::unsupported;
  request.zero_mode = discard || range.flags ? ZeroMode::punch : ZeroMode::reserve;
  bool valid = place(request, range.sector, range.num_sectors * sector_bytes,
                     discard ? max_discard_bytes : max_zeroes_bytes, disk);
  return valid && !disk.is_read_only ? Kind::zero : Kind::malformed;
}

Kind parse_body(BlockRequest& request, Chain& chain, const DiskShape& disk) {
  virtio_blk_outhdr header;
  if (!request.status || !consume(chain.readable, header)) return Kind::malformed;
  auto transfer = [&](Kind kind, Buffers data) {
    request.data = data;
    bool valid = place(request, header.sector, total_bytes(data), max_data_bytes, disk);
    return valid ? kind : Kind::malformed;
  };
  switch (header.type) {
    case VIRTIO_BLK_T_IN:
      return transfer(Kind::read, chain.writable);
    case VIRTIO_BLK_T_OUT:
      return disk.is_read_only ? Kind::malformed : transfer(Kind::write, chain.readable);
    case VIRTIO_BLK_T_FLUSH:
      return Kind::sync;
    case VIRTIO_BLK_T_GET_ID:
      request.data = chain.writable;
      request.bytes = std::min<uint64_t>(total_bytes(request.data), VIRTIO_BLK_ID_BYTES);
      return Kind::identify;
    case VIRTIO_BLK_T_DISCARD:
    case VIRTIO_BLK_T_WRITE_ZEROES:
      return parse_zeroing(request, chain, header.type == VIRTIO_BLK_T_DISCARD, disk);
    default:
      return Kind::unsupported;
  }
}

}  // namespace

BlockRequest parse_request(Chain& chain, const DiskShape& disk) {
  BlockRequest request{.status = consume_last_byte(chain.writable)};
  request.kind = parse_body(request, chain, disk);
  return request;
}

uint64_t offered_features(const Disk& disk) {
  return bit(VIRTIO_F_VERSION_1) | bit(VIRTIO_RING_F_INDIRECT_DESC) | bit(VIRTIO_RING_F_EVENT_IDX) |
         feature_log_all | feature_protocol | bit(VIRTIO_BLK_F_SIZE_MAX) |
         bit(VIRTIO_BLK_F_SEG_MAX) | bit(VIRTIO_BLK_F_BLK_SIZE) | bit(VIRTIO_BLK_F_TOPOLOGY) |
         bit(VIRTIO_BLK_F_MQ) | bit(VIRTIO_BLK_F_FLUSH) | bit(VIRTIO_BLK_F_CONFIG_WCE) |
         (disk.is_read_only() ? bit(VIRTIO_BLK_F_RO)
                              : bit(VIRTIO_BLK_F_DISCARD) | bit(VIRTIO_BLK_F_WRITE_ZEROES));
}

virtio_blk_config block_config(const Disk& disk) {
  return {
      .capacity = disk.size() / sector_bytes,
      .size_max = max_segment_bytes,
      .seg_max = max_segments,
      .blk_size = sector_bytes,
      // A write that the array tears can spoil the whole 4 KiB round it, whatever the LUN reports.
      .physical_block_exp = std::countr_zero(page_sectors),
      .min_io_size = page_sectors,
      .wce = !disk.writes_through(),
      .num_queues = max_queues,
      .max_discard_sectors = max_discard_bytes / sector_bytes,
      .max_discard_seg = 1,
      .discard_sector_alignment = block_bytes / sector_bytes,
      .max_write_zeroes_sectors = max_zeroes_bytes / sector_bytes,
      .max_write_zeroes_seg = 1,
      .write_zeroes_may_unmap = 1,
  };
}

}  // namespace atsfs::vhost
