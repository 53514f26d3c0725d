#include "mend/map_mirrors.h"

#include <spdlog/spdlog.h>

#include "base/hooks.h"
#include "check/reading/maps.h"
#include "image/tidy_turn.h"

namespace atsfs::mend {
namespace {

// Nothing if the copies agree, or if neither is the better one.
template <typename Page>
std::optional<int> worse_copy(const PageCopies& copies, const Geometry& geometry,
                              PageAddress address, FileId file) {
  const auto better = copies.choose<Page>(0, geometry, file);
  if (!better || better->version == 0) return std::nullopt;
  const int spare = better->spare_copy;
  const auto other = choose_copy<Page>({copies.copy(spare, 0), {}}, geometry, address, file);
  if (other && other->version == better->version) return std::nullopt;
  return spare;
}

struct Suspect {
  PageAddress address;
  const char* title;
  decltype(&worse_copy<RootPage>) find_worse_copy;
  bool is_the_table;
};

template <typename Page>
void note(const check::MapPage<Page>& page, std::vector<Suspect>& suspects) {
  const bool differ = page.mirror == check::Mirror::degraded || page.mirror == check::Mirror::lags;
  if (differ && page.version != 0) {
    suspects.push_back(
        {page.address, Page::title, worse_copy<Page>, std::is_same_v<Page, SnapshotTable>});
  }
}

template <typename Head>
Task<Status> note_with_leaves(const check::Reader& reader, const Head& head,
                              std::vector<Suspect>& suspects) {
  note(head, suspects);
  for (uint32_t stretch = 0; stretch < head.page.leaf_groups.size(); ++stretch) {
    if (head.page.leaf_groups[stretch] == 0) continue;
    CO_ASSIGN(const auto leaves, co_await check::read_leaves(reader, head, stretch, {}));
    for (const auto& leaf : leaves) note(leaf, suspects);
  }
  co_return ok();
}

Task<Result<std::vector<Suspect>>> find_suspects(const check::Reader& reader, FileId file) {
  std::vector<Suspect> suspects;
  CO_ASSIGN(const auto root, co_await check::read_root(reader, file, false, {}));
  CO_TRY(co_await note_with_leaves(reader, root, suspects));
  CO_ASSIGN(const auto headers, co_await check::read_headers(reader, root, {}));
  for (const auto& header : headers) CO_TRY(co_await note_with_leaves(reader, header, suspects));
  CO_ASSIGN(const check::Uses uses, co_await check::read_uses(reader, root));
  for (const auto& page : uses.pages) note(page, suspects);
  if (root.page.has_table) {
    CO_ASSIGN(const auto table, co_await check::read_snapshot_table(reader, root));
    note(table, suspects);
  }
  co_return suspects;
}

Task<Status> rewrite(Image& image, TidyTurn& turn, Suspect page, std::vector<std::string>& done) {
  HostSession& session = image.context().session;
  CO_ASSIGN(const Pass pass, turn.step());
  const std::shared_ptr<JournalledMap> map = pass->map();
  // A page stays where it was found until its file is deleted and empty. Its block is freed only in
  // a later tenure than the last of the data, and that waits for the Pass.
  if (image.lease_holder().condition() == Condition::deleted && map->root().live_blocks == 0)
    co_return ok();
  Semaphore::Permit no_other_write;
  if (page.is_the_table) {
    CO_TRY(co_await map->settle_table());  // a reader may have seen either of two that differ
    no_other_write = co_await map->epochs().take_turn();
    if (!map->epochs().is_settled()) co_return fail(lease_is_changing());
  } else if (guard("mirror_is_mended_between_checkpoints")) {
    no_other_write = co_await map->keep_checkpoints_off();
  }
  CO_ASSIGN(const auto copies, co_await PageCopies::read(session, page.address, 1, Lane::metadata));
  const auto worse = page.find_worse_copy(copies, session.geometry(), page.address, image.id());
  if (!worse) co_return ok();
  const Sector address = page.address.copies[*worse];
  CO_TRY(co_await session.barrier(Lane::metadata));  // the better one may not be durable yet
  CO_TRY(co_await session.write(address, copies.copy(1 - *worse, 0), Lane::metadata));
  CO_TRY(co_await session.barrier(Lane::metadata));
  done.push_back(fmt::format("mended one copy of the {} at sector {}", page.title, address));
  spdlog::warn("{}", done.back());
  co_return ok();
}

Task<Status> rewrite_all(Image& image, TidyTurn& turn, std::vector<Suspect> suspects,
                         std::vector<std::string>& done) {
  CO_TRY(co_await turn.begin());
  for (const Suspect& page : suspects) CO_TRY(co_await rewrite(image, turn, page, done));
  co_return ok();
}

}  // namespace

Task<Status> mend_mirrors(Images& images, const check::Reader& reader, FileId file,
                          std::vector<std::string>& done) {
  CO_ASSIGN(auto suspects, co_await find_suspects(reader, file));
  if (suspects.empty() || !guard("bad_mirror_is_written_again")) co_return ok();
  const std::shared_ptr<Image> image = images.get(file);
  TidyTurn turn(*image);
  const Status rewritten = co_await rewrite_all(*image, turn, std::move(suspects), done);
  CO_TRY(co_await turn.end());
  co_return rewritten;
}

}  // namespace atsfs::mend
