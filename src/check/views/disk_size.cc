#include "check/views/disk_size.h"

#include "layout/qcow2.h"

namespace atsfs::check {
namespace {

// 0 unless the file has room for a table that covers the size, and could grow to hold that much.
uint64_t credible_size(const qcow2::Header& header, uint64_t file_bytes) {
  const uint64_t cluster = header.cluster_bytes, size = header.disk_bytes, table = header.l1_table;
  const bool has_its_table = table >= cluster && table % cluster == 0 && table <= file_bytes &&
                             header.l1_bytes <= file_bytes - table;
  if (!has_its_table || size > max_file_bytes) return 0;
  const uint64_t tables = divide_up(size, cluster / qcow2::entry_bytes * cluster);
  return tables * qcow2::entry_bytes <= header.l1_bytes ? size : 0;
}

}  // namespace

Task<Result<uint64_t>> disk_size_of(const Reader& reader, const FileView& file) {
  if (file.first_block == Block{} || file.path.ends_with(".raw")) co_return file.size;
  SectorBytes bytes;
  CO_TRY(co_await read_sectors(reader.device(), first_sector(file.first_block), bytes));
  const std::optional<qcow2::Header> header = qcow2::Header::parse(bytes);
  co_return std::max(file.size, header ? credible_size(*header, file.size) : 0);
}

}  // namespace atsfs::check
