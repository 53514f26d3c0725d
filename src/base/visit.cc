#include "base/visit.h"

#include <utility>

#include "base/assert.h"
#include "base/hooks.h"

namespace atsfs {
namespace {

thread_local Visit* under_way = nullptr;

}  // namespace

Visit::Visit(Runtime& worker) : worker_(worker) {
  ATSFS_ASSERT(!under_way);
  under_way = this;
  reached("worker_visited_the_core");
}

Visit::~Visit() {
  while (!last_actions_.empty()) {
    for (const auto& action : std::exchange(last_actions_, {})) action();
  }
  under_way = nullptr;
}

Runtime* Visit::worker() { return under_way ? &under_way->worker_ : nullptr; }

void Visit::before_leaving(std::function<void()> action) {
  ATSFS_ASSERT(under_way);
  under_way->last_actions_.push_back(std::move(action));
}

}  // namespace atsfs
