#include "base/visit.h"

#include <utility>

#include "base/assert.h"
#include "base/footprint.h"
#include "base/hooks.h"

namespace atsfs {
namespace {

thread_local Visit* under_way = nullptr;
thread_local std::vector<std::function<void()>> last_actions;  // its memory is used again

}  // namespace

Visit::Visit(Runtime& worker) : worker_(worker) {
  ATSFS_ASSERT(!under_way);
  under_way = this;
  reached("worker_visited_the_core");
}

Visit::~Visit() {
  // NOLINTNEXTLINE(modernize-loop-convert): an action may add another
  for (size_t next = 0; next < last_actions.size(); ++next)
    std::exchange(last_actions[next], nullptr)();
  last_actions.clear();
  under_way = nullptr;
}

Runtime* Visit::worker() { return under_way ? &under_way->worker_ : nullptr; }

void Visit::before_leaving(std::function<void()> action) {
  ATSFS_ASSERT(under_way);
  last_actions.push_back(std::move(action));
  note_use(last_actions.data());
}

}  // namespace atsfs
