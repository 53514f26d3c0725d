#include "check/views/disk_size.h"

#include <endian.h>

#include <cstring>

namespace atsfs::check {
namespace {

constexpr uint32_t qcow2_magic = 0x514649fb;
constexpr uint32_t least_cluster_bits = 9, most_cluster_bits = 21;
constexpr uint64_t table_entry_bytes = 8;

// The start of a qcow2 file. Every field is big-endian.
struct Qcow2Header {
  uint32_t magic, version;
  uint64_t backing_file_offset;
  uint32_t backing_file_size, cluster_bits;
  uint64_t size;
  uint32_t crypt_method, l1_size;
  uint64_t l1_table_offset;
};

// 0 unless the file has room for a table that covers the size, and could grow to hold that much.
uint64_t credible_size(const Qcow2Header& header, uint64_t file_bytes) {
  const uint32_t version = be32toh(header.version), cluster_bits = be32toh(header.cluster_bits);
  if (be32toh(header.magic) != qcow2_magic || (version != 2 && version != 3)) return 0;
  if (cluster_bits < least_cluster_bits || cluster_bits > most_cluster_bits) return 0;
  const uint64_t cluster = uint64_t(1) << cluster_bits, size = be64toh(header.size);
  const uint64_t table = be64toh(header.l1_table_offset), entries = be32toh(header.l1_size);
  const bool has_its_table = table >= cluster && table % cluster == 0 && table <= file_bytes &&
                             entries * table_entry_bytes <= file_bytes - table;
  if (!has_its_table || size > max_file_bytes) return 0;
  return divide_up(size, cluster / table_entry_bytes * cluster) <= entries ? size : 0;
}

}  // namespace

Task<Result<uint64_t>> disk_size_of(const Reader& reader, const FileView& file) {
  if (file.first_block == Block{} || file.path.ends_with(".raw")) co_return file.size;
  SectorBytes bytes;
  CO_TRY(co_await read_sectors(reader.device(), first_sector(file.first_block), bytes));
  Qcow2Header header{};
  std::memcpy(&header, bytes.data(), sizeof header);
  co_return std::max(file.size, credible_size(header, file.size));
}

}  // namespace atsfs::check
