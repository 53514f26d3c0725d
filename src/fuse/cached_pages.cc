#include "fuse/cached_pages.h"

#include <algorithm>
#include <set>

#include "base/hooks.h"

namespace atsfs::fuse {

CachedPages::Reading CachedPages::begin_read(uint64_t node, ByteRange range) {
  const auto entry = pages_.insert(pages_.end(), {State::being_read, node, range});
  is_empty_ = false;
  return {nullptr, [this, entry](void*) {
            ATSFS_ASSERT(entry->state == State::being_read);
            pages_.erase(entry);
            is_empty_ = pages_.empty();
          }};
}

void CachedPages::note_cached(uint64_t node, ByteRange range, bool is_past_the_end) {
  auto known = std::ranges::find_if(pages_, [&](const Pages& pages) {
    return pages.state == State::cached && pages.node == node;
  });
  if (known == pages_.end()) known = pages_.insert(pages_.begin(), {State::cached, node, range});
  known->range = {std::min(known->range.first, range.first),
                  std::max(known->range.last, range.last)};
  known->is_past_the_end |= is_past_the_end;
  is_empty_ = false;
}

Task<> CachedPages::drop(Notices& notices, ByteRange range) {
  std::set<uint64_t> nodes;
  for (const Pages& pages : pages_) {
    if (pages.range.overlaps(range)) nodes.insert(pages.node);
  }
  const bool must_drop = !nodes.empty() && guard("changes_and_locks_drop_pages");
  if (!must_drop) co_return;
  auto turn = co_await dropping_.acquire();
  for (uint64_t node : nodes) co_await notices.drop_pages(node, range);
}

Task<> CachedPages::drop_old_end(Notices& notices, uint64_t node) {
  auto has_an_end = [&](const Pages& pages) { return pages.node == node && pages.is_past_the_end; };
  const bool would_show_zeros =
      std::ranges::any_of(pages_, has_an_end) && guard("growth_drops_the_last_page");
  if (!would_show_zeros) co_return;
  auto turn = co_await dropping_.acquire();
  co_await notices.drop_pages(node, every_byte);
}

// Pages that are being read are left for the next sweep, or a slow array would never deliver one.
Task<> CachedPages::sweep(Notices& notices) {
  const bool must_sweep = !is_dropping() && guard("daemon_sweeps_pages");
  if (!must_sweep) co_return;
  auto turn = co_await dropping_.acquire();
  std::vector<Pages> due;
  for (Pages& pages : pages_) {
    ATSFS_ASSERT(pages.state != State::being_swept);
    if (pages.state != State::cached) continue;
    pages.state = State::being_swept;
    due.push_back(pages);
  }
  for (const Pages& pages : due) co_await notices.drop_pages(pages.node, pages.range);
  pages_.remove_if([](const Pages& pages) { return pages.state == State::being_swept; });
  is_empty_ = pages_.empty();
}

}  // namespace atsfs::fuse
