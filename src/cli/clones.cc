#include "cli/clones.h"

#include "check/reading/catalog.h"
#include "cli/report.h"
#include "cli/snapshot_calls.h"
#include "machine/mount_table.h"

namespace atsfs::cli {
namespace {

Task<Result<int>> find_clones(FileId image, std::string mountpoint, std::vector<ListedClone>* found,
                              const check::Reader& reader) {
  CO_ASSIGN(const auto catalog, co_await check::Catalog::read(reader));
  found->clear();
  for (const auto& [index, file] : catalog.files()) {
    if (!file.is_in_use() || file.lease->record.origin.file != image) continue;
    const Epoch epoch = file.lease->record.origin.epoch;
    if (file.is_linked()) found->push_back({epoch, index, mountpoint + catalog.path_of(index)});
    if (catalog.is_a_kept_origin(index)) found->push_back({epoch, index});
  }
  std::ranges::sort(*found, {}, &ListedClone::path);
  co_return 0;
}

}  // namespace

Result<std::vector<ListedClone>> list_clones(const std::filesystem::path& image) {
  ASSIGN(const uint64_t inode, image_at(image));
  ASSIGN(const MountEntry mount, find_mount(image));
  std::vector<ListedClone> found;
  TRY(report_on(image.string(), std::bind_front(find_clones, FileId::from_inode_number(inode),
                                                std::string(mount.mountpoint), &found)));
  return found;
}

}  // namespace atsfs::cli
