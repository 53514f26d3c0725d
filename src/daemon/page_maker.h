// Makes a host's status page from what its meters have counted. No I/O.
#pragma once

#include <map>

#include "guest/activity.h"
#include "layout/status_page.h"

namespace atsfs {

class PageMaker {
 public:
  PageMaker(const Activity& activity, Instant now);

  // Pages show the rates between the last two of these.
  void sample(Instant now);
  // Without the paths and the stopped guests.
  StatusPage page(Instant now) const;

 private:
  const Activity& activity_;
  Instant sampled_;
  ByOperation<Tally> totals_;
  std::map<FileId, ByOperation<Tally>> tallies_;
  Rates traffic_;
  std::map<FileId, Rates> busy_;
};

}  // namespace atsfs
