#include "volume/status_board.h"

namespace atsfs {
namespace {

// A first attempt that loses has read what is there.
template <typename R>
Task<Status> replace(Claim<R>& claim, R record) {
  for (int attempt = 0; attempt < 2; ++attempt) {
    CO_ASSIGN(const bool won, co_await claim.try_write(record, ClaimedSector::Damage::overwrite));
    if (won) co_return ok();
  }
  co_return fail(Code::not_ready, "the {} keeps changing", R::title);
}

}  // namespace

Task<Status> StatusBoard::publish(StatusPage page) {
  ATSFS_ASSERT(page.images.size() <= images_on_a_page);
  page.host = session_.self();
  page.time = session_.runtime().wall_time();
  if (!page_) page_.emplace(session_, status_page_table + page.host.slot.value, Lane::background);
  co_return co_await replace(*page_, std::move(page));
}

Task<Status> StatusBoard::publish(FileCount count) {
  ATSFS_ASSERT(count.damaged.size() <= damaged_files_in_a_count);
  count.time = session_.runtime().wall_time();
  Claim<FileCount> claim(session_, file_count_address, Lane::background);
  co_return co_await replace(claim, std::move(count));
}

}  // namespace atsfs
