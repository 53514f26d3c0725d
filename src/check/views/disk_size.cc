#include "check/views/disk_size.h"

#include "check/reading/maps.h"
#include "layout/qcow2.h"
#include "layout/sight.h"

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

// The newest version of the first page that `viewer` sees, as of the file's last checkpoint.
Task<Result<std::optional<WideEntry>>> first_page_in(const Reader& reader, const Root& root,
                                                     Epoch viewer) {
  std::optional<WideEntry> found;
  if (!root.page.entries[0].is_hole()) found = {root.page.entries[0]};
  MapPage<SnapshotTable> table;
  if (root.page.has_table && root.page.planes > 0) {
    CO_ASSIGN(table, co_await read_snapshot_table(reader, root));
  }
  const Sight sight = Sight::of(table.page, viewer);
  CO_ASSIGN(const auto headers, co_await read_headers(reader, root, {}));
  const LeafFilter is_the_first = [](LeafIndex leaf) { return leaf == LeafIndex{}; };
  for (const Header& header : headers) {
    CO_ASSIGN(const auto leaves, co_await read_some_leaves(reader, header, 0, is_the_first));
    if (leaves.empty()) continue;
    const WideEntry& version = leaves[0].page.entries[0];
    if (!version.mask.has(0) || !sight.has(version.epoch)) continue;
    if (!found || version.rank() > found->rank()) found = version;
  }
  co_return found;
}

// Sector 0 if that page is zeros.
Task<Result<Sector>> find_first_page(const Reader& reader, const FileView& file) {
  if (!file.has_versions && !file.origin) co_return first_sector(file.first_block);
  CloneOrigin next{file.id, last_epoch};
  for (int depth = 0; depth <= max_clone_depth && next != CloneOrigin{}; ++depth) {
    CO_ASSIGN(const Root root, co_await read_root(reader, next.file, true, {}));
    CO_ASSIGN(const auto entry, co_await first_page_in(reader, root, next.epoch));
    if (entry) co_return first_sector(entry->data_block()) + entry->page_in_block(0) * page_sectors;
    next = root.page.origin;
  }
  co_return Sector{};
}

}  // namespace

Task<Result<uint64_t>> disk_size_of(const Reader& reader, const FileView& file) {
  if (file.path.ends_with(".raw")) co_return file.size;
  CO_ASSIGN(const Sector first, co_await find_first_page(reader, file));
  if (first == Sector{} || first >= reader.geometry().end()) co_return file.size;
  SectorBytes bytes;
  CO_TRY(co_await read_sectors(reader.device(), first, bytes));
  const std::optional<qcow2::Header> header = qcow2::Header::parse(bytes);
  co_return std::max(file.size, header ? credible_size(*header, file.size) : 0);
}

}  // namespace atsfs::check
