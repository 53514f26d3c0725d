// The parts of a JournalledMap that look through a clone's versions into its origin.
#include "base/hooks.h"
#include "map/origin.h"

namespace atsfs {

void JournalledMap::heed_origin() {
  std::shared_ptr<Origin> other =
      root().has_origin() ? Origin::shared(context_, root().origin) : nullptr;
  {
    std::scoped_lock lock(mutex());
    origin_.swap(other);
  }
  epochs().heed_origin();
}

Location JournalledMap::locate_for(const Sight& sight, ThreadId thread, LogicalBlock logical,
                                   PageRun pages) {
  const auto lock = lock_for(thread);
  return locate_in_versions(sight, thread, Intent::read, logical, pages).value();
}

std::optional<std::vector<PageSource>> JournalledMap::sources_for(const Sight& sight,
                                                                  ThreadId thread,
                                                                  LogicalBlock logical,
                                                                  PageRun pages) {
  const auto lock = lock_for(thread);
  return find_sources(sight, thread, logical, pages);
}

std::optional<std::vector<PageSource>> JournalledMap::find_sources(const Sight& sight,
                                                                   ThreadId thread,
                                                                   LogicalBlock logical,
                                                                   PageRun pages) {
  const std::optional<Versions> versions = find_versions(thread, logical);
  if (!versions || !epochs().is_loaded()) return std::nullopt;
  std::vector<PageSource> own = resolve(*versions, sight, pages);
  if (!origin_) return own;
  std::vector<PageSource> all;
  for (const PageSource& source : own) {
    if (source.kind != PageSource::Kind::origin) {
      all.push_back(source);
      continue;
    }
    const auto inherited = origin_->sources(thread, logical, source.pages);
    if (!inherited) return std::nullopt;
    all.insert(all.end(), inherited->begin(), inherited->end());
  }
  return all;
}

std::vector<PageSource> JournalledMap::loaded_sources(const Sight& sight, LogicalBlock logical,
                                                      PageRun pages) {
  auto found = find_sources(sight, the_core, logical, pages);
  ATSFS_ASSERT(found);
  return *std::move(found);
}

bool JournalledMap::shows_a_block(const Sight& sight, LogicalBlock logical) {
  const Versions versions = loaded_versions(logical);
  const bool lies_on_a_block =
      origin_ && guard("origins_data_is_no_hole") && origin_->shows_a_block(logical);
  return sees_a_block(versions, sight, lies_on_a_block);
}

}  // namespace atsfs
