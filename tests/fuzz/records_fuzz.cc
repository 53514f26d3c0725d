// Every decoder, on any bytes behind a right envelope. What one accepts must encode again to the
// same fields.
#include "check/views/record_json.h"
#include "layout/bucket.h"
#include "layout/file.h"
#include "layout/journal.h"
#include "layout/leaf_use.h"
#include "layout/locks.h"
#include "layout/region.h"
#include "layout/snapshot_request.h"
#include "layout/superblock.h"

namespace atsfs::fuzz {
namespace {

const Geometry geometry(7, {.host_slots = 200,
                            .journal_capacity = 16,
                            .journal_sectors = 51'200,
                            .files = 60'000,
                            .region_blocks = 2000,
                            .max_regions = 1'000'000,
                            .regions = 1000});

template <typename R>
void decode_as(std::span<const uint8_t> body) {
  const Sector address{9};
  const Envelope envelope{0, R::magic, geometry.volume_id, address, {1}};
  Bytes bytes(*check::record_bytes(R::magic)), again = bytes;
  Encoder{bytes}(envelope);
  std::ranges::copy(body.first(std::min(body.size(), bytes.size() - envelope_bytes)),
                    bytes.begin() + envelope_bytes);
  seal(bytes);
  const check::OrderedJson fields = check::fields_json(R::magic, bytes);
  if constexpr (std::is_same_v<R, Superblock>) (void)decode_superblock(bytes, address);
  if (auto found = decode<R>(bytes, geometry, address)) {
    encode(found->record, geometry, address, found->stamp, again);
    ATSFS_ASSERT(check::fields_json(R::magic, again) == fields);
  }
}

// Thousands of rows of zeros would only take long to print.
void decode_as_table(std::span<const uint8_t> body) {
  SnapshotTable table;
  uint16_t rows = 0;
  Decoder{body}(table.file, table.epoch, rows);
  if (rows <= max_snapshots + 1) decode_as<SnapshotTable>(body);
}

void decode_as_request(std::span<const uint8_t> body) {
  const std::string value(body.begin(), body.end());
  (void)check::request_json(body);
  if (const auto request = decode_request(value, geometry)) {
    ATSFS_ASSERT(encode_request(*request, geometry) == value);
    ATSFS_ASSERT(fits_in_sector(XattrRecord{.xattrs = {{request_xattr, value}}}));
  }
}

constexpr std::array decoders{
    decode_as<Superblock>,   decode_as<SlotRecord>,  decode_as<EventRecord>, decode_as<JournalPage>,
    decode_as<RegionRecord>, decode_as<LeaseRecord>, decode_as<InodeRecord>, decode_as<XattrRecord>,
    decode_as<BucketRecord>, decode_as<RootPage>,    decode_as<LeafPage>,    decode_as<LockRecord>,
    decode_as<PlaneHeader>,  decode_as<WideLeaf>,    decode_as_table,        decode_as_request,
    decode_as<LeafUse>};

}  // namespace
}  // namespace atsfs::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using atsfs::fuzz::decoders;
  if (size > 0) decoders[data[0] % decoders.size()]({data + 1, size - 1});
  return 0;
}
