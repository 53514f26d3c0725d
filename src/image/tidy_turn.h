// The lease as the tidier has it: for a short turn, which gives way to every user. A user can end
// it at any wait, so each piece of work asks for a Pass.
#pragma once

#include "image/image.h"

namespace atsfs {

class TidyTurn {
 public:
  enum class Kind { shared_with_users, background, orphan };
  // `waits`: the tidier holds a Pass that counts as a change, until its first frees are made.
  enum class Release { goes_first, waits };

  explicit TidyTurn(Image& image)
      : context_(image.context()), lease_holder_(image.lease_holder()) {}

  // end() must follow, also after a failure, unless the lease is to be kept for the next turn.
  Task<Result<Kind>> begin();
  Task<Status> end() { return lease_holder_.end_tidying(); }

  Result<Pass> step(Release release = Release::goes_first);
  bool gives_way() const;
  bool goes_on(Release release) { return step() && (release == Release::waits || !gives_way()); }
  Task<Result<bool>> has_other_readers() { return lease_holder_.has_other_readers(); }
  Task<Status> raise_reuse_count() { return lease_holder_.raise_reuse_count(tenure_); }
  // For an orphan: goes on in a new tenure, and gives its index back.
  Task<Status> renew();
  Task<Status> destroy() { return lease_holder_.destroy(tenure_); }

 private:
  ImageContext& context_;
  LeaseHolder& lease_holder_;
  Tenure tenure_;
};

}  // namespace atsfs
