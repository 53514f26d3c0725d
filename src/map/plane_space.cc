#include "map/plane_space.h"

#include "map/content.h"

namespace atsfs {

Task<Result<uint64_t>> count_wide_map_blocks(ImageContext& context, FileId file) {
  HostSession& session = context.session;
  CO_ASSIGN(const auto root, co_await read_root(session, file, false));
  const uint32_t planes = root.page.planes;
  if (planes == 0) co_return 0;
  CO_ASSIGN(
      const PageCopies copies,
      co_await PageCopies::read(session, root.page.header_address({1}), planes, Lane::metadata));
  uint64_t blocks = 0;
  for (uint32_t index = 0; index < planes; ++index) {
    CO_ASSIGN(const auto header, copies.choose<PlaneHeader>(index, session.geometry(), file));
    blocks += header.page.map_block_count();
  }
  co_return blocks;
}

}  // namespace atsfs
