#include "check/miscount.h"

#include "base/task_group.h"
#include "check/census.h"

namespace atsfs::check {

Task<Result<std::optional<int64_t>>> find_miscount(const Reader& reader) {
  const BlockSet nothing;
  Journals journals(reader);
  Census census(reader, journals, nothing);
  CO_TRY(co_await journals.begin());
  TaskGroup follower(reader.runtime());
  follower.spawn(journals.follow());
  const Status read = co_await census.read_regions();
  journals.stop();
  CO_TRY(co_await follower.join());
  CO_TRY(read);

  const std::optional<uint64_t> reported = journals.used_at_start();
  if (!reported || journals.has_gaps() || !census.damaged_regions.empty()) co_return std::nullopt;
  uint64_t marked = census.used.count();
  for (const auto& [block, was_used] : journals.later_blocks())
    marked += int(was_used) - int(census.used.contains(block));
  co_return int64_t(marked - *reported);
}

}  // namespace atsfs::check
