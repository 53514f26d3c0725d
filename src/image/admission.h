// Whether a request may go under the lease, and the barrier behind which none is left.
//
// Every request that trusts the lease holds a Pass. Once set() admits none and emptied() has
// returned, nothing of ours touches the file's blocks.
#pragma once

#include "base/gate.h"
#include "base/hooks.h"
#include "image/image_state.h"
#include "map/content.h"

namespace atsfs {

class Pass {
 public:
  Content& operator*() const { return *content_; }
  Content* operator->() const { return content_.get(); }

 private:
  friend class Admission;
  Gate::Entry entry_, change_;
  std::shared_ptr<Content> content_;
};

class Admission {
 public:
  explicit Admission(Runtime& runtime) : passes_(runtime), changes_(runtime) {}

  const Admits& admits() const { return admits_; }
  void set(Admits admits) {
    ATSFS_ASSERT(!admits.changes || (admits.reads && admits.frees));
    admits_ = admits;
  }

  // A release lets those that count as changes end before it shuts anything else out.
  enum class Counts { as_a_change, otherwise };
  std::optional<Pass> admit(bool Admits::* request, const std::shared_ptr<Content>& content,
                            Counts counts) {
    if (!(admits_.*request)) return std::nullopt;
    ATSFS_ASSERT(content);
    Pass pass;
    pass.entry_ = passes_.enter();
    if (counts == Counts::as_a_change) pass.change_ = changes_.enter();
    pass.content_ = content;
    return pass;
  }

  bool has_changes() const { return !changes_.is_empty() && guard("release_waits_for_writes"); }
  Signal& changes_ended() { return changes_.emptied(); }

  Task<> emptied() {
    ATSFS_ASSERT(!admits_.reads && !admits_.changes && !admits_.frees);
    while (release_must_wait()) co_await passes_.emptied().wait();
  }

 private:
  bool release_must_wait() const {
    return !passes_.is_empty() && guard("release_drains") && guard("release_waits_for_writes");
  }

  Admits admits_;
  Gate passes_, changes_;  // the changes are among the Passes
};

}  // namespace atsfs
