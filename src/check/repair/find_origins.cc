// Finding the origins takes one more walk over the maps, so a volume with no clone is spared it.
#include "check/repair/planners.h"

namespace atsfs::check {
namespace {

Task<Status> look_for_an_origin(const Wreck& wreck, FileIndex index, bool& is_found) {
  const Found<LeaseRecord>& lease = wreck.catalog.at(index).lease;
  CO_ASSIGN(const auto root, co_await read_latest_root(wreck.reader, index));
  is_found |= (root && root->has_origin()) || (lease && lease->record.origin != CloneOrigin{});
  co_return ok();
}

}  // namespace

Task<Status> decide_on_origins(const Wreck& wreck, Fates& fates, const BlockSet& to_give_up) {
  bool has_a_clone = false;
  auto next = fates.begin();
  IndexedWork work = [&](uint64_t) {
    return look_for_an_origin(wreck, next++->first, has_a_clone);
  };
  CO_TRY(co_await for_each_index(wreck.reader.runtime(), fates.size(), work));
  if (!has_a_clone) co_return ok();

  CO_ASSIGN(Fates found, co_await origins_in_maps(wreck, fates, to_give_up));
  plan_origins(std::move(found), fates);
  co_return ok();
}

}  // namespace atsfs::check
