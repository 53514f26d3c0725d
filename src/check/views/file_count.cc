#include "check/views/file_count.h"

#include "check/views/disk_size.h"

namespace atsfs::check {
namespace {

constexpr uint32_t sampled_pieces = 16, indexes_in_a_piece = 32;

Task<Status> add_file(const Reader& reader, const FileView& file, FileCount& count) {
  if (file.is_damaged && count.damaged.size() < damaged_files_in_a_count)
    count.damaged.push_back(file.id.index);
  if (file.path.empty()) {
    ++count.orphans;
    co_return ok();
  }
  if (file.id.index == root_directory.index) co_return ok();
  ++(file.kind == FileKind::directory ? count.directories : count.files);
  CO_ASSIGN(const uint64_t bytes, co_await disk_size_of(reader, file));
  count.provisioned_bytes += bytes;
  co_return ok();
}

}  // namespace

Task<Status> add_to_count(const Reader& reader, const std::vector<FileView>& files,
                          FileCount& count) {
  const IndexedWork work = [&](uint64_t position) {
    return add_file(reader, files[position], count);
  };
  co_return co_await for_each_index(reader.runtime(), files.size(), work);
}

Task<Result<std::optional<FileCount>>> read_file_count(const Reader& reader, Duration age) {
  CO_ASSIGN(const auto found, co_await reader.table<FileCount>({file_count_address, 1}));
  const WallTime now = reader.runtime().wall_time();
  const bool is_recent =
      found[0] && found[0]->record.time > now - age && found[0]->record.time < now + age;
  co_return is_recent ? std::optional(found[0]->record) : std::nullopt;
}

Task<Result<uint64_t>> estimate_files(const Reader& reader) {
  const Geometry& geometry = reader.geometry();
  const uint32_t stride = geometry.files / sampled_pieces;
  if (stride <= indexes_in_a_piece) co_return 0;
  const auto offset = uint32_t(reader.runtime().random() % (stride - indexes_in_a_piece));
  uint64_t in_use = 0;
  const Reader::SectorVisitor visit = [&](Sector address, std::span<const uint8_t> bytes) {
    if (magic_of(bytes) != LeaseRecord::magic) return;
    const auto lease = decode<LeaseRecord>(bytes, geometry, address);
    in_use += lease && lease->record.in_use;
  };
  for (uint32_t piece = 0; piece < sampled_pieces; ++piece) {
    const Extent records{geometry.lease({piece * stride + offset}),
                         2 * uint64_t(indexes_in_a_piece)};
    CO_TRY(co_await reader.scan(records, visit));
  }
  co_return (in_use * stride) / indexes_in_a_piece;
}

}  // namespace atsfs::check
